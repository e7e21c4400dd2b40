package e2e

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// newSwitchedDialer returns a dial function that fails while isOffline is true.
func newSwitchedDialer(isOffline *atomic.Bool) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if isOffline.Load() {
			return nil, errors.New("the client has no network")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func TestOfflineHostOfADeletedChannelSendsNothingToItsSuccessor(t *testing.T) {
	running := startIngestCluster(t)
	api, channel := newAPIClient(t, running), createChannel(t, running, "show", "east")
	var isOffline atomic.Bool
	var publisher atomic.Pointer[client.Publisher]
	offline := startHost(t, running, channel, func(options *host.Options) {
		useLowBitrates(options)
		options.OnStart, options.Publisher.Dial = publisher.Store, newSwitchedDialer(&isOffline)
	})
	api.waitForShowState("show", "live")
	isOffline.Store(true)
	publisher.Load().Reconnect()
	waitUntil(t, time.Minute, func() error {
		if status := api.callObject(http.StatusOK, "GET /v1/channels/show/show", ""); status["host_connected"] == true {
			return errors.New("the host is still connected")
		}
		return nil
	})
	api.call(http.StatusNoContent, "DELETE /v1/channels/show", "")
	api.call(http.StatusCreated, "POST /v1/channels", fmt.Sprintf(`{"id": "show", "region": "east", "stream_key": %q}`, channel.StreamKey))
	isOffline.Store(false)
	select {
	case <-offline.done:
		require.ErrorContains(t, offline.err, "the channel has ended")
	case <-time.After(time.Minute):
		require.Fail(t, "the host of the deleted channel is still publishing")
	}
	require.Empty(t, api.callObject(http.StatusOK, "GET /v1/channels/show/shows", "")["shows"])

	startHost(t, running, channel, endShowOnStop)
	api.waitForShowState("show", "live")
}

// stepClusterTime returns once the cluster time of every node has followed its clock.
func stepClusterTime(t *testing.T, running *launcher.Cluster, step time.Duration) {
	for _, region := range []string{"east", "west", "north"} {
		stepClocks(t, running, region, step)
	}
	waitUntil(t, time.Minute, func() error {
		for _, node := range running.Nodes {
			if offset := readClockOffset(t, node); math.Abs(offset) > 0.5 {
				return fmt.Errorf("node %s has a clock offset of %.1f s", node.Name, offset)
			}
		}
		return nil
	})
}

func TestEndAndReopeningByAClockThatWasAheadEndNoLaterShow(t *testing.T) {
	running := startIngestCluster(t)
	api, channel := newAPIClient(t, running), createChannel(t, running, "show", "east")
	stepClusterTime(t, running, clockStep)
	api.call(http.StatusOK, "POST /v1/channels/show/end", "")
	api.call(http.StatusOK, "PATCH /v1/channels/show", `{"ended": false}`)
	stepClusterTime(t, running, -clockStep)

	publisher := startHost(t, running, channel, endShowOnStop)
	api.waitForShowState("show", "live")
	hasLogLine := func(node launcher.Node) bool {
		content, _ := os.ReadFile(node.LogFile)
		return strings.Contains(string(content), "cleared the time of the channel's last end")
	}
	assert.Eventually(t, func() bool { return slices.ContainsFunc(running.Nodes, hasLogLine) }, 20*time.Second, 100*time.Millisecond)
	stepClusterTime(t, running, clockStep+time.Minute)
	select {
	case <-publisher.done:
		require.Fail(t, "the host has stopped", publisher.err)
	case <-time.After(time.Second):
	}
}
