package e2e

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var screenshotDirectory = flag.String("screenshots", "", "save pictures of the console and the watch page in this directory")

// startPlainBrowser returns a tab without testdata/recorder.js, which takes over the sound of a video element.
// It has whole pixels, for tests of the layout.
func startPlainBrowser(t *testing.T) *browser {
	ctx, closeTab := chromedp.NewContext(startBrowser(t, chromedp.Flag("force-device-scale-factor", "1")).ctx)
	t.Cleanup(closeTab)
	return &browser{t, ctx}
}

func (b *browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), picture, 0o644))
	}
}

// waitForCondition waits until a JavaScript expression is true. In it, $ is document.querySelector.
func (b *browser) waitForCondition(expression string) {
	b.t.Helper()
	waitUntil(b.t, 30*time.Second, func() error {
		if !evaluate[bool](b, "(($) => !!("+expression+"))((selector) => document.querySelector(selector))") {
			return fmt.Errorf("%s is false on the page:\n%s", expression, evaluate[string](b, "document.body.innerText"))
		}
		return nil
	})
}

func (b *browser) waitForElement(selector string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("$(%q)", selector))
}

// press operates the button that selector names by keyboard.
func (b *browser) press(selector string) {
	b.t.Helper()
	b.waitForElement(selector)
	b.run(chromedp.SendKeys(chromedp.CSS(selector), kb.Enter))
}

// confirm presses a destructive button, which must ask with expectedTitle before it acts.
func (b *browser) confirm(selector, expectedTitle string) {
	b.t.Helper()
	b.press(selector)
	b.waitForText("dialog[open] h2", expectedTitle)
	require.Equal(b.t, "cancel", evaluate[string](b, "document.activeElement.name"))
	b.press("dialog[open] [type=submit]")
	b.waitForCondition("!$('dialog[open]')")
}

