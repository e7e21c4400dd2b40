package failover

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/push"
)

// The vectors are shared with player/test/failover.test.ts. Times are in ms.

type vector[Step any] struct {
	Name     string
	Spread   float64
	EdgeURLs []string `json:"edge_urls"`
	Steps    []Step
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

func scaleToMilliseconds(durations ...*time.Duration) {
	for _, duration := range durations {
		*duration *= time.Millisecond
	}
}

// hedgerStep calls the method that Do names. "select" expects Target, and opens
// a hedge there. "lead" expects Replaces.
type hedgerStep struct {
	At, Lateness, Read time.Duration
	Do                 string
	Reception          Reception
	Lead               Lead
	Target             Target
	Isolated, Replaces bool
}

func TestHedgerVectors(t *testing.T) {
	runVectors(t, "testdata/hedger.json", func(t *testing.T, vector vector[hedgerStep]) {
		hedger := NewHedger(vector.Spread)
		for _, step := range vector.Steps {
			reception, lead := &step.Reception, &step.Lead
			scaleToMilliseconds(&step.At, &step.Lateness, &step.Read, &lead.Duration, &lead.Silence,
				&reception.Missing, &reception.Buffered, &reception.Silence, &reception.EdgeSilence, &reception.LinkSilence)
			switch step.Do {
			case "select":
				require.Equal(t, step.Target, hedger.SelectTarget(step.At, *reception), "target at %s", step.At)
				if step.Target != TargetNone {
					hedger.ObserveHedge(step.At)
				}
			case "answer":
				hedger.ObserveAnswer(step.At, step.Isolated)
			case "audio":
				hedger.ObserveAudio(step.At)
			case "reconnect":
				hedger.ObserveReconnect(step.At)
			case "pause":
				hedger.ObservePause(step.At, step.Lateness, step.Read)
			case "lead":
				require.Equal(t, step.Replaces, lead.ReplacesServingEdge(), "%+v", *lead)
			default:
				t.Fatalf("unknown step %q", step.Do)
			}
		}
	})
}

// joinerStep is an attempt at the edge URL, with its expected result.
type joinerStep struct {
	URL      string
	Attempt  Attempt
	Delay    time.Duration
	Accepted bool
}

func TestJoinerVectors(t *testing.T) {
	runVectors(t, "testdata/joiner.json", func(t *testing.T, vector vector[joinerStep]) {
		joiner := NewJoiner(vector.EdgeURLs, vector.Spread)
		for index, step := range vector.Steps {
			scaleToMilliseconds(&step.Delay, &step.Attempt.Duration, &step.Attempt.RetryAfter)
			require.Equal(t, step.URL, joiner.EdgeURL(), "edge of step %d", index)
			delay, isAccepted := joiner.Observe(step.Attempt)
			require.Equal(t, step.Delay, delay, "delay after step %d", index)
			require.Equal(t, step.Accepted, isAccepted, "result of step %d", index)
		}
	})
}

func TestSilenceTimeoutExceedsTheHeartbeatInterval(t *testing.T) {
	require.Greater(t, SilenceTimeout, push.HeartbeatInterval)
}
