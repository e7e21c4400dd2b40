package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// viaNode returns a client that calls the API of the node called name.
func (c *apiClient) viaNode(name string) *apiClient {
	node, found := c.FindNode(name)
	require.True(c.t, found, name)
	description := c.Description
	description.APIURL = node.APIURL
	return &apiClient{Cluster: &launcher.Cluster{Description: description}, t: c.t, router: c.router}
}

// partition cuts target off from peer, or from everything, and returns the function that heals the cut.
func (c *apiClient) partition(target, peer string) (heal func()) {
	links, id := emulator.Client{URL: c.EmulatorURL}, strings.ReplaceAll(target+"-"+peer, "/", "-")
	require.NoError(c.t, links.SetFault(c.t.Context(), emulator.Fault{ID: id, Target: target, Peer: peer, Conditions: emulator.Conditions{Partition: true}}))
	return func() { require.NoError(c.t, links.RemoveFault(c.t.Context(), id)) }
}

func TestWithdrawalOfAccessIsInForceWhenItSucceeds(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{})).viaNode("west-registry-0")
	channel := createChannel(t, api.Cluster, "shop", "east")
	origin, _ := api.FindNode("east-regional-0")

	heal := api.partition("node/"+origin.Name, "role/registry")
	api.call(200, "DELETE /v1/channels/shop/stream-key", "")
	revoked := startHost(t, api.Cluster, channel, func(options *host.Options) { options.Publisher.URLs = []string{origin.PublishURL} })
	require.ErrorIs(t, revoked.waitForRefusal(t), client.ErrUnauthorized)
	api.call(404, "GET /v1/channels/shop/recording.mp4", "")
	heal()

	api.call(200, "PATCH /v1/channels/shop", `{"private":true}`)
	waitForStatus(t, 5*time.Second, api.InSite("east-1")[0].HTTPURL+"/live/shop/session", http.StatusUnauthorized)

	// One lost replica does not stop a withdrawal, and two do.
	api.partition("node/"+origin.Name, "")
	api.call(200, "POST /v1/channels/shop/stream-key", "")
	api.partition("node/north-regional-0", "")
	for range 2 {
		require.Contains(t, string(api.call(503, "DELETE /v1/channels/shop", "")), "not yet in force")
	}
}

func TestShowEndsAfterARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	running := startCluster(t, launcher.Options{ConfigureNode: func(_ cluster.Node, settings *config.Node) { settings.ReconnectWindow = 5 * time.Second }})
	api := newAPIClient(t, running)
	notifications, _ := receiveWebhooks(api, "auction")
	publisher := startHost(t, running, createChannel(t, running, "auction", "east"), useLowBitrates)
	waitForNotification(t, notifications, "channel.live")
	const sold = `{"id":"sold","type":"sold"}`
	event := api.callObject(201, "POST /v1/channels/auction/events", sold)
	require.NoError(t, publisher.stop())
	for _, node := range running.Nodes {
		require.NoError(t, running.Kill(t.Context(), node.Name))
	}
	for _, node := range running.Nodes {
		require.NoError(t, running.Restart(t.Context(), node.Name, launcher.DiskIntact))
	}
	for _, node := range running.Nodes {
		require.NoError(t, running.WaitUntilReady(t.Context(), node.Name))
	}
	waitForNotification(t, notifications, "channel.ended")
	require.Equal(t, "ended", api.callObject(200, "GET /v1/channels/auction/show", "")["state"])
	api.call(409, "POST /v1/channels/auction/events", `{"type":"bid"}`)
	require.Equal(t, event, api.callObject(201, "POST /v1/channels/auction/events", sold))
}

func TestNodeAPI(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{})).viaNode("east-registry-0")
	conn, err := net.Dial("tcp", strings.TrimPrefix(api.APIURL, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "POST /v1/channels HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\n\r\n{", api.APIToken)

	edge := api.InSite("east-1")[0]
	member, err := os.ReadFile(filepath.Join(filepath.Dir(edge.ConfigFile), "member.json"))
	require.NoError(t, err)
	api.call(204, "PUT /v1/nodes/"+edge.Name+"/drain", "")
	var stored cluster.Node
	require.NoError(t, json.Unmarshal(api.call(200, "PUT /v1/nodes/"+edge.Name, string(member)), &stored))
	require.True(t, stored.Draining, "a PUT of the node has cleared its drain")
	_, metrics := fetchURL(t, edge.MetricsURL)
	require.Contains(t, metrics, "livedge_public_certificate_expiry_timestamp_seconds")

	require.NoError(t, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusRequestTimeout, response.StatusCode)
}

func TestInterruptedShowIsListedAsReconnectingAndKeepsItsRecordingLinks(t *testing.T) {
	t.Parallel()
	running := startCluster(t, launcher.Options{ConfigureNode: func(_ cluster.Node, settings *config.Node) { settings.ReconnectWindow = 5 * time.Minute }})
	api := newAPIClient(t, running)
	notifications, _ := receiveWebhooks(api, "auction")
	channel := createChannel(t, running, "auction", "east")
	publisher := startHost(t, running, channel, useLowBitrates)
	waitForNotification(t, notifications, "channel.live")
	link := api.APIURL + api.callObject(201, "POST /v1/channels/auction/recording-links", "")["path"].(string)
	require.NoError(t, publisher.stop())
	waitForNotification(t, notifications, "channel.reconnecting")
	for _, node := range running.WithRole(cluster.RoleRegional) {
		require.NoError(t, running.Kill(t.Context(), node.Name))
	}
	for _, node := range running.WithRole(cluster.RoleRegional) {
		require.NoError(t, running.Restart(t.Context(), node.Name, launcher.DiskIntact))
	}
	waitUntil(t, 30*time.Second, func() error {
		listed := api.callObject(200, "GET /v1/channels", "")["channels"].([]any)[0].(map[string]any)
		if listed["state"] != "reconnecting" || listed["origin"] != nil {
			return fmt.Errorf("the channel is listed as %v", listed)
		}
		return nil
	})

	// A recording link outlasts a generation, and not the channel.
	startHost(t, running, channel, useLowBitrates)
	waitForNotification(t, notifications, "channel.live")
	require.EqualValues(t, 1, api.callObject(200, "GET /v1/channels/auction", "")["generation"])
	waitForStatus(t, 10*time.Second, link, http.StatusOK)
	api.call(204, "DELETE /v1/channels/auction", "")
	createChannel(t, running, "auction", "east")
	waitForStatus(t, 10*time.Second, link, http.StatusForbidden)
}
