package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// releasedPlacement has a feed that is still capped to audio after the removal of its pin.
const releasedPlacement = `{"budget_ms":1500,"regions":[{"name":"east","controller":"c","sites":[{"site":"san-francisco-airport-2","cut":2,
	"rendition_cap":5,"reason":"released","dwell_ms":9000,"viewers":{"audio_only":19},"late_viewers":19,"delay_ms":null,"waterfall":[]}]}]}`

// setDegradedOverview degrades the region and its site, whose 19 viewers have no video.
func (a *consoleAPI) setDegradedOverview(isFrozen bool) {
	const playback = `"viewers":{"audio_only":19},"late_viewers":19,"delay_ms":null`
	a.responses.Store("/v1/overview", fmt.Sprintf(`{"time":"2027-01-08T15:04:05Z","budget_ms":1500,"policy":{"frozen":%t},"links":[],"regions":[
		{"name":"east","state":"degraded","controller":"c","history":[],"sites":[
			{"name":"san-francisco-airport-2","state":"degraded","problems":["19 viewers are late"],"round_trip_ms":10,%s}]}]}`, isFrozen, playback))
	a.responses.Store("/v1/channels", fmt.Sprintf(`{"total":1,"unknown_regions":[],"channels":[{"id":%q,"state":"live","budget_ms":1500,%s}]}`, consoleChannel, playback))
}

func TestConsoleStatesOnlyWhatItKnows(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*consoleAPI){
		"failed requests": func(api *consoleAPI) {
			api.responses.Delete("/v1/channels")
			api.responses.Delete(consolePath + "/placement")
			api.run(chromedp.Navigate(api.url + "/console/?channel=" + consoleChannel + "#token=" + consoleToken))
			api.waitForText("#channels footer", "Number of channels unknown")
			api.waitForText("#placement header", "Pin unknown")
			api.waitForText("#channel", "the placement is unknown")
			api.responses.Delete("/v1/overview")
			api.waitForText("#policy", "Placement unknown")
		},
		"a removed pin during a freeze": func(api *consoleAPI) {
			api.setDegradedOverview(true)
			api.responses.Store(consolePath+"/placement", releasedPlacement)
			api.openConsole()
			api.waitForText("#placement table", "the override was removed, but placement is frozen")
			api.waitForText("#problems", consoleChannel+": 19 of 19 viewers are late or without video; placement is frozen at audio only")
			api.press("[name=pin]")
			api.run(chromedp.SendKeys("dialog[open] [name=cap]", kb.End))
			api.waitForText("dialog[open] [role=alert]", "until the pin is removed and placement is unfrozen")
		},
		"degraded sites on a phone": func(api *consoleAPI) {
			api.setDegradedOverview(false)
			api.responses.Store(consolePath+"/placement", `{"budget_ms":1500,"pin":{"cut":2,"rendition_cap":5},"regions":[]}`)
			api.run(chromedp.EmulateViewport(390, 700))
			api.openConsole()
			api.waitForText("#summary .warning", "1 region and 1 site not healthy")
			api.waitForText("#problems", consoleChannel+": 19 of 19 viewers are late or without video; pinned to filtering and audio in the region, audio only")
		},
		"release with a direct host": func(api *consoleAPI) {
			api.responses.Store("/v1/nodes", fmt.Sprintf(`{"nodes":[{"name":"east","state":"ready","hosts":[{"channel":%q,"protocol":"rtmp"}]}]}`, consoleChannel))
			api.openConsole()
			api.waitForText("#summary", "1 of 1 nodes ready")
			api.press("[name=release]")
			api.waitForText("dialog[open]", "no effect on the present host, which connects by RTMP")
		},
		"a shortened token and a page after the last": func(api *consoleAPI) {
			api.run(chromedp.Navigate(api.url + "/console/#token=console-tok…"))
			api.waitForText("form [role=alert]", "incomplete")
			api.run(chromedp.Navigate(api.url + "/console/?page=99#token=" + consoleToken))
			api.waitForCondition("$('#channels') && !location.search.includes('page')")
		},
	} {
		t.Run(name, func(t *testing.T) { check(startConsoleAPI(t)) })
	}
}
