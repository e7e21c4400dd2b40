package timing

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

const encoderShowLength = 30 * time.Second

// encoderShow is audio and one video track on a path with jitter. Its frames' positions are their true capture times.
type encoderShow struct {
	hasUplink     bool
	videoInterval time.Duration
	lags          map[media.Track]time.Duration
	arrivalJitter time.Duration
	// audioDrift is how much longer an audio frame lasts than its samples state, as a fraction.
	audioDrift float64
	// isAudioMissing, if set, selects the audio frames that the encoder leaves out.
	isAudioMissing func(number int) bool
	// findWriteDelay, if set, returns how long the encoder holds a frame.
	findWriteDelay func(track media.Track, number int, position time.Duration) time.Duration
	random         *rand.Rand
}

func drawShow(t *rapid.T) encoderShow {
	show := encoderShow{
		hasUplink: true, videoInterval: time.Second / rapid.SampledFrom([]time.Duration{15, 24, 30, 60}).Draw(t, "frame rate"),
		arrivalJitter: drawDuration(t, 0, 30*time.Millisecond, "arrival jitter"), random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
	}
	show.lags = map[media.Track]time.Duration{drawTrack(t): drawDuration(t, 0, time.Second, "lag")}
	return show
}

func drawTrack(t *rapid.T) media.Track { return rapid.SampledFrom(testTracks[:2]).Draw(t, "track") }

func (s encoderShow) drawBetween(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

// run passes the show through an Estimator and a Sequencer. findError returns the error of a frame's timestamp.
func (s encoderShow) run(t require.TestingT, findError func(track media.Track, number int, position time.Duration) time.Duration) (frames []hostFrame) {
	for index, interval := range []time.Duration{time.Duration(float64(audioInterval) * (1 + s.audioDrift)), s.videoInterval} {
		track, writtenAt := testTracks[index], time.Duration(0)
		for number, position := 0, time.Duration(0); position < encoderShowLength; number, position = number+1, position+interval {
			if track == media.TrackAudio && s.isAudioMissing != nil && s.isAudioMissing(number) {
				continue
			}
			if s.findWriteDelay != nil {
				writtenAt = max(writtenAt, position+s.findWriteDelay(track, number, position))
			}
			writtenAt = max(writtenAt, position+s.lags[track]+s.drawBetween(0, s.arrivalJitter))
			timestamp := (time.Hour + position + findError(track, number, position)).Truncate(time.Millisecond)
			frames = append(frames, hostFrame{track: track, position: position, timestamp: timestamp, writtenAt: writtenAt})
		}
	}
	slices.SortStableFunc(frames, func(a, b hostFrame) int { return cmp.Compare(a.writtenAt, b.writtenAt) })
	estimator, sequencer, takenCount := Estimator[*hostFrame]{HasUplink: s.hasUplink}, Sequencer{}, 0
	sequencer.Configure(audio48kHz)
	for index := range frames {
		times := Times{Track: frames[index].track, DecodeTime: frames[index].timestamp, ArrivedAt: frames[index].writtenAt}
		if times.Track == media.TrackAudio {
			times.Duration = audioInterval
		}
		estimator.AddFrame(Frame[*hostFrame]{times, &frames[index]})
		if estimator.Advance(times.ArrivedAt); index == len(frames)-1 {
			estimator.Flush()
		}
		for frame, found := estimator.TakeFrame(times.ArrivedAt); found; frame, found = estimator.TakeFrame(times.ArrivedAt) {
			frame.Payload.stamped, frame.Payload.isSurplus = sequencer.Stamp(publish.Frame{Track: frame.Track, DecodeTime: frame.DecodeTime, CaptureOffset: frame.CapturedAt - frame.DecodeTime})
			takenCount++
		}
	}
	require.Len(t, frames, takenCount)
	requireInvariants(t, listStamped(frames))
	return frames
}

// requireAligned checks that, in each second from start on, the tracks' median shifts differ by at most maxError.
func requireAligned(t require.TestingT, frames []hostFrame, start, maxError time.Duration) {
	shifts := map[media.Track]map[time.Duration][]time.Duration{media.TrackAudio: {}, media.TrackVideo0: {}}
	for _, frame := range frames {
		if frame.stamped.Discontinuity != 0 {
			require.Fail(t, "a repair must not be a discontinuity", "%+v", frame)
		}
		if second := frame.position.Truncate(time.Second); !frame.isSurplus {
			shifts[frame.track][second] = append(shifts[frame.track][second], frame.stamped.DecodeTime-frame.position)
		}
	}
	for second := start; second < encoderShowLength; second += time.Second {
		audio, video := slices.Sorted(slices.Values(shifts[media.TrackAudio][second])), slices.Sorted(slices.Values(shifts[media.TrackVideo0][second]))
		require.LessOrEqual(t, (audio[len(audio)/2] - video[len(video)/2]).Abs(), maxError, "misalignment at %s", second)
	}
}

func countSurplus(frames []hostFrame) int { return len(frames) - len(listStamped(frames)) }

func TestJitterOfEveryTimestampDoesNotAccumulate(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		show, jitter := drawShow(t), drawDuration(t, 0, 45*time.Millisecond, "jitter")
		frames := show.run(t, func(media.Track, int, time.Duration) time.Duration { return show.drawBetween(-jitter, jitter) })
		requireAligned(t, frames, 0, 100*time.Millisecond)
	})
}

