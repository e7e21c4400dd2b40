package playout

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

const (
	partDuration = 200 * time.Millisecond
	// arrivalAge is the usual time from a part's capture to its arrival.
	arrivalAge = 500 * time.Millisecond
)

// fixture is a buffer whose part with index N was captured at N times partDuration.
type fixture struct {
	Buffer
	audio, video []Span
	skips        [][2]uint64
	rungs        []int
	form         form
}

// form is the number of spans in which each part arrives.
type form int

// runWithEachForm runs test with whole parts, and with chunks of 20 ms.
func runWithEachForm(t *testing.T, test func(t *testing.T, form form)) {
	t.Run("parts", func(t *testing.T) { test(t, 1) })
	t.Run("chunks", func(t *testing.T) { test(t, 10) })
}

// split returns the spans in which part arrives.
func (f form) split(part Part) (spans []Part) {
	duration := (part.End - part.Start) / time.Duration(f)
	for offset := time.Duration(0); offset < part.End-part.Start; offset += duration {
		span := part
		span.Start, span.End, span.Captured = part.Start+offset, part.Start+offset+duration, part.Captured+offset
		spans = append(spans, span)
	}
	return spans
}

// add delivers all spans of part at now.
func (f *fixture) add(now time.Duration, part Part) {
	for _, span := range f.form.split(part) {
		f.addSpan(now, span)
	}
}

func (f *fixture) addSpan(now time.Duration, span Part) {
	if span.Track == media.TrackAudio {
		f.AddAudio(now, span)
	} else {
		f.AddVideo(now, span)
	}
}

func newEmptyFixture(form form, minDelay time.Duration) *fixture {
	f := &fixture{form: form}
	f.Buffer = New(f, minDelay)
	f.IsLive = true
	return f
}

func newFixture(form form) *fixture {
	f := newEmptyFixture(form, 700*time.Millisecond)
	f.Pacer.ObserveArrival(0, arrivalAge)
	return f
}

// runWithEachRelease runs test for each release policy, with a fixture that has no minimum delay, and its expected delay.
func runWithEachRelease(t *testing.T, test func(t *testing.T, createFixture func() *fixture, expectedDelay time.Duration)) {
	for release, margin := range map[string]time.Duration{"immediate": 50 * time.Millisecond, "saved": 100 * time.Millisecond} {
		t.Run(release, func(t *testing.T) {
			runWithEachForm(t, func(t *testing.T, form form) {
				test(t, func() *fixture {
					f := newEmptyFixture(form, 0)
					f.Pacer.IsImmediate = release == "immediate"
					return f
				}, arrivalAge+margin)
			})
		})
	}
}

func (f *fixture) Skip(first, last uint64)           { f.skips = append(f.skips, [2]uint64{first, last}) }
func (f *fixture) SetRung(rung int, _ time.Duration) { f.rungs = append(f.rungs, rung) }

func (f *fixture) Play(span Span) {
	if span.Track == media.TrackAudio {
		f.audio = append(f.audio, span)
	} else {
		f.video = append(f.video, span)
	}
}

func buildPart(track media.Track, index uint64) Part {
	start := time.Duration(index) * partDuration
	return Part{Track: track, Index: index, Start: start, End: start + partDuration, Captured: start}
}

// receive delivers the parts [from, until) of tracks, each age after its capture.
func (f *fixture) receive(from, until uint64, age time.Duration, tracks ...media.Track) {
	for index := from; index < until; index++ {
		for _, span := range f.form.split(buildPart(media.TrackAudio, index)) {
			for _, span.Track = range tracks {
				f.addSpan(span.Captured+age, span)
			}
			f.Advance(span.Captured + age + 3*(span.End-span.Start)/4)
		}
	}
}

func TestLateVideoSlowsTheAudioBrieflyAndIsShownFromItsArrival(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newFixture(form)
		f.receive(0, 5, arrivalAge, media.TrackAudio, media.VideoTrack(0))
		f.receive(5, 7, arrivalAge, media.TrackAudio)
		f.add(1900*time.Millisecond, buildPart(media.TrackAudio, 7))
		f.add(1950*time.Millisecond, buildPart(media.VideoTrack(0), 5))
		f.Close(1960 * time.Millisecond)

		// The last lowBuffer of video played at half speed. By 1,850 ms the audio had continued without it.
		last := f.video[len(f.video)-1]
		assert.Equal(t, 1950*time.Millisecond, last.Start)
		assert.InDelta(t, 1100, last.MediaStart.Milliseconds(), 30)
		for position := 1; position < len(f.audio); position++ {
			assert.Equal(t, f.audio[position-1].End, f.audio[position].Start, "audio does not stop for video")
			assert.LessOrEqual(t, f.audio[position].Delay, 700*time.Millisecond+lowBuffer)
		}
		assert.Equal(t, []int{0, ladder.AudioOnly}, f.rungs[:2])
	})
}

