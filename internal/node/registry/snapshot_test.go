package registry

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/network/transport"
)

// Appends are more urgent than a snapshot's chunks, so on a slow link they would starve the download.
func TestLeaderSendsNoEntriesDuringASnapshotDownload(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for name := range c.members {
		c.requirePriority(name, "ch0", 0)
	}
	follower, released := c.members["m2"], make(chan struct{})
	for _, member := range c.members {
		transport.Serve(member.env.Transport, methodSnapshot, func(ctx context.Context, from string, request struct{}) ([]byte, error) {
			select {
			case <-released:
			case <-ctx.Done():
			}
			return member.handleSnapshot(ctx, from, request)
		})
	}
	var isConnected atomic.Bool
	var offerTerm, offerCount, entryCount atomic.Uint64
	for kind, queue := range map[transport.Kind]chan receivedMessage{kindRaft: follower.messages, kindSnapshotOffer: follower.snapshotOffers} {
		follower.env.Transport.Handle(kind, func(from string, _, payload []byte) {
			message := &raftpb.Message{}
			if !isConnected.Load() || proto.Unmarshal(payload, message) != nil {
				return
			}
			if kind == kindSnapshotOffer {
				offerTerm.Store(message.GetTerm())
				offerCount.Add(1)
			} else if message.GetTerm() == offerTerm.Load() {
				entryCount.Add(uint64(len(message.GetEntries())))
			}
			enqueueMessage(queue, receivedMessage{from, message})
		})
	}
	for index := range 40 {
		require.NoError(t, c.client.UpdateSetting(t.Context(), "key", func(json.RawMessage) (json.RawMessage, error) {
			return json.Marshal(fmt.Sprint(index, strings.Repeat("x", 1<<17)))
		}))
	}
	c.putPriority("ch0", 1)
	isConnected.Store(true)
	require.Eventually(t, func() bool { return offerCount.Load() >= 5 }, waitTimeout, 20*time.Millisecond)
	require.Zero(t, entryCount.Load())
	close(released)
	c.requirePriority("m2", "ch0", 1)
}
