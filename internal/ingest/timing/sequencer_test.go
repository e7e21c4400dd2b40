package timing

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

const (
	audioInterval = media.AudioFrameSamples * time.Second / 48000
	videoInterval = time.Second / 30
)

var (
	audio48kHz = media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x11, 0x90}}
	audio44kHz = media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x12, 0x10}}
	testTracks = []media.Track{media.TrackAudio, media.VideoTrack(0), media.VideoTrack(1)}
)

// hostFrame is a frame with its true times. It is at position in the content, which does not count pauses.
type hostFrame struct {
	track                                      media.Track
	position, timestamp, capturedAt, writtenAt time.Duration
	stamped                                    publish.Frame
	isSurplus                                  bool
}

// stampShow passes testTracks through a Sequencer in the order of writing. change edits each frame.
func stampShow(length time.Duration, change func(*hostFrame)) (frames []hostFrame) {
	for _, track := range testTracks {
		interval := videoInterval
		if track == media.TrackAudio {
			interval = audioInterval
		}
		for position := time.Duration(0); position < length; position += interval {
			frame := hostFrame{track: track, position: position, timestamp: position, capturedAt: position, writtenAt: position}
			change(&frame)
			frames = append(frames, frame)
		}
	}
	slices.SortStableFunc(frames, func(a, b hostFrame) int { return cmp.Compare(a.writtenAt, b.writtenAt) })
	var sequencer Sequencer
	sequencer.Configure(audio48kHz)
	for index := range frames {
		frame := &frames[index]
		frame.stamped, frame.isSurplus = sequencer.Stamp(publish.Frame{Track: frame.track, DecodeTime: frame.timestamp, CaptureOffset: frame.capturedAt - frame.timestamp})
	}
	return frames
}

// requireInvariants checks the guarantees of a Sequencer that hold for any input.
func requireInvariants(t require.TestingT, frames []publish.Frame) {
	previous, gridStart := map[media.Track]publish.Frame{}, publish.Frame{}
	for _, frame := range frames {
		last, hasLast := previous[frame.Track]
		if previous[frame.Track] = frame; hasLast && (frame.DecodeTime <= last.DecodeTime || frame.Discontinuity < last.Discontinuity) {
			require.Fail(t, "the decode time must rise and the discontinuity number must not fall", "%+v follows %+v", frame, last)
		}
		if frame.Track != media.TrackAudio {
			continue
		}
		if hasLast && frame.DecodeTime-last.DecodeTime < audioInterval-2*time.Microsecond {
			require.Fail(t, "audio frames overlap", "%+v follows %+v", frame, last)
		}
		if !hasLast || frame.Discontinuity != last.Discontinuity {
			gridStart = frame
		}
		if ticks := media.DurationToTicks(frame.DecodeTime-gridStart.DecodeTime, 48000); ticks%media.AudioFrameSamples != 0 {
			require.Fail(t, "audio is off its grid", "%+v is %d samples after %+v", frame, ticks, gridStart)
		}
	}
}

func listStamped(frames []hostFrame) (stamped []publish.Frame) {
	for _, frame := range frames {
		if !frame.isSurplus {
			stamped = append(stamped, frame.stamped)
		}
	}
	return stamped
}

// measureMisalignment returns the largest difference between the shifts of an audio and a video frame with about one position.
func measureMisalignment(frames []hostFrame, isIgnored func(position time.Duration) bool) (misalignment time.Duration) {
	audioShifts := map[time.Duration]time.Duration{}
	for _, frame := range frames {
		if frame.track == media.TrackAudio && !frame.isSurplus {
			audioShifts[frame.position.Truncate(videoInterval)] = frame.stamped.DecodeTime - frame.capturedAt
		}
	}
	for _, frame := range frames {
		if shift, found := audioShifts[frame.position]; found && frame.track.IsVideo() && !isIgnored(frame.position) {
			misalignment = max(misalignment, (frame.stamped.DecodeTime - frame.capturedAt - shift).Abs())
		}
	}
	return misalignment
}

func drawDuration(t *rapid.T, minimum, maximum time.Duration, label string) time.Duration {
	return time.Duration(rapid.Int64Range(minimum.Milliseconds(), maximum.Milliseconds()).Draw(t, label)) * time.Millisecond
}

func TestWellFormedFramesKeepTheirTimes(t *testing.T) {
	for _, frame := range stampShow(time.Minute, func(frame *hostFrame) { frame.timestamp += time.Hour }) {
		require.False(t, frame.isSurplus)
		require.Zero(t, frame.stamped.Discontinuity)
		require.InDelta(t, frame.timestamp, frame.stamped.DecodeTime, float64(2*time.Microsecond))
		require.Equal(t, -time.Hour, frame.stamped.CaptureOffset)
	}
}

