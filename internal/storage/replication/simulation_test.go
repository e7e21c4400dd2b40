package replication

import (
	"cmp"
	"container/heap"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	scheduleCount = flag.Uint64("schedules", 100, "number of schedules that TestSimulation runs")
	firstSeed     = flag.Uint64("first-seed", 1, "seed of the first schedule")
	traceEvents   = flag.Bool("trace-events", false, "print every event of the simulation")
)

const (
	simulatedTick = 50 * time.Millisecond
	partInterval  = 200 * time.Millisecond
	faultPeriod   = 10 * time.Second
	// settleLimit is the time after the last fault in which the replicas must converge.
	settleLimit        = 90 * time.Second
	simulatedRoundTrip = 60 * time.Millisecond
	// simulatedLossDelay is the time after which a destroyed node counts as lost.
	simulatedLossDelay = 3 * time.Second
)

var simulatedStream = StreamID{Channel: "show", Generation: 1}

// TestSimulation runs seeded schedules of faults against real Machines, with
// simulated disks, links and clocks, and checks the invariants in checker_test.go.
func TestSimulation(t *testing.T) { runSchedules(t, (*simulation).run) }

func runSchedules(t *testing.T, run func(*simulation) error) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			if err := run(newSimulation(seed)); err != nil {
				return fmt.Errorf("replay with -first-seed %d -schedules 1 -trace-events: %w", seed, err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(10) {
		first, second := newSimulation(seed), newSimulation(seed)
		require.NoError(t, first.run())
		require.NoError(t, second.run())
		require.Equal(t, first.eventCount, second.eventCount)
		require.Equal(t, first.saved, second.saved)
	}
}

type scheduledEvent struct {
	at       time.Duration
	sequence int
	run      func()
}

// eventQueue implements heap.Interface.
type eventQueue []*scheduledEvent

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(element any) { *q = append(*q, element.(*scheduledEvent)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// profile is drawn for each schedule, so that some schedules concentrate on a few kinds of fault.
type profile struct {
	faults                             []func(*simulation)
	faultInterval, maxFlushDelay       time.Duration
	dropRate, duplicateRate, stallRate float64
	// A message of amnesiaType is delayed, at amnesiaRate, while its sender loses its disk and returns.
	amnesiaType MessageType
	amnesiaRate float64
	// A process serves and fetches no ranges at oldReleaseRate, and a range omits a record at omissionRate.
	oldReleaseRate, omissionRate float64
	// hasConcurrentRestarts lets a replica crash while another has not caught up, which seals the stream.
	hasConcurrentRestarts bool
	// hasManyLosses lets any number of replicas lose data before a repair.
	hasManyLosses bool
	// hasLongOutages makes any node that is silent for simulatedLossDelay count as lost.
	hasLongOutages bool
	// hasNoSpares allows no replacement, and makes every silent node count as lost.
	hasNoSpares bool
	// hasDeterminedParts adds a rendition that a sealed stream may save. The content of TrackVideo0 is never determined.
	hasDeterminedParts bool
}

type simulation struct {
	random *rand.Rand
	profile
	now        time.Duration
	queue      eventQueue
	eventCount int
	nodes      []*simulatedNode
	// config is the registry's record.
	config Config
	// minFenceVersion is the result of the last Change with IncreasesVersion. The registry refuses a generation for an earlier fence.
	minFenceVersion uint64
	// lost is the node whose lost data is not yet repaired. The fault model allows one.
	lost *simulatedNode
	// hasRestartDuringChange reports that the joining node may have to catch up like one with an empty disk.
	hasRestartDuringChange bool
	// isEndless keeps the host publishing after the faults.
	isEndless bool
	// drawDirectoryDelay returns the time until a node learns of a change in the registry.
	drawDirectoryDelay func() time.Duration
	onSend             func(from, to string, message *Message)
	checker
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 1)), config: Config{Replicas: []string{"a", "b", "c"}}, checker: newChecker()}
	s.profile = profile{
		faultInterval: choose(s, []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, time.Second}),
		maxFlushDelay: choose(s, []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 300 * time.Millisecond}),
		dropRate:      choose(s, []float64{0, 0.02, 0.2}), duplicateRate: choose(s, []float64{0, 0.1}), stallRate: choose(s, []float64{0, 0.05, 0.3}),
		amnesiaType:    choose(s, []MessageType{typeAccept, typeAcknowledge, typePrepare, typePromise, typePromise, typeReport, typeState, typeRange}),
		amnesiaRate:    choose(s, []float64{0, 0.05, 0.5}),
		oldReleaseRate: choose(s, []float64{0, 0, 0.5}), omissionRate: choose(s, []float64{0, 0.1, 0.9}),
		hasConcurrentRestarts: s.random.IntN(4) == 0, hasManyLosses: s.random.IntN(3) == 0,
	}
	s.drawDirectoryDelay = s.drawOutage
	for range 2 + s.random.IntN(len(allFaults)) {
		s.faults = append(s.faults, choose(s, allFaults))
	}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		s.nodes = append(s.nodes, newSimulatedNode(s, name))
	}
	return s
}