func TestShortRunsOfWrongTimestampsChangeNothing(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		show, faulty := drawShow(t), drawTrack(t)
		show.hasUplink = rapid.Bool().Draw(t, "has uplink")
		period, length := rapid.IntRange(12, 60).Draw(t, "period"), rapid.IntRange(1, maxOutlierCount).Draw(t, "length")
		maxSize := rapid.SampledFrom([]time.Duration{40 * time.Millisecond, 500 * time.Millisecond, time.Hour}).Draw(t, "size")
		frames := show.run(t, func(track media.Track, number int, _ time.Duration) time.Duration {
			if track == faulty && number >= period && number%period < length {
				return show.drawBetween(-maxSize, maxSize)
			}
			return 0
		})
		requireAligned(t, frames, 0, 33*time.Millisecond)
		require.Zero(t, countSurplus(frames))
	})
}

// checkTwoWrongAudioTimestamps adds firstError and secondError to the timestamps of two consecutive audio frames, at 100 positions.
// A frame that arrives late as well seems to follow a gap.
func checkTwoWrongAudioTimestamps(t *testing.T, firstError, secondError time.Duration) {
	for seed := range 100 {
		show := encoderShow{videoInterval: time.Second / 24, arrivalJitter: 30 * time.Millisecond, random: rand.New(rand.NewPCG(uint64(seed), 0))}
		timestampErrors := map[int]time.Duration{200 + seed: firstError, 201 + seed: secondError}
		frames := show.run(t, func(track media.Track, number int, _ time.Duration) time.Duration {
			if track == media.TrackAudio {
				return timestampErrors[number]
			}
			return 0
		})
		requireAligned(t, frames, 0, 33*time.Millisecond)
		require.Zero(t, countSurplus(frames))
	}
}

func TestTwoAudioTimestampsWithRisingErrorsAreNoGap(t *testing.T) {
	checkTwoWrongAudioTimestamps(t, 55*time.Millisecond, 307*time.Millisecond)
	checkTwoWrongAudioTimestamps(t, 55*time.Millisecond, 80*time.Millisecond)
}

func TestTwoAudioTimestampsWithEqualErrorsAreNoGap(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", func(t *testing.T) { checkTwoWrongAudioTimestamps(t, 55*time.Millisecond, 55*time.Millisecond) })
}

// This is the draw of TestShortRunsOfWrongTimestampsChangeNothing with -rapid.seed=20004155.
func TestWrongVideoTimestampsCauseNoDiscontinuityWhileAudioLags(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", func(t *testing.T) {
		const period, maxSize = 24, 500 * time.Millisecond
		show := encoderShow{
			videoInterval: time.Second / 15, arrivalJitter: time.Millisecond,
			lags: map[media.Track]time.Duration{media.TrackAudio: time.Second}, random: rand.New(rand.NewPCG(6, 0)),
		}
		frames := show.run(t, func(track media.Track, number int, _ time.Duration) time.Duration {
			if track != media.TrackAudio && number >= period && number%period < maxOutlierCount {
				return show.drawBetween(-maxSize, maxSize)
			}
			return 0
		})
		requireAligned(t, frames, 0, 33*time.Millisecond)
	})
}

