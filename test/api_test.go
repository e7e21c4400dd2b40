package e2e

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestManagementAPI(t *testing.T) {
	running := startCluster(t, launcher.Options{ConfigureNode: func(_ cluster.Node, settings *config.Node) { settings.LogLevel = "debug" }})
	secrets := []string{running.APIToken}
	for name, test := range map[string]func(*apiClient) (secrets []string){
		"channels": testChannels, "access": testAccess, "show": testShow, "placement": testPlacementRoutes,
	} {
		t.Run(name, func(t *testing.T) { secrets = append(secrets, test(newAPIClient(t, running))...) })
	}
	for _, node := range running.Nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		_, metrics := fetchURL(t, node.MetricsURL)
		require.Contains(t, metrics, "livedge_node_ready")
		require.NotRegexp(t, `[{,](channel|viewer)="`, metrics)
		for _, secret := range secrets {
			require.NotContains(t, string(log)+metrics, secret, "node %s", node.Name)
		}
	}
}

func testChannels(api *apiClient) []string {
	t := api.t
	status, _ := fetchURL(t, api.APIURL+"/v1/channels")
	require.Equal(t, http.StatusUnauthorized, status)

	const streamKey = "operator-chosen-key-1"
	created := api.callObject(201, "POST /v1/channels", `{"id":"shop","region":"west","stream_key":"`+streamKey+`"}`)
	origin, _ := api.FindNode("west-regional-0")
	require.Equal(t, origin.RTMPURL+"/live/shop?key="+streamKey, created["rtmp_urls"].([]any)[0])
	require.Equal(t, []any{"west-regional-0", "north-regional-0", "east-regional-0"}, created["replicas"])
	for body, expected := range map[string]string{
		`[]`:                               "the request body cannot be a JSON array",
		`{"id":"a","private":"yes"}`:       "private cannot be a JSON string",
		`{"id":"a/b"}`:                     `id \"a/b\" must be`,
		`{"id":"a","stream_key":"short"}`:  "stream_key has 5 characters",
		`{"id":"a","region":"mars"}`:       `region \"mars\" must be one of`,
		`{"id":"a","privat":true}`:         `unknown field \"privat\"`,
		`{"id":"a","release":"soon"}`:      "must be",
		`{"id":"a","budget_ms":1}`:         "budget_ms 1 must be from",
		`{"id":"a"} {"id":"b"}`:            "content after its JSON value",
		strings.Repeat("[", 20_000) + "1]": "exceeded max depth",
	} {
		require.Contains(t, string(api.call(400, "POST /v1/channels", body)), expected)
	}
	api.call(413, "POST /v1/channels", strings.Repeat(" ", 100_000))
	api.call(409, "POST /v1/channels", `{"id":"shop"}`)

	api.call(200, "PATCH /v1/channels/shop", `{"budget_ms":1200,"priority":5,"release":"immediate"}`)
	channel := api.callObject(200, "GET /v1/channels/shop", "")
	require.EqualValues(t, 1200, channel["budget_ms"])
	require.Equal(t, "immediate", channel["release"])
	require.NotContains(t, string(api.call(200, "GET /v1/channels", "")), streamKey)

	api.call(204, "DELETE /v1/channels/shop", "")
	api.call(404, "GET /v1/channels/shop", "")
	require.EqualValues(t, 1, api.callObject(201, "POST /v1/channels", `{"id":"shop"}`)["generation"])
	return []string{streamKey}
}

func testAccess(api *apiClient) []string {
	t := api.t
	firstKey := api.callObject(201, "POST /v1/channels", `{"id":"vip","private":true}`)["stream_key"].(string)
	first := startHost(t, api.Cluster, launcher.Channel{ID: "vip", StreamKey: firstKey}, useLowBitrates)
	api.waitForShowState("vip", "live")

	secondKey := api.callObject(200, "POST /v1/channels/vip/stream-key", "")["stream_key"].(string)
	require.ErrorIs(t, first.waitForRefusal(t), client.ErrUnauthorized)
	second := startHost(t, api.Cluster, launcher.Channel{ID: "vip", StreamKey: secondKey}, useLowBitrates)

	token := api.callObject(201, "POST /v1/channels/vip/playback-tokens", "")["token"].(string)
	shortToken := api.callObject(201, "POST /v1/channels/vip/playback-tokens", `{"ttl_seconds":1}`)["token"].(string)
	var playlistURLs []string
	for _, edge := range api.WithRole(cluster.RoleEdge) {
		url := edge.HTTPURL + "/live/vip/audio/playlist.m3u8"
		waitForStatus(t, 10*time.Second, url+"?token="+token, http.StatusOK)
		for _, query := range []string{"", "?token=" + token + "x"} {
			status, _ := fetchURL(t, url+query)
			require.Contains(t, []int{401, 403}, status)
		}
		waitUntil(t, 3*time.Second, func() error {
			if status, _ := fetchURL(t, url+"?token="+shortToken); status != 401 && status != 403 {
				return fmt.Errorf("an expired token gives %d", status)
			}
			return nil
		})
		playlistURLs = append(playlistURLs, url+"?token="+token)
	}

	endedAt := time.Now()
	api.call(200, "POST /v1/channels/vip/end", "")
	for _, url := range playlistURLs {
		waitUntil(t, time.Until(endedAt.Add(2*time.Second)), func() error {
			if status, body := fetchURL(t, url); status != http.StatusGone && !strings.Contains(body, "#EXT-X-ENDLIST") {
				return fmt.Errorf("the playlist is still live: %d %s", status, body)
			}
			return nil
		})
	}
	require.Error(t, second.waitForRefusal(t))
	api.call(200, "GET /v1/channels/vip/recording.mp4", "")

	api.call(200, "PATCH /v1/channels/vip", `{"ended":false}`)
	api.call(200, "DELETE /v1/channels/vip/stream-key", "")
	require.ErrorIs(t, startHost(t, api.Cluster, launcher.Channel{ID: "vip", StreamKey: secondKey}, useLowBitrates).waitForRefusal(t), client.ErrUnauthorized)
	return []string{firstKey, secondKey, token}
}

