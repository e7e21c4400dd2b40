// Package launcher runs a whole cluster on loopback, one process a node behind
// the link emulator, and injects faults into its processes.
package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/control/topology"
)

const (
	// layoutFile keeps what must stay the same when a state directory is used again.
	layoutFile = "layout.json"
	// ownPortCount covers the API proxy and the emulator's two listeners.
	ownPortCount = 3
	// readyTimeout, plus readyTimeoutPerNode for each node, limits the start.
	readyTimeout        = 60 * time.Second
	readyTimeoutPerNode = 200 * time.Millisecond
)

// Options configures Start.
type Options struct {
	// Binary is the livedge executable. The default is the running one.
	Binary string
	// ReadyTimeout replaces the default limit of the start, which is a minute and more for many nodes.
	ReadyTimeout time.Duration
	// Topology defaults to that of the previous run on StateDirectory, and then
	// to topology.Default.
	Topology topology.Topology
	// Archive, if set, replaces Topology.Archive.
	Archive string
	// StateDirectory holds configurations, data and logs. Stop leaves it in place.
	StateDirectory string
	// HostCount is the expected number of hosts, which sizes the link emulator.
	HostCount int
	// ConfigureNode, if set, may change each node's configuration.
	ConfigureNode func(cluster.Node, *config.Node)
}

// Cluster is a running cluster, from Start or Attach.
type Cluster struct {
	Description
	StateDirectory string
	// owner is nil in an attached cluster.
	owner *owner
}

// owner holds the resources of a started cluster.
type owner struct {
	ports    *portPool
	emulator *process
	server   *http.Server
	nodes    map[string]*runningNode
	// isRestart is true if the state directory was used before.
	isRestart bool
	// descriptionMutex orders the writes of DescriptionFile.
	descriptionMutex sync.Mutex
	stopOnce         sync.Once
}

type layout struct {
	Topology   topology.Topology `json:"topology"`
	PortBlocks []int             `json:"port_blocks"`
}

// Start starts every process and returns when all nodes are ready. ctx limits
// only the start. The caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.StateDirectory == "" {
		return nil, errors.New("StateDirectory is required")
	}
	directory, err := filepath.Abs(options.StateDirectory)
	if err != nil {
		return nil, err
	}
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	started := &Cluster{StateDirectory: directory, owner: &owner{nodes: map[string]*runningNode{}}}
	if err := started.claimLayout(options.Topology, options.Archive); err != nil {
		return nil, err
	}
	if err = started.prepare(options); err == nil {
		err = started.startProcesses(ctx, options)
	}
	if err != nil {
		started.Stop()
		return nil, err
	}
	return started, nil
}

// claimLayout sets the topology and claims its ports.
func (c *Cluster) claimLayout(requested topology.Topology, archiveURL string) error {
	path := filepath.Join(c.StateDirectory, layoutFile)
	saved := layout{}
	if err := readJSON(path, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch c.Topology = requested; {
	case len(requested.Regions) > 0 || len(requested.Sites) > 0:
	case len(saved.PortBlocks) > 0:
		c.Topology = saved.Topology
	default:
		c.Topology = topology.Default()
	}
	c.Topology.Archive = cmp.Or(archiveURL, c.Topology.Archive)
	if err := c.Topology.Normalize(); err != nil {
		return fmt.Errorf("topology: %w", err)
	}
	nodes := c.Topology.ListNodes()
	if len(saved.PortBlocks) > 0 && !reflect.DeepEqual(saved.Topology.ListNodes(), nodes) {
		return fmt.Errorf("state directory %s was created with other nodes: use its topology or a new directory", c.StateDirectory)
	}
	if err := os.MkdirAll(c.StateDirectory, 0o700); err != nil {
		return err
	}
	ports, err := claimPorts(saved.PortBlocks, ownPortCount+provision.CountPorts(nodes))
	if err != nil {
		return err
	}
	if err := writeJSON(path, layout{Topology: c.Topology, PortBlocks: ports.blocks}); err != nil {
		ports.release()
		return err
	}
	c.owner.ports, c.owner.isRestart = ports, len(saved.PortBlocks) > 0
	return nil
}

// prepare writes the nodes' files, fills in the description and starts the API proxy.
func (c *Cluster) prepare(options Options) error {
	if err := os.RemoveAll(filepath.Join(c.StateDirectory, DescriptionFile)); err != nil {
		return err
	}
	ports := c.owner.ports
	apiAddress := formatAddress(ports.takePort())
	c.APIURL, c.EmulatorURL = "http://"+apiAddress, "http://"+formatAddress(ports.takePort())
	c.ProxyAddress = formatAddress(ports.takePort())
	c.CAFile = filepath.Join(c.StateDirectory, provision.CAFile)
	nodes := c.Topology.ListNodes()
	for index := range nodes {
		nodes[index].Host = loopbackHost
	}
	dialProxies := c.assignDialProxies(nodes)
	deployment, err := provision.Write(provision.Options{
		Directory: c.StateDirectory, Nodes: nodes, RoundTrips: c.Topology.RoundTrips, Archive: c.Topology.Archive,
		AssignPort: func(topology.Node, provision.Listener) int { return ports.takePort() },
		ConfigureNode: func(node cluster.Node, settings *config.Node) {
			settings.ListenHost = loopbackHost
			settings.DialProxy = dialProxies[node.Name]
			settings.Testing.FaultInjection = true
			if options.ConfigureNode != nil {
				options.ConfigureNode(node, settings)
			}
		},
	})
	if err != nil {
		return err
	}
	c.APIToken, c.ConsoleURL = deployment.APIToken, c.APIURL+"/console/#token="+deployment.APIToken
	for _, provisioned := range deployment.Nodes {
		node := describeNode(provisioned)
		c.Nodes = append(c.Nodes, node)
		c.owner.nodes[node.Name] = &runningNode{Node: node, binary: options.Binary, scheduling: chooseScheduling(node.Role, len(nodes), runtime.NumCPU())}
	}
	handler, err := c.newAPIHandler()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", apiAddress)
	if err != nil {
		return err
	}
	c.owner.server = &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = c.owner.server.Serve(listener) }() // Stop ends it.
	return nil
}

