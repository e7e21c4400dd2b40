package e2e

import (
	"fmt"
	"testing"
)

func TestConsoleMarksEveryViewerCountDuringAFault(t *testing.T) {
	t.Parallel()
	api := startConsoleAPI(t)
	api.responses.Store(consolePath+"/placement", `{"budget_ms":1500,"regions":[{"name":"east","controller":"c","sites":[
		{"site":"nyc","cut":2,"rendition_cap":0,"reason":"default","viewers":{"v0":19},"late_viewers":0,"waterfall":[]}]}]}`)
	api.openConsole()
	for _, step := range []struct{ siteState, count, siteCount string }{{"degraded", "~19", "~19"}, {"unreachable", "19?", "?"}, {"healthy", "19", "19"}} {
		api.setSiteState(step.siteState)
		for selector, expected := range map[string]string{
			"[data-channel] .number": step.count, "[data-site] td:nth-child(5)": step.siteCount, "#regions .legend b": step.count, "#placement .number": step.count,
		} {
			api.waitForCondition(fmt.Sprintf("$(%q)?.textContent.split(' ')[0] === %q", selector, expected))
		}
	}
}

func TestConsoleOffersUnpinForAChannelsOwnPinOnly(t *testing.T) {
	t.Parallel()
	const pin = `"pin":{"cut":3,"rendition_cap":2}`
	api := startConsoleAPI(t)
	api.responses.Store("/v1/overview", `{"time":"2027-01-08T15:04:05Z","budget_ms":1500,"policy":{`+pin+`},"links":[],"regions":[]}`)
	api.openConsole()
	api.waitForText("#placement", "Pinned to")
	api.waitForCondition("!$('[name=unpin]')")
	api.responses.Store(consolePath+"/placement", `{"budget_ms":1500,`+pin+`,"has_own_pin":true,"regions":[]}`)
	api.waitForElement("[name=unpin]")
}

func TestConsoleSignsANewTokenForARecreatedChannel(t *testing.T) {
	t.Parallel()
	api := startConsoleAPI(t)
	api.openConsole()
	for _, name := range []string{"deleted", "recreated"} {
		api.responses.Store(consolePath+"/playback-tokens", fmt.Sprintf(`{"token":%q}`, name))
		api.responses.Store(consolePath, fmt.Sprintf(`{"id":%q,"region":"east","private":true,"stream_key_id":%q,"replicas":[],"rtmp_urls":[]}`, consoleChannel, name))
		api.waitForCondition(fmt.Sprintf("$('#channel iframe')?.src.endsWith('token=%s')", name))
	}
}

func TestConsoleStatesWhatAPlacementGainsAndCosts(t *testing.T) {
	t.Parallel()
	api := startConsoleAPI(t)
	const common = `"cut":2,"rendition_cap":0,"reason":"cpu","viewers":{"v0":19},"late_viewers":0,"waterfall":[]`
	api.responses.Store(consolePath+"/placement", `{"budget_ms":1500,"regions":[{"name":"east","controller":"c","sites":[
		{"site":"nyc",`+common+`,"gain":{"delay_ms":167,"edge_cpu_cores":-0.1234}},
		{"site":"bos",`+common+`,"chunk_ms":200,"gain":{"delay_ms":0,"edge_cpu_cores":0},"single_frames_gain":{"delay_ms":185,"edge_cpu_cores":-0.0021}}]}]}`)
	api.openConsole()
	for _, expected := range []string{"gains 167 ms for 0.12 edge cores", "single frames would gain 185 ms for 0.0021 edge cores"} {
		api.waitForCondition(fmt.Sprintf("$('#placement')?.textContent.includes(%q)", expected))
	}
}
