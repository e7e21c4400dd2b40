package frames

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	encoderDelay = 100 * time.Millisecond
	// settlingTime is how long the publisher may take to tell a short step of the timestamps from jitter.
	settlingTime = 500 * time.Millisecond
)

// transition is how an encoder run follows the previous one.
type transition string

const (
	// reconfigure keeps the tracks and the timestamps, and changes the formats.
	reconfigure transition = "reconfigure"
	// restartEncoder starts new timestamps, with any tracks, in the same session.
	restartEncoder transition = "restart the encoder"
	// endShow waits for the acknowledgements, and starts another show.
	endShow transition = "end the show"
	// replaceHost starts another publisher, while the previous one still sends its backlog.
	replaceHost transition = "replace the host"
)

// encoderRun is a period in which the host's tracks and formats are constant.
type encoderRun struct {
	Transition      transition
	Pause, Duration time.Duration
	RenditionCount  int
	// SampleRate is 0 without audio.
	SampleRate       int
	FrameRate        float64
	KeyframeInterval time.Duration
	HasBFrames       bool
	// The timestamps jump by Jump at JumpAt.
	JumpAt, Jump time.Duration
	// LaggingTrack is written Lag after the others.
	LaggingTrack media.Track
	Lag          time.Duration
}

func drawOne[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return (low + time.Duration(random.Int64N(int64(high-low)))).Truncate(time.Millisecond)
}

func drawEncoderRuns(random *rand.Rand) (runs []encoderRun) {
	for index := range 1 + random.IntN(3) {
		run := encoderRun{
			Transition: drawOne(random, reconfigure, restartEncoder, endShow, replaceHost), Duration: drawDuration(random, 3*time.Second, 12*time.Second),
			RenditionCount: drawOne(random, 0, 1, 1, 2, 3, 4, 5), SampleRate: drawOne(random, 0, 32000, 44100, 48000, 48000),
			FrameRate: drawOne(random, 15, 24, 25, 29.97, 30, 50, 60), KeyframeInterval: time.Duration(1+random.IntN(4)) * time.Second, HasBFrames: random.IntN(3) == 0,
		}
		if run.RenditionCount == 0 || index > 0 && run.Transition == reconfigure {
			run.SampleRate = cmp.Or(run.SampleRate, 48000)
		}
		if index > 0 && run.Transition == reconfigure {
			previous := runs[index-1]
			run.RenditionCount, run.SampleRate, run.HasBFrames = previous.RenditionCount, min(previous.SampleRate, 1)*run.SampleRate, previous.HasBFrames
		}
		if index > 0 && random.IntN(2) == 0 {
			run.Pause = drawDuration(random, 0, 5*time.Second)
		}
		if random.IntN(3) == 0 {
			run.JumpAt = drawDuration(random, time.Second, run.Duration)
			run.Jump = drawOne[time.Duration](random, 1, -1) * drawOne(random, drawDuration(random, 100*time.Millisecond, 2*time.Second), drawDuration(random, 2*time.Second, time.Hour))
		}
		if random.IntN(4) == 0 {
			run.LaggingTrack, run.Lag = drawOne(random, media.TrackAudio, media.TrackVideo0), drawDuration(random, 50*time.Millisecond, time.Second)
		}
		runs = append(runs, run)
	}
	return runs
}

// writtenFrame is a frame that a host has passed to its publisher.
type writtenFrame struct {
	synthetic.Frame
	// period changes with the run, and at its timestamp jump.
	runIndex, period  int
	compositionOffset time.Duration
	// isSettling is true within settlingTime of the start of a period other than the first.
	isSettling bool
	// isSaved is set by an acknowledgement, and isDiscarded by the opposite one.
	isSaved, isDiscarded bool
	// isShown is true if a viewer got the frame as a saved one.
	isShown bool
	// mayBeLost is true for the frames of a host that has a small backlog.
	mayBeLost bool
}

// host runs encoders and real publishers. mutex guards frames.
type host struct {
	cluster *cluster
	// maxBacklogBytes, unless it is 0, is so small that the publisher discards frames in an outage.
	maxBacklogBytes int
	// finishTimeout, unless it is 0, replaces the 2 minutes that the last frames may take.
	finishTimeout time.Duration
	// beforeLoss, if set, is called after the last frame of the first run. The host is then lost with its backlog.
	beforeLoss func()
	mutex      sync.Mutex
	// frames has each track's frames in the order of their capture.
	frames    [media.TrackCount][]*writtenFrame
	publisher *client.Publisher
	// sessionFrames has those of the current publisher, by their numbers.
	sessionFrames *[media.TrackCount][]*writtenFrame
	replaced      sync.WaitGroup
}

func (h *host) startPublisher() {
	frames := &[media.TrackCount][]*writtenFrame{}
	publisher, err := client.NewPublisher(client.PublisherOptions{
		URLs: []string{formatURL("a"), formatURL("b"), formatURL("c")}, Channel: channelID, StreamKey: "key", Connect: h.cluster.connect, MaxBacklogBytes: h.maxBacklogBytes,
		OnAcknowledgement: func(acknowledgement client.Acknowledgement) {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			for _, frame := range frames[acknowledgement.Track][acknowledgement.FirstFrame:][:acknowledgement.FrameCount] {
				frame.isSaved, frame.isDiscarded = frame.isSaved || acknowledgement.Saved, frame.isDiscarded || !acknowledgement.Saved
			}
		},
	})
	assert.NoError(h.cluster.t, err)
	h.publisher, h.sessionFrames = publisher, frames
}

