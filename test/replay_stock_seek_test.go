package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// requireStockSeekPlays seeks to position, in seconds, in a replay of clip that hls.js plays with its defaults.
func requireStockSeekPlays(t *testing.T, clip string, position float64) {
	pageURL := serveStockPlayers(t)
	tab, show := openEndedShow(t, clip)
	const countPictures = "video.getVideoPlaybackQuality().totalVideoFrames"
	// The seek precedes the load of the segment at position.
	script := fmt.Sprintf(`document.addEventListener("loadedmetadata", ({ target }) => (target.currentTime = %g), { capture: true, once: true });
		document.addEventListener("seeked", ({ target: video }) => (window.earlierCount = %s), true);`, position, countPictures)
	_, err := chromedp.Call(tab.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	require.NoError(t, err)
	tab.openStockPlayer(pageURL, playerHLSJS, show.ReplayURL)
	evaluate[bool](tab, `window.video = document.querySelector("video"), true`)
	tab.waitUntilTrue(fmt.Sprintf("video.error || video.currentTime > %g + 1", position))
	require.Empty(t, evaluate[string](tab, `video.error?.message ?? ""`))
	require.True(t, evaluate[bool](tab, countPictures+" > window.earlierCount"), "the player has decoded no picture since the seek")
}

// encodeClipWithAPause returns a clip whose video pauses from 3 to 17 s, and has its next keyframe at 20 s.
func encodeClipWithAPause(t *testing.T, x264Parameters string) string {
	return encodeClip(t, "30", "-t", "22", "-vf", "select='not(between(t,3,17))'", "-fps_mode", "passthrough",
		"-g", "3000", "-force_key_frames", "20", "-x264-params", x264Parameters)
}

func TestStockPlayerSeeksInAReplayWithOpenGOPs(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-30", func(t *testing.T) {
		requireStockSeekPlays(t, encodeClip(t, "30", "-t", "16", "-x264-params", "open-gop=1:bframes=3:b-adapt=0:scenecut=0"), 9.5)
	})
}

func TestStockPlayerSeeksInAReplayWithIntraRefresh(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-30", func(t *testing.T) {
		requireStockSeekPlays(t, encodeClip(t, "30", "-t", "16", "-x264-params", "intra-refresh=1:bframes=0"), 9.5)
	})
}

func TestStockPlayerSeeksIntoAPauseThatEndsWithoutAKeyframe(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-30", func(t *testing.T) {
		requireStockSeekPlays(t, encodeClipWithAPause(t, "bframes=2:ref=3:cabac=1:scenecut=0"), 16.5)
	})
}

func TestStockPlayerSeeksInAReplayWithDistantKeyframes(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-30", func(t *testing.T) {
		requireStockSeekPlays(t, encodeClip(t, "30", "-t", "34", "-g", "3000", "-sc_threshold", "0"), 25)
	})
}

func TestReplayDecodesInterlacedPicturesAfterALongPause(t *testing.T) {
	clip := encodeClipWithAPause(t, "interlaced=1:scenecut=0")
	_, show := openEndedShow(t, clip)
	expected, _ := decodeFrames(t, clip)
	decoded, _ := decodeFrames(t, show.ReplayURL)
	require.Len(t, slices.DeleteFunc(decoded, func(checksum string) bool { return !slices.Contains(expected, checksum) }), len(expected))
}
