package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWakeupDelayGrowsWithTheConnections(t *testing.T) {
	const uptime = 840*time.Second + 300*time.Microsecond
	for connectionCount, expected := range map[int]time.Duration{
		connectionsPerLoop - 1: 0, connectionsPerLoop: 700 * time.Microsecond, 3 * connectionsPerLoop: 2700 * time.Microsecond, 1_000_000: 7700 * time.Microsecond,
	} {
		assert.Equal(t, expected, computeWakeupDelay(connectionCount, uptime), "%d connections", connectionCount)
	}
}

func TestEveryBroadcastReachesTheStreamsOfABusyServer(t *testing.T) {
	server := startTestServer(t, Options{})
	bodies := make([]io.Reader, 2*connectionsPerLoop)
	for index := range bodies {
		connection, reader := dialTestServer(t, server.plainAddress)
		_, err := io.WriteString(connection, "GET /stream?1 HTTP/1.1\r\nHost: a\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = connection.Close(), response.Body.Close() })
		bodies[index] = response.Body
	}
	for version := range int64(10) {
		server.setVersion(version + 1)
		for _, body := range bodies {
			_, err := io.ReadFull(body, make([]byte, 1))
			require.NoError(t, err)
		}
	}
}

func TestOnlyAwaitedTopicsWakeALoop(t *testing.T) {
	var signal Signal
	l := &loop{server: &server{}, mailbox: mailbox{isClosed: true}, waitLists: map[*Signal]*waitList{}}
	list, waiter := l.findWaitList(&signal), &stream{connection: &connection{}}
	list.add(waiter, 2)
	require.Len(t, l.mailbox.signalled, 1, "the first waiter of a topic may have missed a broadcast")
	l.readMailbox()
	require.True(t, waiter.needsPoll)

	list.add(waiter, 2)
	signal.Broadcast(AllTopics &^ (1 << 2))
	assert.Empty(t, l.mailbox.signalled)
	for range 3 {
		assert.True(t, list.dropUnusedTopics())
	}
	assert.Equal(t, TopicSet(1<<2), signal.GetAwaitedTopics())
	signal.Broadcast(AllTopics)
	assert.Len(t, l.mailbox.signalled, 1)

	l.readMailbox()
	assert.False(t, list.dropUnusedTopics())
	assert.Zero(t, signal.GetAwaitedTopics())
}
