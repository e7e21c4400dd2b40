package e2e

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/control/restore"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var (
	totalChannelCount = flag.Int("total-channels", 500_000, "number of channels in BenchmarkDirectory/deleted and /idle")
	liveChannelCount  = flag.Int("live-channels", 2000, "number of shows in BenchmarkDirectory, of which a fifth run in BenchmarkRestart")
	heldChannelCount  = flag.Int("held-channels", 20_000, "number of idle channels that the regional nodes of BenchmarkDirectory/held replicate")
	restartHistory    = flag.Duration("restart-history", 20*time.Second, "shorter history of BenchmarkRestart")
)

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
)

// BenchmarkDirectory measures a key replacement and the nodes' memory during shows, beside channels that have
// none: deleted ones, idle ones with their replicas on other nodes, and idle ones on the cluster's three. Run it with -benchtime 1x.
func BenchmarkDirectory(b *testing.B) {
	otherCount := *totalChannelCount - *liveChannelCount
	b.Run("empty", func(b *testing.B) { benchmarkDirectory(b, 0, nil) })
	b.Run("deleted", func(b *testing.B) {
		benchmarkDirectory(b, otherCount, func(channel *cluster.Channel) {
			channel.Deleted, channel.StreamKeyHash, channel.LastDeletion = true, "", &cluster.Deletion{Time: channel.EndedAt, Replicas: channel.Replicas}
		})
	})
	b.Run("idle", func(b *testing.B) {
		benchmarkDirectory(b, otherCount, func(channel *cluster.Channel) {
			channel.Replicas = []string{"washington-regional-7", "dallas-regional-7", "frankfurt-regional-7"}
		})
	})
	b.Run("held", func(b *testing.B) { benchmarkDirectory(b, *heldChannelCount, func(*cluster.Channel) {}) })
}

// startWithChannels returns a cluster that is restored from a backup of count channels.
func startWithChannels(b *testing.B, count int, change func(*cluster.Channel)) *launcher.Cluster {
	binary, err := buildBinary()
	require.NoError(b, err)
	options := launcher.Options{Binary: binary, Topology: benchmarkTopology, StateDirectory: b.TempDir(), HostCount: *liveChannelCount, ReadyTimeout: 10 * time.Minute}
	running, err := launcher.Start(b.Context(), options)
	require.NoError(b, err)
	running.Stop()
	members, err := provision.ReadMembersFile(options.StateDirectory)
	require.NoError(b, err)
	backup := cluster.Update{Revision: int64(count + 100), Membership: &members.Membership, MembershipRevision: 2}
	for number := range count {
		id, endedAt := fmt.Sprint("seller-", 1_000_000+number), time.Now().Add(-time.Hour-time.Duration(number)*time.Second)
		channel := &cluster.Channel{
			ID: id, Revision: int64(number + 100), Region: "washington", StreamKeyHash: cluster.HashStreamKey(id), Budget: cluster.DefaultBudget, Ended: number%2 == 0, EndedAt: endedAt,
			ReplicaSet: cluster.ReplicaSet{Replicas: []string{"washington-regional-0", "dallas-regional-0", "frankfurt-regional-0"}, CreatedAt: endedAt.Add(-time.Hour)},
		}
		change(channel)
		backup.Channels = append(backup.Channels, channel)
	}
	backupPath := filepath.Join(b.TempDir(), "backup.json.gz")
	require.NoError(b, statefile.Write(backupPath, backup))
	_, err = restore.Run(b.Context(), restore.Options{BackupFile: backupPath, StateDirectory: options.StateDirectory, KeepStreamKeys: true})
	require.NoError(b, err)
	startedAt := time.Now()
	running, err = launcher.Start(b.Context(), options)
	require.NoError(b, err)
	b.Cleanup(running.Stop)
	b.ReportMetric(time.Since(startedAt).Seconds(), "cluster-start-s")
	return running
}

