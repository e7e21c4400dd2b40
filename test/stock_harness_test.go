package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2"
	"github.com/bluenviron/gohlslib/v2/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/synthetic"
	"github.com/sobel-market/livedge/player"
)

// stockPlayerDirectory has the page and the npm packages of the stock players.
const stockPlayerDirectory = "testdata/players"

// The values of the page's player parameter.
const (
	playerHLSJS   = "hls.js"
	playerShaka   = "shaka"
	playerVideoJS = "video.js"
	playerNative  = "native"
)

// serveStockPlayers returns the URL of a page that plays a playlist in a stock
// player. Without the players the test is skipped, or fails if CI is true.
func serveStockPlayers(t *testing.T) string {
	t.Helper()
	requireProgram(t, "chromium")
	_, err := os.Stat(stockPlayerDirectory + "/node_modules")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("the stock players are not installed: run npm ci in test/%s", stockPlayerDirectory)
	}
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(stockPlayerDirectory)))
	mux.Handle("/player/", player.Handler())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func (b *browser) openStockPlayer(pageURL, name, playlistURL string) {
	b.t.Helper()
	b.run(chromedp.Navigate(pageURL + "/?" + url.Values{"player": {name}, "source": {playlistURL}}.Encode()))
}

// waitForBody returns the body at playlistURL once that answers 200, since stock players do not retry a 404.
func waitForBody(t *testing.T, playlistURL string) (text string) {
	t.Helper()
	waitUntil(t, 30*time.Second, func() error {
		response, err := http.Get(playlistURL)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if text = string(body); err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("GET %s: status %d: %s", playlistURL, response.StatusCode, text)
		}
		return err
	})
	return text
}

// playback is what a player made of the host's video.
type playback struct {
	// span is the capture time from the first picture to the last.
	span time.Duration
	// frameCount is the number of pictures after the first.
	frameCount, slateCount int
	delay                  time.Duration
	pageErrors             []string
}

// computeFrameShare returns the fraction of the host's frames that the player got.
func (p playback) computeFrameShare() float64 {
	return float64(p.frameCount) * frameDuration / float64(p.span.Milliseconds())
}

// waitForSpan polls readPlayback until its result covers span.
func waitForSpan(t *testing.T, span time.Duration, readPlayback func() playback) (result playback) {
	t.Helper()
	waitUntil(t, 3*span+30*time.Second, func() error {
		if result = readPlayback(); result.span < span {
			time.Sleep(min(span-result.span, 2*time.Second))
			return fmt.Errorf("playback is %+v, expected a span of %s", result, span)
		}
		return nil
	})
	return result
}

// readPlayback returns what the page has played since then.
func (b *browser) readPlayback(since time.Time) playback {
	b.t.Helper()
	recording := b.readRecordingWithErrors(since)
	result := playback{slateCount: recording.SlateCount, pageErrors: recording.Errors}
	// A player may show the keyframe as a still picture before it seeks to its start.
	if len(recording.Frames) > 2 {
		first, last := recording.Frames[2], recording.Frames[len(recording.Frames)-1]
		result.span, result.frameCount = time.Duration(last.Captured-first.Captured)*time.Millisecond, last.DecodedCount-first.DecodedCount
		result.delay = time.Duration(findPercentile(recording.listDelays(), 50)) * time.Millisecond
	}
	return result
}

// startGoHLSLib plays playlistURL with gohlslib until the test ends. The result
// returns its playback so far, and fails the test if the client has stopped.
func startGoHLSLib(t *testing.T, playlistURL string) (readPlayback func() playback) {
	t.Helper()
	var mutex sync.Mutex // guards the variables below
	var result playback
	var first, last synthetic.Stamp
	var failure error
	addFrame := func(_, _ int64, units [][]byte) {
		accessUnit, err := h264.AVCC(units).Marshal()
		stamp, isFromHost := synthetic.ReadVideoStamp(accessUnit)
		mutex.Lock()
		defer mutex.Unlock()
		switch failure = errors.Join(failure, err); {
		case !isFromHost:
			result.slateCount++
		case first.CaptureTime.IsZero():
			first, last = stamp, stamp
		case stamp.Index <= last.Index:
			failure = errors.Join(failure, fmt.Errorf("frame %d follows frame %d", stamp.Index, last.Index))
		default:
			last, result.frameCount = stamp, result.frameCount+1
			result.span, result.delay = stamp.CaptureTime.Sub(first.CaptureTime), time.Since(stamp.CaptureTime)
		}
	}
	ignoreURL := func(string) {}
	client := &gohlslib.Client{URI: playlistURL, OnDownloadPrimaryPlaylist: ignoreURL, OnDownloadStreamPlaylist: ignoreURL, OnDownloadSegment: ignoreURL, OnDownloadPart: ignoreURL}
	client.OnTracks = func(tracks []*gohlslib.Track) error {
		for _, track := range tracks {
			if _, isVideo := track.Codec.(*codecs.H264); isVideo {
				client.OnDataH26x(track, addFrame)
			}
		}
		return nil
	}
	require.NoError(t, client.Start())
	t.Cleanup(client.Close)
	go func() {
		err := client.Wait2()
		mutex.Lock()
		defer mutex.Unlock()
		failure = errors.Join(failure, err)
	}()
	return func() playback {
		mutex.Lock()
		defer mutex.Unlock()
		require.NoError(t, failure)
		return result
	}
}
