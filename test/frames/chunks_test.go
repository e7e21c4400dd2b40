package frames

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// emittedChunk is a chunk when it leaves its cutter.
type emittedChunk struct {
	*media.Chunk
	at time.Time
}

func (c *cluster) decodeFrames(payload []byte) []media.Frame {
	frames, err := media.DecodeFrames(nil, payload)
	if err != nil {
		c.t.Error(err)
	}
	return frames
}

func (c *cluster) decodeRecord(payload []byte) *media.IndexRecord {
	record, err := media.DecodeIndexRecord(payload)
	if err != nil {
		c.t.Error(err)
		return &media.IndexRecord{}
	}
	return record
}

func readStamp(track media.Track, data []byte) (synthetic.Stamp, bool) {
	if track.IsVideo() {
		return synthetic.ReadVideoStamp(data)
	}
	return synthetic.ReadAudioStamp(data)
}

// readHostFrames returns the host's frames in a saved part, or nil.
func (c *cluster) readHostFrames(record *media.IndexRecord, trackEntry media.TrackEntry) []media.Frame {
	payload, err := record.Audio, error(nil)
	if trackEntry.Track.IsVideo() {
		payload, err = c.readSlot(media.PartKey{Channel: channelID, Track: trackEntry.Track, Index: record.Entry.Index})
	}
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(c.decodeFrames(payload), func(frame media.Frame) bool {
		_, isStamped := readStamp(trackEntry.Track, frame.Data)
		return !isStamped
	})
}

// requireTwoCopies takes a chunk when it is announced as saved.
func (c *cluster) requireTwoCopies(chunk *media.Chunk) {
	key := chunkKey{chunk.Epoch, chunk.Session, chunk.Track, chunk.FirstFrame}
	if count := len(c.flushedChunks[key]); count < 2 {
		c.t.Errorf("frame %d of track %s is announced with %d flushed copies", chunk.FirstFrame, chunk.Track, count)
	}
}

type chunkKey struct {
	epoch, session uint64
	track          media.Track
	firstFrame     uint64
}

// findWritten returns the host's frame that data is a copy of.
func (h *host) findWritten(t *testing.T, track media.Track, data []byte) *writtenFrame {
	stamp, isStamped := readStamp(track, data)
	require.True(t, isStamped, "a frame of track %s is not the host's", track)
	frames := h.frames[track]
	written := frames[sort.Search(len(frames), func(index int) bool { return frames[index].CaptureTime.UnixMicro() >= stamp.CaptureTime.UnixMicro() })]
	if !bytes.HasSuffix(data, written.Data) {
		t.Fatalf("%s has other content", written)
	}
	return written
}

// checkViewers requires that each viewer has got each frame at most once, in order, and after the frame that it depends on.
// It marks the frames that a viewer got as saved ones, so the recording must have them.
func (h *host) checkViewers(t *testing.T) {
	for _, v := range h.cluster.viewers {
		for track, frames := range v.received {
			var previous *writtenFrame
			for _, frame := range frames {
				written := h.findWritten(t, media.Track(track), frame.Data)
				if previous != nil && !written.CaptureTime.After(previous.CaptureTime) {
					t.Fatalf("the viewer at %s got %s after %s", v.name, written, previous)
				} else if !written.Keyframe && (previous == nil || previous.Index+1 != written.Index) {
					t.Fatalf("the viewer at %s got %s without the frame that it depends on", v.name, written)
				}
				previous, written.isShown = written, written.isShown || frame.isSaved
			}
		}
	}
}

type frameIdentity struct {
	session uint64
	track   media.Track
	number  uint64
}

// placement is where a chunk or a part has a frame. timeline changes with each discontinuity and generation.
type placement struct {
	written      *writtenFrame
	timeline     [2]uint64
	epoch        uint64
	presentation int64
}