func TestChunksPlayAsTheirPart(t *testing.T) {
	f := newFixture(1)
	for frame := range time.Duration(50) {
		chunk := Part{Track: media.TrackAudio, Index: uint64(frame / 5), Start: frame * partDuration / 5, End: (frame + 1) * partDuration / 5, Captured: frame * partDuration / 5}
		f.AddAudio(chunk.Captured+arrivalAge, chunk)
		chunk.Track = media.VideoTrack(0)
		f.AddVideo(chunk.Captured+arrivalAge, chunk)
	}
	f.Close(2450 * time.Millisecond)
	for index := range uint64(8) {
		part := buildPart(media.VideoTrack(0), index)
		assert.Equal(t, Span{part.Track, index, part.Start + f.Delay(), part.End + f.Delay(), part.Start, part.End, f.Delay()}, f.video[index])
	}
}

func TestLowerRenditionYieldsToBufferedVideo(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newFixture(form)
		f.receive(0, 3, arrivalAge, media.TrackAudio, media.VideoTrack(0))
		f.receive(3, 5, arrivalAge, media.TrackAudio, media.VideoTrack(0), media.VideoTrack(1))
		f.receive(5, 8, arrivalAge, media.TrackAudio, media.VideoTrack(1))
		f.receive(8, 10, arrivalAge, media.TrackAudio, media.VideoTrack(1), media.VideoTrack(0))
		f.Close(time.Minute)
		assert.Equal(t, []int{0, 1, 0, Hold}, f.rungs)
		assert.Equal(t, uint64(9), f.video[9].Index, "each part is shown once")
	})
}

func TestShortStallIsCaughtUpWithoutASkip(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newFixture(form)
		f.receive(0, 5, arrivalAge, media.TrackAudio)
		for index := uint64(5); index < 9; index++ {
			f.add(2200*time.Millisecond, buildPart(media.TrackAudio, index))
		}
		f.receive(9, 50, arrivalAge, media.TrackAudio)
		assert.Equal(t, 1200*time.Millisecond, f.audio[6].Delay)
		assert.InDelta(t, 700, f.Delay().Milliseconds(), 20)
		assert.Empty(t, f.skips)
	})
}

func TestOverdueAudioPostponesTheStall(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newFixture(form)
		f.receive(0, 5, arrivalAge, media.TrackAudio, media.VideoTrack(0))
		f.add(1760*time.Millisecond, buildPart(media.TrackAudio, 5))
		f.add(1760*time.Millisecond, buildPart(media.VideoTrack(0), 5))
		f.receive(6, 20, 650*time.Millisecond, media.TrackAudio, media.VideoTrack(0))
		assert.Equal(t, []int{0}, f.rungs)
		for _, spans := range [][]Span{f.audio, f.video} {
			for position := 1; position < len(spans); position++ {
				require.Equal(t, spans[position-1].MediaEnd, spans[position].MediaStart)
				require.Equal(t, spans[position-1].End, spans[position].Start)
			}
		}
	})
}

func TestStaleBacklogIsSkipped(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newFixture(form)
		f.receive(0, 5, arrivalAge, media.TrackAudio)
		for index := uint64(5); index < 25; index++ {
			f.add(5*time.Second+time.Duration(index)*10*time.Millisecond, buildPart(media.TrackAudio, index))
		}
		f.receive(25, 60, arrivalAge, media.TrackAudio)
		require.NotEmpty(t, f.skips)
		assert.Equal(t, uint64(5), f.skips[0][0])
		for _, span := range f.audio {
			assert.LessOrEqual(t, span.Delay, ladder.MaxDelay)
		}
	})
}

func TestStallsNeverRaiseTheDelayAboveItsLimit(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 2000 {
			f := newFixture(form)
			f.receive(0, 5, arrivalAge, media.TrackAudio)
			// After a stall, five parts arrive at an uneven rate, and then the path recovers.
			now := 2200*time.Millisecond + time.Duration(random.Int64N(int64(time.Second)))
			for index := uint64(5); index < 30; index++ {
				part := buildPart(media.TrackAudio, index)
				f.add(now, part)
				next := max(now, part.End+arrivalAge)
				if index < 10 {
					next += time.Duration(random.Int64N(int64(300 * time.Millisecond)))
				}
				for ; now+25*time.Millisecond < next; now += 25 * time.Millisecond {
					f.Advance(now)
				}
				now = next
			}
			for _, span := range f.audio {
				require.LessOrEqual(t, span.End-span.MediaEnd, ladder.MaxDelay+time.Microsecond)
				require.LessOrEqual(t, span.Delay, ladder.MaxDelay+time.Microsecond)
			}
		}
	})
}

