package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createToken(t *testing.T, running *cluster, channelID string) string {
	var created struct{ Token string }
	require.NoError(t, json.Unmarshal(running.requireAPI(t, http.MethodPost, "/v1/channels/"+channelID+"/playback-tokens", "{}").body, &created))
	return created.Token
}

// waitForLivePart returns the path of a video part that channelURL serves with query.
func waitForLivePart(t *testing.T, running *cluster, channelURL, query string) (path string) {
	waitUntil(t, func() error {
		var session struct{ Position struct{ Index uint64 } }
		_ = json.Unmarshal(running.fetchURL(t.Context(), channelURL+"session"+query).body, &session) // The next request reports a failure.
		path = fmt.Sprintf("v0/%d.m4s", session.Position.Index)
		return expectStatus(running.fetchURL(t.Context(), channelURL+path+query), http.StatusOK)
	})
	return path
}

func expectStatus(received response, expected int) error {
	if received.status != expected {
		return fmt.Errorf("response is %s, expected status %d", received, expected)
	}
	return nil
}

func TestPrivateMediaAndSecretsStayPrivate(t *testing.T) {
	running, history := startCluster(t, ""), newRecord(t)
	live := newShow(running.createChannel(t, "private", "east", true), history)
	live.startNativeHost(t, running, encodings[0], 0)
	running.createChannel(t, "other", "east", true)
	token, otherToken := createToken(t, running, "private"), createToken(t, running, "other")
	edges := running.listNodes("edge")
	channelURL := edges[0].HTTPSURL + "/live/private/"

	t.Run("a live URL needs its channel's token", func(t *testing.T) {
		partPath := waitForLivePart(t, running, channelURL, "?token="+token)
		for _, path := range []string{"session", "push?tracks=audio", "index.m3u8", "audio.m3u8", "steering.json", "v0/playlist.m3u8", "v0/s0.m4s", "v0/init-00000000.mp4", partPath} {
			// The requests share a connection on which the valid token was used.
			for _, prefix := range []string{"", "token/" + otherToken + "/", "token/" + token[:len(token)-5] + "/", "token/" + running.APIToken + "/"} {
				assert.NoError(t, expectStatus(running.fetchURL(t.Context(), channelURL+prefix+path), http.StatusUnauthorized), prefix+path)
			}
		}
	})

	t.Run("the API needs its token", func(t *testing.T) {
		for _, member := range running.listNodes("regional") {
			for _, path := range []string{"channels", "channels/private/recording.mp4", "channels/private/parts/v0/0", "webhook", "nodes"} {
				for _, credential := range []string{"", token, defaultStreamKey} {
					received := sendRequest(t.Context(), running.client, progressTimeout, http.MethodGet, member.APIURL+"/v1/"+path, credential, "")
					assert.NoError(t, expectStatus(received, http.StatusUnauthorized), path)
				}
			}
		}
	})

	t.Run("a token allows the routes of its scopes and no others", func(t *testing.T) {
		routesByScope := map[string][]string{
			"read":       {"GET channels", "GET channels/private/show", "GET channels/private/placement", "GET nodes", "GET overview"},
			"events":     {"POST channels/none/events"},
			"playback":   {"POST channels/none/playback-tokens", "PUT channels/none/revoked-subjects/a"},
			"recordings": {"GET channels/none/recording.mp4", "GET channels/none/recording.json", "GET channels/none/parts/v0/0", "POST channels/none/recording-links"},
			"channels":   {"POST channels", "PATCH channels/none", "DELETE channels/none", "POST channels/none/end", "POST channels/none/stream-key"},
			"placement":  {"DELETE placement/pin", "PUT channels/none/placement/pin"},
			"cluster":    {"GET webhook", "PUT nodes/none/drain", "DELETE sites/none"},
		}
		content := running.APIToken + "\n"
		for scope := range routesByScope {
			content += fmt.Sprintf("audit-token-of-%s scopes=%[1]s\n", scope)
		}
		require.NoError(t, os.WriteFile(filepath.Join(running.stateDirectory, "api-token"), []byte(content), 0o600))
		call := func(scope, route string) response {
			method, path, _ := strings.Cut(route, " ")
			return sendRequest(t.Context(), running.client, progressTimeout, method, running.APIURL+"/v1/"+path, "audit-token-of-"+scope, "")
		}
		waitUntil(t, func() error { return expectStatus(call("read", "GET nodes"), http.StatusOK) })
		for scope := range routesByScope {
			for requiredScope, routes := range routesByScope {
				for _, route := range routes {
					received := call(scope, route)
					assert.Equal(t, scope != requiredScope, received.status == http.StatusForbidden, "%s with the scope %s: %s", route, scope, received)
				}
			}
		}
	})

	t.Run("a public channel does not inherit the media of a deleted one", func(t *testing.T) {
		partPath := waitForLivePart(t, running, channelURL, "?token="+token)
		running.requireAPI(t, http.MethodDelete, "/v1/channels/private", "")
		running.createChannel(t, "private", "east", false)
		for _, edge := range edges {
			waitUntil(t, func() error {
				return expectStatus(running.fetchURL(t.Context(), edge.HTTPURL+"/live/private/steering.json"), http.StatusOK)
			})
			assert.NotEqual(t, http.StatusOK, running.fetchURL(t.Context(), edge.HTTPURL+"/live/private/"+partPath).status, edge.Name)
		}
		assert.NoError(t, expectStatus(running.requireAPI(t, http.MethodGet, "/v1/channels/private/recording.mp4", ""), http.StatusNotFound))
	})

	t.Run("logs and metrics have no secret", func(t *testing.T) {
		for _, member := range running.Nodes {
			content, err := os.ReadFile(member.LogFile)
			require.NoError(t, err)
			content = append(content, running.fetchURL(t.Context(), member.MetricsURL).body...)
			for _, secret := range []string{token, otherToken, defaultStreamKey, running.APIToken} {
				assert.False(t, bytes.Contains(content, []byte(secret)), member.Name)
			}
		}
	})
}
