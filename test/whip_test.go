package e2e

import (
	_ "embed"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

//go:embed testdata/whip_host.js
var whipHostScript string

// awaitStatus returns the result of a JavaScript expression that resolves to an HTTP status.
func awaitStatus(tab *browser, expression string) (status int) {
	evaluate[bool](tab, fmt.Sprintf("window.result = 0; (%s).then((status) => (result = status), (error) => (result = String(error))); true", expression))
	waitUntil(tab.t, 15*time.Second, func() (err error) {
		if status, err = strconv.Atoi(evaluate[string](tab, "String(result)")); err == nil && status == 0 {
			return fmt.Errorf("%s has no result", expression)
		}
		return err
	})
	return status
}

// listOnsets returns the times in seconds that ffmpeg's detector reports under key for a recording.
func listOnsets(t *testing.T, recording, key string, filterOptions ...string) (times []float64) {
	output := runFFmpeg(t, append(append([]string{"-copyts", "-i", recording}, filterOptions...), "-fps_mode", "passthrough", "-enc_time_base", "1:90000", "-f", "null", "/dev/null")...)
	for _, match := range regexp.MustCompile(key+`=([0-9.]+)`).FindAllStringSubmatch(output, -1) {
		seconds, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		times = append(times, seconds)
	}
	return times
}

// listAlignmentErrors returns by how many ms each flash of testdata/whip_host.js follows the nearest beep.
func listAlignmentErrors(t *testing.T, recording string) (offsets []float64) {
	beeps := listOnsets(t, recording, "silence_end", "-vn", "-af", "silencedetect=n=0.1:d=0.2,ametadata=print:file=-")
	for _, flash := range listOnsets(t, recording, "black_end", "-an", "-vf", "blackdetect=d=0.2,metadata=print:file=-") {
		nearest := math.Inf(1)
		for _, beep := range beeps {
			if math.Abs(flash-beep) < math.Abs(nearest) {
				nearest = flash - beep
			}
		}
		offsets = append(offsets, math.Round(1000*nearest))
	}
	return offsets
}

func TestChromiumPublishesByWHIP(t *testing.T) {
	for _, tracks := range [][]string{{"audio", "v0"}, {"audio", "v0", "v1"}} {
		t.Run(strings.Join(tracks, "-"), func(t *testing.T) {
			running := startIngestCluster(t)
			channel, edgeURL := createChannel(t, running, "ch0", "east"), running.InSite("west-1")[0].HTTPURL
			host := startBrowser(t, chromedp.Flag("allow-loopback-in-peer-connection", true),
				chromedp.Flag("use-fake-ui-for-media-stream", true), chromedp.Flag("use-fake-device-for-media-stream", true))
			// A page of another origin needs CORS.
			host.run(chromedp.Navigate(edgeURL + "/time"))
			evaluate[bool](host, whipHostScript+"; true")
			stopObserving, startedAt := observeTracks(t, edgeURL, channel.ID, tracks...), time.Now()
			require.Equal(t, http.StatusCreated, awaitStatus(host, fmt.Sprintf("startWHIPHost(%q, %q, %d)", channel.WHIPURLs[0], channel.StreamKey, len(tracks)-1)))
			waitForPlaylist(t, edgeURL+"/live/ch0/index.m3u8")
			checkTarget(t, "time until on air", float64(time.Since(startedAt).Milliseconds()), 2000)

			duration := chooseLength(12*time.Second, 10*time.Minute)
			time.Sleep(duration)
			require.Equal(t, http.StatusOK, awaitStatus(host, "stopWHIPHost()"))
			require.Equal(t, http.StatusNotFound, awaitStatus(host, "stopWHIPHost()"))
			for track, observer := range stopObserving() {
				assert.True(t, observer.hasEnded, "playlist of track %s has EXT-X-ENDLIST", track)
				// On a slow machine Chromium turns its top layer off, and that track then changes its size.
				if len(tracks) == 2 {
					assert.Zero(t, observer.countDiscontinuities())
				}
				assert.Greater(t, observer.countFrames(), int(10*duration.Seconds()), "live frames of track %s", track)
			}
			for _, rendition := range tracks[1:] {
				offsets := listAlignmentErrors(t, downloadRecording(t, running, channel.ID, "?rendition="+rendition))
				require.Greater(t, len(offsets), int(duration.Seconds()/2))
				// The page draws a flash up to one frame after its beep has started, half a frame at the median.
				median := findPercentile(offsets[len(offsets)-min(len(offsets)/2, 30):], 50) - 1000.0/60
				t.Logf("flashes of %s follow their beeps by %v ms", rendition, offsets[max(len(offsets)-30, 0):])
				checkTarget(t, "alignment error at the end of "+rendition, math.Abs(median), 40)
				assert.Less(t, math.Abs(median), 150.0)
			}
		})
	}
}

func TestWHIPRefusalsNameTheirCause(t *testing.T) {
	running := startIngestCluster(t)
	channel := createChannel(t, running, "ch0", "east")
	const vp8Offer = "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\nm=video 9 UDP/TLS/RTP/SAVPF 96\r\na=rtpmap:96 VP8/90000\r\n"
	for _, test := range []struct {
		suffix, streamKey, contentType, offer, expectedText string
		expectedStatus                                      int
	}{
		{"", "wrong", "application/sdp", vp8Offer, "stream key", http.StatusUnauthorized},
		{"-unknown", channel.StreamKey, "application/sdp", vp8Offer, "channel", http.StatusNotFound},
		{"", channel.StreamKey, "text/plain", vp8Offer, "application/sdp", http.StatusUnsupportedMediaType},
		{"", channel.StreamKey, "application/sdp", vp8Offer, "VP8, expected H.264", http.StatusBadRequest},
		{"", channel.StreamKey, "application/sdp", strings.Replace(vp8Offer, "VP8", "H264", 1), "SDP offer", http.StatusBadRequest},
		{"", channel.StreamKey, "application/sdp", "hello", "parse the SDP offer", http.StatusBadRequest},
		{"", channel.StreamKey, "application/sdp", strings.Repeat("a", 1<<17), "at most 65536 bytes", http.StatusBadRequest},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, channel.WHIPURLs[0]+test.suffix, strings.NewReader(test.offer))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + test.streamKey}, "Content-Type": {test.contentType}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		response.Body.Close()
		assert.Equal(t, test.expectedStatus, response.StatusCode, "%s", text)
		assert.Contains(t, string(text), test.expectedText)
	}
}
