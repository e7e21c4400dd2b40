package ladder

import (
	"cmp"
	"encoding/json"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The vectors are shared with player/test/vectors.test.ts. Times are in ms.

type vector[Step any] struct {
	Name              string
	InitialBandwidth  int  `json:"initial_bandwidth"`
	MaxBitrate        int  `json:"max_bitrate"`
	EdgeAdapts        bool `json:"edge_adapts"`
	Immediate         bool
	Budget, Tolerance time.Duration
	MinDelay          time.Duration `json:"min_delay"`
	Position          Planner
	Bitrate           int
	HasHeartbeats     bool          `json:"has_heartbeats"`
	CatchUpTime       time.Duration `json:"catch_up_time"`
	Steps             []Step
}

func runVectors[Step any](t *testing.T, path string, run func(*testing.T, vector[Step])) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var vectors []vector[Step]
	require.NoError(t, json.Unmarshal(content, &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		t.Run(vector.Name, func(t *testing.T) { run(t, vector) })
	}
}

// ladderStep calls the method that Do names, Repeat times 200 ms apart. Result
// is the expected return value, and Rendition the expected rendition afterwards.
type ladderStep struct {
	At, Duration, Lag time.Duration
	AudioLag          time.Duration `json:"audio_lag"`
	Do                string
	Renditions        []Rendition
	Bytes, Repeat     int
	Result            bool
	Rendition         int
	// Constrained, if present, is the expected result of IsConstrained at At.
	// Delegated and Reserve are those of IsDelegated and FindReserve.
	Constrained, Delegated *bool
	Reserve                *time.Duration
	// Highest, if present, is the expected result of that method.
	Highest *int
}

func TestLadderVectors(t *testing.T) {
	runVectors(t, "testdata/ladder.json", func(t *testing.T, vector vector[ladderStep]) {
		ladder := New(vector.InitialBandwidth)
		ladder.MaxBitrate = vector.MaxBitrate
		ladder.SetEdgeAdapts(vector.EdgeAdapts)
		ladder.ObserveRoundTrips(time.Second, time.Second)
		for _, step := range vector.Steps {
			result := false
			ladder.AudioLag = step.AudioLag * time.Millisecond
			for repetition := range time.Duration(max(step.Repeat, 1)) {
				now, duration := (step.At+200*repetition)*time.Millisecond, step.Duration*time.Millisecond
				switch step.Do {
				case "renditions":
					ladder.SetRenditions(now, step.Renditions)
				case "transfer":
					ladder.ObserveTransfer(now, step.Bytes, duration)
				case "audio":
					ladder.ObserveAudio(step.Bytes, duration)
				case "backlog":
					result = ladder.ObserveBacklog(now, step.Lag*time.Millisecond, step.Bytes, duration)
				case "follow":
					result = ladder.Follow(now, step.Rendition)
				case "session":
					ladder.ObserveSession(step.Bytes, duration)
					result = ladder.IsMeasured()
				case "round_trips":
					ladder.ObserveRoundTrips(duration, step.Lag*time.Millisecond)
				case "start_playout":
					ladder.StartPlayout()
				case "start_probe":
					result = ladder.StartProbe(now)
				case "probe":
					ladder.ObserveProbe(now, step.Bytes, duration)
				default:
					t.Fatalf("unknown step %q", step.Do)
				}
			}
			require.Equal(t, step.Result, result, "result of %s at %d", step.Do, step.At)
			if step.Constrained != nil {
				require.Equal(t, *step.Constrained, ladder.IsConstrained(step.At*time.Millisecond), "constraint at %d", step.At)
			}
			if step.Delegated != nil {
				require.Equal(t, *step.Delegated, ladder.IsDelegated(step.At*time.Millisecond), "delegation at %d", step.At)
			}
			if step.Highest != nil {
				require.Equal(t, *step.Highest, ladder.Highest(), "highest rendition at %d", step.At)
			}
			if step.Reserve != nil {
				require.Equal(t, *step.Reserve*time.Millisecond, ladder.FindReserve(step.At*time.Millisecond), "reserve at %d", step.At)
			}
			require.Equal(t, step.Rendition, ladder.Rendition(), "rendition after %s at %d", step.Do, step.At)
		}
	})
}

// pacerStep is Repeat arrivals, a period apart, if it has an Age, and otherwise a Delay with its expected Rate.
type pacerStep struct {
	At, Age, Delay, Target, Reserve time.Duration
	Restart                         bool
	// Announced, unless 0, is an announcement before each arrival.
	Announced time.Duration
	// Overdue, unless 0, is the expected OverdueAge.
	Overdue time.Duration
	Rate    float64
	Repeat  int
}

func TestPacerVectors(t *testing.T) {
	runVectors(t, "testdata/pacer.json", func(t *testing.T, vector vector[pacerStep]) {
		pacer := NewPacer(vector.MinDelay * time.Millisecond)
		pacer.IsImmediate = vector.Immediate
		pacer.Budget, pacer.tolerance = vector.Budget*time.Millisecond, cmp.Or(vector.Tolerance*time.Millisecond, pacer.tolerance)
		for index, step := range vector.Steps {
			if step.Restart {
				pacer.Restart()
			}
			if pacer.Reserve = step.Reserve * time.Millisecond; step.Age > 0 {
				for repetition := range time.Duration(max(step.Repeat, 1)) {
					now := (step.At + 400*repetition) * time.Millisecond
					if step.Announced > 0 {
						pacer.ObserveAnnouncement(now, step.Announced*time.Millisecond)
					}
					pacer.ObserveArrival(now, step.Age*time.Millisecond)
				}
			} else {
				require.Equal(t, step.Rate, pacer.UpdateRate(step.Delay*time.Millisecond), "rate in step %d", index)
			}
			require.Equal(t, step.Target*time.Millisecond, pacer.Target(), "target after step %d", index)
			if step.Overdue > 0 {
				require.Equal(t, step.Overdue*time.Millisecond, pacer.OverdueAge(), "overdue age after step %d", index)
			}
		}
	})
}

// plannerStep calls FindStart if Do is a Transition. A Speed of 0 is unknown.
type plannerStep struct {
	Do             string
	Next, From     int64
	Speed          float64
	SuccessorSpeed float64 `json:"successor_speed"`
	LateCount      int     `json:"late_count"`
	Result         bool
}

func TestPlannerVectors(t *testing.T) {
	runVectors(t, "testdata/planner.json", func(t *testing.T, vector vector[plannerStep]) {
		planner := vector.Position
		planner.RoundTrip *= time.Millisecond
		for index, step := range vector.Steps {
			var from int64
			var result bool
			switch speed := cmp.Or(step.Speed, math.Inf(1)); step.Do {
			case "late":
				result = planner.KeepsLateStream(step.Next, speed, step.LateCount)
			case "interim":
				result = planner.NeedsInterimRendition(speed, step.SuccessorSpeed)
			case "predecessor":
				result = planner.KeepsPredecessor(step.Next, speed, step.SuccessorSpeed)
			default:
				from, result = planner.FindStart(Transition(step.Do), speed)
			}
			require.Equal(t, step.From, from, "start in step %d", index)
			require.Equal(t, step.Result, result, "result of step %d", index)
		}
	})
}
