package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/bench"
	"github.com/sobel-market/livedge/internal/testbed/checker"
)

// runForReport runs a subcommand with --report, and requires that its exit status agrees with the report.
func runForReport(t *testing.T, arguments ...string) bench.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	output, runError := exec.CommandContext(t.Context(), getBinary(t), append(arguments, "--report", path)...).CombinedOutput()
	t.Logf("livedge %v:\n%s", arguments, output)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var report bench.Report
	require.NoError(t, json.Unmarshal(content, &report))
	require.Equal(t, report.Passed, runError == nil)
	require.Equal(t, len(report.InvalidReasons) == 0, report.Valid)
	return report
}

// listInvalidReasons omits the lag of the load generator, which is a measure of the machine, unless -measure is set.
func listInvalidReasons(report bench.Report) []string {
	return slices.DeleteFunc(slices.Clone(report.InvalidReasons), func(reason string) bool {
		return !*measure && strings.HasPrefix(reason, "the generator lagged: ")
	})
}

func TestSmokeScenarioPassesAndItsHistoryGivesTheSameReport(t *testing.T) {
	history := filepath.Join(t.TempDir(), "history")
	report := runForReport(t, "bench", "../scenarios/smoke.yaml", "--history", history, "--processes", "1")
	require.Empty(t, listInvalidReasons(report))
	require.Empty(t, report.Failures)
	require.Empty(t, report.ViolationsByRule)
	require.Equal(t, len(report.InvalidReasons) == 0, report.Passed)
	assert.Equal(t, map[string]int64{"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0}, report.Violations)
	assert.Equal(t, report, runForReport(t, "check", history, history+".1"))
	assert.NotEmpty(t, listInvalidReasons(runForReport(t, "check", history)), "the hosts are missing")
}

// The origin repeats pictures for the first 6 s of the suspension, and only the rest is audio-only.
func TestBenchFailsWhenAudioDrifts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "drift.yaml")
	require.NoError(t, os.WriteFile(path, []byte(`
warmup: 2s
duration: 18s
disabled_safeguards: [audio_clock]
channels: [{count: 1, events: [{at: 3s, for: 9s, action: suspend, tracks: [video]}]}]
viewers: [{count: 2}]
`), 0o600))
	report := runForReport(t, "bench", path)
	assert.False(t, report.Passed)
	assert.Positive(t, report.ViolationsByRule[checker.RuleAlignment])
}

func TestRunIsInvalidWhenAHostCannotPublish(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "unpublished.yaml")
	require.NoError(t, os.WriteFile(path, []byte(`
warmup: 2s
duration: 3s
channels: [{name: good, count: 1}, {name: cut-off, count: 1, network: {kbps: 1}}]
viewers: [{count: 4}]
`), 0o600))
	report := runForReport(t, "bench", path)
	assert.False(t, report.Valid)
	assert.Contains(t, strings.Join(report.InvalidReasons, "\n"), "frames was saved")
}

func TestBenchRefusesMoreHostsThanTheEmulatorCarries(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	description := `{"proxy_address": "127.0.0.1:1", "proxy_count": 1, "nodes": [{"name": "a"}]}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(description), 0o600))
	output, err := exec.CommandContext(t.Context(), getBinary(t), "bench", "../scenarios/sobel.yaml", "--cluster", directory).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "livedge up --hosts 2000")
}
