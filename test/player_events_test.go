package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestPlayerShowsTheEventJustBeforeTheEnd(t *testing.T) {
	running, channel := startSingleSite(t)
	tab := startBrowser(t)
	for round := range chooseLength(2, 16) {
		require.NoError(t, running.CallAPI(t.Context(), http.MethodPatch, "/v1/channels/show", map[string]bool{"ended": false}, nil))
		show := startHost(t, running, channel, useLowBitrates)
		waitForStatus(t, 15*time.Second, running.InSite("west-1")[0].HTTPURL+"/live/show/audio/playlist.m3u8", http.StatusOK)
		tab.run(chromedp.Navigate(running.InSite("west-1")[0].HTTPURL + "/watch/show?protocol=" + []string{"push", "hls"}[round%2]))
		tab.waitForVideo(time.Now(), 10)
		eventType := fmt.Sprint("sold-", round)
		require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/events", map[string]string{"type": eventType}, nil))
		require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/end", nil, nil))
		tab.waitForText("#events", eventType)
		require.Error(t, show.waitForRefusal(t))
	}
}
