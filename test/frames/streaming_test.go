package frames

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/streaming"
)

const overdueInterval = 500 * time.Millisecond

// streamingOptions configure a cluster's chunks. They have their own random source, so a seed's faults do not depend on them.
type streamingOptions struct {
	chunkRandom *rand.Rand
	isImmediate bool
	// demand is that of each node's viewer.
	demand map[string]media.TrackSet
	// changesDemand draws other tracks for a viewer about every 2 s.
	changesDemand bool
	// disorderShare of the chunks between replicas is delayed by up to 300 ms, and a quarter as many are lost.
	disorderShare float64
	// maxChunkFlush is the longest flush of a chunk log.
	maxChunkFlush time.Duration
}

const allTracks = ^media.TrackSet(0)

func drawStreamingOptions(random *rand.Rand) streamingOptions {
	options := streamingOptions{
		chunkRandom: random, isImmediate: random.IntN(3) == 0, demand: map[string]media.TrackSet{},
		disorderShare: drawOne(random, 0, 0, 0.02, 0.1), maxChunkFlush: drawOne(random, 5*time.Millisecond, 20*time.Millisecond, 150*time.Millisecond),
	}
	for _, name := range nodeNames {
		options.demand[name] = drawOne(random, 0, allTracks, allTracks, media.TrackSet(0).With(media.TrackAudio).With(media.TrackVideo0))
	}
	options.changesDemand = random.IntN(4) == 0
	return options
}

// streamer connects a streaming.Machine to its node, as package node/replica does. It implements streaming.Effects.
type streamer struct {
	*node
	machine *streaming.Machine
	viewers []*viewer
	// flushAt is when the chunk log has flushed what is queued.
	flushAt, overdueAt time.Time
	lastSequence       uint64
}

func (n *node) startStreamer() {
	n.streamer = &streamer{node: n, viewers: n.addViewers(n.name)}
	n.streamer.machine = streaming.NewMachine(n.machine, n.streamer)
	for _, sequence := range slices.Sorted(maps.Keys(n.chunkLog)) {
		n.streamer.lastSequence = sequence
		if err := n.streamer.machine.Restore(sequence, n.chunkLog[sequence]); err != nil {
			n.t.Error(err)
		}
	}
}

func (s *streamer) tick() {
	s.machine.Tick(time.Since(s.startedAt))
	if s.changesDemand && s.chunkRandom.IntN(80) == 0 {
		s.demand[s.name] = media.TrackSet(s.chunkRandom.Uint32())
	}
	s.machine.SetDemand(s.getStream(), s.demand[s.name])
	if s.machine.Flush(); time.Now().Before(s.overdueAt) {
		return
	}
	s.overdueAt = time.Now().Add(overdueInterval)
	firstNeeded := s.machine.FindFirstNeeded(s.lastSequence + 1)
	maps.DeleteFunc(s.chunkLog, func(sequence uint64, _ []byte) bool { return sequence < firstNeeded })
	target := s.findOrigin()
	if target == nil && len(s.machine.ListOverdueStreams()) > 0 && s.isShowOver() {
		s.node.machine.RequestOrigin(s.getStream())
	}
	if target == nil || target != s.node && (s.isCutOff() || target.isCutOff()) {
		return
	}
	for _, stream := range s.machine.ListOverdueStreams() {
		for _, chunk := range s.machine.ListOverdueChunks(stream) {
			s.saveChunk(target.origin.cutter, stream, chunk)
		}
	}
}

// isShowOver stands for the show state of package node/ingest: the log has ended, or the generation has had no host for the reconnect window.
func (s *streamer) isShowOver() bool {
	top := s.node.machine.GetStatus(s.getStream()).Top
	return top.EndsShow || top.Payload == nil && time.Since(s.generationStartedAt) > s.reconnectWindow
}

// saveChunk does what package node/ingest does for an overdue chunk.
func (s *streamer) saveChunk(cutter *timeline.Cutter, stream replication.StreamID, chunk *media.SourceChunk) {
	frames := media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()}
	switch cutter.FindFrameState(chunk.Session, chunk.Track, frames) {
	case timeline.FramesSettled:
		s.machine.Settle(stream, chunk.Session, chunk.Track, frames)
	case timeline.FramesMissing:
		run, err := chunk.RestoreRun()
		if s.isShowOver() {
			cutter.AdoptEndedSession(s.previousSession, time.Now())
		}
		if err == nil {
			err = cutter.RestoreRecentFrames(run, time.Now())
		}
		if s.restoredCount++; err != nil {
			s.t.Error(err)
		}
	}
}