func TestOldAudioPlaysOnlyAfterALongSilence(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		random := rand.New(rand.NewPCG(3, 4))
		for range 500 {
			f := newFixture(form)
			f.receive(0, 5, arrivalAge, media.TrackAudio)
			// The age of the parts takes a random walk around the limit, and the pacer follows it.
			now, age := 1500*time.Millisecond, 1700*time.Millisecond
			for index := uint64(5); index < 80; index++ {
				part := buildPart(media.TrackAudio, index)
				age = min(max(age+time.Duration(random.NormFloat64()*float64(100*time.Millisecond)), 1600*time.Millisecond), 2800*time.Millisecond)
				for ; now+25*time.Millisecond < part.Captured+age; now += 25 * time.Millisecond {
					f.Advance(now)
				}
				f.Pacer.ObserveArrival(now, now-part.Captured)
				f.add(now, part)
			}
			if first := slices.IndexFunc(f.audio, func(span Span) bool { return span.Delay > 1850*time.Millisecond }); first > 0 {
				require.GreaterOrEqual(t, f.audio[first].Start-f.audio[first-1].End, 2*time.Second)
			}
		}
	})
}

func TestMinDelayMayExceedTheUsualLimit(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newFixture(form)
		f.Buffer = New(f, 3*time.Second)
		f.receive(0, 150, arrivalAge, media.TrackAudio)
		assert.InDelta(t, 3000, f.Delay().Milliseconds(), 50)
		assert.Empty(t, f.skips)
	})
}

func TestSteadilyLatePathPlaysUntilMaxAge(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newFixture(form)
		f.Pacer.ObserveArrival(0, 3*time.Second)
		f.receive(0, 30, 3*time.Second, media.TrackAudio)
		assert.InDelta(t, 3100, f.Delay().Milliseconds(), 100)
		f.receive(30, 60, maxAge+time.Second, media.TrackAudio)
		assert.Equal(t, uint64(29), f.audio[len(f.audio)-1].Index)
		assert.Equal(t, Hold, f.Rung())
	})
}

func TestClockIgnoresQueueingAndFollowsDrift(t *testing.T) {
	var clock Clock
	clock.ObserveRoundTrip(300 * time.Millisecond)
	clock.ObserveRoundTrip(40 * time.Millisecond)
	// The server's clock loses 100 ppm, and four of five messages wait in a queue.
	readServerTime := func(now time.Duration) time.Time { return time.Unix(1_800_000_000, 0).Add(now - now/10_000) }
	for now := time.Duration(0); now < 8*time.Hour; now += time.Second {
		clock.ObserveServerTime(now+20*time.Millisecond+now%(5*time.Second)/10, readServerTime(now))
		require.Less(t, (clock.ToLocal(readServerTime(now)) - now).Abs(), 7*time.Millisecond)
	}
}

// receivePaced delivers audio parts in order, each findAge after its capture, and passes their ages to the pacer.
func (f *fixture) receivePaced(count uint64, findAge func(index uint64) time.Duration) {
	var now time.Duration
	for index := range count {
		part := buildPart(media.TrackAudio, index)
		firstArrival := part.Captured + findAge(index)
		for _, span := range f.form.split(part) {
			// The delay of the first chunk holds back the others, as in one response.
			for arrival := max(now, firstArrival, span.Captured+arrivalAge); now < arrival; now = min(now+10*time.Millisecond, arrival) {
				f.Advance(now)
			}
			f.Pacer.ObserveArrival(now, now-span.Captured)
			f.addSpan(now, span)
		}
	}
}

func TestLatePartsThatArriveInTimeAddNoDelay(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, createFixture func() *fixture, expectedDelay time.Duration) {
		f := createFixture()
		f.receivePaced(300, func(index uint64) time.Duration {
			if index%15 == 14 {
				return arrivalAge + 25*time.Millisecond
			}
			return arrivalAge
		})
		for _, span := range f.audio {
			require.InDelta(t, expectedDelay.Milliseconds(), span.Delay.Milliseconds(), 15, "delay of part %d", span.Index)
		}
	})
}

// newLongFixture returns a fixture with 280 ms of buffer.
func newLongFixture(form form) *fixture { return newEmptyFixture(form, 780*time.Millisecond) }

func TestLatePartsWithinAMinimumDelayAddNoDelay(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newLongFixture(form)
		f.receivePaced(300, func(index uint64) time.Duration {
			if index%15 == 14 {
				return arrivalAge + 120*time.Millisecond
			}
			return arrivalAge
		})
		for _, span := range f.audio {
			require.InDelta(t, 780, span.Delay.Milliseconds(), 15, "delay of part %d", span.Index)
		}
	})
}