func (h *host) finishPublisher(publisher *client.Publisher, endsShow bool) {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(h.finishTimeout, 2*time.Minute))
	defer cancel()
	if err := publisher.Finish(ctx, endsShow); endsShow || !errors.Is(err, client.ErrReplaced) {
		assert.NoError(h.cluster.t, err)
	}
}

// publish returns once the last run's frames are acknowledged.
func (h *host) publish(runs []encoderRun) {
	var decodeOrigin time.Time
	for index, run := range runs {
		switch previous := h.publisher; {
		case index == 0, h.beforeLoss != nil:
			h.startPublisher()
		case run.Transition == restartEncoder:
			h.publisher.RemoveTracks()
		case run.Transition == endShow:
			h.finishPublisher(previous, true)
			h.startPublisher()
		case run.Transition == replaceHost:
			h.replaced.Go(func() { h.finishPublisher(previous, false) })
			// A session starts at its first contact, so the previous host must have had that.
			for previous.Err() == nil && previous.ListReplicaURLs() == nil {
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(10 * time.Millisecond)
			h.startPublisher()
		}
		time.Sleep(run.Pause)
		if index == 0 || run.Transition != reconfigure {
			decodeOrigin = time.Now()
		}
		h.cluster.logf("encoder run %+v", run)
		h.runEncoder(index, run, time.Since(decodeOrigin))
		if decodeOrigin = decodeOrigin.Add(-run.Jump); index == 0 && h.beforeLoss != nil {
			h.beforeLoss()
			h.publisher.Close()
		}
	}
	if h.beforeLoss == nil || len(runs) > 1 {
		h.finishPublisher(h.publisher, true)
	}
	h.replaced.Wait()
}

func (h *host) runEncoder(runIndex int, run encoderRun, firstDecodeTime time.Duration) {
	// A bitrate of 0 would leave out the track, and the bitrate selects the size of the picture.
	options := synthetic.Options{
		Channel: fmt.Sprint("run", runIndex), StartTime: time.Now(), VideoBitrates: slices.Repeat([]int{20_000}, run.RenditionCount), AudioBitrate: min(run.SampleRate, 12_000),
		SampleRate: run.SampleRate, FrameRate: run.FrameRate, KeyframeInterval: run.KeyframeInterval,
	}
	if runIndex == 1 && run.RenditionCount > 0 {
		options.VideoBitrates[run.RenditionCount-1] = int(7000 * run.FrameRate)
	}
	source, err := synthetic.NewSource(options)
	assert.NoError(h.cluster.t, err)
	for _, config := range source.Configs() {
		assert.NoError(h.cluster.t, h.publisher.Configure(config))
	}
	var frames []*writtenFrame
	var sinceKeyframe [media.TrackCount]int
	for source.NextTime() < run.Duration {
		frame := &writtenFrame{Frame: source.Next(), runIndex: runIndex, period: 2 * runIndex, mayBeLost: h.maxBacklogBytes > 0}
		if sinceKeyframe[frame.Track]++; frame.Keyframe {
			sinceKeyframe[frame.Track] = 0
		}
		if run.HasBFrames && frame.Track.IsVideo() {
			// The order of decoding is I P B B P B B, and the delay is one frame.
			delay := []int{0, 3, 0}[sinceKeyframe[frame.Track]%3]
			if frame.Keyframe {
				delay = 1
			}
			frame.compositionOffset = time.Duration(float64(delay) * float64(time.Second) / run.FrameRate).Truncate(time.Microsecond)
		}
		frames = append(frames, frame)
	}
	getWriteTime := func(frame *writtenFrame) time.Time {
		if frame.Track == run.LaggingTrack {
			return frame.CaptureTime.Add(encoderDelay + run.Lag)
		}
		return frame.CaptureTime.Add(encoderDelay)
	}
	slices.SortStableFunc(frames, func(a, b *writtenFrame) int { return getWriteTime(a).Compare(getWriteTime(b)) })
	for _, frame := range frames {
		time.Sleep(time.Until(getWriteTime(frame)))
		decodeTime := firstDecodeTime + frame.Time
		if frame.isSettling = runIndex > 0 && frame.Time < settlingTime; run.Jump != 0 && frame.Time >= run.JumpAt {
			decodeTime, frame.period, frame.isSettling = decodeTime+run.Jump, frame.period+1, frame.Time < run.JumpAt+settlingTime
		}
		h.mutex.Lock()
		h.frames[frame.Track], h.sessionFrames[frame.Track] = append(h.frames[frame.Track], frame), append(h.sessionFrames[frame.Track], frame)
		h.mutex.Unlock()
		assert.NoError(h.cluster.t, h.publisher.WriteFrame(client.HostFrame{
			Track: frame.Track, DecodeTime: decodeTime, CompositionOffset: frame.compositionOffset, Keyframe: frame.Keyframe, CaptureTime: frame.CaptureTime, Data: frame.Data,
		}))
	}
}