// startShows returns once each of channelCount hosts publishes audio and one small rendition. They continue until the benchmark ends.
func startShows(b *testing.B, running *launcher.Cluster, channelCount int) {
	scenario, err := json.Marshal(map[string]any{
		"topology": benchmarkTopology, "warmup": "10s", "duration": "1h",
		"channels": []any{map[string]any{"count": channelCount, "ladder_kbps": []int{32}, "audio_kbps": 16, "frame_rate": 15, "send_interval": "100ms"}},
		"viewers":  []any{map[string]any{"count": 20, "ramp": "2s", "popularity": map[string]any{"distribution": "uniform"}}},
	})
	require.NoError(b, err)
	scenarioPath := filepath.Join(running.StateDirectory, "scenario.yaml")
	require.NoError(b, os.WriteFile(scenarioPath, scenario, 0o600))
	binary, _ := buildBinary()
	load := exec.Command(binary, "bench", scenarioPath, "--cluster", running.StateDirectory, "--quiet")
	var output bytes.Buffer
	load.Stderr = &output
	require.NoError(b, load.Start())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = load.Wait() // An interrupted run fails.
	}()
	b.Cleanup(func() {
		_ = load.Process.Signal(os.Interrupt) // It fails only if the process has ended.
		<-ended
	})
	for sumRegionalMetrics(running)["livedge_replica_origins"] < float64(channelCount) {
		select {
		case <-ended:
			b.Fatalf("livedge bench has ended: %s", &output)
		case <-time.After(250 * time.Millisecond):
		}
	}
}

func benchmarkDirectory(b *testing.B, count int, change func(*cluster.Channel)) {
	running := startWithChannels(b, count, change)
	edge, regional, registry := running.WithRole(cluster.RoleEdge)[0], running.WithRole(cluster.RoleRegional)[0], running.WithRole(cluster.RoleRegistry)[0]
	require.NoError(b, running.CallAPI(b.Context(), http.MethodPost, "/v1/channels", map[string]any{"id": "rotated", "region": "washington"}, nil))
	startShows(b, running, *liveChannelCount)
	time.Sleep(10 * time.Second)

	var durations []time.Duration
	var edgeBytes float64
	before, startedAt := readMetrics(regional), time.Now()
	for range 15 {
		requestedAt := time.Now()
		require.NoError(b, running.CallAPI(b.Context(), http.MethodPost, "/v1/channels/rotated/stream-key", map[string]any{}, nil))
		durations, edgeBytes = append(durations, time.Since(requestedAt)), max(edgeBytes, readMetrics(edge)[memoryMetric])
		time.Sleep(time.Second - time.Since(requestedAt))
	}
	after := readMetrics(regional)
	slices.Sort(durations)
	for unit, value := range map[string]float64{
		"ns/op": 0, "change-median-ms": float64(durations[len(durations)/2].Milliseconds()), "change-max-ms": float64(durations[len(durations)-1].Milliseconds()),
		"edge-MB": edgeBytes / 1e6, "regional-MB": after[memoryMetric] / 1e6, "registry-MB": readMetrics(registry)[memoryMetric] / 1e6,
		"regional-cores": (after[cpuMetric] - before[cpuMetric]) / time.Since(startedAt).Seconds(),
	} {
		b.ReportMetric(value, unit)
	}
	startedAt = time.Now()
	require.NoError(b, running.Restart(b.Context(), edge.Name, launcher.DiskEmpty))
	require.NoError(b, running.WaitUntilReady(b.Context(), edge.Name))
	b.ReportMetric(time.Since(startedAt).Seconds(), "edge-start-s")
}

// BenchmarkRestart kills a regional node after -restart-history of shows, and again after ten times as long. It reports
// the times until the node is ready and until it has checked its disk, and its memory then. Run it with -benchtime 1x.
func BenchmarkRestart(b *testing.B) {
	running, channelCount := startWithChannels(b, 0, nil), *liveChannelCount/5
	startShows(b, running, channelCount)
	node, startedAt := running.WithRole(cluster.RoleRegional)[0], time.Now()
	for _, factor := range []time.Duration{1, 10} {
		time.Sleep(factor**restartHistory - time.Since(startedAt))
		killedAt := time.Now()
		require.NoError(b, running.Restart(b.Context(), node.Name, launcher.DiskIntact))
		require.NoError(b, running.WaitUntilReady(b.Context(), node.Name))
		readyAfter := time.Since(killedAt)
		var metrics map[string]float64
		require.Eventually(b, func() bool {
			metrics = readMetrics(node)
			return metrics[`livedge_replica_streams{state="healthy"}`] == float64(channelCount)
		}, 3*time.Minute, 100*time.Millisecond)
		for unit, value := range map[string]float64{
			"ready-s": readyAfter.Seconds(), "healthy-s": time.Since(killedAt).Seconds(), "MB": metrics[memoryMetric] / 1e6, "stored-MB": metrics["livedge_store_used_bytes"] / 1e6,
			"peer-MB": readMetrics(running.WithRole(cluster.RoleRegional)[1])[memoryMetric] / 1e6,
		} {
			b.ReportMetric(value, fmt.Sprintf("%dx-%s", int(factor), unit))
		}
	}
}
