package frames

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	channelID    = "show"
	stepInterval = 5 * time.Millisecond
	tickInterval = 25 * time.Millisecond
	roundTrip    = 40 * time.Millisecond
	// silenceTimeout is how long a failure takes to be detected.
	silenceTimeout = 350 * time.Millisecond
)

var nodeNames = []string{"a", "b", "c"}

// cluster is three replicas of one channel in virtual time. It implements recording.Store. mutex guards it and its nodes.
type cluster struct {
	mutex     sync.Mutex
	t         *testing.T
	random    *rand.Rand
	startTime time.Time
	nodes     []*node
	// actions are in the order of their times.
	actions    []action
	generation uint32
	// generationStartedAt is zero in the first generation.
	generationStartedAt  time.Time
	previousBacklogDelay time.Duration
	previousSession      uint64
	reconnectWindow      time.Duration
	uplink               uplink
	// savedEvents has the time of each bid whose entry an origin has reported as saved.
	savedEvents map[string]time.Time
	// neverSheds keeps the origins from drawing shortages of CPU time.
	neverSheds bool

	streamingOptions
	viewers []*viewer
	// An origin grants no credit until creditWithheldUntil, and at most maxCreditBytesPerSecond unless that is 0.
	creditWithheldUntil     time.Time
	maxCreditBytesPerSecond int
	emitted                 []emittedChunk
	// flushedChunks has the nodes that have flushed each chunk.
	flushedChunks map[chunkKey]map[string]bool
	// restoredCount counts the overdue chunks that an origin was given.
	restoredCount int
	// wholeProposalTimes has the time of each live proposal that was sent with its frames.
	wholeProposalTimes []time.Duration
}

type action struct {
	at  time.Time
	run func()
}

func newCluster(t *testing.T, random *rand.Rand, options streamingOptions) *cluster {
	c := &cluster{t: t, random: random, startTime: time.Now(), savedEvents: map[string]time.Time{}, reconnectWindow: 30 * time.Second}
	c.streamingOptions, c.flushedChunks = options, map[chunkKey]map[string]bool{}
	for _, name := range nodeNames {
		c.nodes = append(c.nodes, &node{cluster: c, name: name, records: map[media.PartKey]replication.Record{}, connections: map[*connection]bool{}, chunkLog: map[uint64][]byte{}})
	}
	for _, n := range c.nodes {
		n.start(true)
	}
	return c
}

