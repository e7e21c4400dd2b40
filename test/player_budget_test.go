package e2e

import (
	"fmt"
	"testing"
	"time"
)

func TestPlayerFollowsATightBudget(t *testing.T) {
	const budget = 700
	running, channel := startSingleSite(t)
	newAPIClient(t, running).call(200, "PATCH /v1/channels/show", fmt.Sprintf(`{"budget_ms":%d}`, budget))
	startHost(t, running, channel, nil)
	edgeURL, tab := setLastMile(t, running, "west-1", healthyLastMile), startBrowser(t)
	tab.openWatchPage(edgeURL, *watchQuery)

	recording := tab.observe(chooseLength(time.Second, time.Minute))
	freeze, _ := recording.findLongestFreeze()
	t.Logf("%d frames, p50 delay %.0f ms, longest freeze %.0f ms", len(recording.Frames), findPercentile(recording.listDelays(), 50), freeze)
	checkTarget(t, "p99 delay", findPercentile(recording.listDelays(), 99), budget)
	checkTarget(t, "longest audio gap", recording.findLongestSilence(), 0)

	viewer, _ := watchAudio(t, edgeURL, "show")
	waitUntil(t, 30*time.Second, func() error {
		if status := viewer.Status(); status.Delay == 0 || status.TargetDelay >= budget*time.Millisecond {
			return fmt.Errorf("delay is %s and its target %s, expected a target under %d ms", status.Delay, status.TargetDelay, budget)
		}
		return nil
	})
}
