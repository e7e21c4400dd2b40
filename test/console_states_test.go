package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/console"
)

const (
	consoleToken   = "console-token-0123456789"
	consoleChannel = "winter-auction-of-paintings-2"
	consolePath    = "/v1/channels/" + consoleChannel
)

// consoleAPI serves the console with canned responses, so that a test can hold a state that is brief in a cluster.
type consoleAPI struct {
	*browser
	url string
	// responses maps a path to its JSON body.
	responses sync.Map
	// changeStatuses has the status of the next PUT or DELETE, which waits for it.
	changeStatuses chan int
}

func startConsoleAPI(t *testing.T) *consoleAPI {
	api := &consoleAPI{changeStatuses: make(chan int)}
	mux := http.NewServeMux()
	mux.Handle("/console/", console.Handler())
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		body, found := api.responses.Load(r.URL.Path)
		switch {
		case r.Header.Get("Authorization") != "Bearer "+consoleToken && r.URL.Query().Get("token") != "link":
			w.WriteHeader(http.StatusUnauthorized)
		case r.Method == http.MethodPut || r.Method == http.MethodDelete:
			select {
			case status := <-api.changeStatuses:
				w.WriteHeader(status)
			case <-t.Context().Done():
			}
		case found:
			w.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(w, body.(string))
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	api.url, api.browser = server.URL, startPlainBrowser(t)
	api.setSiteState("healthy")
	api.setNodeState("ready")
	api.setKeyID("first")
	for path, body := range map[string]string{
		"/v1/timeline": `{"events":[]}`, "/testbed/emulator/faults": "[]", consolePath + "/show": `{"state":"live"}`,
		consolePath + "/placement":       `{"budget_ms":1500,"pin":{"cut":3,"rendition_cap":2},"regions":[]}`,
		consolePath + "/recording-links": `{"path":"/recording.mp4?token=link"}`,
		consolePath + "/stream-key":      fmt.Sprintf(`{"id":%q,"stream_key":"page-key","stream_key_id":"second","rtmp_urls":["rtmp://east/live/%[1]s?key=page-key"]}`, consoleChannel),
	} {
		api.responses.Store(path, body)
	}
	api.run(chromedp.EmulateViewport(1280, 800))
	return api
}

func (a *consoleAPI) openConsole() {
	a.run(chromedp.Navigate("about:blank"), chromedp.Navigate(a.url+"/console/#token="+consoleToken))
	a.waitForElement("[name=recording]")
}

func (a *consoleAPI) setSiteState(state string) {
	const playback = `"viewers":{"v0":19},"late_viewers":0,"delay_ms":1378`
	a.responses.Store("/v1/overview", fmt.Sprintf(`{"time":"2027-01-08T15:04:05Z","budget_ms":1500,"policy":{"frozen":false},"links":[],"regions":[
		{"name":"east","state":"healthy","controller":"c","history":[],"sites":[
			{"name":"san-francisco-airport-2","state":%q,"round_trip_ms":1020,"congested":true,%s}]}]}`, state, playback))
	a.responses.Store("/v1/channels", fmt.Sprintf(`{"total":1,"unknown_regions":[],"channels":[{"id":%q,"region":"ap-southeast-2","state":"reconnecting","budget_ms":1500,%s}]}`, consoleChannel, playback))
}

// setNodeState sets the state of the edge and of the channel's first replica.
func (a *consoleAPI) setNodeState(state string) {
	a.responses.Store("/v1/nodes", fmt.Sprintf(`{"nodes":[{"name":"edge","role":"edge","site":"san-francisco-airport-2","state":%q,"http_url":%q},
		{"name":"east","role":"regional","state":%[1]q,"rtmp_url":"rtmp://east"},{"name":"west","role":"regional","state":"ready","rtmp_url":"rtmp://west"},
		{"name":"other","role":"edge","site":"london","state":"ready","http_url":"http://london.test"}]}`, state, a.url))
}

func (a *consoleAPI) setKeyID(id string) {
	a.responses.Store(consolePath, fmt.Sprintf(`{"id":%q,"region":"east","budget_ms":1500,"stream_key_id":%q,"replicas":["east","west"],
		"rtmp_urls":["rtmp://east/live/%[1]s","rtmp://west/live/%[1]s"]}`, consoleChannel, id))
}

func (a *consoleAPI) waitForPublishURL(node, key string) {
	a.t.Helper()
	a.waitForCondition(fmt.Sprintf(`$("[name=publish-url]").value === "rtmp://%s/live/%s?key=%s"`, node, consoleChannel, key))
}

func TestConsoleStates(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*testing.T, *consoleAPI){
		"a sent request cannot be cancelled": func(_ *testing.T, api *consoleAPI) {
			api.press("[name=delete]")
			api.press("dialog[open] [type=submit]")
			api.waitForElement("dialog[open] [name=cancel]:disabled")
			api.run(chromedp.KeyEvent(kb.Escape), chromedp.KeyEvent(kb.Escape))
			api.waitForText("dialog[open] [role=status]", "The request was sent")
			api.changeStatuses <- http.StatusServiceUnavailable
			api.waitForText("dialog[open] [role=alert]", "may still take effect")
			api.press("dialog[open] [name=cancel]")
			api.press("[name=freeze]")
			api.waitForText("[name=freeze]", "Request sent")
			api.changeStatuses <- http.StatusOK
			api.waitForText("[name=freeze]", "Freeze")
		},
		"the player follows its edge": func(t *testing.T, api *consoleAPI) {
			api.waitForElement("#channel iframe")
			api.setNodeState("unreachable")
			api.waitForCondition("!$('#channel iframe')")
			require.NotContains(t, evaluate[string](api.browser, "document.querySelector('#channel').innerText"), "off air")
			api.setNodeState("ready")
			api.waitForElement("#channel iframe")
		},
		"the publish URL has a running node and the current key": func(_ *testing.T, api *consoleAPI) {
			api.setKeyID("second")
			api.confirm("[name=key]", "New key")
			api.waitForPublishURL("east", "page-key")
			api.setNodeState("unreachable")
			api.waitForPublishURL("west", "page-key")
			api.setKeyID("third")
			api.waitForPublishURL("west", "")
			api.waitForCondition("!$('[name=copy]')")
		},
		"the recording of an ended show has no start": func(_ *testing.T, api *consoleAPI) {
			api.responses.Store(consolePath+"/show", `{"state":"ended"}`)
			api.responses.Store("/recording.mp4", "media")
			api.openConsole()
			api.press("[name=recording]")
			api.waitForCondition("$('dialog a[download]')?.href.endsWith('token=link')")
		},
		"an empty recording has no download": func(_ *testing.T, api *consoleAPI) {
			api.press("[name=recording]")
			api.waitForText("dialog[open] .warning", "No recording")
			api.waitForCondition("!$('dialog a[download], dialog video')")
		},
		"a filter counts the unknown channels apart": func(_ *testing.T, api *consoleAPI) {
			api.responses.Store("/v1/channels", `{"total":1,"unknown_count":502,"unknown_regions":[],"channels":[{"id":"new","state":"ended","viewers":{},"late_viewers":0,"delay_ms":null,"budget_ms":1500}]}`)
			api.waitForText("[data-channel=new] .state", "off air")
			api.run(chromedp.SendKeys("[aria-label=Filter]", kb.ArrowDown))
			api.waitForText("#channels footer", "1 channel · 502 more in an unknown state")
			api.waitForCondition("performance.getEntriesByType('resource').some(({name}) => name.includes('live=true&known=true'))")
		},
		"another page of the list starts at its top": func(_ *testing.T, api *consoleAPI) {
			var rows []string
			for index := range 50 {
				rows = append(rows, fmt.Sprintf(`{"id":"c%d","state":"live","viewers":{"v0":1},"late_viewers":1,"late_by_cause":{"last_mile":1},"delay_ms":null,"budget_ms":1500}`, index))
			}
			api.responses.Store("/v1/channels", `{"total":100,"unknown_regions":[],"channels":[`+strings.Join(rows, ",")+`]}`)
			api.waitForElement("[data-channel=c49] .state.live")
			api.waitForCondition("($('#channels .scroller').scrollTop = 500) && $('#channels .scroller').scrollTop > 0")
			api.press("[name=next]")
			api.waitForCondition("$('#channels .scroller').scrollTop === 0")
		},
		"a link leads from the list to the selected channel": func(_ *testing.T, api *consoleAPI) {
			api.press("[data-channel] button")
			api.run(chromedp.KeyEvent(kb.Tab), chromedp.KeyEvent(kb.Enter))
			api.waitForCondition("document.activeElement.id === 'channel'")
		},
		"a region has its sites' delay and viewers": func(_ *testing.T, api *consoleAPI) {
			api.waitForText("[data-site=east]", "1,378 ms19")
		},
		"the player names the site that it has moved to": func(_ *testing.T, api *consoleAPI) {
			// The frame's initial document has the console's policy, which forbids eval.
			api.waitForCondition(`$('#channel iframe')?.contentWindow.location.pathname.startsWith('/watch/')`)
			api.waitForCondition(`$('#channel iframe')?.contentWindow.eval("parent.postMessage({type: 'livedge-edge', host: 'london.test'}, '*')") || $('#preview-site')`)
			api.waitForText("#preview-site", "has left san-francisco-airport-2 and plays from london")
		},
		"the viewer count is marked during a fault": func(_ *testing.T, api *consoleAPI) {
			for _, step := range [][2]string{{"degraded", "about 19 viewers"}, {"unreachable", "viewers unknown"}, {"healthy", "19 viewers"}} {
				api.setSiteState(step[0])
				api.waitForCondition(fmt.Sprintf("$('#summary span').textContent.startsWith(%q)", step[1]))
			}
		},
		"the pin dialog starts at the current pin": func(t *testing.T, api *consoleAPI) {
			api.waitForText("#placement", "Pinned to")
			api.press("[name=pin]")
			api.run(chromedp.SendKeys("dialog[open] [name=cap]", kb.End))
			api.waitForText("dialog[open] [role=alert]", "loses the video")
			api.setSiteState("degraded")
			api.waitForElement("#regions .state.degraded")
			require.Equal(t, "3,0,5", evaluate[string](api.browser, "[...new FormData(document.querySelector('dialog form')).values()].join()"))
		},
		"a new fragment replaces a wrong token": func(_ *testing.T, api *consoleAPI) {
			api.run(chromedp.Navigate("about:blank"), chromedp.Navigate(api.url+"/console/#token=wrong"))
			api.waitForText("form [role=alert]", "does not accept this token")
			evaluate[string](api.browser, `location.hash = "token=`+consoleToken+`"`)
			api.waitForElement("#summary")
		},
		"no figure or name is cut at 1280 px": func(t *testing.T, api *consoleAPI) {
			api.waitForElement("#regions [name=site]")
			api.saveScreenshot("console-1280")
			require.Empty(t, strings.TrimSpace(evaluate[string](api.browser, `[...document.querySelectorAll(".fixed :is(th, td, button)")]
				.filter((cell) => cell.scrollWidth > cell.clientWidth).map((cell) => cell.textContent).join(" | ")`)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			api := startConsoleAPI(t)
			api.openConsole()
			check(t, api)
		})
	}
}
