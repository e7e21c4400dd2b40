package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
	"github.com/sobel-market/livedge/internal/testbed/bench"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var (
	repairHistory    = flag.Duration("repair-history", time.Minute, "time that BenchmarkRepair records before the loss of the disk")
	repairTimeout    = flag.Duration("repair-timeout", 30*time.Second, "time after the loss at which BenchmarkRepair measures an unfinished repair")
	repairBinary     = flag.String("repair-binary", "", "release that BenchmarkRepair restarts the node with, as in an upgrade")
	repairPeerBinary = flag.String("repair-peer-binary", "", "release that the peers of that node run")
)

var benchmarkTopology = topology.Topology{
	Regions: []topology.Region{{Name: "washington"}, {Name: "dallas"}, {Name: "frankfurt"}},
	RoundTrips: []cluster.RoundTrip{
		{From: "washington", To: "dallas", Milliseconds: 31}, {From: "washington", To: "frankfurt", Milliseconds: 91}, {From: "dallas", To: "frankfurt", Milliseconds: 123},
	},
	Sites: []topology.Site{{Name: "new-york", Region: "washington"}, {Name: "london", Region: "frankfurt"}},
}

// BenchmarkRepair restarts a follower on an empty disk while the shows continue. It reports the rate at which the
// node copies the history, and the delay of live media before and during the repair. It then compares every
// copied byte with a peer's. LIVEDGE_TEST_BINARY selects another release. Run it with -benchtime 1x.
func BenchmarkRepair(b *testing.B) {
	b.Run("full-payload", func(b *testing.B) { benchmarkRepair(b, 24, []int{2500, 1200, 500}) })
	b.Run("reduced-payload", func(b *testing.B) { benchmarkRepair(b, 120, []int{250, 120, 50}) })
}

func benchmarkRepair(b *testing.B, channelCount int, ladder []int) {
	binary, err := buildBinary()
	require.NoError(b, err)
	nodeBinary := filepath.Join(b.TempDir(), "livedge")
	require.NoError(b, os.Symlink(binary, nodeBinary))
	running, err := launcher.Start(b.Context(), launcher.Options{Binary: nodeBinary, Topology: benchmarkTopology, StateDirectory: b.TempDir()})
	require.NoError(b, err)
	defer running.Stop()
	repaired, _ := running.FindNode("dallas-regional-0")
	peer, _ := running.FindNode("washington-regional-0")
	restartOnEmptyDisk := func(name, release string) {
		require.NoError(b, errors.Join(os.Remove(nodeBinary), os.Symlink(release, nodeBinary)))
		require.NoError(b, running.Restart(b.Context(), name, launcher.DiskEmpty))
		require.NoError(b, running.WaitUntilReady(b.Context(), name))
	}
	if *repairPeerBinary != "" {
		restartOnEmptyDisk(peer.Name, *repairPeerBinary)
		restartOnEmptyDisk("frankfurt-regional-0", *repairPeerBinary)
	}

	// The scenario has no fault, so its viewers must keep every promise throughout.
	scenario, err := json.Marshal(map[string]any{
		"topology": benchmarkTopology, "warmup": "4s", "duration": (*repairHistory + *repairTimeout).String(), "read_back_share": 0.001,
		"channels": []any{map[string]any{"count": channelCount, "ladder_kbps": ladder, "send_interval": "100ms", "regions": []string{"washington", "frankfurt"}}},
		"viewers":  []any{map[string]any{"count": 24, "ramp": "2s", "popularity": map[string]any{"distribution": "uniform"}}},
	})
	require.NoError(b, err)
	scenarioPath, reportPath := filepath.Join(running.StateDirectory, "scenario.yaml"), filepath.Join(running.StateDirectory, "report.json")
	require.NoError(b, os.WriteFile(scenarioPath, scenario, 0o600))
	var output bytes.Buffer
	load := exec.CommandContext(b.Context(), binary, "bench", scenarioPath, "--cluster", running.StateDirectory, "--report", reportPath)
	load.Stdout, load.Stderr = &output, &output
	require.NoError(b, load.Start())

	const baselineSeconds = 15
	time.Sleep(*repairHistory + 4*time.Second - baselineSeconds*time.Second)
	baselineStart := sumRegionalMetrics(running)
	time.Sleep(baselineSeconds * time.Second)
	baselineEnd, lostAt := sumRegionalMetrics(running), time.Now()
	restartOnEmptyDisk(repaired.Name, cmp.Or(*repairBinary, binary))
	repairStart, readyAt := sumRegionalMetrics(running), time.Now()
	isHealthy := false
	for ; !isHealthy && time.Since(lostAt) < *repairTimeout; time.Sleep(100 * time.Millisecond) {
		isHealthy = readMetrics(repaired)[`livedge_replica_streams{state="healthy"}`] == float64(channelCount)
	}
	duration, repairEnd, readySeconds := time.Since(lostAt), sumRegionalMetrics(running), time.Since(readyAt).Seconds()
	if !isHealthy {
		require.NoError(b, running.Kill(b.Context(), repaired.Name))
	}
	if err := load.Wait(); err != nil {
		_, summary, _ := strings.Cut(output.String(), "\n\n")
		b.Logf("livedge bench: %v\n%s", err, summary)
	}
	running.Stop()

	copiedBytes, lostBytes := compareHistories(b, repaired, peer, lostAt)
	if isHealthy {
		require.Equal(b, lostBytes, copiedBytes)
	}
	content, err := os.ReadFile(reportPath)
	require.NoError(b, err)
	var report bench.Report
	require.NoError(b, json.Unmarshal(content, &report))
	delays, lossSecond := report.Series["all"]["delay_p99_ms"], int(repairHistory.Seconds())
	findWorst := func(from, to int) (worst float64) {
		for _, delay := range delays[from:min(to, len(delays))] {
			worst = max(worst, delay)
		}
		return worst
	}
	// The mean time from the creation of an entry until it is saved has no playout buffer to hide a delay.
	getSaveTime := func(start, end map[string]float64) float64 {
		const sum, count = `livedge_replica_save_seconds_sum{log="media"}`, `livedge_replica_save_seconds_count{log="media"}`
		return 1000 * (end[sum] - start[sum]) / (end[count] - start[count])
	}
	for unit, value := range map[string]float64{
		"ns/op": 0, "MB/s": float64(copiedBytes) / 1e6 / duration.Seconds(), "s": duration.Seconds(), "copied-MB": float64(copiedBytes) / 1e6, "lost-MB": float64(lostBytes) / 1e6,
		"p99-before-ms": findWorst(lossSecond-baselineSeconds, lossSecond-1), "p99-during-ms": findWorst(lossSecond-1, lossSecond+int(duration.Seconds())+1),
		"save-before-ms": getSaveTime(baselineStart, baselineEnd), "save-during-ms": getSaveTime(repairStart, repairEnd),
		"cores-before": (baselineEnd[cpuMetric] - baselineStart[cpuMetric]) / baselineSeconds, "cores-during": (repairEnd[cpuMetric] - repairStart[cpuMetric]) / readySeconds,
	} {
		b.ReportMetric(value, unit)
	}
}