func TestStepsThatReturnDoNotAccumulate(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		show, faulty := drawShow(t), drawTrack(t)
		const maxSize = 40 * time.Millisecond
		var size, end time.Duration
		frames := show.run(t, func(track media.Track, _ int, position time.Duration) time.Duration {
			if track != faulty {
				return 0
			}
			if position >= end {
				size, end = show.drawBetween(-maxSize, maxSize), position+show.drawBetween(0, time.Second)
			}
			return size
		})
		requireAligned(t, frames, 0, 3*maxSize)
	})
}

func TestWrongFirstTimestampDoesNotMisalignTheShow(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		show, faulty := drawShow(t), drawTrack(t)
		size := drawDuration(t, -time.Hour, time.Hour, "size")
		frames := show.run(t, func(track media.Track, number int, _ time.Duration) time.Duration {
			if track == faulty && number == 0 {
				return size
			}
			return 0
		})
		requireAligned(t, frames, time.Second, 33*time.Millisecond)
	})
}

func TestLastingStepsOfOneOrBothTracksKeepTheAlignment(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		show := drawShow(t)
		show.hasUplink = rapid.Bool().Draw(t, "has uplink")
		stepped := rapid.SampledFrom([][]media.Track{testTracks[:1], testTracks[1:2], testTracks[:2]}).Draw(t, "stepped tracks")
		positions := []time.Duration{drawDuration(t, 3*time.Second, 10*time.Second, "first"), drawDuration(t, 15*time.Second, 25*time.Second, "second")}
		sizes := []time.Duration{drawDuration(t, 200*time.Millisecond, time.Hour, "size"), drawDuration(t, 200*time.Millisecond, time.Hour, "size")}
		sign := rapid.SampledFrom([]time.Duration{-1, 1}).Draw(t, "sign")
		frames := show.run(t, func(track media.Track, _ int, position time.Duration) (sum time.Duration) {
			for index, size := range sizes {
				if slices.Contains(stepped, track) && position >= positions[index] {
					sum += sign * size
				}
			}
			return sum
		})
		requireAligned(t, frames, 0, 33*time.Millisecond)
		require.Zero(t, countSurplus(frames))
	})
}

func TestDriftingAudioStaysAligned(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		show, jitter := drawShow(t), drawDuration(t, 0, 10*time.Millisecond, "jitter")
		show.audioDrift = rapid.Float64Range(-0.02, 0.02).Draw(t, "drift")
		frames := show.run(t, func(media.Track, int, time.Duration) time.Duration { return show.drawBetween(-jitter, jitter) })
		requireAligned(t, frames, 0, 33*time.Millisecond+jitter)
	})
}

// The encoder counts samples, and steps back whenever its fast audio clock has gained period.
func TestAudioThatItsEncoderResynchronizesStaysAligned(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		show, period := drawShow(t), drawDuration(t, 35*time.Millisecond, 60*time.Millisecond, "period")
		show.audioDrift = -0.005
		frames := show.run(t, func(track media.Track, number int, position time.Duration) time.Duration {
			if track == media.TrackAudio {
				return (time.Duration(number)*audioInterval - position) % period
			}
			return 0
		})
		requireAligned(t, frames, 0, 100*time.Millisecond)
	})
}