func (c *cluster) logf(format string, arguments ...any) {
	c.t.Logf("%8.3f %s", time.Since(c.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (c *cluster) schedule(delay time.Duration, run func()) {
	at := time.Now().Add(delay)
	c.actions = slices.Insert(c.actions, sort.Search(len(c.actions), func(index int) bool { return c.actions[index].at.After(at) }), action{at, run})
}

// run carries out the scheduled actions and the nodes' ticks until ctx ends.
func (c *cluster) run(ctx context.Context) {
	for step := time.Duration(0); ctx.Err() == nil; step += stepInterval {
		c.mutex.Lock()
		for len(c.actions) > 0 && !c.actions[0].at.After(time.Now()) {
			next := c.actions[0]
			c.actions = c.actions[1:]
			next.run()
		}
		for _, n := range c.nodes {
			if n.machine != nil && step%tickInterval == 0 {
				n.tick()
			}
		}
		c.mutex.Unlock()
		time.Sleep(stepInterval)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, n := range c.nodes {
		n.closeConnections()
	}
}

func (c *cluster) findNode(name string) *node { return c.nodes[slices.Index(nodeNames, name)] }

// findOrigin returns the node with the latest origin, or nil.
func (c *cluster) findOrigin() (latest *node) {
	for _, n := range c.nodes {
		if n.origin != nil && (latest == nil || n.origin.term.After(latest.origin.term)) {
			latest = n
		}
	}
	return latest
}

// startGeneration does what the registry does for a fenced stream.
func (c *cluster) startGeneration(top replication.Record) {
	if record, err := media.DecodeIndexRecord(top.Payload); err == nil {
		c.previousBacklogDelay = record.Entry.BacklogDelay
	}
	c.generation, c.generationStartedAt = c.generation+1, time.Now()
	c.logf("generation %d starts", c.generation)
	for _, n := range c.nodes {
		if n.machine != nil {
			n.machine.Configure(n.getStream(), replication.Config{Replicas: nodeNames}, true)
		}
	}
}

// ReadPart asks each running replica, as replica.Reader does.
func (c *cluster) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readSlot(key)
}

func (c *cluster) readSlot(key media.PartKey) (payload []byte, err error) {
	err = replica.ErrAbsent
	for _, n := range c.nodes {
		if n.machine == nil || n.records[key].Payload == nil {
			continue
		} else if n.machine.GetSlotState(replication.SplitKey(key)) == replication.SlotSaved {
			return n.records[key].Payload, nil
		} else if n.machine.HasUnsavedPart(replication.SplitKey(key)) {
			payload, err = n.records[key].Payload, replica.ErrUnsaved
		}
	}
	return payload, err
}

func (c *cluster) ScanIndex(ctx context.Context, _ string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		for generation := range c.generation + 1 {
			for index := media.FirstIndex(generation); ; index++ {
				payload, err := c.ReadPart(ctx, media.PartKey{Channel: channelID, Index: index})
				if err != nil {
					break
				}
				record, err := media.DecodeIndexRecord(payload)
				isInRange := err != nil || (to.IsZero() || record.Entry.CaptureTime.Before(to)) && record.Entry.CaptureTime.Add(record.Entry.Duration).After(from)
				if isInRange && !yield(record, err) {
					return
				}
			}
		}
	}
}

// node connects a replication.Machine to a disk in memory, its peers and its origin. It implements replication.Effects.
type node struct {
	*cluster
	name string
	// machine is nil while the node is down.
	machine   *replication.Machine
	startedAt time.Time
	// writes are flushed, and records has the latest part of each slot among them.
	writes  []replication.Write
	records map[media.PartKey]replication.Record
	// flushAt is when the disk has flushed what is queued, and slowUntil ends a period in which it takes no media.
	flushAt, slowUntil time.Time
	// The node reaches no peer from cutFrom until cutUntil.
	cutFrom, cutUntil time.Time
	// Until entriesStallUntil, the node's chunks reach its peers and its entries do not.
	entriesStallUntil time.Time
	origin            *origin
	streamer          *streamer
	// chunkLog has the flushed chunks by their sequences.
	chunkLog    map[uint64][]byte
	connections map[*connection]bool
}

func (n *node) getStream() replication.StreamID {
	return replication.StreamID{Channel: channelID, Generation: n.generation}
}

func (n *node) start(isNew bool) {
	n.machine, n.startedAt = replication.NewMachine(n.name, n.random.Uint64(), n), time.Now()
	n.machine.SetRangeSender(n)
	// The store replays its index log before its media log.
	for _, write := range slices.SortedStableFunc(slices.Values(n.writes), func(a, b replication.Write) int { return cmp.Compare(min(a.Track, 1), min(b.Track, 1)) }) {
		write.Payload = nil
		n.machine.Restore(write)
	}
	n.machine.FinishRestore(func(key media.PartKey) []byte { return n.records[key].Payload })
	for generation := range n.generation + 1 {
		n.machine.Configure(replication.StreamID{Channel: channelID, Generation: generation}, replication.Config{Replicas: nodeNames}, isNew)
	}
	n.machine.SetNodes(nodeNames)
	n.startStreamer()
}

// crash loses the node's unflushed writes, and starts it again after outage.
func (n *node) crash(outage time.Duration) {
	if n.machine == nil {
		return
	}
	n.logf("%s crashes for %s", n.name, outage)
	n.machine, n.origin, n.cutFrom, n.cutUntil = nil, nil, time.Now(), time.Now().Add(outage)
	n.closeConnections()
	n.schedule(outage, func() { n.start(false) })
}

func (n *node) closeConnections() {
	for lane := range n.connections {
		lane.close()
	}
}

func (n *node) isCutOff() bool { return time.Now().Before(n.cutUntil) }

func (n *node) tick() {
	for _, other := range n.nodes {
		isSilent := slices.ContainsFunc([]*node{n, other}, func(end *node) bool { return end.isCutOff() && time.Since(end.cutFrom) > silenceTimeout })
		if other != n {
			n.machine.SetPeer(other.name, replication.PeerState{Silent: isSilent, RoundTrip: roundTrip, MinRoundTrip: roundTrip, NominalRoundTrip: roundTrip})
		}
	}
	n.machine.Tick(time.Since(n.startedAt))
	for _, key := range n.machine.ListUncommitted() {
		// Recordings must be complete whether or not a seal saves a tentative part.
		n.machine.ResolveUncommitted(key, key.Index%2 == 0)
	}
	if status := n.machine.GetStatus(n.getStream()); status.Fenced {
		n.startGeneration(status.Top)
	}
	for _, lane := range slices.Collect(maps.Keys(n.connections)) {
		if n.origin == nil && time.Now().Before(lane.claimsUntil) {
			n.machine.RequestOrigin(n.getStream())
		}
	}
	if n.updateOrigin(); n.origin != nil {
		n.origin.tick()
	}
	n.streamer.tick()
	for _, v := range n.streamer.viewers {
		v.takeParts()
	}
}

// runLater calls run outside the machine's call, unless the node has crashed by then.
func (n *node) runLater(delay time.Duration, run func()) {
	machine := n.machine
	n.schedule(delay, func() {
		if n.machine == machine {
			run()
		}
	})
}

func (n *node) Send(to string, message replication.Message) {
	receiver := n.findNode(to)
	if n.isCutOff() || receiver.isCutOff() || message.NeedsPayload() && !message.Complete(n.records[message.Stream.Key(message.Records[0].Slot)]) {
		return
	}
	if len(message.Records) > 0 && time.Now().Before(n.entriesStallUntil) || n.streamer.machine.SendReference(to, &message) {
		return
	}
	encoded := message.Encode(time.Time{})
	if message.IsLiveProposal() && n.hasHostFrames(&message.Records[0]) {
		n.wholeProposalTimes = append(n.wholeProposalTimes, time.Since(n.startTime))
	}
	n.schedule(roundTrip/2, func() {
		if receiver.machine != nil {
			receiver.receive(n.name, encoded.Header, encoded.Payload)
		}
	})
}

func (c *cluster) hasHostFrames(record *replication.Record) bool {
	return !record.IsEntry() || len(c.decodeRecord(record.Payload).Audio) > 0
}

func (n *node) receive(from string, header, payload []byte) {
	if err := replication.Decode(header, payload, func(decoded replication.Message) { n.machine.Receive(from, decoded) }); err != nil {
		n.t.Error(err)
	}
}

func (n *node) Write(write replication.Write) bool {
	if write.Kind == replication.WritePart && !write.IsEntry() && time.Now().Before(n.slowUntil) {
		return false
	}
	delay := max(time.Until(n.flushAt), time.Duration(n.random.Int64N(int64(20*time.Millisecond))))
	n.flushAt = time.Now().Add(delay)
	n.runLater(delay, func() {
		if n.writes = append(n.writes, write); write.Kind == replication.WritePart {
			n.records[write.Stream.Key(write.Slot)] = write.Record
		}
		n.machine.OnFlushed(write)
	})
	return true
}

func (n *node) OnHeld(stream replication.StreamID, record replication.Record) {
	n.streamer.machine.OnHeld(stream, &record)
}

func (n *node) OnSaved(stream replication.StreamID, record replication.Record) {
	n.streamer.machine.OnSaved(stream, &record)
}

func (n *node) OnDurable(stream replication.StreamID, record replication.Record) {
	current := n.origin
	n.runLater(0, func() {
		if current != nil && current == n.origin && stream == n.getStream() {
			current.cutter.HandleSaved(media.SaveNotice{PartKey: stream.Key(record.Slot), Size: record.Size, Hash: record.Hash})
		}
	})
}

func (n *node) OnStatusChange(replication.StreamID) { n.runLater(0, n.updateOrigin) }
