package childlimit

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func watchScript(t *testing.T, script string, timeout time.Duration, limits Limits) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	command := exec.CommandContext(ctx, "sh", "-c", script)
	require.NoError(t, command.Start())
	defer func() { _ = command.Wait() }() // The error reports the kill.
	defer cancel()
	return Watch(ctx, command.Process.Pid, limits)
}

func TestWatchReportsTheLimitThatIsExceeded(t *testing.T) {
	limits := Limits{Cores: 0.01, Burst: 100 * time.Millisecond, ResidentBytes: 1 << 30}
	require.NoError(t, watchScript(t, "exec sleep 10", time.Second, limits))
	require.ErrorContains(t, watchScript(t, "while :; do :; done", 30*time.Second, limits), "limit of 0.01 cores")
	limits.ResidentBytes = 4096
	require.ErrorContains(t, watchScript(t, "exec sleep 60", 30*time.Second, limits), "MiB resident")
}