// receiveWebhooks returns the type of each correctly signed notification for
// channel. The receiver fails the first attempt, so the sender must retry.
func receiveWebhooks(api *apiClient, channel string) (types chan string, secret string) {
	types = make(chan string, 100)
	keys, failures := make(chan []byte, 1), make(chan struct{}, 1)
	failures <- struct{}{}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var notification struct{ Type, Channel string }
		if json.Unmarshal(body, &notification) != nil || notification.Channel != channel {
			return
		}
		select {
		case <-failures:
			w.WriteHeader(http.StatusInternalServerError)
			return
		default:
		}
		key := <-keys
		keys <- key
		signature := hmac.New(sha256.New, key)
		fmt.Fprintf(signature, "%s.%s.%s", r.Header.Get("Webhook-Id"), r.Header.Get("Webhook-Timestamp"), body)
		if r.Header.Get("Webhook-Signature") == "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)) {
			types <- notification.Type
		}
	}))
	api.t.Cleanup(receiver.Close)
	secret = strings.TrimPrefix(api.callObject(200, "PUT /v1/webhook", `{"url":"`+receiver.URL+`"}`)["secret"].(string), "whsec_")
	key, err := base64.StdEncoding.DecodeString(secret)
	require.NoError(api.t, err)
	keys <- key
	require.Equal(api.t, map[string]any{"url": receiver.URL}, api.callObject(200, "GET /v1/webhook", ""))
	return types, secret
}

// waitForNotification discards notifications up to the next one of type expected.
func waitForNotification(t *testing.T, notifications <-chan string, expected string) {
	t.Helper()
	for timeout := time.After(15 * time.Second); ; {
		select {
		case received := <-notifications:
			if received == expected {
				return
			}
		case <-timeout:
			t.Fatalf("no %s notification after 15s", expected)
		}
	}
}