// checkChunks compares every chunk with the other chunks and the saved parts. It returns the number of parts that were streamed whole.
func (h *host) checkChunks(t *testing.T) (streamedCount int) {
	c, streamed, identities := h.cluster, map[frameIdentity][]placement{}, map[*writtenFrame]frameIdentity{}
	place := func(identity frameIdentity, frame media.Frame, index, sequence uint64) placement {
		added := placement{written: h.findWritten(t, identity.track, frame.Data), timeline: [2]uint64{uint64(media.GenerationOf(index)), sequence}, presentation: frame.DecodeTime + frame.CompositionOffset}
		if known, found := identities[added.written]; found && known != identity {
			t.Fatalf("%s has the identities %v and %v", added.written, known, identity)
		}
		identities[added.written] = identity
		for _, earlier := range streamed[identity] {
			shift := max(earlier.presentation-added.presentation, added.presentation-earlier.presentation)
			if earlier.written != added.written || earlier.timeline == added.timeline && shift > media.DurationToTicks(media.TimestampTolerance, media.VideoTimescale) {
				t.Fatalf("%s was streamed as %+v, and is now %+v", added.written, earlier, added)
			}
		}
		return added
	}
	byEpoch := map[uint64][]*media.Chunk{}
	for _, chunk := range c.emitted {
		frames := c.decodeFrames(chunk.Payload)
		require.True(t, len(frames) == chunk.FrameCount && frames[0].DecodeTime == chunk.StartTicks && frames[0].Keyframe == chunk.Keyframe, "chunk %+v", *chunk.Chunk)
		for index, frame := range frames {
			identity := frameIdentity{chunk.Session, chunk.Track, chunk.FirstFrame + uint64(index)}
			added := place(identity, frame, chunk.Index, chunk.DiscontinuitySequence)
			if added.epoch = chunk.Epoch; slices.ContainsFunc(streamed[identity], func(earlier placement) bool { return earlier.epoch == chunk.Epoch }) {
				t.Fatalf("one origin streamed %s twice", added.written)
			}
			streamed[identity] = append(streamed[identity], added)
		}
		byEpoch[chunk.Epoch] = append(byEpoch[chunk.Epoch], chunk.Chunk)
	}
	for record, err := range c.ScanIndex(t.Context(), channelID, time.Time{}, time.Time{}) {
		require.NoError(t, err)
		entry := &record.Entry
		epoch := media.FirstIndex(media.GenerationOf(entry.Index)) + c.findTerm(entry.Index)
		for _, trackEntry := range entry.Tracks {
			frames, prefixCount := c.readHostFrames(record, trackEntry), 0
			for index, frame := range frames {
				identity := frameIdentity{entry.Session, trackEntry.Track, trackEntry.FirstFrame + uint64(index)}
				added := place(identity, frame, entry.Index, entry.DiscontinuitySequence)
				if slices.ContainsFunc(streamed[identity], func(earlier placement) bool { return earlier.epoch == epoch }) {
					require.Equal(t, index, prefixCount, "%s is streamed without the frames before it in its part", added.written)
					prefixCount++
				}
			}
			if prefixCount > 0 && prefixCount == trackEntry.FrameCount && trackEntry.HasOnlyHostFrames() {
				payload, isComplete := media.RebuildPayload(entry.Session, trackEntry, byEpoch[epoch])
				require.True(t, isComplete && slices.EqualFunc(frames, c.decodeFrames(payload), isSameFrame), "part %d of track %s differs from its chunks", entry.Index, trackEntry.Track)
				streamedCount++
			}
		}
	}
	return streamedCount
}

func isSameFrame(a, b media.Frame) bool { return bytes.Equal(a.AppendTo(nil), b.AppendTo(nil)) }

// findTerm returns the epoch in which the saved entry at index was created.
func (c *cluster) findTerm(index uint64) uint64 {
	key := media.PartKey{Channel: channelID, Index: index}
	saved, _ := c.readSlot(key)
	for _, n := range c.nodes {
		if bytes.Equal(n.records[key].Payload, saved) {
			return n.records[key].Term
		}
	}
	return 0
}

// runShow publishes runs, and stops the cluster after settlingDuration.
func (h *host) runShow(t *testing.T, runs []encoderRun, settlingDuration time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { h.cluster.run(ctx) })
	h.publish(runs)
	time.Sleep(settlingDuration)
	cancel()
	running.Wait()
	time.Sleep(roundTrip)
}

