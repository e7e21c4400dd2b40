package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// collectNotifications returns the notifications up to the next one of type last, and those of the 3 s after it.
func collectNotifications(t *testing.T, notifications <-chan string, last string) (types []string) {
	t.Helper()
	for timeout, hasLast := time.After(30*time.Second), false; ; {
		select {
		case received := <-notifications:
			if types = append(types, received); received == last && !hasLast {
				timeout, hasLast = time.After(3*time.Second), true
			}
		case <-timeout:
			require.True(t, hasLast, "no %s notification after 30s, only %q", last, types)
			return types
		}
	}
}

func startWatchedShow(t *testing.T) (api *apiClient, notifications chan string) {
	api = newAPIClient(t, startCluster(t, launcher.Options{}))
	notifications, _ = receiveWebhooks(api, "auction")
	startHost(t, api.Cluster, createChannel(t, api.Cluster, "auction", "east"), useLowBitrates)
	require.Equal(t, []string{"channel.live"}, collectNotifications(t, notifications, "channel.live"))
	return api, notifications
}

func TestWebhookReportsTheLossOfAQuorumAndTheStateAfterIt(t *testing.T) {
	followers := []string{"west-regional-0", "north-regional-0"}
	for name, test := range map[string]struct {
		nodes           []string
		fault, recovery launcher.Action
	}{
		"paused followers": {followers, launcher.ActionPause, launcher.ActionResume},
		"killed replicas":  {append(followers, "east-regional-0"), launcher.ActionKill, launcher.ActionRestart},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			api, notifications := startWatchedShow(t)
			applyAction := func(action launcher.Action) {
				for _, node := range test.nodes {
					require.NoError(t, api.ApplyFault(t.Context(), launcher.NodeFault{Node: node, Action: action}))
				}
			}
			applyAction(test.fault)
			startTime := time.Now()
			waitForNotification(t, notifications, "channel.unavailable")
			t.Logf("channel.unavailable after %s", time.Since(startTime))
			applyAction(test.recovery)
			types := collectNotifications(t, notifications, "channel.live")
			t.Logf("then %q", types)
			require.Equal(t, "channel.live", types[len(types)-1], "%q", types)
			require.NotContains(t, types, "channel.unavailable")
			require.Equal(t, "live", api.callObject(200, "GET /v1/channels/auction/show", "")["state"])
		})
	}
}

func (c *apiClient) findRegistryLeader() string {
	var listed struct {
		Nodes []struct {
			Name     string
			IsLeader bool `json:"registry_leader"`
		}
	}
	require.NoError(c.t, json.Unmarshal(c.call(200, "GET /v1/nodes", ""), &listed))
	for _, node := range listed.Nodes {
		if node.IsLeader {
			return node.Name
		}
	}
	require.FailNow(c.t, "no node is the registry's leader")
	return ""
}

func TestStateAfterAnOutageIsPostedAlthoughItsReporterIsLost(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{ConfigureNode: func(_ cluster.Node, node *config.Node) { node.ReconnectWindow = 5 * time.Minute }}))
	notifications, _ := receiveWebhooks(api, "auction")
	publisher := startHost(t, api.Cluster, createChannel(t, api.Cluster, "auction", "east"), useLowBitrates)
	waitForNotification(t, notifications, "channel.live")
	// Without a host, the replicas have no change to post after the outage.
	require.NoError(t, publisher.stop())
	waitForNotification(t, notifications, "channel.reconnecting")
	leader, heal := api.findRegistryLeader(), api.partition("role/regional", "role/regional")
	waitForNotification(t, notifications, "channel.unavailable")
	require.NoError(t, api.Kill(t.Context(), leader))
	heal()
	waitForNotification(t, notifications, "channel.reconnecting")
}

func TestShowThatGoesOnBehindAPartitionIsNotReportedAsUnavailable(t *testing.T) {
	t.Parallel()
	api, notifications := startWatchedShow(t)
	for _, cut := range [][2]string{{"node/north-regional-0", ""}, {"node/east-regional-0", "role/registry"}, {"node/" + api.findRegistryLeader(), "role/regional"}} {
		heal := api.partition(cut[0], cut[1])
		time.Sleep(8 * time.Second)
		heal()
	}
	for len(notifications) > 0 {
		require.NotEqual(t, "channel.unavailable", <-notifications)
	}
}

// relayThrough forwards the connections to the returned address over link to target.
func relayThrough(t *testing.T, link *emulator.LastMile, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := link.DialContext(t.Context(), "tcp", target); err == nil {
				go func() { defer dialed.Close(); _, _ = io.Copy(dialed, accepted) }()
				go func() { defer accepted.Close(); _, _ = io.Copy(accepted, dialed) }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestRTMPUplinkBelowItsBitrateIsReportedAsDegraded(t *testing.T) {
	running := startIngestCluster(t)
	api := newAPIClient(t, running)
	notifications, _ := receiveWebhooks(api, "auction")
	clip := encodeClip(t, "30", strings.Fields("-t 50 -b:v 552k -minrate 552k -maxrate 552k -bufsize 200k -x264-params nal-hrd=cbr")...)
	uplink := emulator.NewLastMile(emulator.Profile{})
	address := relayThrough(t, uplink, strings.TrimPrefix(findRegionalNode(running, "east").RTMPURL, "rtmp://"))
	ctx, cancel := context.WithCancel(t.Context())
	encoder := exec.CommandContext(ctx, "ffmpeg", "-re", "-i", clip, "-c", "copy", "-f", "flv", formatStreamURL("rtmp://"+address, createChannel(t, running, "auction", "east")))
	var publishing sync.WaitGroup
	defer publishing.Wait()
	defer cancel()
	publishing.Go(func() { _ = encoder.Run() }) // The test ends it.
	require.Equal(t, []string{"channel.live"}, collectNotifications(t, notifications, "channel.live"))

	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Mbps: 0.4}})
	startTime := time.Now()
	waitForNotification(t, notifications, "channel.degraded")
	t.Logf("channel.degraded after %s", time.Since(startTime))
	for time.Since(startTime) < 16*time.Second {
		show := api.callObject(200, "GET /v1/channels/auction/show", "")
		require.Equal(t, "degraded", show["state"], show)
		require.Contains(t, fmt.Sprint(show["warnings"]), "lower the bitrate")
		time.Sleep(500 * time.Millisecond)
	}

	uplink.SetProfile(emulator.Profile{})
	require.Equal(t, []string{"channel.live"}, collectNotifications(t, notifications, "channel.live"))
	show := api.callObject(200, "GET /v1/channels/auction/show", "")
	require.Equal(t, "live", show["state"])
	require.NotContains(t, show, "warnings")
}