func TestEachJumpOrPauseIsOneDiscontinuityOnAllTracks(t *testing.T) {
	const roundedMargin = (jumpMargin/audioInterval + 1) * audioInterval
	property.Check(t, func(t *rapid.T) {
		type jump struct{ position, timestampStep, pause time.Duration }
		var jumps []jump
		for index := range rapid.IntRange(1, 3).Draw(t, "jump count") {
			added := jump{position: time.Duration(index+1)*5*time.Second + drawDuration(t, 0, time.Second, "position")}
			switch size := drawDuration(t, 2*time.Second, 10*time.Minute, "size"); rapid.IntRange(0, 4).Draw(t, "kind") {
			case 0:
				added.timestampStep = size
			case 1:
				added.timestampStep = 1800*time.Millisecond - size
			case 2:
				added.pause = size
			case 3:
				added.timestampStep = drawDuration(t, 110*time.Millisecond, 2*time.Second, "small size") * rapid.SampledFrom([]time.Duration{-1, 1}).Draw(t, "sign")
			default:
				added.timestampStep, added.pause = -added.position, size
			}
			jumps = append(jumps, added)
		}
		var lags [media.TrackCount]time.Duration
		for _, track := range testTracks {
			lags[track] = drawDuration(t, 0, MaxTrackLag, "lag")
		}
		frames := stampShow(22*time.Second, func(frame *hostFrame) {
			for _, made := range jumps {
				if frame.position >= made.position {
					frame.timestamp, frame.capturedAt = frame.timestamp+made.timestampStep, frame.capturedAt+made.pause
				}
			}
			frame.writtenAt = frame.capturedAt + lags[frame.track]
		})
		requireInvariants(t, listStamped(frames))
		for _, frame := range frames {
			expected := slices.IndexFunc(append(jumps, jump{position: time.Hour}), func(made jump) bool { return frame.position < made.position })
			captureError := frame.stamped.DecodeTime + frame.stamped.CaptureOffset - frame.capturedAt
			if frame.isSurplus || int(frame.stamped.Discontinuity) != expected || captureError.Abs() > time.Millisecond ||
				(frame.stamped.DecodeTime-frame.capturedAt).Abs() > time.Duration(expected)*roundedMargin+time.Millisecond {
				t.Fatalf("expected discontinuity %d and the host's capture time, got %+v", expected, frame)
			}
		}
		require.Less(t, measureMisalignment(frames, func(position time.Duration) bool {
			return slices.ContainsFunc(jumps, func(made jump) bool { return (position - made.position).Abs() <= videoInterval })
		}), time.Millisecond)
	})
}

func TestJumpOfOneTrackIsAlignedByCaptureTimes(t *testing.T) {
	const jumpPosition = 5 * time.Second
	for _, jumping := range testTracks {
		for _, step := range []time.Duration{-time.Hour, -3 * time.Second, 2 * time.Second, time.Hour} {
			frames := stampShow(10*time.Second, func(frame *hostFrame) {
				if frame.track == jumping && frame.position >= jumpPosition {
					frame.timestamp += step
				}
			})
			require.Len(t, listStamped(frames), len(frames))
			requireInvariants(t, listStamped(frames))
			for _, frame := range frames[len(frames)-10:] {
				require.EqualValues(t, 1, frame.stamped.Discontinuity)
			}
			require.Less(t, measureMisalignment(frames, func(position time.Duration) bool { return (position - jumpPosition).Abs() < 3*jumpMargin }), time.Millisecond)
		}
	}
}

func TestOneWrongCaptureTimeIsNoDiscontinuity(t *testing.T) {
	for _, frame := range stampShow(5*time.Second, func(frame *hostFrame) {
		if frame.position == 60*videoInterval {
			frame.capturedAt -= time.Minute
		}
	}) {
		require.Zero(t, frame.stamped.Discontinuity)
		require.Zero(t, frame.stamped.CaptureOffset)
	}
}

func TestAudioFollowsADriftingClockOnItsGrid(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		const length = 30 * time.Second
		drift, jitter := rapid.Float64Range(-0.01, 0.01).Draw(t, "drift"), drawDuration(t, 0, 8*time.Millisecond, "jitter")
		frames := stampShow(length, func(frame *hostFrame) {
			if frame.track == media.TrackAudio {
				frame.capturedAt += time.Duration(drift * float64(frame.position))
				frame.timestamp = frame.capturedAt + jitter*(frame.position/audioInterval%2)
			}
		})
		requireInvariants(t, listStamped(frames))
		require.InDelta(t, max(-drift, 0)*float64(length/audioInterval), len(frames)-len(listStamped(frames)), 1.5, "surplus frames")
		require.Less(t, measureMisalignment(frames, func(time.Duration) bool { return false }), audioInterval)
	})
}

