package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var lateViewersPattern = regexp.MustCompile(`livedge_placement_late_viewers\{.*planned_region="west".*\} (\d+)`)

// readAlertValue returns what the shipped alert LivedgeViewersOverBudget compares with 0 for the region west.
func readAlertValue(t *testing.T, running *launcher.Cluster) string {
	for _, node := range running.Nodes {
		if _, metrics := fetchURL(t, node.MetricsURL); lateViewersPattern.MatchString(metrics) {
			return lateViewersPattern.FindStringSubmatch(metrics)[1]
		}
	}
	return "absent"
}

func TestOnlyAFaultOfTheDeliveryDegradesASite(t *testing.T) {
	t.Parallel()
	layout := newSmallTopology()
	layout.Sites = layout.Sites[1:]
	running := startCluster(t, launcher.Options{Topology: layout})
	api := newAPIClient(t, running)
	show := startHost(t, running, createChannel(t, running, "show", "east"), useLowBitrates)
	requireState := func(row, alertValue string) {
		t.Helper()
		api.waitForRows(map[string]string{"west-1": row, "west": strings.Fields(row)[0]})
		for range 12 {
			time.Sleep(500 * time.Millisecond)
			rows := map[string]string{}
			api.addStatusRows(rows, "GET /v1/overview")
			require.Equal(t, strings.Fields(row)[0], strings.Fields(rows["west-1"])[0], "%s", api.call(200, "GET /v1/overview", ""))
		}
		waitUntil(t, 10*time.Second, func() error {
			if value := readAlertValue(t, running); value != alertValue {
				return fmt.Errorf("late_viewers is %s in the state %q, expected %s", value, row, alertValue)
			}
			return nil
		})
	}
	for _, mbps := range []float64{20, 0.2} {
		forward, err := emulator.Client{URL: running.EmulatorURL}.SetForward(t.Context(), emulator.Forward{
			ID: fmt.Sprint("viewer-", int(mbps)), Destination: strings.TrimPrefix(running.InSite("west-1")[0].HTTPURL, "http://"),
			Profile: emulator.Profile{Conditions: emulator.Conditions{Delay: healthyLastMile.Delay, Mbps: mbps}},
		})
		require.NoError(t, err)
		startViewer(t, client.ViewerOptions{EdgeURLs: []string{"http://" + forward.Address}, Channel: "show"})
	}
	requireState("healthy map[audio_only:1 v0:1]", "0")

	links := emulator.Client{URL: running.EmulatorURL}
	require.NoError(t, links.SetFault(t.Context(), emulator.Fault{ID: "cap", Target: "site/west-1", Peer: "role/regional", Conditions: emulator.Conditions{Mbps: 0.2}}))
	requireState("degraded map[audio_only:2]", "2")
	require.Contains(t, string(api.call(200, "GET /v1/channels/show/placement", "")), `"link_to_site"`)
	require.NoError(t, links.RemoveFault(t.Context(), "cap"))
	api.waitForRows(map[string]string{"west-1": "healthy map[audio_only:1 v0:1]"})
	api.waitForTimeline("", "site_degraded", "site_healthy")

	require.NoError(t, show.stop())
	requireState("healthy map[hold:2]", "0")
}
