package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// receiver answers every request with one status.
type receiver struct {
	setting  json.RawMessage
	received chan Notification
}

func startReceiver(t *testing.T, status int) *receiver {
	r := &receiver{received: make(chan Notification, 100)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var notification Notification
		if json.NewDecoder(request.Body).Decode(&notification) == nil {
			r.received <- notification
		}
		w.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	r.setting = fmt.Appendf(nil, `{"url":%q}`, server.URL)
	return r
}

func (r *receiver) requireIndex(t *testing.T, expected uint64) {
	t.Helper()
	select {
	case notification := <-r.received:
		require.Equal(t, expected, notification.PartIndex)
	case <-time.After(20 * time.Second):
		require.FailNow(t, "no notification after 20s")
	}
}

// startNodes starts the replicas "a" and "b" of the channel "show", which follow no source, and a registry node that serves nothing.
func startNodes(t *testing.T) *servicetest.Cluster {
	t.Parallel()
	return servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleRegional, Region: "a"}, {Name: "b", Role: cluster.RoleRegional, Region: "b"},
		{Name: "registry", Role: cluster.RoleRegistry, Region: "a"},
	}})
}

// runOutbox runs an outbox on node, whose directory has the target setting unless that is nil.
func runOutbox(node *servicetest.Node, setting json.RawMessage) *Outbox {
	node.Directory.Apply(cluster.Update{Channels: []*cluster.Channel{{ID: "show", Revision: 1, ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a", "b"}}}}})
	if setting != nil {
		node.Directory.Apply(cluster.Update{Settings: []cluster.Setting{{Key: SettingKey, Revision: 1, Value: setting}}})
	}
	outbox := NewOutbox(node.Environment)
	node.Run(func(ctx context.Context) error { outbox.Run(ctx); return nil })
	return outbox
}

func TestLaterGenerationDoesNotSettleAnEarlierOne(t *testing.T) {
	accepting := startReceiver(t, http.StatusOK)
	outbox := runOutbox(startNodes(t).Node("a"), accepting.setting)
	for _, index := range []uint64{media.FirstIndex(1), media.FirstIndex(1) + 1, media.FirstIndex(1) - 1} {
		outbox.Send(Notification{Channel: "show", Time: time.Now(), PartIndex: index})
		accepting.requireIndex(t, index)
	}
}

func TestReplicaDeliversWhatTheOriginCannot(t *testing.T) {
	for name, age := range map[string]time.Duration{"new": 0, "older than maxRetryAge": 2 * maxRetryAge} {
		t.Run(name, func(t *testing.T) {
			nodes, accepting := startNodes(t), startReceiver(t, http.StatusOK)
			runOutbox(nodes.Node("b"), accepting.setting)
			origin := runOutbox(nodes.Node("a"), startReceiver(t, http.StatusBadGateway).setting)
			origin.Send(Notification{Channel: "show", Time: time.Now().Add(-age), PartIndex: 7})
			accepting.requireIndex(t, 7)
		})
	}
}

func TestNotificationOutlastsAReceiverThatFailsForAnHour(t *testing.T) {
	failing := startReceiver(t, http.StatusBadGateway)
	outbox := runOutbox(startNodes(t).Node("a"), failing.setting)
	outbox.mutex.Lock()
	outbox.channels["show"] = &channelState{failingSince: time.Now().Add(-time.Hour)}
	outbox.mutex.Unlock()
	outbox.Send(Notification{Channel: "show", Time: time.Now().Add(-time.Hour), PartIndex: 7})
	for range 2 {
		failing.requireIndex(t, 7)
	}
}

func TestQueueLimitAppliesWhileANotificationIsRetried(t *testing.T) {
	failing := startReceiver(t, http.StatusBadGateway)
	outbox := runOutbox(startNodes(t).Node("a"), failing.setting)
	outbox.Send(Notification{Channel: "show", Time: time.Now()})
	failing.requireIndex(t, 0)
	for index := range uint64(maxPendingCount + 10) {
		outbox.Send(Notification{Channel: "show", Time: time.Now(), PartIndex: index})
	}
	require.Eventually(t, func() bool { return len(outbox.merge("show", queue{}).Queue.Pending) == maxPendingCount }, 20*time.Second, 10*time.Millisecond)
}

func TestConfirmedTargetAppliesOnANodeWithAStaleDirectory(t *testing.T) {
	for name, staleSetting := range map[string]json.RawMessage{"no target": nil, "earlier target": startReceiver(t, http.StatusOK).setting} {
		t.Run(name, func(t *testing.T) {
			nodes, accepting := startNodes(t), startReceiver(t, http.StatusOK)
			// A sole member starts only after the regional nodes have confirmed its membership.
			for _, name := range []string{"a", "b"} {
				_, err := directory.New(nodes.Node(name).Environment, nil)
				require.NoError(t, err)
			}
			member, err := registry.New(nodes.Node("registry").Environment)
			require.NoError(t, err)
			nodes.Node("registry").Run(member.Run)
			require.NoError(t, registry.NewClient(nodes.Node("b").Environment).UpdateSetting(t.Context(), SettingKey, func(json.RawMessage) (json.RawMessage, error) {
				return accepting.setting, nil
			}))
			runOutbox(nodes.Node("a"), staleSetting).Send(Notification{Channel: "show", Time: time.Now(), PartIndex: 7})
			accepting.requireIndex(t, 7)
		})
	}
}