func TestNewAudioFormatAndRestartAreDiscontinuities(t *testing.T) {
	var sequencer Sequencer
	stampFrame := func(track media.Track, milliseconds time.Duration, isKeyframe bool) publish.Frame {
		frame, isSurplus := sequencer.Stamp(publish.Frame{Track: track, Keyframe: isKeyframe, DecodeTime: milliseconds * time.Millisecond})
		require.False(t, isSurplus)
		return frame
	}
	sequencer.Configure(audio48kHz)
	stampFrame(media.TrackAudio, 0, true)
	stampFrame(media.TrackVideo0, 0, true)
	sequencer.Configure(audio48kHz)
	sequencer.Configure(media.TrackConfig{Track: media.TrackVideo0, Data: []byte{1}})
	require.Zero(t, stampFrame(media.TrackAudio, 21, true).Discontinuity)
	sequencer.Configure(audio44kHz)
	require.Zero(t, stampFrame(media.TrackVideo0, 33, false).Discontinuity)
	require.Equal(t, publish.Frame{Track: media.TrackVideo0, Keyframe: true, DecodeTime: 66 * time.Millisecond, Discontinuity: 1}, stampFrame(media.TrackVideo0, 66, true))
	require.Equal(t, publish.Frame{Track: media.TrackAudio, Keyframe: true, DecodeTime: 70 * time.Millisecond, Discontinuity: 1}, stampFrame(media.TrackAudio, 70, true))
	sequencer.Configure(media.TrackConfig{Track: media.TrackAudio})
	require.EqualValues(t, 2, stampFrame(media.VideoTrack(1), 200, true).Discontinuity)
	require.EqualValues(t, 2, stampFrame(media.TrackVideo0, 200, true).Discontinuity)
}

// The audio's timestamps stop, so each frame of its second discontinuity number is surplus.
func TestAudioDoesNotOverlapAfterADiscontinuityWithOnlySurplusFrames(t *testing.T) {
	const audio, video, millisecond = media.TrackAudio, media.TrackVideo0, time.Millisecond
	var sequencer Sequencer
	var frames []publish.Frame
	sequencer.Configure(audio48kHz)
	for _, input := range []struct {
		track                 media.Track
		timestamp, capturedAt time.Duration
		count                 int
	}{
		{audio, 0, 0, 10}, {audio, -60 * millisecond, 0, 1}, {audio, -40 * millisecond, 0, 3},
		{audio, -40 * millisecond, -time.Hour, 1}, {video, 0, -time.Hour, 3}, {audio, -20 * millisecond, -time.Hour, 4},
		{audio, -20 * millisecond, -2 * time.Hour, 1}, {video, 0, -2 * time.Hour, 1}, {audio, 0, -2 * time.Hour, 10},
	} {
		for range input.count {
			if frame, isSurplus := sequencer.Stamp(publish.Frame{Track: input.track, DecodeTime: input.timestamp, CaptureOffset: input.capturedAt - input.timestamp}); !isSurplus {
				frames = append(frames, frame)
			}
		}
	}
	requireInvariants(t, frames)
}

func TestInvariantsHoldForAnyTimestamps(t *testing.T) {
	steps := rapid.SampledFrom([]time.Duration{0, 0, 0, 20 * time.Millisecond, 20 * time.Millisecond, -60 * time.Millisecond, -time.Second, time.Second, 2 * time.Second, -time.Hour, time.Hour})
	property.Check(t, func(t *rapid.T) {
		var sequencer Sequencer
		var timestamps [media.TrackCount]time.Duration
		var capturedAt time.Duration
		var frames []publish.Frame
		sequencer.Configure(audio48kHz)
		for range 300 {
			track := rapid.SampledFrom(testTracks).Draw(t, "track")
			timestamps[track], capturedAt = timestamps[track]+steps.Draw(t, "timestamp step"), capturedAt+steps.Draw(t, "capture step")
			if frame, isSurplus := sequencer.Stamp(publish.Frame{Track: track, DecodeTime: timestamps[track], CaptureOffset: capturedAt - timestamps[track]}); !isSurplus {
				frames = append(frames, frame)
			}
		}
		requireInvariants(t, frames)
	})
}
