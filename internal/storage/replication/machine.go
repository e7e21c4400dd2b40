package replication

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Effects carries out a Machine's decisions. No method may block or call the Machine.
// Calls for different streams are concurrent if those of the Machine are.
type Effects interface {
	// Send sends message. If it needs a payload, the sender first completes it
	// from the store, at no more than Machine.GetTransferRate, or drops it.
	Send(to string, message Message)
	// Write queues write and reports whether the store accepted it. The store may
	// refuse only a WritePart. Each accepted write is passed to Machine.OnFlushed.
	Write(write Write) bool
	// OnHeld reports a record in the live window, with its payload, on arrival.
	// It may repeat, and the record may never be written.
	OnHeld(stream StreamID, record Record)
	// OnSaved reports that two replicas have flushed a slot in the live window as saved. It may repeat.
	OnSaved(stream StreamID, record Record)
	// OnDurable reports the same on the origin, once and for a slot of any age.
	OnDurable(stream StreamID, record Record)
	// OnStatusChange reports that Status.Leading, Origin or RefusalCount may have changed.
	OnStatusChange(stream StreamID)
}

const (
	// backgroundLifetime is how long a PriorityBackground message may wait to be sent.
	backgroundLifetime = 4 * time.Second
	transferTimeout    = backgroundLifetime + time.Second
	sweepInterval      = 500 * time.Millisecond
	// timerInterval is how often the streams' timers are checked. A peer's failure is acted on at once.
	timerInterval = 100 * time.Millisecond
	// idleTimerInterval replaces it for a stream that is idle, until its next input.
	idleTimerInterval = time.Second
)

// Machine is the state of one node's replicas. Calls that name one stream, other than Restore, Configure
// and RemoveBefore, may run concurrently for different streams. Any other call needs exclusive access.
type Machine struct {
	self             string
	effects          Effects
	random           *rand.Rand
	now, timersDueAt time.Duration
	// process is random for each start of the node.
	process uint64
	loadState
	moveLimits
	// deferredBytes is the size of the deferred parts of all origins.
	deferredBytes atomic.Int64
	// Outside the exclusive calls, budgetMutex guards what streams take from the node's and the peers' budgets: the credits,
	// transfer windows and range windows, and reserved CPU time. Saving a live part needs none of them.
	budgetMutex sync.Mutex
	// peersMutex likewise guards the map peers. It may be acquired while budgetMutex is held.
	peersMutex sync.Mutex
	peers      map[string]*peer
	// replicaLists has the results of internReplicas.
	replicaLists sync.Map
	streams      map[StreamID]*stream
	// firstGenerations has a lower bound of the generations in streams, for each of their channels.
	firstGenerations map[string]uint32
	// otherNodes has every other regional node of the cluster.
	otherNodes []*peer
	// order has the streams in a deterministic order.
	order []*stream
	// awake has those that the current Tick checks.
	awake []*stream
}

// NewMachine returns the machine of the node called self. The seed must differ
// between starts of a node.
func NewMachine(self string, seed uint64, effects Effects) *Machine {
	return &Machine{
		self: self, effects: effects, process: seed, loadState: newLoadState(), moveLimits: newMoveLimits(), random: rand.New(&lockedSource{source: rand.NewPCG(seed, 0)}),
		peers: map[string]*peer{}, streams: map[StreamID]*stream{}, firstGenerations: map[string]uint32{},
	}
}

func (m *Machine) getOrAddStream(id StreamID) *stream {
	if m.streams[id] == nil {
		m.streams[id] = &stream{
			machine: m, id: id, log: newSlotLog(id.Generation), sweepAt: m.now + m.drawDelay(sweepInterval),
		}
		m.order = append(m.order, m.streams[id])
		if first, found := m.firstGenerations[id.Channel]; !found || id.Generation < first {
			m.firstGenerations[id.Channel] = id.Generation
		}
	}
	return m.streams[id]
}

// lockedSource is a rand.Source that is safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

// wakeStream returns the stream for an input that may start a timer, or nil if it is unknown.
func (m *Machine) wakeStream(id StreamID) *stream {
	s := m.streams[id]
	if s != nil {
		s.wake()
	}
	return s
}

func (m *Machine) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(limit)))
}

// Restore replays one write of the store, without its payload. Call it for every
// write, then FinishRestore, before any other method.
func (m *Machine) Restore(write Write) { m.getOrAddStream(write.Stream).restore(write) }

// FinishRestore loads the payloads of the entries at the end of each stream.
// load returns nil for a payload that is damaged.
func (m *Machine) FinishRestore(load func(media.PartKey) []byte) {
	for _, s := range m.order {
		s.loadTail(load)
	}
}