func (c *Cluster) startProcesses(ctx context.Context, options Options) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(options.ReadyTimeout, readyTimeout+time.Duration(len(c.Nodes))*readyTimeoutPerNode))
	defer cancel()
	if err := c.startEmulator(ctx, options); err != nil {
		return err
	}
	// Edges start last, so that they find the other nodes listening.
	order := slices.SortedStableFunc(slices.Values(c.Nodes), func(a, b Node) int {
		roles := []cluster.Role{cluster.RoleRegistry, cluster.RoleController, cluster.RoleRegional, cluster.RoleEdge}
		return cmp.Compare(slices.Index(roles, a.Role), slices.Index(roles, b.Role))
	})
	group, ctx := errgroup.WithContext(ctx)
	isExempt := c.newExemptionCheck(ctx)
	for _, node := range order {
		running := c.owner.nodes[node.Name]
		if err := running.applyFault(NodeFault{Action: ActionRestart}); err != nil {
			return err
		}
		group.Go(func() error {
			return running.getProcess().waitUntil(ctx, func() error {
				if err := callJSON(ctx, httpClient, http.MethodGet, node.AdminURL+"/readyz", "", nil, nil); err != nil && !isExempt(node.Name) {
					return err
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.Nodes = c.listCurrentNodes()
	return c.writeDescription()
}

// newExemptionCheck returns a function that reports whether a node need not become
// ready, because an earlier run removed it, or drained it and it is running.
func (c *Cluster) newExemptionCheck(ctx context.Context) func(name string) bool {
	type member struct {
		Name, State string
		Draining    bool
	}
	var members atomic.Pointer[[]member]
	refresh := rate.Sometimes{Interval: time.Second}
	return func(name string) bool {
		if !c.owner.isRestart {
			return false
		}
		refresh.Do(func() {
			var response struct{ Nodes []member }
			if callJSON(ctx, httpClient, http.MethodGet, c.APIURL+"/v1/nodes", c.APIToken, nil, &response) == nil {
				members.Store(&response.Nodes)
			}
		})
		current := members.Load()
		return current != nil && !slices.ContainsFunc(*current, func(node member) bool {
			return node.Name == name && (!node.Draining || node.State == "unreachable")
		})
	}
}

func (c *Cluster) listCurrentNodes() []Node {
	nodes := slices.Clone(c.Nodes)
	for index := range nodes {
		nodes[index].PID = c.owner.nodes[nodes[index].Name].getProcess().Pid
	}
	return nodes
}

func (c *Cluster) writeDescription() error {
	c.owner.descriptionMutex.Lock()
	defer c.owner.descriptionMutex.Unlock()
	description := c.Description
	description.Nodes = c.listCurrentNodes()
	return writeJSON(filepath.Join(c.StateDirectory, DescriptionFile), description)
}

// ListEndedNodes returns the names of the nodes whose process has ended. It
// returns nothing for an attached cluster.
func (c *Cluster) ListEndedNodes() []string {
	var names []string
	for _, node := range c.Nodes {
		if c.owner != nil && !c.owner.nodes[node.Name].getProcess().isRunning() {
			names = append(names, node.Name)
		}
	}
	return names
}

// Stop ends every process that Start or a restart began, and removes
// cluster.json. It does nothing to an attached cluster.
func (c *Cluster) Stop() {
	if c.owner == nil {
		return
	}
	c.owner.stopOnce.Do(func() {
		if c.owner.server != nil {
			c.owner.server.Close()
		}
		var group sync.WaitGroup
		for _, node := range c.owner.nodes {
			group.Go(node.close)
		}
		group.Wait()
		if c.owner.emulator != nil {
			c.owner.emulator.stop()
		}
		_ = os.Remove(filepath.Join(c.StateDirectory, DescriptionFile)) // It is absent after a failed start.
		c.owner.ports.release()
	})
}
