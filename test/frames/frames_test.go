// Package frames tests the path of a frame in virtual time: the real publisher,
// cutter, replication state machine and export, under seeded faults.
package frames

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "the first seed")
	tracesMessages = flag.Bool("trace-messages", false, "log each message of a host")
	stopsAtFailure = flag.Bool("stop-at-failure", false, "run the seeds in order, up to the first that fails")
	seedCount      = flag.Uint64("seeds", 150, "the number of seeds")
)

// maxSkew is one frame at 30 fps, and bounds the error between the positions of audio and video.
const maxSkew = time.Second / 30

func TestEveryAcknowledgedFrameIsRecordedOnceInOrderAndInSync(t *testing.T) {
	runSeeds(t, checkSeed)
}

// In this seed, the first pictures of a host with three renditions share a segment with a host that has one.
func TestSegmentOfTwoHostsWithOtherRenditionsIsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkSeed(t, 1235) })
}

func checkSeed(t *testing.T, seed uint64) {
	checkSchedule(t, rand.New(rand.NewPCG(seed, 0)), drawStreamingOptions(rand.New(rand.NewPCG(seed, 1))))
}

// runSeeds calls check in virtual time for each seed. With -stop-at-failure, it runs them in order up to the first that fails.
func runSeeds(t *testing.T, check func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if !*stopsAtFailure {
				t.Parallel()
			}
			synctest.Test(t, func(t *testing.T) { check(t, seed) })
		})
	}
}

func checkSchedule(t *testing.T, random *rand.Rand, options streamingOptions) {
	runs, c := drawEncoderRuns(random), newCluster(t, rand.New(rand.NewPCG(random.Uint64(), 0)), options)
	var duration time.Duration
	for _, run := range runs {
		duration += run.Pause + run.Duration
	}
	c.scheduleFaults(random, runs, duration)
	for bidTime := time.Duration(0); bidTime < duration; bidTime += drawDuration(random, 0, 2*time.Second) + time.Millisecond {
		c.schedule(bidTime, func() {
			if n := c.findOrigin(); n != nil {
				_ = n.origin.cutter.AddEvent(media.Event{ID: fmt.Sprint("bid-", bidTime), Type: "bid"}, time.Now()) // A refused bid is not expected.
			}
		})
	}
	h := &host{cluster: c, maxBacklogBytes: drawOne(random, 0, 0, 0, 0, 20_000)}
	// The replicas restart and repair, and the connections that wait for the uplink end.
	h.runShow(t, runs, 15*time.Second)
	h.checkViewers(t)
	h.checkChunks(t)

	for _, frame := range slices.Concat(h.frames[:]...) {
		// Audio that overlaps the audio before a step of the timestamps is surplus.
		require.True(t, frame.isSaved || frame.mayBeLost || frame.Track == media.TrackAudio && frame.isDiscarded && frame.isSettling, "%s is not acknowledged as saved", frame)
	}
	h.checkArchive(t)
	from := c.startTime.Add(drawDuration(random, 0, duration))
	for track, frames := range h.frames {
		if slices.ContainsFunc(frames, func(frame *writtenFrame) bool { return frame.isSaved }) {
			h.checkRecording(t, runs, recording.Range{Channel: channelID, Rendition: media.Track(track)})
			h.checkRecording(t, runs, recording.Range{Channel: channelID, Rendition: media.Track(track), From: from, To: from.Add(drawDuration(random, time.Second, 8*time.Second))})
		}
	}
}

// scheduleFaults puts half of the faults just around a timestamp jump or the start of an encoder run.
func (c *cluster) scheduleFaults(random *rand.Rand, runs []encoderRun, duration time.Duration) {
	var changeTimes []time.Duration
	var start time.Duration
	for _, run := range runs {
		changeTimes, start = append(changeTimes, start+run.Pause+run.JumpAt), start+run.Pause+run.Duration
	}
	c.reconnectWindow = drawOne(random, 4*time.Second, 30*time.Second)
	for range random.IntN(6) {
		at := drawOne(random, drawDuration(random, 0, duration), max(drawOne(random, changeTimes...)+drawDuration(random, -3*time.Second, 3*time.Second), 0))
		length, kind, other := drawDuration(random, 200*time.Millisecond, 8*time.Second), random.IntN(8), drawOne(random, c.nodes...)
		c.schedule(at, func() { c.injectFault(kind, length, other) })
	}
}

func (c *cluster) injectFault(kind int, length time.Duration, other *node) {
	target, until := c.findOrigin(), time.Now().Add(length)
	if target == nil {
		target = other
	}
	switch kind {
	case 0, 1:
		target.crash(length)
	case 2:
		// Replicas that restart together seal the stream, and the channel continues in a new generation.
		for _, n := range c.nodes {
			n.crash(length / 2)
		}
	case 3:
		if c.logf("%s is cut off from its peers for %s", target.name, length); !target.isCutOff() {
			target.cutFrom, target.cutUntil = time.Now(), until
		}
	case 4:
		if c.logf("%s hands over to %s", target.name, other.name); target.machine != nil {
			target.machine.HandOver(target.getStream(), other.name)
		}
	case 5:
		c.logf("the followers of %s store no video for %s", target.name, length)
		for _, n := range c.nodes {
			if n != target {
				n.slowUntil = until
			}
		}
	case 6:
		c.logf("the uplink is cut for %s", length)
		c.uplink.cutUntil = until
	default:
		c.logf("the uplink carries no video data for %s", length)
		c.uplink.videoCutUntil = until
	}
}