// readMetrics returns each series of node by its name and labels, or none if the node does not answer.
func readMetrics(node launcher.Node) map[string]float64 {
	series := map[string]float64{}
	response, err := http.Get(node.AdminURL + "/metrics")
	if err != nil {
		return series
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	for line := range strings.Lines(string(content)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			series[name] = value
		}
	}
	return series
}

func sumRegionalMetrics(running *launcher.Cluster) map[string]float64 {
	sums := map[string]float64{}
	for _, node := range running.WithRole(cluster.RoleRegional) {
		for name, value := range readMetrics(node) {
			sums[name] += value
		}
	}
	return sums
}

// compareHistories reads the parts that peer had saved a second before lostAt from both stopped
// nodes. It requires equal payloads, and returns the bytes that repaired has and those that it should have.
func compareHistories(b *testing.B, repaired, peer launcher.Node, lostAt time.Time) (copiedBytes, lostBytes int) {
	open := func(node launcher.Node) (*store.Store, map[media.PartKey]bool) {
		keys := map[media.PartKey]bool{}
		opened, err := store.Open(store.Options{
			Directory: filepath.Join(node.DataDirectory, "parts"), Retention: time.Hour, SegmentDuration: time.Hour, Logger: slog.New(slog.DiscardHandler),
		}, func(write replication.Write) {
			if write.Kind != replication.WritePromise && write.Saved && write.Time < lostAt.UnixMilli()-1000 {
				keys[write.Stream.Key(write.Slot)] = true
			}
		})
		require.NoError(b, err)
		return opened, keys
	}
	copies, copiedKeys := open(repaired)
	originals, keys := open(peer)
	for key := range keys {
		original, err := originals.Read(key)
		require.NoError(b, err)
		if lostBytes += original.Size; copiedKeys[key] {
			copied, err := copies.Read(key)
			require.NoError(b, err)
			require.True(b, bytes.Equal(original.Payload, copied.Payload), "%s", key)
			copiedBytes += copied.Size
		}
	}
	return copiedBytes, lostBytes
}
