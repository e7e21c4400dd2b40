package e2e

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func (s seller) setWindowState(state cdpbrowser.WindowState) {
	s.t.Helper()
	window, err := chromedp.Call(s.ctx, cdpbrowser.GetWindowForTarget, cdpbrowser.GetWindowForTargetParams{})
	require.NoError(s.t, err)
	_, err = chromedp.Call(s.ctx, cdpbrowser.SetWindowBounds, cdpbrowser.SetWindowBoundsParams{WindowID: window.WindowID, Bounds: &cdpbrowser.Bounds{WindowState: state}})
	require.NoError(s.t, err)
}

// checkLayout requires that the page fits the window, and saves a screenshot.
func (s seller) checkLayout(name string) {
	s.t.Helper()
	assert.Empty(s.t, evaluate[[]string](s.browser, `[...document.querySelectorAll("header [id], footer [id], #events")].filter((element) => {
		const { left, right, top, bottom } = element.getBoundingClientRect();
		return left < 0 || top < 0 || right > innerWidth || bottom > innerHeight;
	}).map(({ id }) => id)`), "elements outside the window in %s", name)
	s.saveScreenshot(name)
}

// selectNextDevice chooses the option after the current one in a list of devices.
func (s seller) selectNextDevice(selector string) {
	s.t.Helper()
	s.waitForCondition(fmt.Sprintf("$(%q).length > 1", selector))
	evaluate[bool](s.browser, fmt.Sprintf(`(() => { const list = document.querySelector(%q); list.selectedIndex++; return list.dispatchEvent(new Event("change")) })()`, selector))
}

func findLongestInterval(times []float64) (longest float64) {
	for index := 1; index < len(times); index++ {
		longest = max(longest, times[index]-times[index-1])
	}
	return longest
}

func TestSellerPageShowsViewersAndBidsOnAPhone(t *testing.T) {
	requireProgram(t, "chromium")
	api := newAPIClient(t, startCluster(t, launcher.Options{}))
	channel, host := createSellerChannel(t, api.Cluster, map[string]any{}), startSeller(t, sellerDevicesScript+"turnCamera(false);")
	host.run(chromedp.EmulateViewport(360, 740))
	host.open(channel.PublishURL)
	host.waitForCondition(`$("#preview").videoHeight === 1280`)
	host.checkLayout("seller-preview")
	assert.NotContains(t, evaluate[string](host.browser, "location.href"), channel.StreamKey)
	host.run(chromedp.Reload())
	host.waitForText("#phase", "Not live")
	host.goLive()

	viewer := startBrowser(t)
	viewer.openWatchPage(api.InSite("west-1")[0].HTTPURL, "")
	for _, event := range []string{
		`{"type": "bid", "data": {"amount": 40, "bidder": "Ana"}}`, `{"type": "question", "data": "<b>Is it blue?</b> ` + strings.Repeat("x", 60) + `"}`,
		`{"type": "bid", "data": {"amount": 45, "bidder": "Bo"}}`,
	} {
		status, body := api.send("POST /v1/channels/show/events", event)
		require.Equal(t, http.StatusCreated, status, "%s", body)
	}
	host.waitForText("#events li", "bid amount: 45, bidder: Bo")
	host.waitForText("#events", "<b>Is it blue?</b>")
	host.waitForText("#viewers", "1 viewer")
	host.waitForText("#uplink", "Good connection")
	assert.Equal(t, 3, evaluate[int](host.browser, `document.querySelectorAll("#events li").length`))
	host.checkLayout("seller-live")

	// A phone turns its pictures, or only marks them as turned.
	for index, usesMetadata := range []bool{false, true} {
		turnedAt := time.Now()
		evaluate[bool](host.browser, fmt.Sprintf("turnCamera(%t); true", usesMetadata))
		viewer.waitForCondition(fmt.Sprintf(`$("video").videoWidth === %d && $("video").videoHeight === %d`, []int{1280, 720}[index], []int{720, 1280}[index]))
		viewer.waitForVideo(time.Now(), 15)
		recording := viewer.readRecording(turnedAt.Add(-200 * time.Millisecond))
		freeze, _ := recording.findLongestFreeze()
		checkTarget(t, "freeze at a rotation", freeze, 1000)
		checkTarget(t, "silence at a rotation", recording.findLongestSilence(), 100)
		if index == 0 {
			host.run(chromedp.EmulateViewport(740, 360))
			host.checkLayout("seller-landscape")
		}
	}
	host.run(chromedp.EmulateViewport(1280, 800))
	host.checkLayout("seller-desktop")
	host.endShow()
	viewer.waitForCondition(`document.body.dataset.state === "ended"`)
	for _, url := range evaluate[[]string](host.browser, `performance.getEntriesByType("resource").map(({ name }) => name)`) {
		assert.NotContains(t, url, channel.StreamKey)
	}
	for _, node := range api.Nodes {
		content, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		assert.NotContains(t, string(content), channel.StreamKey)
	}

	// The next show has none of the last one's bids.
	time.Sleep(time.Second)
	host.goLive()
	api.send("POST /v1/channels/show/events", `{"type": "bid", "data": 1}`)
	host.waitForText("#events", "bid 1")
	assert.Equal(t, 1, evaluate[int](host.browser, `document.querySelectorAll("#events li").length`))
}

