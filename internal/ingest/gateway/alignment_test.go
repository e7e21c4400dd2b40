package gateway

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

// sourceFrame is a frame of a 20 s show with 48 kHz audio and 30 fps video.
type sourceFrame struct {
	isVideo, isDropped                 bool
	capturedAt, timestamp, arrivalTime time.Duration
}

// measureMisalignment passes the show through a stream, and returns the range of
// the differences between decode and capture times. change edits each frame.
func measureMisalignment(t *testing.T, audioConfig []byte, change func(*sourceFrame)) time.Duration {
	return measureMisalignmentFrom(t, audioConfig, 0, change)
}

// measureMisalignmentFrom is measureMisalignment for the frames that are captured from start on.
func measureMisalignmentFrom(t *testing.T, audioConfig []byte, start time.Duration, change func(*sourceFrame)) time.Duration {
	var frames []sourceFrame
	for isVideo, interval := range map[bool]time.Duration{false: audioFrameDuration, true: time.Second / 30} {
		for capturedAt := time.Duration(0); capturedAt < 20*time.Second; capturedAt += interval {
			frames = append(frames, sourceFrame{isVideo: isVideo, capturedAt: capturedAt, timestamp: capturedAt + time.Second, arrivalTime: capturedAt})
		}
	}
	slices.SortFunc(frames, func(a, b sourceFrame) int {
		return cmp.Or(cmp.Compare(a.capturedAt, b.capturedAt), cmp.Compare(fmt.Sprint(a.isVideo), fmt.Sprint(b.isVideo)))
	})
	for index := range frames {
		change(&frames[index])
	}
	frames = slices.DeleteFunc(frames, func(frame sourceFrame) bool { return frame.isDropped })
	slices.SortStableFunc(frames, func(a, b sourceFrame) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
	writer := &recordingWriter{}
	converter := newRTMPStream(writer, func(Defect, error) {})
	require.NoError(t, converter.writeRTMPPacket(newConfigPacket(0, 320), testStart))
	require.NoError(t, converter.writeRTMPPacket(rtmp.Packet{IsConfig: true, Data: audioConfig}, testStart))
	captureTimes := map[bool][]time.Duration{}
	for _, frame := range frames {
		packet := rtmp.Packet{IsVideo: frame.isVideo, Timestamp: uint32(frame.timestamp.Milliseconds()), Data: keyframeUnit}
		require.NoError(t, converter.writeRTMPPacket(packet, testStart.Add(frame.arrivalTime)))
		captureTimes[frame.isVideo] = append(captureTimes[frame.isVideo], frame.capturedAt)
	}
	require.NoError(t, converter.flush())
	require.Len(t, writer.frames, len(frames))
	var shifts []time.Duration
	for _, frame := range writer.frames {
		isVideo := frame.Track != media.TrackAudio
		if capturedAt := captureTimes[isVideo][0]; capturedAt >= start {
			shifts = append(shifts, frame.DecodeTime-capturedAt)
		}
		captureTimes[isVideo] = captureTimes[isVideo][1:]
	}
	return slices.Max(shifts) - slices.Min(shifts)
}

func TestTracksStayAlignedWhenOneTracksTimestampsAreWrong(t *testing.T) {
	const faultTime = 5 * time.Second
	cases := map[string]func(frame *sourceFrame, isFaulty bool){}
	for _, pause := range []time.Duration{3200 * time.Millisecond, 5 * time.Second, 12 * time.Second} {
		cases[fmt.Sprint("timestamps pause for ", pause)] = func(frame *sourceFrame, isFaulty bool) {
			if isFaulty {
				frame.isDropped, frame.timestamp = frame.capturedAt < faultTime+pause, frame.timestamp-pause
			}
		}
		cases[fmt.Sprint("delivery pauses for ", pause)] = func(frame *sourceFrame, isFaulty bool) {
			if isFaulty {
				frame.arrivalTime = max(frame.arrivalTime, faultTime+pause+(frame.capturedAt-faultTime)/4)
			}
		}
	}
	for _, step := range []time.Duration{150 * time.Millisecond, 500 * time.Millisecond, 950 * time.Millisecond} {
		cases[fmt.Sprint("timestamps step by ", step)] = func(frame *sourceFrame, isFaulty bool) {
			if isFaulty {
				frame.timestamp += step
			}
		}
		cases[fmt.Sprint("a first burst lacks ", step)] = func(frame *sourceFrame, isFaulty bool) {
			frame.isDropped, frame.arrivalTime = isFaulty && frame.capturedAt < faultTime+step, max(frame.arrivalTime, 8*time.Second)
		}
	}
	for name, change := range cases {
		for _, isVideo := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " video ", isVideo), func(t *testing.T) {
				assert.LessOrEqual(t, measureMisalignment(t, []byte{0x11, 0x90}, func(frame *sourceFrame) {
					change(frame, frame.isVideo == isVideo && frame.capturedAt >= faultTime)
				}), time.Second/30)
			})
		}
	}
}

func TestAudioWithDriftAndJitterFollowsItsTimestamps(t *testing.T) {
	const declaredAs44100Hz = 0x12
	for _, jitter := range []time.Duration{9 * time.Millisecond, 12 * time.Millisecond} {
		random := rand.New(rand.NewPCG(1, 2))
		misalignment := measureMisalignment(t, []byte{declaredAs44100Hz, 0x10}, func(frame *sourceFrame) {
			if !frame.isVideo {
				frame.timestamp += time.Duration(random.Int64N(int64(2*jitter))) - jitter
			}
		})
		assert.LessOrEqual(t, misalignment, 2*jitter+time.Second/30, "jitter %s", jitter)
	}
}

func TestLookaheadThatHoldsVideoBackKeepsItsTimestamps(t *testing.T) {
	// The camera gives every step-th frame from 4 to 14 s, and the encoder holds depth frames.
	for _, test := range []struct{ depth, step int }{{20, 6}, {15, 6}, {40, 3}, {4, 30}, {1, 120}, {20, 1000}, {75, 1000}} {
		isCaptured := func(number int) bool { return number < 120 || number >= 420 || number%test.step == 0 }
		misalignment := measureMisalignment(t, []byte{0x11, 0x90}, func(frame *sourceFrame) {
			if !frame.isVideo {
				return
			}
			number := int(frame.capturedAt / (time.Second / 30))
			frame.isDropped = !isCaptured(number)
			for heldCount := 0; heldCount < test.depth; {
				if number++; isCaptured(number) {
					heldCount++
				}
			}
			frame.arrivalTime = time.Duration(number) * time.Second / 30
		})
		assert.LessOrEqual(t, misalignment, time.Second/30, "%+v", test)
	}
}

func TestTrackThatFallsBehindOrCatchesUpSlowlyKeepsItsTimestamps(t *testing.T) {
	const faultTime = 3 * time.Second
	for _, test := range []struct {
		stall time.Duration
		speed float64
	}{{4 * time.Second, 1.1}, {4 * time.Second, 1.3}, {4 * time.Second, 2}, {0, 0.7}} {
		for _, isVideo := range []bool{false, true} {
			misalignment := measureMisalignment(t, []byte{0x11, 0x90}, func(frame *sourceFrame) {
				if frame.isVideo == isVideo && frame.capturedAt >= faultTime {
					frame.arrivalTime = max(frame.arrivalTime, faultTime+test.stall+time.Duration(float64(frame.capturedAt-faultTime)/test.speed))
				}
			})
			assert.LessOrEqual(t, misalignment, time.Second/30, "%+v, video %t", test, isVideo)
		}
	}
}
