package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// openLibraryPage plays the channel "show" with the player library, in a page of another origin.
func openLibraryPage(t *testing.T, running *launcher.Cluster, protocol string) *browser {
	t.Helper()
	page := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `<!doctype html><body><video id="video" style="width: 300px"></video><script type="module">
			import { Player } from "%s/player/player.js";
			globalThis.player = new Player(video, { edgeUrls: [%[1]q], protocol: %q });
			player.load("show");
			</script>`, running.InSite("west-1")[0].HTTPURL, protocol)
	}))
	t.Cleanup(page.Close)
	tab := startBrowser(t)
	tab.run(chromedp.Navigate(page.URL))
	return tab
}

// startClipShow sends the file at path in real time, and returns once the show is live.
func startClipShow(t *testing.T, running *launcher.Cluster, channel launcher.Channel, path string, outputOptions ...string) *exec.Cmd {
	t.Helper()
	arguments := slices.Concat([]string{"-nostdin", "-re", "-i", path, "-c", "copy"}, outputOptions, []string{"-f", "flv", channel.RTMPURLs[0]})
	publish := exec.CommandContext(t.Context(), requireProgram(t, "ffmpeg"), arguments...)
	require.NoError(t, publish.Start())
	t.Cleanup(func() { _ = publish.Wait() })
	waitForShow(t, running, "west-1")
	return publish
}

func TestPlayerShowsOpenGOPsWithABPyramid(t *testing.T) {
	for _, test := range []struct{ protocol, frameRate, x264Parameters string }{
		{"push", "30", "keyint=30"},
		// The frames that are shown before a keyframe fill more than one part.
		{"hls", "15", "keyint=24:bframes=7"},
	} {
		t.Run(test.protocol, func(t *testing.T) {
			running, channel := startSingleSite(t)
			startClipShow(t, running, channel,
				encodeClip(t, test.frameRate, "-t", "60", "-s", "320x180", "-preset", "veryfast", "-x264-params", "open-gop=1:b-adapt=0:"+test.x264Parameters))
			time.Sleep(2 * time.Second) // The first keyframe is an IDR picture.
			tab := openLibraryPage(t, running, test.protocol)
			tab.waitForVideo(time.Time{}, 1)
			assert.Greater(t, len(tab.observe(4*time.Second).Frames), 30)

			// The return to the live point is a seek, which restarts the decoder at another keyframe.
			evaluate[bool](tab, `video.pause(), true`)
			time.Sleep(3 * time.Second)
			evaluate[bool](tab, `video.play(), true`)
			assert.Greater(t, len(tab.observe(4*time.Second).Frames), 30)
			assert.Less(t, evaluate[float64](tab, `player.status.delay`), 2000.0)
		})
	}
}

func TestPlayerOnAnotherOriginKeepsAPortraitShapeAndNamesASilentHost(t *testing.T) {
	running, channel := startSingleSite(t)
	publish := startClipShow(t, running, channel, encodeClip(t, "30", "-t", "60", "-s", "180x320"))
	tab := openLibraryPage(t, running, "hls")
	tab.waitForVideo(time.Now(), 30)
	require.NoError(t, publish.Process.Kill())
	waitUntil(t, 20*time.Second, func() error {
		// Over LL-HLS, only the header Livedge-Hold tells of a silent host.
		status := evaluate[[]any](tab, `[player.status.isHostSilent, video.readyState > 1 && new VideoFrame(video).visibleRect.height]`)
		if expected := []any{true, 36.0}; !slices.Equal(status, expected) {
			return fmt.Errorf("isHostSilent and the picture's height are %v, expected %v", status, expected)
		}
		return nil
	})
	assert.InDelta(t, 300.0*320/180, evaluate[float64](tab, `video.clientHeight`), 5)
}