func (f *writtenFrame) String() string {
	return fmt.Sprintf("frame %d of track %s at %s in run %d", f.Index, f.Track, f.Time, f.runIndex)
}

// exportedFrame is a sample of the file. position is its decode time.
type exportedFrame struct {
	*writtenFrame
	position time.Duration
}

// getOffset returns the position at which the file would have the start of the test.
func (f exportedFrame) getOffset(startTime time.Time) time.Duration {
	return f.position - f.CaptureTime.Sub(startTime)
}

// readFile returns the host's frames in each track of file.
func (h *host) readFile(t *testing.T, file []byte) (tracks [][]exportedFrame) {
	var header fmp4.Init
	var parts fmp4.Parts
	require.NoError(t, header.Unmarshal(bytes.NewReader(file)))
	require.NoError(t, parts.Unmarshal(file))
	tracks = make([][]exportedFrame, len(header.Tracks))
	nextTicks := make([]uint64, len(header.Tracks))
	for _, part := range parts {
		fragment := part.Tracks[0]
		description, ticks := header.Tracks[fragment.ID-1], fragment.BaseTime
		for _, sample := range fragment.Samples {
			require.GreaterOrEqual(t, ticks, nextTicks[fragment.ID-1], "decode times rise")
			nextTicks[fragment.ID-1] = ticks + 1
			data, readStamp := sample.Payload, synthetic.ReadVideoStamp
			if !description.Codec.IsVideo() {
				if readStamp = synthetic.ReadAudioStamp; bitstream.HasADTSHeader(data) {
					data = data[bitstream.ADTSHeaderSize:]
				}
			}
			if stamp, isStamped := readStamp(data); isStamped {
				frames := h.frames[stamp.Track]
				written := frames[sort.Search(len(frames), func(index int) bool { return frames[index].CaptureTime.UnixMicro() >= stamp.CaptureTime.UnixMicro() })]
				require.True(t, bytes.HasSuffix(data, written.Data) && sample.IsNonSyncSample != written.Keyframe, "%s has other content", written)
				require.InDelta(t, written.compositionOffset, media.TicksToDuration(int64(sample.PTSOffset), description.TimeScale), float64(50*time.Microsecond), "composition offset of %s", written)
				tracks[fragment.ID-1] = append(tracks[fragment.ID-1], exportedFrame{written, media.TicksToDuration(int64(ticks), description.TimeScale)})
			}
			ticks += uint64(sample.Duration)
		}
	}
	return tracks
}

// listExpectedFrames returns the acknowledged frames of track in selection that a decoder can show.
func (h *host) listExpectedFrames(track media.Track, selection recording.Range) (expected []*writtenFrame) {
	isDecodable := false
	for _, frame := range h.frames[track] {
		isDecodable = (frame.isSaved || frame.isShown) && (frame.Keyframe || isDecodable)
		// The publisher's capture times follow the host's to within its rounding to the audio grid, and its filter for jitter.
		margin := maxSkew
		if frame.isSettling {
			margin *= 4
		}
		if isDecodable && !frame.CaptureTime.Before(selection.From.Add(margin)) && (selection.To.IsZero() || frame.CaptureTime.Before(selection.To.Add(-margin))) {
			expected = append(expected, frame)
		}
	}
	return expected
}

func (h *host) checkRecording(t *testing.T, runs []encoderRun, selection recording.Range) {
	name := fmt.Sprintf("rendition %s", selection.Rendition)
	if !selection.From.IsZero() {
		name += fmt.Sprintf(" from %s to %s", selection.From.Sub(h.cluster.startTime), selection.To.Sub(h.cluster.startTime))
	}
	export, err := recording.Plan(t.Context(), h.cluster, selection)
	if len(h.listExpectedFrames(selection.Rendition, selection)) == 0 && err != nil {
		require.ErrorIs(t, err, recording.ErrEmpty)
		return
	}
	require.NoError(t, err, name)
	var file bytes.Buffer
	manifest, err := export.Write(t.Context(), &file)
	require.NoError(t, err, name)
	tracks, isExported := h.readFile(t, file.Bytes()), map[*writtenFrame]bool{}
	for _, frames := range tracks {
		for index, frame := range frames {
			if isExported[frame.writtenFrame] = true; index > 0 && !frame.CaptureTime.After(frames[index-1].CaptureTime) {
				t.Fatalf("%s has %s after %s", name, frame, frames[index-1])
			} else if !frame.Keyframe && (index == 0 || frames[index-1].Index+1 != frame.Index) {
				t.Fatalf("%s has %s without the frame that it depends on", name, frame)
			}
		}
	}
	for _, frame := range slices.Concat(h.listExpectedFrames(selection.Rendition, selection), h.listExpectedFrames(media.TrackAudio, selection)) {
		if !isExported[frame] {
			t.Fatalf("%s lacks %s; gaps: %+v", name, frame, manifest.Gaps)
		}
	}
	all := slices.Concat(tracks...)
	slices.SortStableFunc(all, func(a, b exportedFrame) int { return a.CaptureTime.Compare(b.CaptureTime) })
	h.checkTiming(t, name, all, manifest)
	h.checkEvents(t, name, all, selection, manifest)
	h.checkGaps(t, name, runs, tracks, manifest)
}

