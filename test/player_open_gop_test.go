package e2e

import (
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestPlayerShowsOpenGOPsWithABPyramid(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-12", func(t *testing.T) {
		ffmpeg := requireProgram(t, "ffmpeg")
		running, channel := startSingleSite(t)
		clip := encodeClip(t, "30", "-t", "30", "-s", "320x180", "-preset", "veryfast", "-x264-params", "open-gop=1:keyint=30:b-adapt=0")
		publish := exec.CommandContext(t.Context(), ffmpeg, "-nostdin", "-re", "-i", clip, "-c", "copy", "-f", "flv", channel.RTMPURLs[0])
		require.NoError(t, publish.Start())
		t.Cleanup(func() { _ = publish.Wait() })
		waitForShow(t, running, "west-1")
		tab := startBrowser(t)
		tab.run(chromedp.Navigate(running.InSite("west-1")[0].HTTPURL + "/watch/show"))
		assert.Greater(t, len(tab.observe(4*time.Second).Frames), 30)
	})
}