func TestConsoleShowsTheClusterAndReactsToFaults(t *testing.T) {
	tab := startPlainBrowser(t)
	tab.run(chromedp.EmulateViewport(1440, 1000))
	up := startUp(t, getBinary(t), t.TempDir())
	tab.run(chromedp.Navigate(up.APIURL+"/console/"), chromedp.SendKeys("input[name=token]", "a-wrong-token"+kb.Enter))
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.WaitVisible("form [role=alert]")))
	tab.waitForText("form [role=alert]", "does not accept this token")
	tab.run(chromedp.Navigate("about:blank"), chromedp.Navigate(up.printed["Console"]))
	tab.press("[data-channel=demo-1] button")
	for _, selector := range []string{"#delay path[d^=M]", "#channel .tier.edge", "#channel iframe[src*='/watch/demo-1']", "[data-site=madrid] .state.healthy", "[data-channel=demo-1] .state.live"} {
		tab.waitForElement(selector)
	}
	require.Empty(t, evaluate[string](tab, "location.hash"))
	tab.waitForText("#summary", "15 of 15 nodes ready")
	tab.waitForText("#regions", "→ us-west")
	tab.waitForCondition(`/\d ms.*1,500 ms/.test($("[data-channel=demo-1]").textContent)`)
	// The longest bar is to the line of the budget as its number is to 1,500 ms.
	require.InEpsilon(t, 1500, evaluate[float64](tab, `(() => {
		const getBox = (track, index) => track.children[index].getBoundingClientRect();
		const tracks = [...document.querySelectorAll(".track")];
		const longest = tracks.toSorted((a, b) => getBox(b, 0).width - getBox(a, 0).width)[0];
		return (parseFloat(longest.nextElementSibling.textContent) * (getBox(longest, 1).left - getBox(tracks[0], 0).left)) / getBox(longest, 0).width;
	})()`), 0.013)

	tab.press("[name=pin]")
	tab.run(chromedp.SendKeys("dialog[open] [name=cut]", kb.End))
	tab.press("dialog[open] [type=submit]")
	tab.waitForText("#timeline", "New placement of demo-1: all stages in the region (pinned by an operator)")
	for _, text := range []string{"Pinned to all stages in the region", "all stages in the region · pinned by an operator", "eu-west", "us-west"} {
		tab.waitForText("#placement", text)
	}
	tab.saveScreenshot("console")
	tab.press("[name=unpin]")
	tab.waitForText("#placement", "Not pinned")
	tab.press("[name=freeze]")
	tab.waitForText("#policy", "frozen")

	tab.press("[name=recording]")
	tab.waitForCondition("$('dialog video')?.currentTime > 0")
	// Unless the page has the whole clip, the duration is that of the first fragments and no range is seekable.
	tab.waitForCondition("$('dialog video').seekable.end(0) > 1 && $('dialog video').seekable.end(0) === $('dialog video').duration")
	status, file := fetchURL(t, evaluate[string](tab, "document.querySelector('dialog a[download]').href"))
	require.Equal(t, http.StatusOK, status)
	require.Contains(t, file[:16], "ftyp")
	tab.run(chromedp.KeyEvent(kb.Escape))

	tab.confirm("[data-site=madrid] [name=link]", "Degrade madrid?")
	// The fault adds 80 ms to a round trip of 35 ms. Congestion ends when the viewers have moved.
	tab.waitForCondition(`/\d{3} ms/.test($("[data-site=madrid] .number").textContent)`)
	tab.waitForText("#timeline", "The site is degraded")
	tab.press("[data-site=madrid] [name=link][aria-pressed=true]")
	const listPositions = `[...document.querySelectorAll("#regions button")].map((button) => button.getBoundingClientRect()).map(({x, y}) => [x, y + scrollY]).join()`
	positions := evaluate[string](tab, listPositions)
	tab.confirm("[data-site=miami] [name=site]", "Stop miami?")
	tab.waitForElement("[data-site=miami] .state.unreachable")
	tab.waitForText("#problems", "miami-edge-0: does not answer")
	tab.waitForText("#timeline", "miami-edge-0 stopped reporting")
	require.Equal(t, positions, evaluate[string](tab, listPositions), "a button has moved")
	tab.run(chromedp.EmulateViewport(375, 740))
	tab.waitForCondition("document.documentElement.scrollWidth <= 375")
	tab.saveScreenshot("console-phone")
	tab.press("[data-site=miami] [name=site][aria-pressed=true]")
	tab.waitForElement("[data-site=miami] .state.healthy")

	runSale(t, tab, up.Cluster)
	var creations errgroup.Group
	for index := range 52 {
		creations.Go(func() error {
			_, err := up.CreateChannel(t.Context(), launcher.ChannelRequest{ID: fmt.Sprintf("sale-%02d", index)})
			return err
		})
	}
	require.NoError(t, creations.Wait())
	tab.waitForText("#channels footer", "52 channels, page 1 of 2")
	tab.press("[name=next]")
	tab.waitForCondition("document.querySelectorAll('[data-channel]').length === 2 && location.search.includes('page=1')")

	tab.run(chromedp.EmulateViewport(1440, 1000))
	up.stop(t)
	tab.waitForText("#connection", "No answer from the server")
	tab.waitForCondition("$('#regions .state.unknown') && !$('.state.healthy, .state.live')")
	tab.saveScreenshot("console-disconnected")
}

// runSale creates, ends and deletes a channel in the console.
func runSale(t *testing.T, tab *browser, running *launcher.Cluster) {
	tab.press("[name=create]")
	tab.run(chromedp.SendKeys("dialog[open] [name=id]", "demo-1"+kb.Enter))
	tab.waitForText("dialog[open] [role=alert]", "already exists")
	tab.saveScreenshot("console-dialog")
	tab.run(chromedp.SendKeys("dialog[open] [name=id]", "-sale"+kb.Enter))
	tab.waitForCondition(`/demo-1-sale\?key=\w{16}/.test($("[name=publish-url]")?.value)`)
	tab.press("[name=copy]")
	tab.waitForText("[name=copy]", "Copied")
	_, streamKey, _ := strings.Cut(evaluate[string](tab, `document.querySelector("[name=publish-url]").value`), "?key=")
	publisher := startHost(t, running, launcher.Channel{ID: "demo-1-sale", StreamKey: streamKey}, func(options *host.Options) {
		useLowBitrates(options)
		options.Publisher.Dial = nil
	})
	tab.run(chromedp.SendKeys("#channels [type=search]", "SALE"))
	tab.waitForCondition("document.querySelectorAll('[data-channel]').length === 1 && $('[data-channel=demo-1-sale] .state.live')")
	tab.run(chromedp.Reload())
	tab.waitForCondition("document.querySelectorAll('[data-channel]').length === 1 && $('#channel-title')?.textContent.includes('demo-1-sale')")
	tab.confirm("[name=release]", "Show before saving?")
	tab.waitForElement("[name=release][aria-pressed=true]")
	tab.confirm("[name=end]", "End demo-1-sale?")
	require.Error(t, publisher.waitForRefusal(t))
	tab.waitForElement("[data-channel=demo-1-sale] .state.ended")
	tab.confirm("[name=delete]", "Delete demo-1-sale?")
	tab.waitForText("#channels footer", "0 channels")
}

