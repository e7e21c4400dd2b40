package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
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

// recordEventIDs makes requireEventIDs check the events that the watch page lists from now on.
func (b *browser) recordEventIDs() {
	evaluate[bool](b, `window.eventIds = [];
		new MutationObserver((changes) => {
			for (const { addedNodes } of changes) for (const item of addedNodes) eventIds.push(item.dataset.key.split(" ")[1]);
		}).observe(document.getElementById("events"), { childList: true });
		true`)
}

func (b *browser) requireEventIDs(expected []numberedEvent) {
	b.t.Helper()
	var expectedIDs []string
	for _, event := range expected {
		expectedIDs = append(expectedIDs, event.ID)
	}
	waitUntil(b.t, 20*time.Second, func() error {
		if ids := evaluate[[]string](b, "eventIds"); !slices.Equal(ids, expectedIDs) {
			return fmt.Errorf("the page has shown the events %q, expected %q", ids, expectedIDs)
		}
		return nil
	})
}

func TestPlayerShowsConcurrentBidsInOrderOfSequenceThroughAnOutage(t *testing.T) {
	for _, protocol := range []string{"push", "hls"} {
		t.Run(protocol, func(t *testing.T) {
			running, channel := startSingleSite(t)
			api, tab := newAPIClient(t, running), startBrowser(t)
			startHost(t, running, channel, useLowBitrates)
			api.waitForShowState("show", "live")
			tab.openWatchPage(setLastMile(t, running, "west-1", healthyLastMile), "protocol="+protocol)
			tab.recordEventIDs()
			stopBidders := startBidders(api, "show", "east-registry-0", "west-registry-0", "north-controller-0")
			time.Sleep(time.Second)
			heal := api.partition("node/north-controller-0", "")
			time.Sleep(1500 * time.Millisecond)
			heal()
			time.Sleep(time.Second)
			setLastMile(t, running, "west-1", emulator.Conditions{Partition: true})
			time.Sleep(8 * time.Second)
			setLastMile(t, running, "west-1", healthyLastMile)
			time.Sleep(3 * time.Second)
			tab.requireEventIDs(stopBidders())
			require.NotEmpty(t, tab.listRequests("events?from_sequence="))
		})
	}
}