// checkTiming requires that neighbouring frames of a period, of any tracks, are as far apart in the file as they were captured.
func (h *host) checkTiming(t *testing.T, name string, frames []exportedFrame, manifest *recording.Manifest) {
	for index := 1; index < len(frames); index++ {
		previous, frame := frames[index-1], frames[index]
		skew := frame.getOffset(h.cluster.startTime) - previous.getOffset(h.cluster.startTime)
		if previous.period == frame.period && !previous.isSettling && skew.Abs() > maxSkew && (frame.CaptureTime.Sub(previous.CaptureTime) < time.Second/10 || skew > 0) {
			t.Fatalf("%s has %s out of sync with %s by %s; gaps: %+v", name, frame, previous, skew, manifest.Gaps)
		}
	}
}

// checkEvents requires each saved bid once, at the position of the frames that were captured at its time.
func (h *host) checkEvents(t *testing.T, name string, frames []exportedFrame, selection recording.Range, manifest *recording.Manifest) {
	counts := map[string]int{}
	for _, event := range manifest.Events {
		counts[event.ID]++
		findFrame := func(distance time.Duration) int {
			return sort.Search(len(frames), func(index int) bool { return frames[index].CaptureTime.After(event.Time.Add(distance)) })
		}
		// The frames around the event must be of one period, and have no gap between them.
		if before, after := findFrame(-maxSkew)-1, findFrame(maxSkew); before >= 0 && after < len(frames) &&
			frames[before].period == frames[after].period && !frames[before].isSettling && frames[after].CaptureTime.Sub(frames[before].CaptureTime) < time.Second/4 {
			expected := frames[after].position - frames[after].CaptureTime.Sub(event.Time)
			require.InDelta(t, expected.Seconds(), event.Offset, 2*maxSkew.Seconds(), "%s: offset of %s", name, event.ID)
		}
	}
	for id, eventTime := range h.cluster.savedEvents {
		if !eventTime.Before(selection.From) && (selection.To.IsZero() || eventTime.Before(selection.To)) {
			require.Equal(t, 1, counts[id], "%s: copies of %s", name, id)
		}
	}
}

// checkGaps requires that no gap has a frame of its track in it, that the file reports each loss and each wait of over a second, and that it reports a loss only after one.
func (h *host) checkGaps(t *testing.T, name string, runs []encoderRun, tracks [][]exportedFrame, manifest *recording.Manifest) {
	const edge = 4 * maxSkew
	mayHaveLoss := h.maxBacklogBytes > 0 || h.beforeLoss != nil || slices.ContainsFunc(runs[1:], func(run encoderRun) bool { return run.Transition == replaceHost })
	for _, frames := range tracks {
		for index, frame := range frames {
			maxWait := time.Second + 2*edge
			if index > 0 && frames[index-1].runIndex == frame.runIndex && frames[index-1].Index+1 != frame.Index {
				maxWait = 2 * edge
			}
			isReported := index == 0 || frame.CaptureTime.Sub(frames[index-1].CaptureTime) < maxWait
			for _, gap := range manifest.Gaps {
				if gap.Track == frame.Track && frame.CaptureTime.After(gap.From.Add(edge)) && frame.CaptureTime.Before(gap.To.Add(-edge)) {
					t.Fatalf("%s has %s in the gap %+v", name, frame, gap)
				}
				isReported = isReported || gap.Track == frame.Track && gap.To.After(frames[index-1].CaptureTime) && gap.From.Before(frame.CaptureTime)
			}
			if !isReported {
				t.Fatalf("%s reports no gap before %s: %+v", name, frame, manifest.Gaps)
			}
		}
	}
	for _, gap := range manifest.Gaps {
		require.True(t, mayHaveLoss || gap.Cause == recording.CauseHostOutage || gap.Cause == recording.CauseOffAir, "%s has the gap %+v although every frame is saved", name, gap)
	}
	// A last bid extends the file.
	if len(runs) == 1 && !mayHaveLoss && len(manifest.Gaps) > 0 {
		require.Greater(t, manifest.Gaps[0].From.Sub(h.cluster.startTime), runs[0].Duration-edge, "%s has gaps: %+v", name, manifest.Gaps)
	}
}