func TestEveryFrameIsReturnedInOrderForAnyTimes(t *testing.T) {
	steps := []time.Duration{0, 20 * time.Millisecond, 20 * time.Millisecond, 70 * time.Millisecond, -50 * time.Millisecond, 400 * time.Millisecond, 4 * time.Second, -4 * time.Second, time.Hour}
	property.Check(t, func(t *rapid.T) {
		estimator := Estimator[int]{HasUplink: rapid.Bool().Draw(t, "has uplink")}
		random, faultPercent := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.IntRange(0, 100).Draw(t, "fault percent")
		drawStep := func() time.Duration {
			if random.IntN(100) < faultPercent {
				return steps[random.IntN(len(steps))]
			}
			return audioInterval
		}
		var timestamps, decodeTimes [media.TrackCount]time.Duration
		var addedCounts, takenCounts [media.TrackCount]int
		takeFrames := func(now time.Duration) {
			for frame, found := estimator.TakeFrame(now); found; frame, found = estimator.TakeFrame(now) {
				if frame.Payload != takenCounts[frame.Track] || frame.Payload > 0 && frame.DecodeTime <= decodeTimes[frame.Track] {
					t.Fatalf("expected frame %d after decode time %s, got %+v", takenCounts[frame.Track], decodeTimes[frame.Track], frame)
				}
				takenCounts[frame.Track], decodeTimes[frame.Track] = frame.Payload+1, frame.DecodeTime
			}
		}
		var now time.Duration
		for range 2000 {
			track := testTracks[random.IntN(len(testTracks))]
			now, timestamps[track] = now+max(drawStep(), 0)/3, timestamps[track]+drawStep()
			times := Times{Track: track, DecodeTime: timestamps[track], ArrivedAt: now}
			if track == media.TrackAudio {
				times.Duration = audioInterval
			}
			estimator.AddFrame(Frame[int]{times, addedCounts[track]})
			addedCounts[track]++
			estimator.Advance(now)
			takeFrames(now)
		}
		estimator.Flush()
		takeFrames(now + maxPacingDelay)
		require.Equal(t, addedCounts, takenCounts)
		require.False(t, estimator.IsWaiting())
	})
}

// A converter that starts slowly delivers the audio before the gap late, and that after it in time.
func TestGapInWhichATracksLagEndsKeepsItsTimestamps(t *testing.T) {
	for _, lag := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second} {
		for _, gapped := range testTracks[:2] {
			const gapStart, gapEnd = 700 * time.Millisecond, 3700 * time.Millisecond
			estimator := newUplinkEstimator()
			var frames []Frame[time.Duration]
			for index, interval := range []time.Duration{audioInterval, videoInterval} {
				for position := time.Duration(0); position < 8*time.Second; position += interval {
					times := Times{Track: testTracks[index], DecodeTime: position, ArrivedAt: position, Duration: audioInterval * time.Duration(1-index)}
					if times.Track == gapped && position < gapStart {
						times.ArrivedAt += lag
					} else if times.Track == gapped && position < gapEnd {
						continue
					}
					frames = append(frames, Frame[time.Duration]{times, position})
				}
			}
			slices.SortStableFunc(frames, func(a, b Frame[time.Duration]) int { return cmp.Compare(a.ArrivedAt, b.ArrivedAt) })
			for _, added := range frames {
				estimator.AddFrame(added)
				estimator.Advance(added.ArrivedAt)
				for frame, found := estimator.TakeFrame(added.ArrivedAt); found; frame, found = estimator.TakeFrame(added.ArrivedAt) {
					require.Equal(t, frame.Payload, frame.DecodeTime, "track %s after a lag of %s on track %s", frame.Track, lag, gapped)
				}
			}
		}
	}
}

func TestJitteringAudioKeepsItsFramesAndItsMeanTime(t *testing.T) {
	for _, jitter := range []time.Duration{20 * time.Millisecond, 30 * time.Millisecond, 45 * time.Millisecond} {
		const showCount = 50
		surplusCount := 0
		for seed := range uint64(showCount) {
			show := encoderShow{hasUplink: true, videoInterval: time.Second / 30, random: rand.New(rand.NewPCG(seed, 0))}
			frames := show.run(t, func(track media.Track, _ int, _ time.Duration) time.Duration {
				if track == media.TrackAudio {
					return show.drawBetween(-jitter, jitter)
				}
				return 0
			})
			requireAligned(t, frames, time.Second, show.videoInterval)
			surplusCount += countSurplus(frames)
		}
		require.Less(t, surplusCount, 5*showCount, "discarded audio frames with a jitter of %s", jitter)
	}
}

func requireAlignedWithMissingAudio(t *testing.T, isMissing func(number int) bool) {
	show := encoderShow{hasUplink: true, videoInterval: time.Second / 30, isAudioMissing: isMissing, random: rand.New(rand.NewPCG(0, 0))}
	requireAligned(t, show.run(t, func(media.Track, int, time.Duration) time.Duration { return 0 }), time.Second, show.videoInterval)
}

func TestMissingAudioFramesAreNotTakenForJitter(t *testing.T) {
	requireAlignedWithMissingAudio(t, func(number int) bool { return number%3 == 2 })
}