// testShow runs a show with a video outage, a host outage and a bid, and settles the bid from the recording.
func testShow(api *apiClient) []string {
	t := api.t
	notifications, secret := receiveWebhooks(api, "auction")
	channel := createChannel(t, api.Cluster, "auction", "")
	api.call(409, "POST /v1/channels/auction/events", `{"type":"bid"}`)
	api.call(404, "GET /v1/channels/auction/recording.mp4", "")
	var isVideoSuspended atomic.Bool
	first := startHost(t, api.Cluster, channel, func(options *host.Options) {
		useLowBitrates(options)
		options.IsSuspended = func(track media.Track) bool { return track.IsVideo() && isVideoSuspended.Load() }
	})
	waitForNotification(t, notifications, "channel.live")
	isVideoSuspended.Store(true)
	waitForNotification(t, notifications, "channel.degraded")
	api.waitForShowState(channel.ID, "degraded")
	isVideoSuspended.Store(false)
	waitForNotification(t, notifications, "channel.live")
	const bid = `{"id":"bid-1","type":"bid","data":{"text":"\"$5\" <b>\n"}}`
	event := api.callObject(201, "POST /v1/channels/auction/events", bid)
	require.Equal(t, event, api.callObject(201, "POST /v1/channels/auction/events", bid))
	require.NoError(t, first.stop())
	waitForNotification(t, notifications, "channel.reconnecting")
	second := startHost(t, api.Cluster, channel, endShowOnStop)
	waitForNotification(t, notifications, "channel.live")
	require.NoError(t, second.stop())
	waitForNotification(t, notifications, "channel.ended")
	api.call(204, "DELETE /v1/webhook", "")

	var manifest recording.Manifest
	require.NoError(t, json.Unmarshal(api.call(200, "GET /v1/channels/auction/recording.json?rendition=v1", ""), &manifest))
	file := api.call(200, "GET /v1/channels/auction/recording.mp4?rendition=v1", "")
	require.Equal(t, manifest.SHA256, fmt.Sprintf("%x", sha256.Sum256(file)))
	require.Len(t, manifest.Events, 1)
	require.Equal(t, event["time"], manifest.Events[0].Time.Format(time.RFC3339Nano))
	require.JSONEq(t, `{"text":"\"$5\" <b>\n"}`, string(manifest.Events[0].Data))
	require.Contains(t, string(file), `"id":"bid-1"`)
	require.Contains(t, fmt.Sprint(manifest.Gaps), recording.CauseHostOutage)
	for _, part := range manifest.Parts[:4] {
		content := api.call(200, fmt.Sprintf("GET /v1/channels/auction/parts/%s/%d", part.Track, part.Index), "")
		require.Equal(t, part.SHA256, fmt.Sprintf("%x", sha256.Sum256(content)))
	}
	api.call(404, "GET /v1/channels/auction/parts/v0/999999", "")
	api.call(400, "GET /v1/channels/auction/recording.mp4?from=yesterday", "")
	api.call(400, "GET /v1/channels/auction/recording.mp4?form=2027-01-08T15:04:05Z", "")
	excerpt := api.call(200, "GET /v1/channels/auction/recording.mp4?rendition=v1&to="+manifest.From.Add(time.Second).Format(time.RFC3339Nano), "")
	require.Less(t, len(excerpt), len(file))
	require.Equal(t, file[:len(excerpt)], excerpt)

	path := filepath.Join(t.TempDir(), "auction.mp4")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	// By default ffmpeg rounds timestamps to the frame rate, and the two on either side of a gap's end can collide.
	output, err := exec.Command(requireProgram(t, "ffmpeg"), "-v", "error", "-i", path, "-enc_time_base:v", "1/90000", "-f", "null", "-").CombinedOutput()
	require.NoError(t, err)
	require.Empty(t, string(output))
	return []string{channel.StreamKey, secret}
}

func testPlacementRoutes(api *apiClient) []string {
	t := api.t
	startHost(t, api.Cluster, createChannel(t, api.Cluster, "pinned", "east"), endShowOnStop)
	api.call(200, "PUT /v1/channels/pinned/placement/pin", `{"cut":4}`)
	edge := api.InSite("east-1")[0]
	waitUntil(t, 20*time.Second, func() error {
		fetchURL(t, edge.HTTPURL+"/live/pinned/v0/playlist.m3u8")
		if body := api.call(200, "GET /v1/channels/pinned/placement", ""); !strings.Contains(string(body), `"active":{"cut":4`) {
			return fmt.Errorf("the pin is not active: %s", body)
		}
		return nil
	})
	output, err := exec.Command(getBinary(t), "explain", "pinned", "--state-dir", api.StateDirectory).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "cut 4 (pin)")
	require.Regexp(t, `gains \d+ ms for -?[0-9.]+ edge cores`, string(output))

	start := time.Now().Add(time.Hour)
	reservation := fmt.Sprintf(`{"start":%q,"end":%q,"viewers":5000}`, start.Format(time.RFC3339), start.Add(time.Hour).Format(time.RFC3339))
	require.Len(t, api.callObject(200, "PUT /v1/channels/pinned/placement/reservation", reservation)["reservations"], 1)
	require.Equal(t, true, api.callObject(200, "PUT /v1/placement/freeze", `{"frozen":true}`)["frozen"])
	require.Contains(t, api.callObject(200, "PUT /v1/placement/pin", `{"cut":1}`), "pin")
	require.NotContains(t, api.callObject(200, "PUT /v1/placement/strategy", `{"strategy":""}`), "strategy")
	require.Equal(t, "east", api.callObject(200, "GET /v1/placement/what-if?site=east-1", "")["region"])
	for _, requestLine := range []string{
		"DELETE /v1/channels/pinned/placement/reservation", "DELETE /v1/channels/pinned/placement/pin", "DELETE /v1/placement/pin",
		"GET /v1/placement", "GET /v1/placement/moves", "GET /v1/overview",
	} {
		api.call(200, requestLine, "")
	}
	api.call(200, "PUT /v1/channels/pinned/placement/pin", `{"cut":4}`)
	api.call(200, "PUT /v1/channels/pinned/placement/reservation", reservation)
	api.call(204, "DELETE /v1/channels/pinned", "")
	api.call(201, "POST /v1/channels", `{"id":"pinned","region":"east"}`)
	require.NotContains(t, api.callObject(200, "GET /v1/channels/pinned/placement", ""), "pin")
	require.Equal(t, map[string]any{"frozen": false}, api.callObject(200, "PUT /v1/placement/freeze", `{"frozen":false}`))
	return nil
}
