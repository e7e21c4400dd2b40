package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func (b *browser) waitUntilTrue(expression string) {
	b.t.Helper()
	waitUntil(b.t, time.Minute, func() error {
		if !evaluate[bool](b, "Boolean("+expression+")") {
			return fmt.Errorf("%s is false; the page shows %q", expression, evaluate[string](b, "document.body.innerText"))
		}
		return nil
	})
}

// slowJoinScript keeps the player from getting a session.
const slowJoinScript = `if (location.search.includes("slow")) globalThis.fetch = () => new Promise(() => {});`

func TestPagesShowThumbnailsAndPlayAReplayWithItsBids(t *testing.T) {
	requireProgram(t, "ffmpeg")
	runInBrowserSlot(t)
	running := startCluster(t, launcher.Options{})
	api, channel := newAPIClient(t, running), createChannel(t, running, "auction", "east")
	publisher := startHost(t, running, channel, endShowOnStop)
	show := waitForShows(t, running, "auction", hasOneShow)[0]
	tab := startBrowserWithScript(t, onlineScript+slowJoinScript)
	waitForShowLength(t, show, 1)
	bidTime, err := time.Parse(time.RFC3339, api.callObject(201, "POST /v1/channels/auction/events", `{"type": "bid", "data": {"amount": "<b>40"}}`)["time"].(string))
	require.NoError(t, err)

	tab.run(chromedp.Navigate(running.InSite("east-1")[0].HTTPURL + "/watch/auction?slow"))
	tab.waitUntilTrue("video.poster.includes('/live/auction/thumbnail.jpg')")
	tab.run(chromedp.Navigate(running.ConsoleURL))
	tab.waitUntilTrue("document.querySelector('[data-channel=auction] img')?.naturalWidth > 0")
	tab.waitUntilTrue("document.querySelector('[name=shows]')")
	evaluate[bool](tab, "document.querySelector('[name=shows]').click(), true")
	tab.waitUntilTrue(fmt.Sprintf("document.querySelector('#shows a')?.href === %q", show.WatchURL))

	// The show is still running.
	tab.run(chromedp.Navigate(show.WatchURL))
	tab.waitUntilTrue("video.currentTime > 0.5 && video.videoHeight > 36")
	bidOffset := bidTime.Sub(show.Start).Seconds()
	waitForShowLength(t, show, int(bidOffset/4)+2)
	require.NoError(t, publisher.stop())
	show = waitForShows(t, running, "auction", hasOneEndedShow)[0]
	tab.waitUntilTrue(fmt.Sprintf("Math.abs(video.duration - %f) < 0.5", show.End.Sub(show.Start).Seconds()))
	for _, step := range []struct {
		distance      float64
		expectedCount int
	}{{0.3, 1}, {-0.3, 0}, {3, 1}} {
		evaluate[float64](tab, fmt.Sprintf("video.pause(), video.currentTime = %f", bidOffset+step.distance))
		tab.waitUntilTrue(fmt.Sprintf("!video.seeking && video.readyState >= 2 && document.querySelectorAll('#events li').length === %d", step.expectedCount))
	}
	tab.waitForText("#events li", "amount: <b>40")
	// A request for full screen needs a key press.
	evaluate[bool](tab, "document.body.append(Object.assign(document.createElement('button'), {id: 'enlarge', onclick: () => video.requestFullscreen()})), true")
	tab.press("#enlarge")
	tab.waitUntilTrue("globalThis.captions = Array.from(video.textTracks).find(({label}) => label === 'Timed events')")
	tab.waitUntilTrue("captions.mode === 'showing' && captions.cues[0]?.getCueAsHTML().textContent.includes('amount: <b>40')")
	tab.saveScreenshot("replay-full-screen")
	evaluate[bool](tab, "document.exitFullscreen(), true")
	tab.waitUntilTrue("captions.mode === 'disabled'")
	// A seek whose media does not arrive has no end.
	evaluate[bool](tab, "Object.defineProperty(video, 'seeking', {value: true, configurable: true}), true")
	tab.waitForText("#notice-title", "has not loaded")
	evaluate[bool](tab, "delete video.seeking")
	tab.waitForText("#state-badge", "Replay")
	link := running.APIURL + api.callObject(201, "POST /v1/channels/auction/recording-links", "")["path"].(string)
	evaluate[bool](tab, fmt.Sprintf("globalThis.clip = Object.assign(document.createElement('video'), {src: %q, preload: 'auto', currentTime: 7}), true", link))
	tab.waitUntilTrue(fmt.Sprintf("Math.abs(clip.duration - %f) < 0.5 && clip.readyState >= 2 && clip.currentTime === 7", show.End.Sub(show.Start).Seconds()))
	tab.run(chromedp.Navigate(running.InSite("east-1")[0].HTTPURL + "/watch/auction?show=20200101T000000Z-1"))
	tab.waitForText("#notice-detail", "no such show")
}
