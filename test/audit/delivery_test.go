package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	refusalLimit = time.Second
	// smallSite has room for smallSiteViewers.
	smallSite        = "  - {name: small, region: east, max_viewers: 2}\n"
	smallSiteViewers = 2
	pairSite         = "  - {name: pair, region: west, nodes: 2}\n"
)

// openPush returns a push response once it has delivered a part. It follows no redirect.
func openPush(t *testing.T, client *http.Client, url string) *bufio.Reader {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	require.NoError(t, err)
	received, err := client.Transport.RoundTrip(request) //nolint:bodyclose // The end of ctx closes it.
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, received.StatusCode, url)
	reader := bufio.NewReader(received.Body)
	readUntil(t, reader, messagePart)
	return reader
}

// readUntil returns the next push message of expectedType.
func readUntil(t *testing.T, reader *bufio.Reader, expectedType byte) *cursor {
	t.Helper()
	for {
		messageType, message, err := readPushMessage(reader)
		require.NoError(t, err, "the stream has no message of type %d", expectedType)
		if messageType == expectedType {
			return message
		}
	}
}

func TestEdgesProtectTheirViewers(t *testing.T) {
	running, history := startCluster(t, smallSite+pairSite), newRecord(t)
	defer history.report()
	live := newShow(running.createChannel(t, "auction", "east", false), history)
	live.startNativeHost(t, running, encoding{frameRate: 30, keyframeFrames: 30, sampleRate: 48000, bitrate: 2_000_000}, 0)
	channelURLs := map[string]string{}
	for _, edge := range running.listNodes("edge") {
		channelURLs[edge.Site] = edge.HTTPURL + "/live/auction/"
	}

	t.Run("a full site redirects or refuses only new joins", func(t *testing.T) {
		// Media requests would count as a viewer of the small site.
		waitForLivePart(t, running, channelURLs["east-1"], "")
		var viewers []*bufio.Reader
		for range smallSiteViewers {
			viewers = append(viewers, openPush(t, running.client, channelURLs["small"]+"push?tracks=audio"))
		}
		for _, path := range []string{"session", "index.m3u8", "audio.m3u8"} {
			checkRedirects(t, running, history, channelURLs["small"]+path)
		}
		part := readUntil(t, viewers[0], messagePart)
		part.readUint8()
		openPush(t, running.client, fmt.Sprintf("%spush?tracks=audio&from=%d", channelURLs["small"], part.readVarint()))
		for _, reader := range viewers {
			for range 10 {
				readUntil(t, reader, messagePart)
			}
		}
	})

	t.Run("a node without viewers serves what another node of its site lists", func(t *testing.T) {
		nodes := slices.DeleteFunc(running.listNodes("edge"), func(edge node) bool { return edge.Site != "pair" })
		reader := &hlsViewer{viewer: viewer{show: live, record: history, client: running.client}, track: trackVideo0, contents: map[string][]byte{}}
		var playlist response
		waitUntil(t, func() error {
			if playlist = running.fetchURL(t.Context(), nodes[0].HTTPURL+"/live/auction/v0/playlist.m3u8"); bytes.Count(playlist.body, []byte("#EXTINF")) < 3 {
				return fmt.Errorf("the playlist is %s", playlist)
			}
			return nil
		})
		parts, segments := reader.parsePlaylist(nodes[0].Name, string(playlist.body))
		trackURL := nodes[1].HTTPURL + "/live/auction/v0/"
		assert.True(t, reader.fetchSegment(t.Context(), trackURL, segments[0]))
		for _, part := range parts {
			assert.True(t, reader.fetchListed(t.Context(), trackURL, part.initURI, part.captureTime) && reader.fetchPart(t.Context(), trackURL, part))
		}
	})

	t.Run("video for a stalled viewer does not queue ahead of its audio", func(t *testing.T) {
		const stall, maxQueuedBytes = 4 * time.Second, 600_000
		client := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil {
				err = conn.(*net.TCPConn).SetReadBuffer(64 << 10)
			}
			return conn, err
		}}}
		reader := openPush(t, client, channelURLs["east-1"]+"push?tracks=audio,v0")
		time.Sleep(stall)
		for queuedBytes := 0; ; {
			messageType, message, err := readPushMessage(reader)
			require.NoError(t, err)
			queuedBytes += len(message.rest)
			// Only a machine that keeps up delivers enough video to fill the socket.
			if messageType == messageGap && (message.readBytes(2)[1] == causeSlowReader || !*timingFlag) {
				return
			}
			require.Less(t, queuedBytes, maxQueuedBytes, "bytes before the first gap, after a stall of %s", stall)
		}
	})

	t.Run("a site that is cut off signals it and serves nothing old", func(t *testing.T) {
		channelURL := channelURLs["west-1"]
		partPath := waitForLivePart(t, running, channelURL, "")
		// The part was captured before this instant.
		fetchTime, hasSignalled := time.Now(), false
		running.runFault(t, "partition site/west-1")
		waitUntil(t, func() error {
			age, received := time.Since(fetchTime), running.fetchURL(t.Context(), channelURL+partPath)
			if received.status != http.StatusOK {
				return expectStatus(received, http.StatusGone)
			}
			assert.Less(t, age, contentAgeLimit, "age of %s", partPath)
			hasSignalled = hasSignalled || received.header.Get("Livedge-State") == "degraded" && strings.Contains(received.header.Get("CMSD-Dynamic"), "du")
			return expectStatus(received, http.StatusGone)
		})
		history.checkTimed("P5 the degraded signal precedes the age limit", hasSignalled, "%s", channelURL)
		checkRedirects(t, running, history, channelURL+"session")
	})
}

// checkRedirects requires that a join at url ends at another edge within two redirects, or is refused explicitly.
func checkRedirects(t *testing.T, running *cluster, history *record, url string) {
	t.Helper()
	client := &http.Client{Transport: running.client.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for redirectCount := 0; ; redirectCount++ {
		requestTime := time.Now()
		received := sendRequest(t.Context(), client, progressTimeout, http.MethodGet, url, "", "")
		if redirectCount > 0 && received.header.Get("Livedge-Refusal") == "" {
			assert.True(t, json.Valid(received.body) || strings.HasPrefix(string(received.body), "#EXTM3U") || isUnavailable(received), "%s: %s", url, received)
			return
		}
		require.Contains(t, []string{"full", "unhealthy"}, received.header.Get("Livedge-Refusal"), "%s: %s", url, received)
		history.checkLimit("P5 time until a redirect or refusal", time.Since(requestTime), refusalLimit, url)
		if received.status == http.StatusServiceUnavailable {
			assert.NotEmpty(t, received.header.Get("Retry-After"), url)
			return
		}
		require.NoError(t, expectStatus(received, http.StatusTemporaryRedirect), url)
		require.Less(t, redirectCount, 2, "redirects before %s", url)
		url = received.header.Get("Location")
	}
}
