package e2e

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

//go:embed testdata/seller_devices.js
var sellerDevicesScript string

var sellerShowLength = flag.Duration("seller-show-length", 10*time.Minute, "length of TestSellerGoesLiveFromThePage with -measure")

// sellerMarkInterval is MARK_INTERVAL of testdata/seller_devices.js, in ms.
const sellerMarkInterval = 2000

// sellerChannel is the response to POST /v1/channels.
type sellerChannel struct {
	launcher.Channel
	SocketURLs []string `json:"socket_urls"`
	Replicas   []string `json:"replicas"`
}

// createSellerChannel creates the channel "show" in region east, with settings.
// It has no derived renditions, in which the pictures' barcode cannot be read.
func createSellerChannel(t *testing.T, running *launcher.Cluster, settings map[string]any) (channel sellerChannel) {
	t.Helper()
	settings["id"], settings["region"], settings["transcode"] = "show", "east", "off"
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels", settings, &channel))
	return channel
}

// seller is a browser with the seller's page.
type seller struct{ *browser }

// startSeller starts Chromium with two of its own fake cameras, and grants access unless options say otherwise. Its pages run script.
func startSeller(t *testing.T, script string, options ...chromedp.ExecAllocatorOption) seller {
	t.Helper()
	defaults := []chromedp.ExecAllocatorOption{
		chromedp.Flag("use-fake-ui-for-media-stream", true), chromedp.Flag("use-fake-device-for-media-stream", "device-count=2,fps=30"),
	}
	const recordErrors = `globalThis.pageErrors = []; addEventListener("error", ({ message }) => pageErrors.push(message));
		addEventListener("unhandledrejection", ({ reason }) => pageErrors.push(String(reason)));
		addEventListener("securitypolicyviolation", ({ blockedURI }) => pageErrors.push(blockedURI));`
	tab := startBrowserWithScript(t, recordErrors+script, append(defaults, options...)...)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(evaluate[string](tab, "JSON.stringify([document.body.innerText, pageErrors, globalThis.getBroadcastStats?.()])"))
		}
	})
	return seller{tab}
}

func (s seller) open(pageURL string) {
	s.t.Helper()
	s.run(chromedp.Navigate("about:blank"), chromedp.Navigate(pageURL))
	s.waitForText("#phase", "Not live")
}

func (s seller) click(selector string) {
	s.t.Helper()
	s.waitForElement(selector + ":enabled")
	ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
	defer cancel()
	if err := chromedp.Do(ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
		s.t.Fatalf("click %s: %v, on the page:\n%s", selector, err, evaluate[string](s.browser, "document.body.innerText"))
	}
}

// goLive returns the time of the click, once the page shows that it is live.
func (s seller) goLive() time.Time {
	s.t.Helper()
	clickedAt := time.Now()
	s.click("#action")
	s.waitForText("#phase", "LIVE")
	return clickedAt
}

// endShow returns the page's counters once everything is saved.
func (s seller) endShow() sellerStats {
	s.t.Helper()
	s.click("#action")
	s.click("#confirmation-accept")
	s.waitForText("#notice", "All of it is saved")
	stats := s.readStats()
	assert.Equal(s.t, stats.WrittenFrames, stats.SavedFrames)
	assert.Empty(s.t, evaluate[[]string](s.browser, "pageErrors"))
	return stats
}

// sellerStats has fields of the package's BroadcastStats.
type sellerStats struct {
	OriginURL       string  `json:"originUrl"`
	VideoBitrate    int     `json:"videoBitrate"`
	MaxVideoBitrate int     `json:"maxVideoBitrate"`
	TargetBitrate   int     `json:"targetBitrate"`
	BacklogBytes    int     `json:"backlogBytes"`
	SaveDelay       float64 `json:"saveDelayMs"`
	RoundTrip       float64 `json:"roundTripMs"`
	WrittenFrames   int     `json:"writtenFrames"`
	SavedFrames     int     `json:"savedFrames"`
}

func (s seller) readStats() sellerStats {
	return evaluate[sellerStats](s.browser, "getBroadcastStats()")
}

// encodedPicture is an output of the page's encoder, which testdata/seller_devices.js records.
type encodedPicture struct {
	Time float64 `json:"time"`
	Size int     `json:"size"`
}

