package playout

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
)

// receiveLateAudio delivers 30 s of audio in spans of spanDuration, each at findArrival of its capture time.
func receiveLateAudio(spanDuration time.Duration, findArrival func(captured time.Duration) time.Duration) *fixture {
	f := newEmptyFixture(1, 0)
	var now time.Duration
	for start := time.Duration(0); start < 30*time.Second; start += spanDuration {
		for arrival := findArrival(start); now < arrival; now = min(now+25*time.Millisecond, arrival) {
			f.Advance(now)
		}
		f.Pacer.ObserveArrival(now, now-start)
		f.AddAudio(now, Part{Track: media.TrackAudio, Index: uint64(start / partDuration), Start: start, End: start + spanDuration, Captured: start})
	}
	return f
}

func (f *fixture) measurePlayedAudio(from time.Duration) (played time.Duration) {
	for _, span := range f.audio {
		played += max(span.MediaEnd-max(span.MediaStart, from), 0)
	}
	return played
}

var spanDurations = []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond, partDuration}

func TestSteadilyLateAudioPlaysWhateverItsSpans(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 6))
		spanDuration := spanDurations[random.IntN(len(spanDurations))]
		age, jitter := ladder.MaxTarget+time.Duration(random.Int64N(int64(4*time.Second))), 1+random.Int64N(int64(150*time.Millisecond))
		// Every other path is timely for the first 5 s.
		lateStart := time.Duration(seed%2) * 5 * time.Second
		f := receiveLateAudio(spanDuration, func(captured time.Duration) time.Duration {
			if captured < lateStart {
				return captured + arrivalAge
			}
			return captured + age + time.Duration(random.Int64N(jitter))
		})
		// One wait is 2 s of silence. A path that wavers around the limit may need several.
		expected := 26 * time.Second
		if age < ladder.MaxDelay {
			expected = 22 * time.Second
		}
		require.Greater(t, f.measurePlayedAudio(0), expected, "seed %d: spans of %v, age %v", seed, spanDuration, age)
	}
}

func TestLateAudioPlaysIfItArrivesInBurstsOrCatchesUpSlowly(t *testing.T) {
	const burstInterval = 1500 * time.Millisecond
	for name, findArrival := range map[string]func(time.Duration) time.Duration{
		"bursts": func(captured time.Duration) time.Duration {
			return captured.Truncate(burstInterval) + burstInterval + 2*time.Second
		},
		"slow catch-up": func(captured time.Duration) time.Duration { return 5*time.Second + captured*9/10 },
	} {
		for _, spanDuration := range spanDurations {
			f := receiveLateAudio(spanDuration, func(captured time.Duration) time.Duration {
				if captured < 3*time.Second {
					return captured + arrivalAge
				}
				return findArrival(captured)
			})
			require.Greater(t, f.measurePlayedAudio(15*time.Second), 11*time.Second, "%s in spans of %v", name, spanDuration)
		}
	}
}
