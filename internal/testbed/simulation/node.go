package simulation

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/distribution"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

const lagAveragingTime = 400 * time.Millisecond

// node is one process. It implements distribution.Network.
type node struct {
	cluster.Node
	processor
	world    *world
	handlers [256]transport.Handler
	// peers is in the order of first use, and peerByName indexes it.
	peers      []*peer
	peerByName map[string]*peer
	lateAudio  link.LateAudio
	hubs       []*distribution.Hub
	registry   *prometheus.Registry
	// A regional node has a replica, and an edge node an edge.
	replica *replica
	edge    *edge
	// lag is the recent delay of the node's timers.
	lag            time.Duration
	starvation     starvation.Detector
	siteDelay      time.Duration
	isFlushPending bool
	// socketBytes is the buffer space of the datagrams that wait for the CPU.
	socketBytes int
}

func (w *world) newNode(member cluster.Node) *node {
	n := &node{
		Node: member, world: w, processor: processor{scheduler: w.scheduler, cores: getNominalCores(member)},
		peerByName: map[string]*peer{}, registry: prometheus.NewRegistry(),
	}
	var averageLag, previousLag time.Duration
	n.repeat(w.drawPhase(distribution.TickInterval), distribution.TickInterval, func(lag time.Duration) {
		averageLag += (min(lag, max(previousLag, lagAveragingTime)) - averageLag) / (lagAveragingTime / distribution.TickInterval)
		n.lag, previousLag = max(averageLag, min(lag, previousLag)), lag
		n.updateStarvation(lag)
		for _, p := range n.peers {
			p.link.SetLag(n.lag)
			p.link.SetStarvation(n.starvation.GetLevel())
		}
		for _, hub := range n.hubs {
			hub.Tick()
		}
		n.requestFlush()
	})
	return n
}

// updateStarvation takes the lateness of a timer. A probe delays none of the node's other work.
func (n *node) updateStarvation(lateness time.Duration) {
	now := n.scheduler.now
	var statuses []link.Status
	for _, p := range n.peers {
		if p.remote.node.Site == n.Site {
			statuses = append(statuses, p.link.Status(now))
		}
	}
	n.siteDelay = link.FindSharedDelay(statuses, n.Now())
	n.starvation.Update(now, starvation.Sample{Lateness: lateness, SiteDelay: n.siteDelay, CPUTime: n.used, Cores: getNominalCores(n.Node)})
	if cores, isDue := n.starvation.StartProbe(now); isDue && cores <= n.cores {
		n.starvation.Recover(now)
	}
}

func (n *node) startHub(tier distribution.Tier, localRelay *distribution.Hub) (*distribution.Hub, error) {
	settings, emptyPlan := config.Default(), &plan.Plan{}
	settings.Testing.DisabledSafeguards = n.world.scenario.DisabledSafeguards
	hub, err := distribution.NewHub(distribution.Options{
		Tier: tier, Self: n.Node, Config: settings, Network: n, Directory: n.world.directory,
		Logger: slog.New(slog.DiscardHandler), Metrics: n.registry, GetPlan: func() *plan.Plan { return emptyPlan }, LocalRelay: localRelay,
	})
	n.hubs = append(n.hubs, hub)
	return hub, err
}

// requestFlush lets the node's services send what the work of this instant has left in their batches.
func (n *node) requestFlush() {
	if n.isFlushPending {
		return
	}
	n.isFlushPending = true
	n.scheduler.schedule(n.scheduler.now, func() {
		if n.isFlushPending = false; n.isStopped {
			return
		}
		if n.replica != nil {
			n.replica.flush()
		}
		for _, hub := range n.hubs {
			hub.Flush()
		}
	})
}

func (n *node) deliver(from string, delivery link.Delivery) {
	n.charge(messageCost)
	n.handlers[delivery.Kind](from, delivery.Header, delivery.Payload)
	n.requestFlush()
}

func (n *node) Now() time.Time { return n.world.toClusterTime(n.scheduler.now) }

func (n *node) Handle(kind link.Kind, handler transport.Handler) {
	n.handlers[kind] = handler
}

func (n *node) Offer(name string, message link.Message) bool {
	if name == n.Name {
		n.scheduler.schedule(n.scheduler.now, func() {
			n.submit(0, func() {
				n.deliver(name, link.Delivery{Kind: message.Kind, Header: message.Header, Payload: message.Payload})
			})
		})
		return true
	}
	p := n.findPeer(name)
	defer p.scheduleWake()
	if n.charge(messageCost / 2); p.remote.node.edge != nil && message.Class != link.Control {
		n.world.getSecond().ForwardedBytes[n.Name] += len(message.Header) + len(message.Payload)
	}
	return p.link.Offer(n.scheduler.now, message)
}

func (n *node) Send(name string, message link.Message) {
	if !n.Offer(name, message) {
		n.reportDrop(&message, link.DropShed)
	}
}

func (n *node) reportDrop(message *link.Message, _ link.DropReason) {
	if onDrop := message.OnDrop; onDrop != nil {
		n.scheduler.schedule(n.scheduler.now, func() { n.submit(0, onDrop) })
	}
}

func (n *node) ReportDemand(name string, priority link.Priority, byteCount int) bool {
	if name == n.Name {
		return true
	}
	p := n.findPeer(name)
	defer p.scheduleWake()
	return p.link.ReportDemand(n.scheduler.now, priority, byteCount)
}

func (n *node) GetLag() time.Duration { return n.lag }

func (n *node) Peer(name string) link.Status {
	if name == n.Name {
		return link.Status{Name: name, Alive: true, Incarnation: 1, LastHeard: n.Now(), PeerLag: n.lag, PeerStarvation: n.starvation.GetLevel(), Cutoff: link.NoCutoff, PeerCutoff: link.NoCutoff}
	}
	p := n.findPeer(name)
	defer p.scheduleWake()
	p.link.Watch(n.scheduler.now)
	return p.link.Status(n.scheduler.now)
}