func (s *streamer) Send(to string, message link.Message) {
	receiver, delay := s.findNode(to), roundTrip/2
	if s.isCutOff() || receiver.isCutOff() {
		return
	}
	if message.Kind == replication.LinkKind {
		s.wholeProposalTimes = append(s.wholeProposalTimes, time.Since(s.startTime))
	}
	if draw := s.chunkRandom.Float64(); message.Class != link.Control && draw < s.disorderShare/4 {
		return
	} else if message.Class != link.Control && draw < s.disorderShare {
		delay += drawDuration(s.chunkRandom, 0, 300*time.Millisecond)
	}
	s.schedule(delay, func() {
		if receiver.machine == nil {
			return
		} else if message.Kind == replication.LinkKind {
			receiver.receive(s.name, message.Header, message.Payload)
		} else if err := receiver.streamer.machine.Receive(s.name, message.Header, message.Payload); err != nil {
			s.t.Error(err)
		}
		receiver.streamer.machine.Flush()
	})
}

func (*streamer) Now() time.Time { return time.Now() }

func (s *streamer) Write(encoded []byte) (sequence uint64) {
	if time.Now().Before(s.slowUntil) {
		return 0
	}
	s.lastSequence++
	sequence = s.lastSequence
	delay := max(time.Until(s.flushAt), drawDuration(s.chunkRandom, 0, s.maxChunkFlush))
	s.flushAt = time.Now().Add(delay)
	s.runLater(delay, func() {
		s.chunkLog[sequence] = encoded
		s.recordFlush(encoded)
		s.machine.OnFlushed(sequence)
		s.machine.Flush()
	})
	return sequence
}

func (s *streamer) recordFlush(encoded []byte) {
	chunk, err := media.DecodeSourceChunk(encoded)
	if err != nil {
		s.t.Error(err)
		return
	}
	key := chunkKey{chunk.Epoch, chunk.Session, chunk.Track, chunk.FirstFrame}
	if s.flushedChunks[key] == nil {
		s.flushedChunks[key] = map[string]bool{}
	}
	s.flushedChunks[key][s.name] = true
}

func (s *streamer) Deliver(from string, header, payload []byte) {
	s.runLater(0, func() { s.receive(from, header, payload) })
}

func (*streamer) OnDemand(replication.StreamID, media.TrackSet) {}

func (s *streamer) OnChunk(chunk *media.Chunk) {
	if promised := s.node.machine.GetStatus(s.getStream()).Epoch; media.GenerationOf(chunk.Epoch) == s.generation && uint64(uint32(chunk.Epoch)) < promised && s.origin == nil {
		s.t.Errorf("%s passes on a chunk of epoch %d after it has promised epoch %d", s.name, uint32(chunk.Epoch), promised)
	}
	for _, v := range s.viewers {
		v.addChunk(chunk)
	}
}

func (s *streamer) OnChunksSaved(notice *media.ChunkNotice) {
	for _, v := range s.viewers {
		v.addNotice(notice)
	}
}

func (o *origin) ListStreamedTracks() media.TrackSet {
	return o.node.streamer.machine.ListStreamedTracks(o.stream)
}

func (o *origin) AppendChunks(chunks []*media.SourceChunk) {
	for _, chunk := range chunks {
		if saved := o.lastSaved; saved == nil || saved.Session != chunk.Session || saved.DiscontinuitySequence != chunk.DiscontinuitySequence {
			o.node.t.Errorf("frame %d of track %s is streamed before its offset is saved", chunk.FirstFrame, chunk.Track)
		}
		chunk.Epoch, chunk.IsImmediate = o.term.Epoch, o.node.isImmediate
		o.node.emitted = append(o.node.emitted, emittedChunk{&chunk.Chunk, time.Now()})
	}
	o.node.streamer.machine.AppendChunks(chunks, 0)
}