func TestAnnouncedHandoverDoesNotStallOrRaiseTheDelayForLong(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, createFixture func() *fixture, expectedDelay time.Duration) {
		f := createFixture()
		f.receivePaced(100, func(index uint64) time.Duration {
			if f.Pacer.Reserve = 0; index >= 39 && index < 65 {
				f.Pacer.Reserve = ladder.HandoverReserve
			}
			if index == 50 {
				return arrivalAge + 430*time.Millisecond
			}
			return arrivalAge
		})
		assert.Equal(t, []int{ladder.AudioOnly}, f.rungs)
		for _, span := range f.audio[80:] {
			require.InDelta(t, expectedDelay.Milliseconds(), span.Delay.Milliseconds(), 15, "delay of part %d", span.Index)
		}
	})
}

func (f *fixture) receiveWithUnannouncedPause() {
	f.receivePaced(100, func(index uint64) time.Duration {
		if index == 50 {
			return arrivalAge + 400*time.Millisecond
		}
		return arrivalAge
	})
}

func TestUnannouncedPauseDoesNotStallWithAMinimumDelay(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newLongFixture(form)
		f.receiveWithUnannouncedPause()
		assert.Equal(t, []int{ladder.AudioOnly}, f.rungs)
		for _, span := range f.audio[60:] {
			require.InDelta(t, 780, span.Delay.Milliseconds(), 15, "delay of part %d", span.Index)
		}
	})
}

func TestUnannouncedPauseDoesNotStall(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		knownbug.ExpectFailure(t, "LIVE-14", func(t *testing.T) {
			f := newEmptyFixture(form, 0)
			f.receiveWithUnannouncedPause()
			assert.Equal(t, []int{ladder.AudioOnly}, f.rungs)
		})
	})
}

// playThroughJitter returns the audio that plays after 20 s with up to 400 ms of jitter, each span with the time since then.
func (f *fixture) playThroughJitter(seed uint64) iter.Seq2[time.Duration, Span] {
	const firstFaultIndex, faultEndIndex = 50, 150
	random := rand.New(rand.NewPCG(seed, 5))
	f.receivePaced(250, func(index uint64) time.Duration {
		if index >= firstFaultIndex && index < faultEndIndex {
			return arrivalAge + time.Duration(random.Int64N(int64(400*time.Millisecond)))
		}
		return arrivalAge
	})
	return func(yield func(time.Duration, Span) bool) {
		for _, span := range f.audio {
			if !yield(span.Start-faultEndIndex*partDuration-arrivalAge, span) {
				return
			}
		}
	}
}

func TestDelayIsNormalFiveSecondsAfterAFault(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		for seed := range uint64(200) {
			for recovered, span := range newLongFixture(form).playThroughJitter(seed) {
				if recovered >= 5*time.Second {
					require.InDelta(t, 780, span.Delay.Milliseconds(), 50, "seed %d: delay of part %d", seed, span.Index)
				}
			}
		}
	})
}

// A short buffer has 180 to 230 ms more to catch up.
func TestShortDelayReturnsSoonAfterAFault(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, createFixture func() *fixture, expectedDelay time.Duration) {
		for seed := range uint64(200) {
			for recovered, span := range createFixture().playThroughJitter(seed) {
				if recovered >= 5*time.Second {
					require.Less(t, span.Delay, 830*time.Millisecond, "seed %d: delay of part %d", seed, span.Index)
				}
				if recovered >= 6*time.Second {
					require.InDelta(t, expectedDelay.Milliseconds(), span.Delay.Milliseconds(), 50, "seed %d: delay of part %d", seed, span.Index)
				}
			}
		}
	})
}

func TestVideoThatASkipInterruptsIsReportedWithoutFurtherVideo(t *testing.T) {
	runWithEachForm(t, func(t *testing.T, form form) {
		f := newFixture(form)
		f.receive(0, 4, arrivalAge, media.TrackAudio, media.VideoTrack(0))
		// The audio jumps on the timeline from the middle of a part of video.
		audio := buildPart(media.TrackAudio, 4)
		audio.End -= partDuration / 2
		for index := uint64(4); index < 8; index++ {
			f.add(audio.Captured+arrivalAge, buildPart(media.VideoTrack(0), index))
		}
		f.add(audio.Captured+arrivalAge, audio)
		for count := range uint64(5) {
			later := buildPart(media.TrackAudio, 20+count)
			later.Captured = audio.End + time.Duration(count)*partDuration
			f.add(later.Captured+arrivalAge, later)
		}

		assert.Equal(t, audio.End, f.video[len(f.video)-1].MediaEnd)
	})
}