// Configure sets the replicas of a stream, unless a later version is known.
// isNew asserts that the stream was created after this process started, so no
// earlier process can have promised or accepted anything for it.
func (m *Machine) Configure(id StreamID, config Config, isNew bool) {
	s := m.getOrAddStream(id)
	s.wake()
	s.configure(config, isNew)
}

// RemoveBefore forgets the earlier generations of the channel of first, which will never be used again.
func (m *Machine) RemoveBefore(first StreamID) {
	if generation, found := m.firstGenerations[first.Channel]; !found || generation >= first.Generation {
		return
	}
	delete(m.firstGenerations, first.Channel)
	isObsolete := func(s *stream) bool { return s.id.Generation < first.Generation && s.id.Channel == first.Channel }
	for _, s := range m.order {
		if isObsolete(s) {
			s.stepDown()
			delete(m.streams, s.id)
		} else if s.id.Channel == first.Channel {
			m.firstGenerations[first.Channel] = first.Generation
		}
	}
	m.order = slices.DeleteFunc(m.order, isObsolete)
}

// ListChannels iterates over the channels that have a stream, in no order.
func (m *Machine) ListChannels() iter.Seq[string] { return maps.Keys(m.firstGenerations) }

// Tick advances the monotonic clock to now. Call it about every 25 ms.
func (m *Machine) Tick(now time.Duration) {
	if m.now = now; now < m.timersDueAt {
		return
	}
	m.timersDueAt = now + timerInterval
	m.measureStreams()
	m.updateLoad()
	for _, other := range m.peers {
		transferTime := other.clock.getTime(now)
		isOverdue := func(_ media.PartKey, deadline time.Duration) bool { return deadline <= transferTime }
		maps.DeleteFunc(other.backlog, isOverdue)
		maps.DeleteFunc(other.fetches, isOverdue)
	}
	// The random start shares the transfer windows between the streams.
	start := m.random.IntN(len(m.awake) + 1)
	for offset := range m.awake {
		s := m.awake[(start+offset)%len(m.awake)]
		if s.tick(); s.isIdle() {
			s.sleepsUntil = now + idleTimerInterval
		}
	}
	clear(m.awake)
}

// Expire forgets the slots that were created before cutoff, in Unix milliseconds.
// Call it before the store deletes them.
func (m *Machine) Expire(cutoff int64) {
	for _, s := range m.order {
		s.log.expire(cutoff)
	}
}

// Receive handles a message from the node called from, and reports whether the machine has its stream.
func (m *Machine) Receive(from string, message Message) (hasStream bool) {
	s := m.wakeStream(message.Stream)
	if s != nil && from != m.self {
		s.receive(s.getOrAddPeer(from), &message)
	}
	return s != nil
}

// OnFlushed reports that write is on disk.
func (m *Machine) OnFlushed(write Write) {
	if s := m.wakeStream(write.Stream); s != nil {
		s.onFlushed(&write)
	}
}

// OnDamaged reports that the store cannot read a slot. The slot is unknown here
// until it is repaired. OnDamaged returns false if the slot has expired meanwhile.
func (m *Machine) OnDamaged(id StreamID, slot Slot) bool {
	s := m.wakeStream(id)
	if s == nil {
		return false
	}
	if pending := s.log.pending.get(slot); !s.log.isSaved(slot) && (pending == nil || pending.Payload != nil) {
		return false
	}
	s.log.setDamaged(slot)
	if s.member {
		s.restartRepair()
	}
	return true
}

// Append proposes record, from NewRecord, if this node is the origin in epoch.
// It reports whether the slot is saved or on its way. After a part has been refused for
// lack of room, a new epoch follows once there is room, so that the host sends it again. An entry must be at
// Status.NextIndex, and any other slot must follow its entry.
func (m *Machine) Append(id StreamID, epoch uint64, record Record) bool {
	s := m.wakeStream(id)
	if s == nil || !s.isLeading() || s.promised != epoch || record.Size == 0 {
		return false
	}
	if record.IsEntry() {
		return s.appendEntry(record)
	}
	return s.appendMedia(record)
}

// RequestOrigin says that a host is waiting for this node to be the origin. The
// request lasts for a moment: repeat it while the host waits.
func (m *Machine) RequestOrigin(id StreamID) {
	if s := m.wakeStream(id); s != nil {
		s.requestOrigin()
	}
}

// Release says that the origin has no show, so a replica with a host may replace it.
func (m *Machine) Release(id StreamID) {
	if s := m.streams[id]; s != nil && s.origin != nil {
		s.origin.idle = true
	}
}
