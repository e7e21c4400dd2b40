package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestGoHLSLibSkipsNoPartOnALongPath(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-40", func(t *testing.T) {
		running, channel := startSingleSite(t)
		startHost(t, running, channel, useLowBitrates)
		playlistURL := setLastMile(t, running, "west-1", emulator.Conditions{Delay: emulator.Duration(75 * time.Millisecond)}) + "/live/show/index.m3u8"
		waitForBody(t, playlistURL)
		assert.GreaterOrEqual(t, waitForSpan(t, 8*time.Second, startGoHLSLib(t, playlistURL)).computeFrameShare(), 0.95)
	})
}

// playDerivedRendition waits until the stock player called name shows a derived rendition of a channel with mode, on a slow link.
func playDerivedRendition(t *testing.T, name string, mode cluster.TranscodeMode) (*launcher.Cluster, *browser) {
	pageURL := serveStockPlayers(t)
	running, _ := startSingleSite(t)
	startSingleRenditionShow(t, createTranscodedChannel(t, running, "derived", mode).RTMPURLs[0])
	edgeURL := running.InSite("west-1")[0].HTTPURL
	if waitForBody(t, edgeURL+"/live/derived/index.m3u8"); mode == cluster.TranscodeAlways {
		waitForDerivedParts(t, edgeURL, "derived")
	}
	tab := startBrowser(t)
	tab.openStockPlayer(pageURL, name, setLastMile(t, running, "west-1", slowLastMile)+"/live/derived/index.m3u8")
	tab.waitForPictureSize(isDerivedSize)
	return running, tab
}

// repeatUntilFailure runs body as a subtest up to maxRunCount times, for a bug that shows only in some runs.
func repeatUntilFailure(t *testing.T, maxRunCount int, body func(t *testing.T)) {
	for index := 0; index < maxRunCount && !t.Failed(); index++ {
		t.Run(strconv.Itoa(index), body)
	}
}

// About two runs in five stay on the host's rendition.
func TestVideoJSStepsDownToADerivedRendition(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) {
		repeatUntilFailure(t, 10, func(t *testing.T) { playDerivedRendition(t, playerVideoJS, cluster.TranscodeAlways) })
	})
}

func TestStockPlayerOnASlowLinkStartsTheTranscoder(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) { playDerivedRendition(t, playerHLSJS, cluster.TranscodeAuto) })
}

func TestChromiumContinuesWhenItsDerivedRenditionEnds(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) {
		running, tab := playDerivedRendition(t, playerNative, cluster.TranscodeAlways)
		require.NoError(t, running.CallAPI(t.Context(), http.MethodPatch, "/v1/channels/derived", map[string]any{"transcode": cluster.TranscodeOff}, nil))
		time.Sleep(20 * time.Second)
		require.Empty(t, evaluate[string](tab, `document.querySelector("video").error?.message ?? ""`))
		tab.waitForPictureSize(func(_, height int) bool { return height > 36 })
	})
}

// startLockingCache returns the URL of an nginx with proxy_cache_lock in front of edgeURL.
func startLockingCache(t *testing.T, edgeURL string) string {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not installed")
	}
	address := servicetest.ReserveAddress(t)
	directory := t.TempDir()
	configuration := fmt.Sprintf(`daemon off; master_process off; pid pid; events {}
		http { access_log off; proxy_temp_path temp; proxy_cache_path cache keys_zone=live:1m;
			server { listen %s; location / { proxy_pass %s; proxy_cache live; proxy_cache_lock on; } } }`, address, edgeURL)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	nginx := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-e", "stderr", "-c", "nginx.conf")
	require.NoError(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() }) // The context has killed it.
	return "http://" + address
}

func TestReloadsBehindALockingCacheAreAnsweredTogether(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) {
		running, channel := startSingleSite(t)
		startHost(t, running, channel, useLowBitrates)
		playlistURL := startLockingCache(t, running.InSite("west-1")[0].HTTPURL) + "/live/show/audio/playlist.m3u8"
		for range 5 {
			segment, err := strconv.Atoi(regexp.MustCompile(`LAST-MSN=(\d+)`).FindStringSubmatch(waitForBody(t, playlistURL))[1])
			require.NoError(t, err)
			var answeredAt [2]time.Time
			var viewers sync.WaitGroup
			for index := range answeredAt {
				viewers.Go(func() {
					_, _, err := fetchBody(t.Context(), fmt.Sprintf("%s?_HLS_msn=%d&_HLS_part=0", playlistURL, segment+1)) //nolint:bodyclose // fetchBody closes it.
					assert.NoError(t, err)
					answeredAt[index] = time.Now()
				})
			}
			viewers.Wait()
			require.Less(t, answeredAt[0].Sub(answeredAt[1]).Abs(), 100*time.Millisecond)
		}
	})
}
