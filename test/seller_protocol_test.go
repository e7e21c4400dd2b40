package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	ingestbrowser "github.com/sobel-market/livedge/internal/ingest/browser"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestWebSocketCarriesTheNativeProtocol(t *testing.T) {
	channel := createSellerChannel(t, startCluster(t, launcher.Options{}), map[string]any{})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	// connect sends each byte of a Hello in a message of its own.
	connect := func(streamKey string, subprotocols ...string) (*websocket.Conn, *publish.Reader) {
		options := &websocket.DialOptions{Subprotocols: subprotocols, HTTPHeader: http.Header{"Origin": {"https://shop.example"}}}
		socket, _, err := websocket.Dial(ctx, channel.SocketURLs[1], options) //nolint:bodyclose // The socket owns the body.
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		for _, value := range publish.Append(nil, publish.Hello{Channel: channel.ID, StreamKey: streamKey}) {
			_ = socket.Write(ctx, websocket.MessageBinary, []byte{value}) // A failure shows in the read.
		}
		return socket, publish.NewReader(websocket.NetConn(ctx, socket, websocket.MessageBinary))
	}
	socket, reader := connect(channel.StreamKey, "other", "livedge-publish")
	message, err := reader.Read()
	require.NoError(t, err)
	assert.Equal(t, publish.Route{SelfURL: channel.SocketURLs[1], URLs: channel.SocketURLs, Version: publish.Version}, message)
	require.NoError(t, socket.Write(ctx, websocket.MessageText, []byte("hello")))
	for err == nil {
		_, err = reader.Read()
	}
	assert.Equal(t, websocket.StatusUnsupportedData, websocket.CloseStatus(err))

	_, reader = connect("wrong", "livedge-publish")
	message, err = reader.Read()
	require.NoError(t, err)
	assert.Equal(t, publish.CodeUnauthorized, message.(publish.Refusal).Code)

	_, reader = connect(channel.StreamKey)
	_, err = reader.Read()
	assert.ErrorContains(t, err, "subprotocol must be livedge-publish")
}

func TestStreamKeyReadsOnlyItsOwnChannelsStatus(t *testing.T) {
	api := newAPIClient(t, startCluster(t, launcher.Options{}))
	channel, other := createSellerChannel(t, api.Cluster, map[string]any{"private": true}), createChannel(t, api.Cluster, "other", "east")
	pageURL, _, _ := strings.Cut(channel.PublishURL, "#")
	fetch := func(url, streamKey string) (int, []byte) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+streamKey)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, body
	}
	getStatus := func(query string) (status ingestbrowser.Status) {
		code, body := fetch(pageURL+"/status"+query, channel.StreamKey)
		require.Equal(t, http.StatusOK, code, "%s", body)
		require.NoError(t, json.Unmarshal(body, &status))
		return status
	}
	for _, test := range []struct {
		url, streamKey string
		expectedCode   int
	}{
		{pageURL + "/status", "", http.StatusUnauthorized},
		{pageURL + "/status", other.StreamKey, http.StatusUnauthorized},
		{pageURL + "-unknown/status", channel.StreamKey, http.StatusNotFound},
		{pageURL + "/status?after_sequence=-1", channel.StreamKey, http.StatusBadRequest},
		{api.APIURL + "/v1/channels/show", channel.StreamKey, http.StatusUnauthorized},
	} {
		code, body := fetch(test.url, test.streamKey)
		assert.Equal(t, test.expectedCode, code, "%s: %s", test.url, body)
	}
	assert.Equal(t, ingestbrowser.Status{State: "ended", SocketURLs: channel.SocketURLs}, getStatus(""), "no controller has answered yet")

	startHost(t, api.Cluster, channel.Channel, useLowBitrates)
	waitUntil(t, 15*time.Second, func() error {
		return api.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/events", map[string]any{"type": "bid"}, nil)
	})
	for range 24 {
		api.send("POST /v1/channels/show/events", `{"type": "bid", "data": 7}`)
	}
	status := getStatus("")
	require.Len(t, status.Events, 20)
	assert.Equal(t, [2]uint64{6, 25}, [2]uint64{status.Events[0].Sequence, status.Events[19].Sequence})
	waitUntil(t, 15*time.Second, func() error {
		if count := getStatus("").ViewerCount; count == nil || *count != 0 {
			return fmt.Errorf("viewer_count is %v, expected 0", count)
		}
		return nil
	})
	for afterSequence, expected := range map[int][2]uint64{0: {1, 20}, 2: {3, 22}} {
		events := getStatus(fmt.Sprint("?after_sequence=", afterSequence)).Events
		assert.Equal(t, expected, [2]uint64{events[0].Sequence, events[len(events)-1].Sequence}, "a caller that follows the events misses none")
	}
	assert.Len(t, getStatus("?after_sequence=23").Events, 2)
	startedAt := time.Now()
	assert.Empty(t, getStatus("?after_sequence=25").Events)
	assert.Greater(t, time.Since(startedAt), time.Second, "the origin waits for an event")
}
