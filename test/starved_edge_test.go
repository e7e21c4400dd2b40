package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestStarvedEdgeRedirectsWithinOneSecond(t *testing.T) {
	knownbug.ExpectFailure(t, "K36", func(t *testing.T) { runSlowEdge(t) })
}

func TestStarvedEdgeWithoutAStatedCPULimitRedirectsWithinOneSecond(t *testing.T) {
	knownbug.ExpectFailure(t, "K70", func(t *testing.T) { runSlowEdge(t, ", cpu_cores: 2", "") })
}

// runSlowEdge runs the first 30 s of slow-edge.yaml, after replacements of old and new text.
func runSlowEdge(t *testing.T, replacements ...string) {
	text, err := os.ReadFile("../scenarios/slow-edge.yaml")
	require.NoError(t, err)
	replacer := strings.NewReplacer(append(replacements, "duration: 50s", "duration: 30s", "for: 20s", "for: 9s")...)
	path := filepath.Join(t.TempDir(), "slow-edge.yaml")
	require.NoError(t, os.WriteFile(path, []byte(replacer.Replace(string(text))), 0o600))
	report := runForReport(t, "bench", path, "--scale-payload", "0.1")
	assert.Equal(t, map[string]int64{"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0}, report.Violations)
}
