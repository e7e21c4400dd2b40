package audit

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	messageEnd = 7
	// Reasons of an end message.
	endByOperator   = 2
	endTokenExpired = 3
	// endLimit is the time in which every site stops delivering a channel that an operator ends.
	endLimit = 2 * time.Second
)

// webhookRequest is a notification as it arrived.
type webhookRequest struct {
	header http.Header
	body   []byte
}

func TestOperatorActionsTakeEffect(t *testing.T) {
	running, history := startCluster(t, ""), newRecord(t)
	defer history.report()
	edges := running.listNodes("edge")
	startShow := func(t *testing.T, id string, isPrivate bool) *show {
		live := newShow(running.createChannel(t, id, "west", isPrivate), history)
		live.startNativeHost(t, running, encodings[0], 0)
		return live
	}
	waitForRefusal := func(t *testing.T, live *show) {
		waitUntil(t, func() error {
			if live.refusal.Load() == nil {
				return errors.New("the host is still accepted")
			}
			return nil
		})
	}

	t.Run("a webhook is signed and repeated under its ID", func(t *testing.T) {
		requests := make(chan webhookRequest, 100)
		receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body) // A truncated body fails the signature.
			requests <- webhookRequest{r.Header, body}
			w.WriteHeader(http.StatusInternalServerError)
		}))
		defer receiver.Close()
		key := setWebhook(t, running, receiver.URL)
		startShow(t, "notified", false)
		for seenIDs := map[string]bool{}; ; {
			var request webhookRequest
			select {
			case request = <-requests:
			case <-time.After(progressTimeout):
				t.Fatalf("no notification is repeated within %s", progressTimeout)
			}
			id := request.header.Get("Webhook-Id")
			require.Equal(t, computeSignature(key, request.header, request.body), request.header.Get("Webhook-Signature"))
			if seenIDs[id] {
				return
			}
			seenIDs[id] = true
		}
	})

	t.Run("ending a channel stops its host and every site, and keeps the recording", func(t *testing.T) {
		live := startShow(t, "ended", false)
		var waits []func()
		for _, edge := range edges {
			waitForLivePart(t, running, edge.HTTPURL+"/live/ended/", "")
			reader := openPush(t, running.client, edge.HTTPSURL+"/live/ended/push?tracks=audio")
			waits = append(waits, func() { assert.Equal(t, endByOperator, readUntil(t, reader, messageEnd).readUint8(), edge.Name) })
		}
		running.requireAPI(t, http.MethodPost, "/v1/channels/ended/end", "")
		endTime := time.Now()
		for _, wait := range waits {
			wait()
		}
		history.checkLimit("time until an ended channel stops", time.Since(endTime), endLimit, live.ID)
		waitForRefusal(t, live)
		live.checkManifest(running.requireAPI(t, http.MethodGet, "/v1/channels/ended/recording.json", ""), live.listSavedParts(), trackAudio, trackVideo0)
	})

	t.Run("an expired token ends a response, and a new stream key disconnects the host", func(t *testing.T) {
		live := startShow(t, "rotated", true)
		channelURL := edges[0].HTTPURL + "/live/rotated/"
		waitForLivePart(t, running, channelURL, "?token="+createToken(t, running, "rotated"))
		var created struct{ Token string }
		require.NoError(t, json.Unmarshal(running.requireAPI(t, http.MethodPost, "/v1/channels/rotated/playback-tokens", `{"ttl_seconds": 5}`).body, &created))
		reader := openPush(t, running.client, channelURL+"push?tracks=audio&token="+created.Token)
		assert.Equal(t, endTokenExpired, readUntil(t, reader, messageEnd).readUint8())
		assert.NoError(t, expectStatus(running.fetchURL(t.Context(), channelURL+"session?token="+created.Token), http.StatusUnauthorized))
		running.requireAPI(t, http.MethodPost, "/v1/channels/rotated/stream-key", "{}")
		waitForRefusal(t, live)
	})

	t.Run("a node reloads its API tokens", func(t *testing.T) {
		const newToken = "audit-api-token-0123456789"
		member := running.findRegional("north")
		require.NoError(t, os.WriteFile(filepath.Join(running.stateDirectory, "api-token"), []byte(newToken+"\n"), 0o600))
		for token, expected := range map[string]int{newToken: http.StatusOK, running.APIToken: http.StatusUnauthorized} {
			waitUntil(t, func() error {
				return expectStatus(sendRequest(t.Context(), running.client, progressTimeout, http.MethodGet, member.APIURL+"/v1/nodes", token, ""), expected)
			})
		}
	})
}