func TestTracksAreAtMostOneFrameApartWithHalfOfTheAudioMissing(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", func(t *testing.T) {
		requireAlignedWithMissingAudio(t, func(number int) bool { return number%4 > 1 })
	})
}

func TestTracksAreAtMostOneFrameApartWithAudioThatJittersAndIsMissing(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", func(t *testing.T) {
		const jitter = 30 * time.Millisecond
		show := encoderShow{hasUplink: true, videoInterval: time.Second / 30, isAudioMissing: func(number int) bool { return number%10 == 9 }, random: rand.New(rand.NewPCG(0, 0))}
		frames := show.run(t, func(track media.Track, _ int, _ time.Duration) time.Duration {
			if track == media.TrackAudio {
				return show.drawBetween(-jitter, jitter)
			}
			return 0
		})
		requireAligned(t, frames, time.Second, show.videoInterval)
	})
}

// The encoder stamps each frame when it leaves, and emits the frames of a stall 1 ms apart.
func TestAudioThatIsStampedAfterAStallRealignsWithinOneSecond(t *testing.T) {
	const stallNumber = 250
	for _, stall := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		findDelay := func(track media.Track, number int, _ time.Duration) time.Duration {
			if track != media.TrackAudio || number < stallNumber {
				return 0
			}
			return max(stall-time.Duration(number-stallNumber)*(audioInterval-time.Millisecond), 0)
		}
		show := encoderShow{hasUplink: true, videoInterval: time.Second / 30, findWriteDelay: findDelay, random: rand.New(rand.NewPCG(0, 0))}
		var misalignedDuration, videoShift time.Duration
		for _, frame := range show.run(t, findDelay) {
			if shift := frame.stamped.DecodeTime - frame.position; frame.track.IsVideo() {
				videoShift = shift
			} else if !frame.isSurplus && frame.position > time.Second && (shift-videoShift).Abs() > 100*time.Millisecond {
				misalignedDuration += audioInterval
			}
		}
		assert.Less(t, misalignedDuration, time.Second, "after a stall of %s", stall)
	}
}

func TestAudioThatIsStampedInBunchesKeepsItsFramesAndItsTimes(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", checkBunchedAudio)
}

// In checkBunchedAudio, the encoder stamps each frame when it leaves, and its input comes in buffers of several frames.
func checkBunchedAudio(t *testing.T) {
	for bunchSize := 2; bunchSize <= 6; bunchSize++ {
		for _, distance := range []time.Duration{time.Millisecond, 2 * time.Millisecond} {
			t.Run(fmt.Sprint(bunchSize, " frames ", distance, " apart"), func(t *testing.T) {
				show := encoderShow{hasUplink: true, videoInterval: time.Second / 30, random: rand.New(rand.NewPCG(0, 0))}
				frames := show.run(t, func(track media.Track, number int, _ time.Duration) time.Duration {
					if track == media.TrackAudio {
						return time.Duration(number%bunchSize) * (distance - audioInterval)
					}
					return 0
				})
				requireAligned(t, frames, 0, 5*time.Millisecond)
				require.Zero(t, countSurplus(frames))
			})
		}
	}
}

func TestTracksAreAtMostOneFrameApartAfterAStepOf40Milliseconds(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", func(t *testing.T) {
		show := encoderShow{hasUplink: true, videoInterval: time.Second / 30, random: rand.New(rand.NewPCG(0, 0))}
		frames := show.run(t, func(track media.Track, _ int, position time.Duration) time.Duration {
			if track != media.TrackAudio && position >= 10*time.Second {
				return 40 * time.Millisecond
			}
			return 0
		})
		requireAligned(t, frames, 0, show.videoInterval)
	})
}

func TestTracksWithJitteringTimestampsAreAtMostOneFrameApart(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", func(t *testing.T) {
		const jitter = 45 * time.Millisecond
		for seed := range uint64(50) {
			show := encoderShow{hasUplink: true, videoInterval: time.Second / 30, random: rand.New(rand.NewPCG(seed, 0))}
			frames := show.run(t, func(media.Track, int, time.Duration) time.Duration { return show.drawBetween(-jitter, jitter) })
			requireAligned(t, frames, 0, show.videoInterval)
		}
	})
}
