package e2e

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// doubleTapScript presses Go live, and presses the button again as soon as the broadcast exists and the page has rendered it.
const doubleTapScript = `{
	const button = document.querySelector("#action");
	const startTime = performance.now();
	button.click();
	const timer = setInterval(() => performance.now() - startTime < 900 && button.textContent === "Cancel" ? button.click() : clearInterval(timer), 10);
}; true`

func TestSellerPageStatesAfterADoubleTapAReloadAndAnOperatorsEnd(t *testing.T) {
	requireProgram(t, "chromium")
	running := startIngestCluster(t)
	channel := createSellerChannel(t, running, map[string]any{})
	// The listener keeps the page from asking before a reload.
	host := startSeller(t, `addEventListener("beforeunload", (event) => event.stopImmediatePropagation());`)
	host.open(channel.PublishURL)
	host.waitForElement("#action:enabled")
	evaluate[bool](host.browser, doubleTapScript)
	host.waitForText("#phase", "LIVE")

	host.click("#mute")
	host.run(chromedp.Reload())
	host.waitForText("#notice", "Viewers are on hold")
	host.waitForText("#mute", "Muted")
	host.waitForCondition(`$("#preview").srcObject?.getAudioTracks()[0].enabled === false`)
	host.goLive()

	require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/end", nil, nil))
	host.waitForText("#notice", "An operator has ended the show")
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPatch, "/v1/channels/show", map[string]bool{"ended": false}, nil))
	host.waitForText("#notice", "The channel is open again")
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/end", nil, nil))
	host.open(channel.PublishURL)
	host.waitForText("#notice", "An operator has ended the show")
}