func TestRegularShowIsStreamedOnceAndAtOnce(t *testing.T) {
	for name, run := range map[string]encoderRun{
		"30 fps":                         {RenditionCount: 3, SampleRate: 48000, FrameRate: 30, KeyframeInterval: time.Second},
		"15 fps":                         {RenditionCount: 2, SampleRate: 44100, FrameRate: 15, KeyframeInterval: 4 * time.Second},
		"60 fps":                         {RenditionCount: 5, SampleRate: 48000, FrameRate: 60, KeyframeInterval: 2 * time.Second},
		"29.97 fps with B-frames":        {RenditionCount: 2, SampleRate: 48000, FrameRate: 29.97, KeyframeInterval: 3 * time.Second, HasBFrames: true},
		"24 fps with one rendition":      {RenditionCount: 1, SampleRate: 32000, FrameRate: 24, KeyframeInterval: 2 * time.Second},
		"only audio":                     {SampleRate: 48000, FrameRate: 30, KeyframeInterval: time.Second},
		"only video":                     {RenditionCount: 2, FrameRate: 25, KeyframeInterval: time.Second},
		"video that arrives 300 ms late": {RenditionCount: 1, SampleRate: 48000, FrameRate: 30, KeyframeInterval: time.Second, LaggingTrack: media.TrackVideo0, Lag: 300 * time.Millisecond},
	} {
		for _, isImmediate := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", immediate ", isImmediate), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { checkRegularShow(t, run, isImmediate) })
			})
		}
	}
}

func checkRegularShow(t *testing.T, run encoderRun, isImmediate bool) {
	const startupDuration = 2 * time.Second
	random := rand.New(rand.NewPCG(1, 0))
	options := streamingOptions{chunkRandom: random, isImmediate: isImmediate, demand: map[string]media.TrackSet{"a": allTracks, "b": allTracks, "c": allTracks}, maxChunkFlush: 5 * time.Millisecond}
	h := &host{cluster: newCluster(t, random, options)}
	c := h.cluster
	run.Duration, c.neverSheds = 20*time.Second, true
	h.runShow(t, []encoderRun{run}, 3*time.Second)
	h.checkViewers(t)
	require.Positive(t, h.checkChunks(t))

	for _, v := range c.viewers {
		for track, frames := range v.received {
			require.Len(t, frames, len(h.frames[track]), "frames of track %s at %s", media.Track(track), v.name)
			for index, frame := range frames {
				written := h.frames[track][index]
				require.True(t, frame.isStreamed || written.Time < startupDuration || written.Time > run.Duration-media.MaxPartDuration, "the viewer at %s got %s in a part", v.name, written)
			}
		}
	}
	for _, chunk := range c.emitted {
		// The uplink has no delay here. A publisher gathers frames for a millisecond, and audio waits for the next picture.
		written, maxWait := h.findWritten(t, chunk.Track, c.decodeFrames(chunk.Payload)[0].Data), 2*time.Millisecond
		if !chunk.Track.IsVideo() && run.RenditionCount > 0 {
			maxWait += time.Duration(float64(time.Second) / run.FrameRate)
		} else if chunk.Track == run.LaggingTrack {
			maxWait += run.Lag
		}
		if wait := chunk.at.Sub(written.CaptureTime) - encoderDelay; written.Time > startupDuration && written.Time < run.Duration-media.MaxPartDuration {
			require.LessOrEqual(t, wait, maxWait, "wait of %s", written)
		}
	}
	require.Zero(t, c.restoredCount, "chunks that were overdue")
	for _, sentAt := range c.wholeProposalTimes {
		require.True(t, sentAt < startupDuration || sentAt > run.Duration, "a part is sent whole at %s", sentAt)
	}
	for _, n := range c.nodes {
		require.Empty(t, n.chunkLog, "chunk log of %s", n.name)
	}
}

func TestShownFrameSurvivesTheLossOfTheOriginWithTheHost(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { checkSiteLoss(t, rand.New(rand.NewPCG(seed, 2))) })
}

