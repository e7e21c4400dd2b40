package e2e

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// Audio and video share one HTTP/2 connection, and no reset reaches past the proxy.
func TestHLSPlayerKeepsAudioBehindATLSProxyWhenItsLinkSlows(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-5", func(t *testing.T) {
		running, channel := startSingleSite(t)
		startHost(t, running, channel, func(options *host.Options) { options.Source.VideoBitrates = []int{2_500_000} })
		conditions := emulator.Conditions{Delay: emulator.Duration(100 * time.Millisecond), Mbps: 20}
		lastMile := emulator.NewLastMile(emulator.Profile{Conditions: conditions})
		address, _ := startForwarder(t, startTLSProxy(t, running.InSite("west-1")[0].HTTPURL), lastMile.DialContext)
		tab := startBrowser(t, chromedp.IgnoreCertErrors)
		tab.openWatchPage("https://"+address, "protocol=hls")
		conditions.Mbps = 0.15
		lastMile.SetProfile(emulator.Profile{Conditions: conditions})
		assert.Less(t, tab.observe(8*time.Second).findLongestSilence(), 2000.0)
	})
}