// The browser's own fake devices pass through its capture code. Its microphone beeps twice a second.
func TestSellerSwitchesDevicesMutesAndHidesThePage(t *testing.T) {
	for name, script := range map[string]string{"track processor": "", "video element": "delete globalThis.MediaStreamTrackProcessor;"} {
		t.Run(name, func(t *testing.T) {
			requireProgram(t, "chromium")
			running := startIngestCluster(t)
			channel := createSellerChannel(t, running, map[string]any{})
			host := startSeller(t, script, chromedp.Flag("disable-background-timer-throttling", false), chromedp.Flag("disable-renderer-backgrounding", false),
				chromedp.Flag("disable-backgrounding-occluded-windows", false), chromedp.Flag("autoplay-policy", "document-user-activation-required"))
			host.open(channel.PublishURL)
			stopObserving := observeTracks(t, running.InSite("west-1")[0].HTTPURL, "show", "audio")
			host.goLive()
			for _, selector := range []string{"#camera", "#microphone"} {
				time.Sleep(time.Second)
				previous := evaluate[string](host.browser, `document.querySelector("#preview").srcObject.id`)
				host.selectNextDevice(selector)
				host.waitForCondition(fmt.Sprintf(`$("#preview").srcObject.id !== %q && $(%q).selectedIndex === 1`, previous, selector))
			}
			time.Sleep(2 * time.Second)
			evaluate[bool](host.browser, `globalThis.muteTimes = [];
				document.querySelector("#mute").addEventListener("click", () => muteTimes.push(performance.now() / 1000)); true`)
			host.click("#mute")
			host.waitForText("#mute", "Muted")
			time.Sleep(3 * time.Second)
			host.click("#mute")
			if script == "" {
				host.setWindowState(cdpbrowser.WindowStateMinimized)
				host.waitForCondition("document.hidden")
				time.Sleep(chooseLength(4*time.Second, 90*time.Second))
				host.setWindowState(cdpbrowser.WindowStateNormal)
			}
			time.Sleep(2 * time.Second)
			stats := host.endShow()

			observer := stopObserving()["audio"]
			assert.True(t, observer.hasEnded)
			assert.LessOrEqual(t, observer.countDiscontinuities(), 1, "only the second camera, which has another pixel format, changes the SPS")
			recording := downloadRecording(t, running, "show", "")
			pictureTimes, _ := listPackets(t, recording, "v")
			audioTimes := checkRecordedAudio(t, running, recording, stats.WrittenFrames-len(pictureTimes))
			t.Logf("%d pictures in %.1f s", len(pictureTimes), audioTimes[len(audioTimes)-1]-audioTimes[0])
			checkTarget(t, "longest time between two pictures", 1000*findLongestInterval(pictureTimes), 500)
			assert.Less(t, findLongestInterval(pictureTimes), 2.0)
			beeps := listOnsets(t, recording, "silence_end", "-vn", "-af", "silencedetect=n=0.001:d=0.1,ametadata=print:file=-")
			mutedSeconds := evaluate[float64](host.browser, "muteTimes[1] - muteTimes[0]")
			t.Logf("muted for %.1f s, no beep for %.1f s", mutedSeconds, findLongestInterval(beeps))
			assert.InDelta(t, mutedSeconds+0.9, findLongestInterval(beeps), 1.2, "only the muted time has no beep: %v", beeps)
		})
	}
}

func TestSellerPageNamesTheCauseOfAFailure(t *testing.T) {
	requireProgram(t, "chromium")
	// The page needs no ffmpeg on the nodes.
	path := os.Getenv("PATH")
	getBinary(t)
	t.Setenv("PATH", t.TempDir())
	api := newAPIClient(t, startCluster(t, launcher.Options{}))
	t.Setenv("PATH", path)
	channel, first := createSellerChannel(t, api.Cluster, map[string]any{}), startSeller(t, "")
	pageURL, _, _ := strings.Cut(channel.PublishURL, "#")
	first.run(chromedp.EmulateViewport(360, 740))
	for _, test := range [][2]string{
		{pageURL, "no stream key"},
		{pageURL + "#key=wrong%0A%F0%9F%94%91", "the stream key is not accepted"},
		{pageURL + "-other#key=" + channel.StreamKey, "channel does not exist"},
	} {
		first.open(test[0])
		first.waitForText("#notice", test[1])
		first.waitForElement("#action:disabled")
	}
	first.checkLayout("seller-refused")

	t.Run("denied permission", func(t *testing.T) {
		host := startSeller(t, "", chromedp.Flag("use-fake-ui-for-media-stream", "deny"))
		host.open(channel.PublishURL)
		host.waitForText("#notice", "Access to the camera or the microphone is denied")
		host.waitForText("#action", "Try again")
	})
	t.Run("no WebCodecs", func(t *testing.T) {
		host := startSeller(t, "delete globalThis.VideoEncoder;")
		host.open(channel.PublishURL)
		host.waitForText("#notice", "no WebCodecs")
		host.waitForElement("#action:disabled")
	})

	first.open(channel.PublishURL)
	first.goLive()
	second := startSeller(t, "")
	second.open(channel.PublishURL)
	second.waitForText("#notice", "live from another device")
	second.click("#action")
	second.click("#confirmation-accept")
	second.waitForText("#phase", "LIVE")
	first.waitForText("#notice", "Another device has taken over")
	first.waitForText("#phase", "Not live")

	status, body := api.send("POST /v1/channels/show/stream-key", "{}")
	require.Equal(t, http.StatusOK, status, "%s", body)
	second.waitForText("#notice", "the stream key is not accepted")
	second.waitForText("#phase", "Not live")
	assert.Empty(t, append(evaluate[[]string](first.browser, "pageErrors"), evaluate[[]string](second.browser, "pageErrors")...))
}
