package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

const testEntryDuration = 200 * time.Millisecond

// listStates returns the states of a show whose entry at each position of media has the CutDelay that findDelay returns.
func listStates(findDelay func(position time.Duration) time.Duration) (states []ShowState) {
	tracker := stateTracker{state: StateEnded}
	for position := time.Duration(0); position < 2*time.Minute; position += testEntryDuration {
		if tracker.observeEntry(&media.IndexEntry{CutDelay: findDelay(position), Tracks: []media.TrackEntry{{Present: true}}}) {
			states = append(states, tracker.state)
		}
	}
	return states
}

// simulateUplink returns the delays of an uplink that carries share of the bitrate
// for the media from 10 s to 10 s + duration, and twice the bitrate otherwise.
func simulateUplink(share float64, duration, jitter time.Duration) func(time.Duration) time.Duration {
	delay, random := time.Duration(0), rand.New(rand.NewPCG(1, 1))
	return func(position time.Duration) time.Duration {
		rate := 2.0
		if position >= 10*time.Second && position < 10*time.Second+duration {
			rate = share
		}
		delay = max(delay+time.Duration(float64(testEntryDuration)/rate)-testEntryDuration, 0)
		return 100*time.Millisecond + delay + time.Duration(random.Int64N(int64(jitter)+1))
	}
}

func TestShowIsDegradedWhileItsMediaIsTooLateToPlay(t *testing.T) {
	degradedOnce, live := []ShowState{StateLive, StateDegraded, StateLive}, []ShowState{StateLive}
	for name, test := range map[string]struct {
		findDelay func(time.Duration) time.Duration
		expected  []ShowState
	}{
		"two thirds of the bitrate for 5 s":  {simulateUplink(2.0/3, 5*time.Second, 0), degradedOnce},
		"two thirds with jitter":             {simulateUplink(2.0/3, 20*time.Second, 300*time.Millisecond), degradedOnce},
		"three quarters with jitter":         {simulateUplink(0.75, 40*time.Second, 300*time.Millisecond), degradedOnce},
		"nine tenths, until it is too old":   {simulateUplink(0.9, time.Minute, 300*time.Millisecond), degradedOnce},
		"jitter alone":                       {simulateUplink(2, 0, 600*time.Millisecond), live},
		"one stall of 1.3 s":                 {simulateUplink(0.2/1.5, testEntryDuration, 0), live},
		"a constant lag that viewers follow": {func(time.Duration) time.Duration { return 3300 * time.Millisecond }, live},
		"too old from the first entry":       {func(time.Duration) time.Duration { return 7 * time.Second }, []ShowState{StateDegraded}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, test.expected, listStates(test.findDelay)) })
	}
}

func TestDegradedShowNamesItsCause(t *testing.T) {
	for cause, entry := range map[string]*media.IndexEntry{
		causeLateMedia:    {CutDelay: 10789 * time.Millisecond, Tracks: []media.TrackEntry{{Present: true}}},
		causeMissingTrack: {Tracks: []media.TrackEntry{{}}},
		causeOverload:     {IsShed: true, Tracks: []media.TrackEntry{{}}},
	} {
		tracker := stateTracker{state: StateLive}
		require.Empty(t, tracker.listWarnings(entry))
		for range stateChangeEntries {
			tracker.observeEntry(entry)
		}
		require.Equal(t, cause, tracker.describeChange(testChannel, entry).Cause)
		require.Contains(t, tracker.listWarnings(entry)[0], map[string]string{causeLateMedia: "10.8 s", causeMissingTrack: "slate", causeOverload: "CPU"}[cause])
	}
}

func TestSlowlyRisingDelayIsDegradedOnceViewersHold(t *testing.T) {
	for _, share := range []float64{0.8, 0.85, 0.9, 0.94} {
		for _, jitter := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond} {
			// The delay stops rising at 3.2 s.
			duration := time.Duration(float64(3100*time.Millisecond) / (1/share - 1))
			require.Equal(t, []ShowState{StateLive, StateDegraded, StateLive}, listStates(simulateUplink(share, duration, jitter)), "share %g, jitter %s", share, jitter)
		}
	}
}

func TestSteadyDelayThatViewersFollowIsLive(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		require.Equal(t, []ShowState{StateLive}, listStates(func(position time.Duration) time.Duration {
			step := min(position/time.Minute, 1) * 350 * time.Millisecond
			return 2*time.Second + step + time.Duration(random.Int64N(int64(600*time.Millisecond)))
		}), "seed %d", seed)
	}
}