func TestWatchPageControls(t *testing.T) {
	t.Parallel()
	running, channel := startSingleSite(t)
	clip := encodeClip(t, "30", "-vf", "scale=216:384")
	encoder := exec.CommandContext(t.Context(), requireProgram(t, "ffmpeg"), "-re", "-stream_loop", "-1", "-i", clip, "-c", "copy", "-f", "flv", channel.RTMPURLs[0])
	require.NoError(t, encoder.Start())
	t.Cleanup(func() { _ = encoder.Wait() }) // It is refused or killed.
	tab, pageURL := startPlainBrowser(t), running.InSite("west-1")[0].HTTPURL+"/watch/show"
	tab.run(chromedp.EmulateViewport(390, 800))
	const isLive = "$('#state-badge').textContent === 'Live' && !$('video').paused && parseFloat($('#delay').textContent) < 3"
	for _, query := range []string{"?player=hls.js", ""} {
		tab.run(chromedp.Navigate(pageURL + query))
		tab.waitForCondition(isLive)
		tab.press("#pause-button")
		tab.waitForCondition("$('#state-badge').textContent === 'Paused' && $('#still').checkVisibility() && $('#still').height === 384")
		tab.saveScreenshot("watch-paused")
		tab.press("#pause-button")
		tab.waitForCondition(isLive)
		evaluate[bool](tab, "document.querySelector('video').pause(), true")
		tab.waitForText("#state-badge", "Paused")
		tab.press("#pause-button")
		tab.waitForCondition(isLive)
		// A media key reaches only an element that still has its media.
		evaluate[bool](tab, "document.querySelector('video').pause(), true")
		tab.waitForCondition("$('#state-badge').textContent === 'Paused' && $('video').readyState > 0")
		evaluate[bool](tab, "document.querySelector('video').play().catch(() => {}), true")
		tab.waitForCondition(isLive)
	}
	tab.waitForCondition("((box) => box.top === 0 && box.width >= 390 && box.height === 800)($('video').getBoundingClientRect())")
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/events", map[string]any{"type": "bid", "data": 45}, nil))
	tab.waitForCondition("((box) => box?.top > 0 && box.bottom < $('#pause-button').getBoundingClientRect().top)($('#events li')?.getBoundingClientRect())")
	tab.saveScreenshot("watch-phone")
	// The page's reports are the only source of the site's delay.
	newAPIClient(t, running).waitForRows(map[string]string{"show": "live map[v0:1] known"})

	tab.run(chromedp.SendKeys("#volume", kb.ArrowRight+kb.ArrowRight))
	tab.waitForCondition("!$('video').muted && $('video').volume === 0.1 && $('#sound-button').textContent === 'Mute'")
	tab.run(chromedp.EmulateViewport(1280, 800))
	tab.saveScreenshot("watch")
	tab.press("#full-screen-button")
	tab.waitForCondition("document.fullscreenElement?.id === 'stage'")
	tab.waitForCondition("((box) => box?.top > 0 && box.bottom < $('#pause-button').getBoundingClientRect().top)($(':fullscreen #events li')?.getBoundingClientRect())")
	tab.saveScreenshot("watch-full-screen")

	require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/end", nil, nil))
	tab.waitForText("#notice-title", "The show has ended")
	tab.run(chromedp.Navigate(pageURL))
	tab.waitForText("#notice-title", "The show has ended")
}
