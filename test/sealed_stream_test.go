package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func (c *apiClient) fillDisk(name string) {
	node, _ := c.FindNode(name)
	response, err := http.Post(node.AdminURL+"/debug/faults/disk", "application/json", strings.NewReader(`{"full":true}`))
	require.NoError(c.t, err)
	response.Body.Close()
	require.Less(c.t, response.StatusCode, 300)
}

// waitForParts returns the first count parts of track in the recording of channel.
func (c *apiClient) waitForParts(channel string, track media.Track, count int) (parts []recording.Part) {
	waitUntil(c.t, time.Minute, func() error {
		var manifest recording.Manifest
		status, body := c.send("GET /v1/channels/"+channel+"/recording.json", "")
		if status != 200 || json.Unmarshal(body, &manifest) != nil {
			return fmt.Errorf("the recording has status %d: %s", status, body)
		}
		parts = nil
		for _, part := range manifest.Parts {
			if part.Track == track {
				parts = append(parts, part)
			}
		}
		if len(parts) < count {
			return fmt.Errorf("the recording has %d parts of track %s", len(parts), track)
		}
		return nil
	})
	return parts[:count]
}

// restartRegionalNodes kills every regional node, and then starts each on its disk in disks, or on an intact one.
func (c *apiClient) restartRegionalNodes(disks map[string]launcher.Disk) {
	for _, node := range c.WithRole(cluster.RoleRegional) {
		require.NoError(c.t, c.Kill(c.t.Context(), node.Name))
	}
	for _, node := range c.WithRole(cluster.RoleRegional) {
		require.NoError(c.t, c.Restart(c.t.Context(), node.Name, disks[node.Name]))
	}
}

func TestBacklogSurvivesARestartOfEveryReplica(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{}))
	api.fillDisk("west-regional-0")
	api.fillDisk("north-regional-0")
	startHost(t, api.Cluster, createChannel(t, api.Cluster, "shop", "east"), useLowBitrates)
	api.waitForParts("shop", media.TrackAudio, 30)
	api.call(404, "GET /v1/channels/shop/parts/v0/5", "")

	// A resend goes to the next generation, so only the backlog can fill these slots.
	api.restartRegionalNodes(nil)
	for index := range 10 {
		waitUntil(t, time.Minute, func() error {
			if status, body := api.send(fmt.Sprint("GET /v1/channels/shop/parts/v0/", index), ""); status != 200 {
				return fmt.Errorf("part %d has status %d: %s", index, status, body)
			}
			return nil
		})
	}
}

func TestPartThatLostEveryCopyIsUnavailable(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{}))
	api.fillDisk("north-regional-0")
	publisher := startHost(t, api.Cluster, createChannel(t, api.Cluster, "shop", "east"), endShowOnStop)
	request := fmt.Sprint("GET /v1/channels/shop/parts/v0/", api.waitForParts("shop", media.TrackVideo0, 5)[0].Index)
	require.NoError(t, publisher.stop())

	api.restartRegionalNodes(map[string]launcher.Disk{"east-regional-0": launcher.DiskEmpty, "west-regional-0": launcher.DiskEmpty})
	api.waitForParts("shop", media.TrackAudio, 5)
	require.Contains(t, string(api.call(503, request, "")), "no replica has a copy")

	api.restartRegionalNodes(nil)
	api.waitForParts("shop", media.TrackAudio, 5)
	require.Contains(t, string(api.call(503, request, "")), "no replica has a copy")
}
