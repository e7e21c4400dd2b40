package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestRejectedChannelsBlockNoOtherAndSurviveARestart(t *testing.T) {
	const rejectedCount, acceptedChannel = 64, "accepted"
	// A request of the stopped node can arrive after the restart, so only the path tells whose it is.
	const rejectingPath, acceptingPath = "/rejecting", "/accepting"
	received := make(chan Notification, 4*rejectedCount)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var notification Notification
		if json.NewDecoder(r.Body).Decode(&notification) != nil || notification.Channel != acceptedChannel && r.URL.Path != acceptingPath {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		received <- notification
	}))
	defer receiver.Close()
	receive := func() Notification {
		select {
		case notification := <-received:
			return notification
		case <-time.After(15 * time.Second):
			require.FailNow(t, "no notification after 15s")
			return Notification{}
		}
	}
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}}})
	startOutbox := func(node *servicetest.Node, path string) *Outbox {
		node.Directory.Apply(cluster.Update{Settings: []cluster.Setting{{Key: SettingKey, Revision: 1, Value: fmt.Appendf(nil, `{"url":%q}`, receiver.URL+path)}}})
		outbox := NewOutbox(node.Environment)
		node.Run(func(ctx context.Context) error { outbox.Run(ctx); return nil })
		return outbox
	}

	outbox := startOutbox(nodes.Node("a"), rejectingPath)
	for index := range 2 * rejectedCount {
		outbox.Send(Notification{Channel: fmt.Sprint("rejected-", index/2), Time: time.Now(), PartIndex: uint64(index % 2)})
	}
	outbox.Send(Notification{Channel: acceptedChannel, Time: time.Now()})
	require.Equal(t, acceptedChannel, receive().Channel)

	startOutbox(nodes.Restart("a"), acceptingPath)
	nextIndexes := map[string]uint64{}
	for count := 0; count < 2*rejectedCount; {
		if notification := receive(); notification.Channel != acceptedChannel {
			require.Equal(t, nextIndexes[notification.Channel], notification.PartIndex)
			nextIndexes[notification.Channel]++
			count++
		}
	}
}

func TestWaitingNotificationReachesEachNewReplicaAndEachNewDisk(t *testing.T) {
	t.Parallel()
	attempts := make(chan struct{}, 1000)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		attempts <- struct{}{}
		w.WriteHeader(http.StatusInternalServerError)
	}))
	t.Cleanup(receiver.Close)
	var members []cluster.Node
	for _, name := range []string{"a", "b", "c", "d"} {
		members = append(members, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name})
	}
	nodes := servicetest.Start(t, servicetest.Options{Nodes: members})
	nodes.PutChannel(cluster.Channel{ID: "show", ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a", "b", "c"}}})
	node := nodes.Node("a")
	node.Directory.Apply(cluster.Update{Settings: []cluster.Setting{{Key: SettingKey, Revision: 1, Value: fmt.Appendf(nil, `{"url":%q}`, receiver.URL)}}})
	outbox := NewOutbox(node.Environment)
	node.Run(func(ctx context.Context) error { outbox.Run(ctx); return nil })
	outbox.Send(Notification{Channel: "show", Time: time.Now()})
	<-attempts

	// These outboxes do not run, so they save nothing and ask for nothing.
	requirePending := func(replica *Outbox) {
		require.Eventually(t, func() bool { return replica.HasPendingUpTo("show", 0) }, time.Minute, 10*time.Millisecond)
	}
	nodes.PutChannel(cluster.Channel{ID: "show", ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a", "b", "d"}}})
	requirePending(NewOutbox(nodes.Node("d").Environment))
	requirePending(NewOutbox(nodes.Restart("d").Environment))
}

func TestDamagedFileGivesNoOtherNotification(t *testing.T) {
	env := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}}}).Node("a").Environment
	env.Logger = slog.New(slog.DiscardHandler)
	outbox, expected := NewOutbox(env), Notification{Type: "channel.live", Channel: "show", PartIndex: 7}
	outbox.Hold(expected)
	outbox.save()
	content, err := os.ReadFile(outbox.getPath())
	require.NoError(t, err)
	for position := range content {
		damaged := slices.Clone(content)
		damaged[position] ^= 0x10
		require.NoError(t, os.WriteFile(outbox.getPath(), damaged, 0o600))
		env.Metrics = prometheus.NewRegistry()
		for _, loaded := range NewOutbox(env).ListLatest() {
			require.Equal(t, expected, loaded, "byte %d", position)
		}
	}
}
