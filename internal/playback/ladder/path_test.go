package ladder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pathStep calls ObserveStatus unless Status is 0, and then Observe. The remaining fields are the expected results.
type pathStep struct {
	At, Status        time.Duration
	AudioEnd          time.Duration `json:"audio_end"`
	Bytes, Throughput int
	Behind            bool
	ExcludesVideo     bool `json:"excludes_video"`
}

func TestPathVectors(t *testing.T) {
	runVectors(t, "testdata/path.json", func(t *testing.T, vector vector[pathStep]) {
		var monitor PathMonitor
		for _, step := range vector.Steps {
			monitor.ObserveStatus(step.Status * time.Millisecond)
			throughput, _ := monitor.Observe(step.At*time.Millisecond, PathSample{
				AudioEnd: step.AudioEnd * time.Millisecond, ByteCount: step.Bytes,
				Bitrate: vector.Bitrate, HasHeartbeats: vector.HasHeartbeats, CatchUpTime: vector.CatchUpTime * time.Millisecond,
			})
			actual := step
			actual.Throughput, actual.Behind, actual.ExcludesVideo = throughput, monitor.IsBehind(), monitor.ExcludesVideo()
			require.Equal(t, step, actual)
		}
	})
}
