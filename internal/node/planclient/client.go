// Package planclient runs on regional and edge nodes. It sends the node's
// measurements to its region's controller and holds the last plan, which stays
// in force for as long as no controller answers.
package planclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
)

// The protocol between a node and a controller.
const (
	// KindReport carries an encoded plan.Report. An empty payload is a probe.
	KindReport transport.Kind = 144
	// KindUpdate carries an encoded plan.Update. An empty payload acknowledges
	// a report or a probe.
	KindUpdate transport.Kind = 145
	// MethodGetPlan returns the node's plan.Plan to a controller that takes over.
	MethodGetPlan = "placement.get_plan"

	// ReportInterval is the time between two reports of a node.
	ReportInterval = time.Second
	// maxUnacknowledged reports make a node turn to the next controller.
	maxUnacknowledged = 3
)

// Client is the node's end of the placement protocol.
type Client struct {
	env  *service.Environment
	plan atomic.Pointer[plan.Plan]
	// receivedBytes has each link's counter at the last report. Only Run uses it.
	receivedBytes map[string]uint64

	mutex      sync.Mutex // guards the fields below
	sources    []func(*plan.Report)
	candidates []string
	// rank is the index in candidates of the controller that gets the reports.
	rank           int
	unacknowledged int
}

// New returns a client that holds an empty plan.
func New(env *service.Environment) (*Client, error) {
	client := &Client{env: env}
	client.plan.Store(&plan.Plan{})
	env.Transport.Handle(KindUpdate, client.handleUpdate)
	transport.Serve(env.Transport, MethodGetPlan, func(context.Context, string, struct{}) (*plan.Plan, error) {
		return client.Plan(), nil
	})
	return client, nil
}

// Plan returns the last plan of this node's region. It is never nil.
func (c *Client) Plan() *plan.Plan { return c.plan.Load() }

// AddSource registers a function that adds its measurements to each report.
// Sources are called one at a time, once every ReportInterval.
func (c *Client) AddSource(source func(*plan.Report)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sources = append(c.sources, source)
}

// ListControllers returns the controllers that may be active for region, in
// order of preference: its own, then those of other regions by distance.
func ListControllers(members *cluster.Members, region string) []string {
	var names []string
	for _, candidateRegion := range members.RegionsByDistance(region) {
		for _, node := range members.InRegion(cluster.RoleController, candidateRegion) {
			if !node.Draining {
				names = append(names, node.Name)
			}
		}
	}
	return names
}

// Run sends reports until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	ticker := time.NewTicker(ReportInterval)
	defer ticker.Stop()
	for previous := readProcessUsage(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		usage := readProcessUsage()
		c.sendReport(c.collectReport(previous, usage))
		previous = usage
	}
}

func (c *Client) collectReport(previous, usage processUsage) *plan.Report {
	report := &plan.Report{
		Interval:    usage.time.Sub(previous.time),
		CPUTime:     usage.cpuTime - previous.cpuTime,
		MemoryBytes: usage.memoryBytes,
		CoreCount:   coreCount,
	}
	c.mutex.Lock()
	sources := c.sources
	c.mutex.Unlock()
	for _, source := range sources {
		source(report)
	}
	report.Links, report.PlanVersion = c.measureLinks(), c.Plan().Version
	return report
}

func (c *Client) measureLinks() (links []plan.LinkReport) {
	members, previous := c.env.Directory.Members(), c.receivedBytes
	c.receivedBytes = map[string]uint64{}
	for _, peer := range c.env.Transport.Peers() {
		c.receivedBytes[peer.Name] = peer.ReceivedBytes
		if node, _ := members.FindNode(peer.Name); peer.Alive && node.Site != c.env.Self.Site && (node.Role == cluster.RoleRegional || node.Role == cluster.RoleEdge) {
			links = append(links, plan.LinkReport{
				Peer: peer.Name, RoundTrip: peer.RTT, Congested: peer.Congested,
				ReceivedBytes: int64(peer.ReceivedBytes - min(previous[peer.Name], peer.ReceivedBytes)),
			})
		}
	}
	return links
}

// sendReport sends report to the current controller, and a probe to each
// controller that is preferred to it.
func (c *Client) sendReport(report *plan.Report) {
	candidates := ListControllers(c.env.Directory.Members(), c.env.Self.Region)
	if len(candidates) == 0 {
		return
	}
	c.mutex.Lock()
	if c.unacknowledged >= maxUnacknowledged {
		c.rank, c.unacknowledged = c.rank+1, 0
	}
	c.candidates, c.rank = candidates, c.rank%len(candidates)
	c.unacknowledged++
	rank := c.rank
	c.mutex.Unlock()

	message := transport.Message{Kind: KindReport, Class: transport.Control, Deadline: c.env.Transport.Now().Add(ReportInterval)}
	for _, preferred := range candidates[:rank] {
		c.env.Transport.Send(preferred, message)
	}
	message.Payload = report.Encode()
	c.env.Transport.Send(candidates[rank], message)
}

func (c *Client) handleUpdate(from string, _, payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rank := slices.Index(c.candidates, from)
	if rank < 0 || rank > c.rank {
		return
	}
	c.rank, c.unacknowledged = rank, 0
	if len(payload) == 0 {
		return
	}
	update, err := plan.DecodeUpdate(payload)
	if err != nil {
		c.env.Logger.Warn("ignoring a plan update", "controller", from, "error", err)
		return
	}
	// After a lost update, the version in the next report requests the whole plan.
	if next, applies := update.Apply(c.Plan()); applies {
		c.plan.Store(next)
	}
}
