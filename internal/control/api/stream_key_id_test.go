package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamKeyIDChangesWithTheKey(t *testing.T) {
	f := startRegistryFixture(t)
	requestKeyID := func(node, request string) any {
		var channel map[string]any
		require.NoError(t, json.Unmarshal(f.requireStatus(http.StatusOK, node, request, ""), &channel))
		return channel["stream_key_id"]
	}
	first := requestKeyID("a", "GET /v1/channels/ch0")
	second := requestKeyID("a", "POST /v1/channels/ch0/stream-key")
	require.NotEqual(t, first, second)
	require.Equal(t, second, requestKeyID("stale", "GET /v1/channels/ch0"))
	require.Nil(t, requestKeyID("a", "DELETE /v1/channels/ch0/stream-key"))
}