// checkSiteLoss ends a show with the loss of the host and of one replica's chunk log, which is mostly the origin's. Half of the shows have other faults before.
// In a quarter, the other replicas lose power at the same time, and another host continues half of those channels.
// A quarter of the shows are ended just before the loss.
func checkSiteLoss(t *testing.T, random *rand.Rand) {
	runs, options, losesPower := drawEncoderRuns(random)[:1], drawStreamingOptions(random), random.IntN(4) == 0
	options.isImmediate, options.demand[drawOne(random, nodeNames...)] = false, allTracks
	c := newCluster(t, rand.New(rand.NewPCG(random.Uint64(), 0)), options)
	if random.IntN(2) == 0 {
		c.scheduleFaults(random, runs, runs[0].Duration)
	}
	h, endsShow, hasNextHost := &host{cluster: c}, c.random.IntN(4) == 0, c.random.IntN(2) == 0
	if endsShow {
		// The last entries name pictures whose data never arrives.
		c.schedule(runs[0].Duration-50*time.Millisecond, func() { c.uplink.videoCutUntil = time.Now().Add(time.Second) })
	}
	h.beforeLoss = func() {
		if endsShow {
			h.endShowBehindVideo()
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		lost := c.findOrigin()
		if lost == nil || random.IntN(5) == 0 {
			lost = drawOne(random, c.nodes...)
		}
		lost.crash(drawOne(random, 5*time.Second, 25*time.Second))
		clear(lost.chunkLog)
		for _, n := range c.nodes {
			if losesPower {
				n.crash(drawDuration(random, time.Second, 5*time.Second))
			}
		}
	}
	if losesPower && hasNextHost {
		next := runs[0]
		next.Transition, next.Jump = replaceHost, 0
		runs = append(runs, next)
	}
	h.runShow(t, runs, 75*time.Second)
	h.checkViewers(t)
	h.checkChunks(t)
	for track, frames := range h.frames {
		if slices.ContainsFunc(frames, func(frame *writtenFrame) bool { return frame.isShown }) {
			h.checkRecording(t, runs, recording.Range{Channel: channelID, Rendition: media.Track(track)})
		}
	}
	for _, n := range c.nodes {
		require.Empty(t, n.chunkLog, "chunk log of %s", n.name)
	}
}

// endShowBehindVideo ends the show as an operator does, and returns once that entry is saved.
func (h *host) endShowBehindVideo() {
	h.publisher.Close()
	h.cluster.mutex.Lock()
	if n := h.cluster.findOrigin(); n != nil {
		n.origin.cutter.Finish(true, time.Now())
	}
	h.cluster.mutex.Unlock()
	time.Sleep(300 * time.Millisecond)
}

// TestDeposedOriginStreamsToNoReplicaThatHasFencedIt lets followers take over from an origin that does not learn of it at once.
func TestDeposedOriginStreamsToNoReplicaThatHasFencedIt(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		if seed%5 != 0 {
			t.Skip("each of these seeds has several takeovers")
		}
		random := rand.New(rand.NewPCG(seed, 3))
		runs := drawEncoderRuns(random)[:1]
		h := &host{cluster: newCluster(t, random, drawStreamingOptions(random))}
		for at := time.Second; at < runs[0].Duration; at += drawDuration(random, 200*time.Millisecond, 3*time.Second) {
			n := drawOne(random, h.cluster.nodes...)
			h.cluster.schedule(at, func() { n.machine.TakeOver(n.getStream()) })
		}
		h.runShow(t, runs, 5*time.Second)
		h.checkViewers(t)
		h.checkChunks(t)
	})
}

func TestImmediateFrameSurvivesTheLossOfTheHost(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		if seed%5 != 0 {
			t.Skip("most of these seeds leave a part incomplete")
		}
		random := rand.New(rand.NewPCG(seed, 4))
		runs, options := drawEncoderRuns(random)[:1], drawStreamingOptions(random)
		options.isImmediate, options.demand["a"] = true, allTracks
		h := &host{cluster: newCluster(t, random, options), beforeLoss: func() {}}
		// Entries name the last pictures, whose data never arrives.
		stallDuration := drawDuration(random, 300*time.Millisecond, time.Second)
		h.cluster.schedule(runs[0].Duration-stallDuration, func() { h.cluster.uplink.videoCutUntil = time.Now().Add(2 * stallDuration) })
		switch next := runs[0]; random.IntN(3) {
		case 0:
			next.Transition, next.Jump = replaceHost, 0
			runs = append(runs, next)
		case 1:
			h.cluster.schedule(runs[0].Duration+1500*time.Millisecond, func() { h.cluster.findOrigin().crash(time.Second) })
		}
		h.runShow(t, runs, 20*time.Second)
		h.checkViewers(t)
		for track := range media.Track(media.TrackCount) {
			var isShown bool
			for _, v := range h.cluster.viewers {
				for _, frame := range v.received[track] {
					h.findWritten(t, track, frame.Data).isShown, isShown = true, true
				}
			}
			if isShown {
				h.checkRecording(t, runs, recording.Range{Channel: channelID, Rendition: track})
			}
		}
	})
}
