package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// statusRow is a region, a site or a channel as the API describes it.
type statusRow struct {
	Name, ID, State string
	Viewers         map[string]int
	Delay           *float64 `json:"delay_ms"`
	Sites           []statusRow
}

// String returns the state, the rungs and whether the delay is known, such as "healthy map[v0:1] known".
func (r statusRow) String() string {
	return fmt.Sprint(r.State, " ", r.Viewers, " ", map[bool]string{true: "known", false: "unknown"}[r.Delay != nil])
}

// addStatusRows adds the regions, sites and channels in the response to requestLine to rows, by name.
func (c *apiClient) addStatusRows(rows map[string]string, requestLine string) {
	c.t.Helper()
	var response struct{ Regions, Channels []statusRow }
	require.NoError(c.t, json.Unmarshal(c.call(200, requestLine, ""), &response))
	for _, row := range slices.Concat(response.Regions, response.Channels) {
		rows[row.Name+row.ID] = row.String()
		for _, site := range row.Sites {
			rows[site.Name] = site.String()
		}
	}
}

// waitForRows waits until each named region, site or channel starts with its expected text.
func (c *apiClient) waitForRows(expected map[string]string) {
	c.t.Helper()
	waitUntil(c.t, 40*time.Second, func() error {
		rows := map[string]string{}
		c.addStatusRows(rows, "GET /v1/overview")
		for name, text := range expected {
			// The overview works without a registry quorum, and the channel list does not.
			if _, isListed := rows[name]; !isListed {
				c.addStatusRows(rows, "GET /v1/channels")
			}
			if !strings.HasPrefix(rows[name], text) {
				return fmt.Errorf("%s is %q, expected %q; all rows: %q", name, rows[name], text, rows)
			}
		}
		return nil
	})
}

func (c *apiClient) waitForTimeline(query string, kinds ...string) {
	c.t.Helper()
	waitUntil(c.t, 20*time.Second, func() error {
		body := string(c.call(200, "GET /v1/timeline?"+query, ""))
		for _, kind := range kinds {
			if !strings.Contains(body, `"kind":"`+kind+`"`) {
				return fmt.Errorf("the timeline has no %s: %s", kind, body)
			}
		}
		return nil
	})
}

func killSite(t *testing.T, running *launcher.Cluster, site string) {
	for _, node := range running.InSite(site) {
		require.NoError(t, running.Kill(t.Context(), node.Name))
	}
}

// startViewer plays a channel until the test ends, and returns a channel with the result of Run.
func startViewer(t *testing.T, options client.ViewerOptions) <-chan error {
	viewer, err := client.NewViewer(options)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- viewer.Run(t.Context()) }()
	return result
}

func TestStatusFollowsTheViewers(t *testing.T) {
	t.Parallel()
	layout, directory := newSmallTopology(), t.TempDir()
	layout.Sites = layout.Sites[1:]
	running := startCluster(t, launcher.Options{Topology: layout, StateDirectory: directory})
	api := newAPIClient(t, running).viaNode("west-registry-0")
	startHost(t, api.Cluster, createChannel(t, api.Cluster, "show", "east"), useLowBitrates)
	createChannel(t, api.Cluster, "idle", "east")
	api.waitForRows(map[string]string{"west": "healthy", "west-1": "healthy map[] unknown", "show": "live", "idle": "ended"})
	for _, protocol := range []client.Protocol{client.ProtocolPush, client.ProtocolHLS} {
		startViewer(t, client.ViewerOptions{EdgeURLs: []string{api.InSite("west-1")[0].HTTPURL}, Channel: "show", Protocol: protocol})
	}
	playing := map[string]string{"west": "healthy", "west-1": "healthy map[v0:2] known", "show": "live map[v0:2] known"}
	api.waitForRows(playing)
	require.Contains(t, string(api.call(200, "GET /v1/channels?sort=worst&limit=1", "")), `"id":"show"`)
	page := api.callObject(200, "GET /v1/channels?sort=worst&offset=1", "")
	require.EqualValues(t, 2, page["total"])
	require.Len(t, page["channels"], 1)

	links := emulator.Client{URL: api.EmulatorURL}
	require.NoError(t, links.SetFault(t.Context(), emulator.Fault{ID: "cap", Target: "site/west-1", Peer: "role/regional", Conditions: emulator.Conditions{Mbps: 0.2}}))
	api.waitForRows(map[string]string{"west": "degraded", "west-1": "degraded map[audio_only:2]"})
	explanation, err := exec.Command(getBinary(t), "explain", "show", "--state-dir", directory).CombinedOutput()
	require.NoError(t, err, "%s", explanation)
	require.Regexp(t, `Region west +west-1\n +viewers +\d`, string(explanation))
	require.NoError(t, links.RemoveFault(t.Context(), "cap"))
	api.waitForRows(playing)

	api.call(204, "PUT /v1/sites/west-1/drain", "")
	api.waitForRows(map[string]string{"west": "degraded", "west-1": "draining"})
	api.call(204, "DELETE /v1/sites/west-1/drain", "")

	killSite(t, running, "east")
	api.waitForRows(map[string]string{"east": "unknown", "show": "live", "idle": "unknown"})
	api.waitForTimeline("channel=show", "audio_only", "recovered", "origin_changed")
	// A lost controller takes its last second of events with it.
	time.Sleep(3 * time.Second)
	killSite(t, running, "north")
	api.waitForRows(map[string]string{"west": "degraded", "west-1": "degraded map[hold:2] unknown"})
	killSite(t, running, "west-1")
	api.waitForRows(map[string]string{"west": "degraded", "west-1": "unreachable"})
	api.waitForTimeline("", "hold", "nodes_lost", "origin_changed")
	// One member of three cannot know whether the other two have changed the list.
	waitUntil(t, 20*time.Second, func() error {
		if status, body := api.send("GET /v1/channels", ""); status != 503 {
			return fmt.Errorf("the channel list has status %d without a registry quorum, expected 503: %s", status, body)
		}
		return nil
	})
}
