package client

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/playback/playout"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// longShow connects a synthetic host, the origin's cutter, the stages and a
// playout buffer without I/O. It is the cutter's log and the buffer's output.
type longShow struct {
	t           *testing.T
	start       time.Time
	now         time.Duration
	audioConfig media.TrackConfig
	appended    []media.Part
	cut         plan.Cut
	buffer      playout.Buffer
	// isVideoLost withholds video from the viewer, which then needs a keyframe.
	isVideoLost, needsKeyframe bool
	// captureOffsets has the true capture time minus the timestamp of each recent part, by track.
	captureOffsets [media.TrackCount][32]time.Duration
	lastAudio      playout.Span

	rejoinCount     int
	rung            int
	maxMisalignment time.Duration
}

func (s *longShow) Append(part media.Part) { s.appended = append(s.appended, part) }
func (*longShow) FindSaved(media.Track, uint64) (media.SaveNotice, bool) {
	return media.SaveNotice{}, false
}

func (s *longShow) Skip(first, last uint64) { s.t.Errorf("parts %d to %d were skipped", first, last) }

func (s *longShow) SetRung(rung int, _ time.Duration) {
	if rung >= 0 && s.rung == ladder.AudioOnly {
		s.rejoinCount++
	}
	s.rung = rung
}

func (s *longShow) Play(span playout.Span) {
	if span.Track == media.TrackAudio {
		s.lastAudio = span
		return
	}
	audio := s.lastAudio
	if span.End <= audio.Start {
		return
	}
	rate := float64(audio.MediaEnd-audio.MediaStart) / float64(audio.End-audio.Start)
	audioCapture := audio.MediaStart + time.Duration(rate*float64(span.End-audio.Start)) + s.captureOffsets[audio.Track][audio.Index%32]
	videoCapture := span.MediaEnd + s.captureOffsets[span.Track][span.Index%32]
	s.maxMisalignment = max(s.maxMisalignment, (audioCapture - videoCapture).Abs())
}

// deliver runs the stages of the present cut on a regional node, and the others on an edge.
func (s *longShow) deliver(saved media.Part) {
	var times stage.Times
	regional, err := stage.NewPart(saved.Track, saved.Index, stage.FormSaved, saved.Payload)
	require.NoError(s.t, err)
	form := stage.GetForm(s.cut, saved.Track)
	payload, err := regional.Encode(form, &times)
	require.NoError(s.t, err)
	edge, err := stage.NewPart(saved.Track, saved.Index, form, payload)
	require.NoError(s.t, err)

	part := receivedPart{Part: push.Part{Track: saved.Track, Index: saved.Index}}
	frames, timescale, readStamp := saved.Payload, uint32(media.VideoTimescale), synthetic.ReadVideoStamp
	if saved.Track == media.TrackIndex {
		record, _ := media.DecodeIndexRecord(saved.Payload)
		part.Track, frames, timescale, readStamp = media.TrackAudio, record.Audio, 44100, synthetic.ReadAudioStamp
		part.timing.Captured = record.Entry.CaptureTime.Sub(s.start) + record.Entry.Tracks[0].Start() - record.Entry.Start
		part.Data, err = edge.PackageAudio(&s.audioConfig, &times)
	} else {
		part.Data, err = edge.Encode(stage.FormPackaged, &times)
	}
	require.NoError(s.t, err)
	require.NoError(s.t, part.readTiming(timescale))

	decoded, _ := media.DecodeFrames(nil, frames)
	for _, frame := range decoded {
		if stamp, ok := readStamp(frame.Data); ok {
			position := part.timing.Start + media.TicksToDuration(frame.DecodeTime-decoded[0].DecodeTime, timescale)
			s.captureOffsets[part.Track][part.Index%32] = stamp.CaptureTime.Sub(s.start) - position
			break
		}
	}
	if part.Track == media.TrackAudio {
		s.buffer.AddAudio(s.now, part.timing)
	} else if s.needsKeyframe = s.isVideoLost || s.needsKeyframe && !part.keyframe; !s.needsKeyframe {
		s.buffer.AddVideo(s.now, part.timing)
	}
}

func TestAudioAndVideoStayAlignedForEightHours(t *testing.T) {
	const rejoinInterval = 8 * time.Hour / 1000
	rejoinCount := 1000
	if build, _ := debug.ReadBuildInfo(); testing.Short() || slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		// The simulation has one goroutine, so the race detector only slows it tenfold.
		rejoinCount = 30
	}
	show := &longShow{t: t, start: time.Unix(1_800_000_000, 0), rung: playout.Hold}
	show.buffer = playout.New(show, 720*time.Millisecond)
	show.buffer.IsLive = true
	source, err := synthetic.NewSource(synthetic.Options{
		Channel: "show", VideoBitrates: []int{20_000}, AudioBitrate: 16_000, SampleRate: 44100, AudioClockErrorPPM: 150, StartTime: show.start,
	})
	require.NoError(t, err)
	cutter, err := timeline.NewCutter(timeline.Options{
		Channel: "show", Log: show, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}, OnEntrySaved: func(*media.IndexEntry) {},
	}, show.start)
	require.NoError(t, err)
	cutter.Start(publish.Start{Session: uint64(show.start.UnixMicro())}, show.start)
	for _, config := range source.Configs() {
		require.NoError(t, cutter.Configure(config))
	}
	show.audioConfig = source.Configs()[0]

	random := rand.New(rand.NewPCG(1, 2))
	for show.now < time.Duration(rejoinCount)*rejoinInterval {
		frame := source.Next()
		show.now = frame.Time + 100*time.Millisecond
		phase := show.now % rejoinInterval
		show.isVideoLost = phase > 10*time.Second && phase < 20*time.Second
		if random.IntN(1000) == 0 {
			show.cut = plan.Cut(random.IntN(int(plan.StageCount) + 1))
		}
		header := publish.Frame{Track: frame.Track, Keyframe: frame.Keyframe, Number: frame.Index, DecodeTime: frame.Time, Size: len(frame.Data)}
		if frame.Track == media.TrackAudio {
			header.Data = frame.Data
		} else {
			require.NoError(t, cutter.AddVideoData(frame.Track, frame.Index, frame.Data))
		}
		require.NoError(t, cutter.AddFrame(header, show.start.Add(show.now)))
		cutter.Tick(show.start.Add(show.now))
		for len(show.appended) > 0 {
			part := show.appended[0]
			show.appended = show.appended[1:]
			cutter.HandleSaved(media.SaveNotice{PartKey: part.PartKey, Size: len(part.Payload), Hash: media.HashPayload(part.Payload)})
			if part.Track != media.TrackAudio {
				show.deliver(part)
			}
		}
	}
	t.Logf("largest misalignment in %s with %d rejoins: %s", show.now.Round(time.Minute), show.rejoinCount, show.maxMisalignment)
	assert.Equal(t, rejoinCount, show.rejoinCount)
	assert.Less(t, show.maxMisalignment, time.Second/30)
}