func (s seller) listPictures() []encodedPicture {
	return evaluate[[]encodedPicture](s.browser, "encodedPictures")
}

// measureBitrate returns the bit/s of the pictures in the two seconds before end.
func measureBitrate(pictures []encodedPicture, end time.Time) (bitrate float64) {
	for _, picture := range pictures {
		if age := toMilliseconds(end) - picture.Time; age >= 0 && age < 2000 {
			bitrate += float64(picture.Size) * 8 / 2
		}
	}
	return bitrate
}

// startUplink returns the options with which a browser reaches the channel's replicas through uplink, and nothing else.
func startUplink(t *testing.T, channel sellerChannel, uplink *emulator.LastMile) []chromedp.ExecAllocatorOption {
	transport := &http.Transport{DialContext: uplink.DialContext}
	t.Cleanup(transport.CloseIdleConnections)
	forward := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: transport, ErrorLog: log.New(io.Discard, "", 0)}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !slices.ContainsFunc(channel.SocketURLs, func(socketURL string) bool { return strings.HasPrefix(socketURL, "ws://"+request.URL.Host+"/") }) {
			http.Error(writer, "not a replica", http.StatusForbidden)
			return
		} else if request.Method != http.MethodConnect {
			forward.ServeHTTP(writer, request)
			return
		}
		node, err := uplink.DialContext(t.Context(), "tcp", request.URL.Host)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		defer node.Close()
		host, _, err := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, err) {
			return
		}
		defer host.Close()
		_, _ = io.WriteString(host, "HTTP/1.1 200 OK\r\n\r\n") // A failure shows in the copies, which end with either connection.
		go func() {
			defer node.Close()
			_, _ = io.Copy(node, host)
		}()
		_, _ = io.Copy(host, node)
	}))
	t.Cleanup(proxy.Close)
	return []chromedp.ExecAllocatorOption{chromedp.ProxyServer(proxy.URL), chromedp.Flag("proxy-bypass-list", "<-loopback>")}
}

// listPackets returns the decode time in seconds and the size of each packet of a recording's stream, which is "a" or "v".
func listPackets(t *testing.T, recording, stream string) (times []float64, sizes []int) {
	var timeBase float64
	for line := range strings.Lines(runFFmpeg(t, "-copyts", "-i", recording, "-map", "0:"+stream, "-c", "copy", "-f", "framecrc", "-")) {
		var decodeTime, presentationTime, duration, size int
		if _, err := fmt.Sscanf(line, "0, %d, %d, %d, %d,", &decodeTime, &presentationTime, &duration, &size); err == nil {
			times, sizes = append(times, float64(decodeTime)/timeBase), append(sizes, size)
		} else {
			_, _ = fmt.Sscanf(line, "#tb 0: 1/%f", &timeBase) // Other comments do not match.
		}
	}
	return times, sizes
}

// checkRecordedAudio requires sound without a gap that has each of the page's writtenCount frames once, and returns their times.
// A browser that lacks CPU skips captured audio, and the origin fills that time with silence, which the page has not counted.
func checkRecordedAudio(t *testing.T, running *launcher.Cluster, recording string, writtenCount int) []float64 {
	t.Helper()
	var description struct {
		Gaps []struct{ Track, Cause string }
	}
	require.NoError(t, running.CallAPI(t.Context(), http.MethodGet, "/v1/channels/show/recording.json", nil, &description))
	for _, gap := range description.Gaps {
		assert.NotEqual(t, "not_saved", gap.Cause, "a frame of track %s that the page has numbered is missing", gap.Track)
	}
	times, sizes := listPackets(t, recording, "a")
	audibleCount := len(slices.DeleteFunc(sizes, func(size int) bool { return size <= len(bitstream.EncodeSilence(2)) }))
	t.Logf("audio frames: %d written, %d recorded, %d of them audible", writtenCount, len(times), audibleCount)
	assert.GreaterOrEqual(t, len(times), writtenCount, "audio frames in the recording")
	assert.LessOrEqual(t, audibleCount, writtenCount, "audible frames in the recording")
	checkTarget(t, "silence that the origin has added", float64(len(times)-writtenCount)*1024/48, 0)
	for index := 1; index < len(times); index++ {
		require.InDelta(t, 1024.0/48000, times[index]-times[index-1], 0.0001, "interval before audio frame %d", index)
	}
	return times
}