func choose[T any](s *simulation, options []T) T { return options[s.random.IntN(len(options))] }

func (s *simulation) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(1 + s.random.Int64N(int64(limit)))
}

// happens draws an event of a fault, which occurs only during faultPeriod.
func (s *simulation) happens(probability float64) bool {
	return s.now < faultPeriod && s.random.Float64() < probability
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.queue, &scheduledEvent{s.now + delay, s.eventCount, run})
}

func (s *simulation) trace(format string, arguments ...any) {
	if *traceEvents {
		fmt.Printf("%9.3f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) findNode(name string) *simulatedNode { return s.nodes[name[0]-'a'] }

func (s *simulation) chooseReplica() *simulatedNode { return s.findNode(choose(s, s.config.Replicas)) }

func (s *simulation) run() error {
	// Two replicas that distrust their disks would seal the stream before its first entry.
	restarted := choose(s, s.nodes)
	for _, node := range s.nodes {
		node.start(node != restarted && (!s.hasConcurrentRestarts || s.random.IntN(4) > 0))
	}
	s.schedule(s.faultInterval, s.injectFault)
	for s.violation == nil {
		s.advance(400 * time.Millisecond)
		s.checkAbsence()
		if s.now > faultPeriod {
			if obstacle := s.findObstacle(); obstacle == "" {
				break
			} else if s.now > faultPeriod+settleLimit {
				s.fail("no convergence: %s", obstacle)
			}
		}
	}
	s.checkChain()
	return s.violation
}

// advance runs the events and ticks of duration.
func (s *simulation) advance(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		tickAt := s.now + simulatedTick
		for len(s.queue) > 0 && s.queue[0].at <= tickAt {
			event := heap.Pop(&s.queue).(*scheduledEvent)
			s.now = event.at
			event.run()
		}
		s.now = tickAt
		for _, node := range s.nodes {
			node.tick(s.now%partInterval == 0)
			s.noteServedEntries(node)
		}
		s.updateLoss()
	}
}

// updateLoss ends the current loss once its replica index is repaired.
func (s *simulation) updateLoss() {
	if s.lost == nil {
		return
	}
	for _, name := range s.config.Replicas {
		node := s.findNode(name)
		s.hasOverlap = s.hasOverlap || node != s.lost && !node.isRepaired()
	}
	if s.lost.isRepaired() && s.lost.machine.GetStatus(simulatedStream).Version == s.config.Version {
		s.trace("%s is repaired", s.lost.name)
		if s.lost = nil; !s.hasManyLosses {
			s.checkCopies()
		}
	}
}

// requestChange applies change to the registry by compare-and-swap, as a Service does.
func (s *simulation) requestChange(machine *Machine, base Config, change Change) {
	if base.Version == s.config.Version {
		machine.ConfirmVersion(simulatedStream, base.Version)
	}
	s.schedule(s.drawDelay(200*time.Millisecond), func() {
		switch {
		case base.Version != s.config.Version || base.Joining != s.config.Joining:
		case change.IncreasesVersion && s.fencedAt != 0 && s.fencedAt%(2*partInterval) == 0:
			// Half of the fences are followed by a new generation before this change.
		case change.Replaced == "":
			if s.config = s.config.ApplyChange(change, ""); change.IncreasesVersion {
				s.fencedAt, s.minFenceVersion = 0, s.config.Version
			}
			s.publishConfig()
		default:
			s.replaceReplicaIndex(slices.Index(s.config.Replicas, change.Replaced))
		}
	})
}

// replaceReplicaIndex gives replica index to a spare node. The old node keeps running, and hears of it late.
func (s *simulation) replaceReplicaIndex(replicaIndex int) {
	spares := slices.DeleteFunc(slices.Clone(s.nodes), func(node *simulatedNode) bool {
		return s.hasNoSpares || !s.config.CanTakeReplicaIndex(node.name, replicaIndex) || node.destroyedAt != 0 || node.isDraining
	})
	if len(spares) == 0 {
		return
	}
	s.hasRestartDuringChange = spares[0].machine == nil || slices.ContainsFunc(s.config.Replicas, func(name string) bool { return !s.findNode(name).isRepaired() })
	joining, retiring := spares[0], s.findNode(s.config.Replicas[replicaIndex])
	s.noteRestart(retiring)
	s.config, retiring.isDraining = s.config.ApplyChange(Change{Replaced: retiring.name}, joining.name), false
	if s.lost == retiring {
		s.lost = joining
	}
	s.publishConfig()
}

func (s *simulation) publishConfig() {
	s.trace("registry has %+v", s.config)
	config := s.config
	for _, node := range s.nodes {
		s.schedule(s.drawDirectoryDelay(), func() { node.learnConfig(config) })
	}
}

func (s *simulation) injectFault() {
	if s.now < faultPeriod {
		choose(s, s.faults)(s)
		s.schedule(s.drawDelay(2*s.faultInterval), s.injectFault)
	}
}

var allFaults = []func(*simulation){
	(*simulation).crashReplica, (*simulation).crashAll, (*simulation).loseDisk, (*simulation).loseDisk,
	(*simulation).replaceReplica, (*simulation).cutLink, (*simulation).delayLink, (*simulation).isolateReplica,
	(*simulation).pauseReplica, (*simulation).misleadDetector, (*simulation).stepClock, (*simulation).fillDisk,
	(*simulation).moveHost, (*simulation).handOver, (*simulation).capLinks, (*simulation).stallDisk,
	(*simulation).drainReplica, (*simulation).overloadReplica,
}

func (s *simulation) drawOutage() time.Duration {
	return s.drawDelay(choose(s, []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second}))
}

// mayCrash keeps most schedules from sealing their stream, after which they test little.
func (s *simulation) mayCrash(node *simulatedNode) bool {
	return s.hasConcurrentRestarts || !slices.ContainsFunc(s.config.Replicas, func(name string) bool {
		other := s.findNode(name)
		return other != node && (name != s.config.Joining || s.hasRestartDuringChange) && (other.machine == nil || !other.machine.GetStatus(simulatedStream).CaughtUp)
	})
}

// chooseHolder returns a replica, or the node that is retiring.
func (s *simulation) chooseHolder() *simulatedNode {
	if s.config.Retiring != "" && s.random.IntN(4) == 0 {
		return s.findNode(s.config.Retiring)
	}
	return s.chooseReplica()
}

func (s *simulation) crashReplica() {
	if node := s.chooseHolder(); s.mayCrash(node) {
		node.crash(s.drawOutage())
	}
}

func (s *simulation) crashAll() {
	if s.hasConcurrentRestarts && s.random.IntN(3) == 0 {
		for _, node := range s.nodes {
			node.crash(s.drawOutage())
		}
	}
}

// loseDisk returns a replica with an empty, earlier or partly corrupt disk.
func (s *simulation) loseDisk() {
	s.loseDiskOf(s.chooseHolder(), s.drawOutage())
}

func (s *simulation) loseDiskOf(node *simulatedNode, outage time.Duration) {
	if !s.mayCrash(node) || !s.startLoss(node) {
		return
	}
	node.crash(outage)
	s.updateLoss()
	kind := s.random.IntN(3)
	s.trace("%s loses data, kind %d", node.name, kind)
	for log, writes := range node.disk {
		switch kind {
		case 0:
			node.disk[log] = nil
		case 1:
			node.disk[log] = writes[:max(0, len(writes)-s.random.IntN(30))]
		default:
			node.disk[log] = slices.DeleteFunc(writes, func(Write) bool { return s.random.IntN(5) == 0 })
		}
	}
	s.noteLoss()
}

// startLoss reports whether the schedule allows node to lose its data now.
func (s *simulation) startLoss(node *simulatedNode) bool {
	if node.name == s.config.Retiring {
		node = s.findNode(s.config.Joining)
	}
	if !slices.Contains(s.config.Replicas, node.name) || s.lost != nil && s.lost != node && !s.hasManyLosses {
		return false
	}
	s.noteRestart(node)
	s.hasOverlap, s.lost = s.hasOverlap || s.lost != nil && s.lost != node, node
	return true
}

// replaceReplica replaces a replica as if it were lost.
func (s *simulation) replaceReplica() {
	node := cmp.Or(s.lost, s.chooseReplica())
	if s.config.Joining == "" || s.config.Joining == node.name || s.hasManyLosses {
		s.hasOverlap = s.hasOverlap || s.config.Joining != "" && s.config.Joining != node.name
		s.startLoss(node)
		s.replaceReplicaIndex(slices.Index(s.config.Replicas, node.name))
		s.noteLoss()
	}
}

// drainReplica leaves the replacement to the replicas. It is no loss.
func (s *simulation) drainReplica() {
	node := s.chooseReplica()
	node.isDraining = true
	s.schedule(s.drawDelay(3*time.Second), func() { node.isDraining = false })
}

func (s *simulation) overloadReplica() {
	node := s.chooseReplica()
	node.state = NodeState{Lag: time.Second, DiskBehind: true}
	s.schedule(s.drawOutage(), func() { node.state = NodeState{} })
}

func (s *simulation) cutLink() {
	s.chooseReplica().links[s.chooseReplica().name].cutUntil = s.now + s.drawOutage()
}

// delayLink holds the messages in one direction and delivers them later, also to a later process.
func (s *simulation) delayLink() {
	s.chooseReplica().links[s.chooseReplica().name].heldUntil = s.now + s.drawDelay(3*time.Second)
}

func (s *simulation) isolateReplica() {
	node, until := s.chooseReplica(), s.now+s.drawOutage()
	s.trace("%s is isolated until %s", node.name, until)
	for _, other := range s.nodes {
		node.links[other.name].cutUntil, other.links[node.name].cutUntil = until, until
	}
}

func (s *simulation) capLinks() {
	node, until := s.chooseReplica(), s.now+s.drawOutage()
	for _, other := range s.nodes {
		node.links[other.name].cappedUntil = until
	}
}

func (s *simulation) pauseReplica() { s.chooseReplica().pausedUntil = s.now + s.drawOutage() }

func (s *simulation) misleadDetector() {
	suspect, until := s.chooseReplica(), s.now+s.drawOutage()
	for _, other := range s.nodes {
		suspect.links[other.name].suspectedUntil = until
	}
}

func (s *simulation) stepClock() {
	node := s.chooseReplica()
	node.monotonicOffset += s.drawOutage()
	node.wallOffset += s.drawDelay(2*time.Hour) - time.Hour
}

func (s *simulation) stallDisk() { s.chooseReplica().slowUntil = s.now + s.drawOutage() }

func (s *simulation) fillDisk() { s.chooseReplica().fullUntil = s.now + s.drawOutage() }

func (s *simulation) moveHost() {
	for _, node := range s.nodes {
		if node.machine != nil {
			node.machine.Release(simulatedStream)
		}
	}
	if node := s.chooseReplica(); node.isRunning() {
		node.machine.RequestOrigin(simulatedStream)
	}
}

func (s *simulation) handOver() {
	if node := s.chooseReplica(); s.random.IntN(3) == 0 && node.isRunning() {
		if replica := node.machine.streams[simulatedStream]; replica.isVoter() {
			replica.takeOver(flagForced)
		}
		return
	}
	for _, node := range s.nodes {
		if node.isRunning() && node.machine.streams[simulatedStream].origin != nil {
			replica := node.machine.streams[simulatedStream]
			replica.handOver(choose(s, replica.peers), selectFlag(s.random.IntN(2) == 0, flagForced))
		}
	}
}
