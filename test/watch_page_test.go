package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// startNginx starts nginx with its default settings in front of edgeURL, and returns a base URL that has a path prefix.
func startNginx(t *testing.T, edgeURL string) string {
	t.Helper()
	nginx, directory := requireProgram(t, "nginx"), t.TempDir()
	address := servicetest.ReserveAddress(t)
	configuration := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
		http {
			access_log off;
			client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
			server { listen %s; location /shop/live/ { proxy_pass %s/; } location / { return 404; } }
		}`, address, edgeURL)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	server := exec.CommandContext(t.Context(), nginx, "-p", directory, "-c", "nginx.conf", "-e", "error.log")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // It is killed.
	baseURL := fmt.Sprintf("http://%s/shop/live", address)
	waitForBody(t, baseURL+"/time")
	return baseURL
}

// corruptVideoScript damages the pictures of the host's video that the page appends while isCorrupting is true.
// Only their frames have over 600 bytes.
const corruptVideoScript = `{
	const append = SourceBuffer.prototype.appendBuffer;
	SourceBuffer.prototype.appendBuffer = function (data) {
		const text = new TextDecoder("latin1").decode(data);
		const [payload, frameCount] = [text.indexOf("mdat") + 4, data[text.indexOf("trun") + 11]];
		const hasPictures = text.startsWith("moof", 4) && data.length - payload > 600 * frameCount;
		if (globalThis.isCorrupting && hasPictures) data = data.slice().fill(0xff, payload + 5, data.length);
		append.call(this, data);
	};
	globalThis.isCorrupting = true;
}`

func TestWatchPage(t *testing.T) {
	running, _ := startSingleSite(t)
	edgeURL := running.InSite("west-1")[0].HTTPURL

	for id, query := range map[string]string{"hlsjs": "player=hls.js", "hls": "protocol=hls"} {
		t.Run("follows the show with "+query, func(t *testing.T) {
			runInBrowserSlot(t)
			channel, tab := createChannel(t, running, id, "east"), startBrowser(t)
			tab.run(chromedp.Navigate(edgeURL + "/watch/" + id + "?" + query))
			tab.waitForText("#state-badge", "Offline")

			show := startHost(t, running, channel, useLowBitrates)
			tab.waitForVideo(time.Now(), 30)
			tab.waitForText("#state-badge", "Live")
			require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/"+id+"/events", map[string]any{"type": "bid", "data": 45}, nil))
			tab.waitForText("#events", "bid45")

			require.NoError(t, show.stop())
			tab.waitForText("#state-badge", "Hold")
			// The edge goes on with a slate and silence.
			time.Sleep(3 * time.Second)
			assert.Equal(t, "hold", evaluate[string](tab, "document.body.dataset.state"))

			show = startHost(t, running, channel, endShowOnStop)
			tab.waitForVideo(time.Now(), 30)
			require.NoError(t, show.stop())
			tab.waitForText("#state-badge", "Offline")
			startHost(t, running, channel, useLowBitrates)
			tab.waitForVideo(time.Now(), 30)
			assert.Equal(t, 1, evaluate[int](tab, `document.querySelectorAll("#events li").length`))
		})
	}

	t.Run("plays a channel without audio over LL-HLS", func(t *testing.T) {
		runInBrowserSlot(t)
		startHost(t, running, createChannel(t, running, "silent", "east"), func(options *host.Options) {
			useLowBitrates(options)
			options.Source.AudioBitrate = 0
		})
		tab := startBrowser(t)
		tab.run(chromedp.Navigate(edgeURL + "/watch/silent?protocol=hls"))
		tab.waitForVideo(time.Now(), 90)
		tab.waitForText("#edge-label", "hls")
	})

	t.Run("keeps audio while video does not decode", func(t *testing.T) {
		runInBrowserSlot(t)
		startHost(t, running, createChannel(t, running, "corrupt", "east"), useLowBitrates)
		tab := startBrowser(t)
		tab.run(chromedp.Navigate(edgeURL + "/watch/corrupt"))
		tab.waitForVideo(time.Now(), 30)
		corrupted := time.Now()
		evaluate[bool](tab, corruptVideoScript)
		time.Sleep(6 * time.Second)
		recording := tab.readRecordingWithErrors(corrupted)
		require.NotEmpty(t, recording.Errors, "the element must have failed")
		var totalSilence float64
		for _, silence := range recording.Silences {
			totalSilence += silence.Duration
		}
		t.Logf("%d errors, %.0f ms of silence; %v", len(recording.Errors), totalSilence, recording.States)
		assert.Less(t, totalSilence, 2000.0)

		evaluate[bool](tab, "globalThis.isCorrupting = false")
		waitUntil(t, 30*time.Second, func() error {
			if count := evaluate[int](tab, "readRecording(Date.now() - 1000).frames.length"); count < 10 {
				return fmt.Errorf("%d frames in the last second", count)
			}
			return nil
		})
	})

	t.Run("works behind nginx with a path prefix", func(t *testing.T) {
		runInBrowserSlot(t)
		baseURL, tab := startNginx(t, edgeURL), startBrowser(t)
		for _, id := range []string{"proxied", "other"} {
			startHost(t, running, createChannel(t, running, id, "east"), useLowBitrates)
		}
		for _, query := range []string{"protocol=push", "protocol=hls", "player=hls.js"} {
			tab.run(chromedp.Navigate(baseURL + "/watch/proxied?" + query))
			tab.waitForVideo(time.Now(), 30)
			for _, requested := range tab.listRequests("http://") {
				assert.Contains(t, requested, baseURL, "%s sends every request through the proxy", query)
			}
		}
		tab.run(chromedp.SendKeys("#channel-input", "other\r"))
		tab.waitForText("#channel-name", "other")
		tab.waitForVideo(time.Now(), 30)
		assert.Equal(t, "/shop/live/watch/other", evaluate[string](tab, "location.pathname"))

		readPlayback := startGoHLSLib(t, baseURL+"/live/proxied/index.m3u8")
		assert.Greater(t, waitForSpan(t, 5*time.Second, readPlayback).computeFrameShare(), 0.75, "gohlslib must not lose every second part")
	})
}

func TestViewerWhoWaitedForTheShowPlaysFromItsOwnSite(t *testing.T) {
	runInBrowserSlot(t)
	running := startCluster(t, launcher.Options{})
	channel, tab := createChannel(t, running, "show", "east"), startBrowser(t)
	edgeURL := running.InSite("west-1")[0].HTTPURL
	tab.run(chromedp.Navigate(edgeURL + "/watch/show"))
	// The page also asks the site next to the origin, which gets the show first.
	waitUntil(t, 30*time.Second, func() error {
		if len(tab.listRequests(running.InSite("east-1")[0].HTTPURL)) == 0 {
			return errors.New("the page has not asked the other site")
		}
		return nil
	})
	startHost(t, running, channel, useLowBitrates)
	tab.waitForVideo(time.Now(), 30)
	assert.Contains(t, evaluate[string](tab, "document.querySelector('#edge').textContent"), strings.TrimPrefix(edgeURL, "http://"))
}
