package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// defaultCores applies to a node whose topology states no cpu_cores.
const defaultCores = 8

// epoch is the cluster time at which every run's warm-up starts.
var epoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// world is the state of one run. Its times count from the start of the warm-up.
type world struct {
	scenario  *scenario.Scenario
	scheduler *scheduler
	random    *rand.Rand
	network   *emulator.Model
	// directory is shared, because the registry takes no part in a run.
	directory     *cluster.Directory
	nodes         []*node
	nodeByName    map[string]*node
	hosts         []*host
	hostByChannel map[string]*host
	// hasPushViewers makes every audience take chunks.
	hasPushViewers bool
	// linkFaults are those in force, by their index in the scenario.
	linkFaults map[int]emulator.Fault
	caps       []*capRecord
	result     *Result
	// buffer holds the datagram that is being sent.
	buffer []byte
}

// Run simulates s, and checks the result. It fails if s has a fault without a model.
func Run(s *scenario.Scenario) (*Result, error) {
	w := &world{
		scenario: s, scheduler: newScheduler(s.Warmup + s.Duration), random: rand.New(rand.NewPCG(s.Seed, 0)),
		nodeByName: map[string]*node{}, hostByChannel: map[string]*host{}, linkFaults: map[int]emulator.Fault{}, result: newResult(s),
	}
	w.hasPushViewers = slices.ContainsFunc(s.Viewers, func(cohort scenario.Cohort) bool { return cohort.Protocol != scenario.ProtocolHLS })
	membership := cluster.Membership{RoundTrips: s.Topology.RoundTrips}
	for _, member := range s.Topology.ListNodes() {
		if member.Role == cluster.RoleRegional || member.Role == cluster.RoleEdge {
			membership.Nodes = append(membership.Nodes, member.Node)
		}
	}
	w.directory, w.network = cluster.NewDirectory(membership), emulator.NewModel(s.Topology, membership.Nodes, w.random)
	for _, member := range membership.Nodes {
		n := w.newNode(member)
		w.nodes, w.nodeByName[n.Name] = append(w.nodes, n), n
		start := n.startEdge
		if n.Role == cluster.RoleRegional {
			start = n.startReplica
		}
		if err := start(); err != nil {
			return nil, fmt.Errorf("start node %s: %w", n.Name, err)
		}
	}
	if err := w.scheduleFaults(); err != nil {
		return nil, err
	}
	update := cluster.Update{Revision: 1}
	for _, channel := range s.ListChannels() {
		update.Channels = append(update.Channels, w.startHost(channel))
	}
	w.directory.Apply(update)
	w.scheduleViewers()
	w.scheduleMeasurements()
	w.scheduler.run()
	w.checkInvariants()
	return w.result, nil
}

func getNominalCores(member cluster.Node) float64 {
	return cmp.Or(member.Capacity.CPUCores, defaultCores)
}

func (w *world) toClusterTime(at time.Duration) time.Time { return epoch.Add(at) }

// drawPhase returns the first time of a timer with interval.
func (w *world) drawPhase(interval time.Duration) time.Duration {
	return resolution * time.Duration(1+w.random.Int64N(int64(interval/resolution)))
}
