package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

const clockStep = 2 * time.Hour

var clockOffsetPattern = regexp.MustCompile(`(?m)^livedge_clock_offset_seconds (\S+)$`)

// readClockOffset returns node's cluster time minus its wall clock, in seconds.
func readClockOffset(t *testing.T, node launcher.Node) float64 {
	_, metrics := fetchURL(t, node.MetricsURL)
	match := clockOffsetPattern.FindStringSubmatch(metrics)
	require.NotNil(t, match, node.Name)
	seconds, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return seconds
}

func stepClocks(t *testing.T, running *launcher.Cluster, region string, step time.Duration) {
	for _, node := range running.Nodes {
		if admin := (launcher.Description{APIURL: node.AdminURL}); node.Region == region {
			require.NoError(t, admin.CallAPI(t.Context(), http.MethodPost, "/debug/faults/clock", map[string]int64{"step_ms": step.Milliseconds()}, nil))
		}
	}
}

// saveShow publishes a short show, and returns a function that requires every part of it to read back.
func saveShow(t *testing.T, running *launcher.Cluster) (requireReadable func()) {
	api := newAPIClient(t, running)
	publisher := startHost(t, running, createChannel(t, running, "show", "east"), endShowOnStop)
	api.waitForShowState("show", "live")
	time.Sleep(2 * time.Second)
	require.NoError(t, publisher.stop())
	var saved recording.Manifest
	require.NoError(t, json.Unmarshal(api.call(200, "GET /v1/channels/show/recording.json", ""), &saved))
	require.NotEmpty(t, saved.Parts)
	return func() {
		for _, part := range saved.Parts {
			content := api.call(200, fmt.Sprintf("GET /v1/channels/show/parts/%s/%d", part.Track, part.Index), "")
			require.Equal(t, part.SHA256, fmt.Sprintf("%x", sha256.Sum256(content)))
		}
	}
}

func TestOneRegionsClocksMoveNoClusterTimeDuringAPartition(t *testing.T) {
	t.Parallel()
	running := startCluster(t, launcher.Options{})
	requireReadable, links := saveShow(t, running), emulator.Client{URL: running.EmulatorURL}
	stepClocks(t, running, "west", clockStep)
	require.NoError(t, links.SetFault(t.Context(), emulator.Fault{
		ID: "partition", Target: "region/east", Peer: "region/north", Conditions: emulator.Conditions{Partition: true},
	}))
	// The samples from across the partition expire after 8 s.
	time.Sleep(12 * time.Second)
	for _, node := range running.Nodes {
		expected := 0.0
		if node.Region == "west" {
			expected = -clockStep.Seconds()
		}
		assert.InDelta(t, expected, readClockOffset(t, node), 0.5, node.Name)
	}
	stepClocks(t, running, "west", -clockStep)
	require.NoError(t, links.RemoveFault(t.Context(), "partition"))
	requireReadable()
}

func TestWrongClusterTimeDeletesNoPart(t *testing.T) {
	t.Parallel()
	running := startCluster(t, launcher.Options{})
	requireReadable := saveShow(t, running)
	for _, region := range []string{"east", "west", "north"} {
		stepClocks(t, running, region, clockStep)
	}
	// A node that restarts has the right wall clock again, and is outvoted.
	restarted := running.WithRole(cluster.RoleRegional)[1]
	require.NoError(t, running.Restart(t.Context(), restarted.Name, launcher.DiskIntact))
	require.NoError(t, running.WaitUntilReady(t.Context(), restarted.Name))
	time.Sleep(12 * time.Second)
	require.InDelta(t, clockStep.Seconds(), readClockOffset(t, restarted), 0.5)
	requireReadable()

	require.NoError(t, running.Kill(t.Context(), running.WithRole(cluster.RoleRegional)[2].Name))
	requireReadable()
}
