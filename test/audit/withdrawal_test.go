package audit

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// guardedSubject is the subject of the playback token that a guardedChannel revokes.
const guardedSubject = "bidder"

// guardedChannel withdraws and restores access to one channel during the faults, while
// a host and a viewer at every edge go on trying with the credentials that they have.
type guardedChannel struct {
	channel
	t       *testing.T
	cluster *cluster
	record  *record
	random  *rand.Rand
	token   string
	host    *show
	// key is the valid stream key.
	key string

	mutex sync.Mutex // guards denialTimes
	// denialTimes has the time from which each query is refused: "" for a viewer without a token.
	denialTimes map[string]time.Time
}

// startGuardedChannels returns a function that stops them.
func startGuardedChannels(t *testing.T, running *cluster, history *record, random *rand.Rand) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	regionals := running.listNodes("regional")
	for index := range *guardedFlag {
		g := &guardedChannel{
			channel: running.createChannel(t, fmt.Sprintf("guarded%d-%d", time.Now().Unix()%100_000, index), regionals[index%len(regionals)].Region, false),
			t:       t, cluster: running, record: history, random: rand.New(rand.NewPCG(random.Uint64(), 0)), key: defaultStreamKey, denialTimes: map[string]time.Time{},
		}
		var created struct{ Token string }
		require.NoError(t, json.Unmarshal(g.callUntilDone(ctx, http.MethodPost, "/playback-tokens", `{"subject": "`+guardedSubject+`"}`).body, &created))
		g.token = "&token=" + created.Token
		group.Go(func() { g.run(ctx) })
		for _, edge := range running.listNodes("edge") {
			for _, query := range []string{"", g.token} {
				group.Go(func() { g.watch(ctx, edge, query) })
			}
		}
	}
	return func() { cancel(); group.Wait() }
}

func (g *guardedChannel) run(ctx context.Context) {
	withdrawals := []func(context.Context){g.makePrivate, g.revokeSubject, g.replaceKey, g.endChannel, g.recreateAsPrivate}
	for g.startHost(); g.pause(ctx) && g.checkHost(ctx); {
		withdrawals[g.random.IntN(len(withdrawals))](ctx)
	}
	g.stopHost()
}

func (g *guardedChannel) pause(ctx context.Context) bool {
	return sleepContext(ctx, time.Duration(1000+g.random.IntN(2000))*time.Millisecond)
}

// checkHost requires that a host with the valid key gets its media saved. It reports whether ctx is still running.
func (g *guardedChannel) checkHost(ctx context.Context) bool {
	for len(g.host.listSavedParts()) == 0 && g.host.refusal.Load() == nil && sleepContext(ctx, 100*time.Millisecond) {
	}
	if refusal := g.host.refusal.Load(); !g.record.check("a host with the valid key is accepted", refusal == nil, "%s: %v", g.ID, *cmp.Or(refusal, new(error))) {
		g.stopHost()
		g.startHost()
	} else if parts := g.host.listSavedParts(); len(parts) > 0 {
		g.record.checkLimit("time until a new host's first part is saved", parts[0].time.Sub(g.host.startTime), readLimit, g.ID)
		for _, saved := range []savedPart{parts[0], parts[len(parts)-1]} {
			if received := g.cluster.callAPI(ctx, g.selectAPIURL(), http.MethodGet, formatPartPath(g.host, saved), ""); !isUnavailable(received) {
				g.host.checkSavedPart(saved, received)
			}
		}
	}
	return ctx.Err() == nil
}

func (g *guardedChannel) selectAPIURL() string {
	nodes := g.cluster.listNodes("regional")
	return nodes[g.random.IntN(len(nodes))].APIURL
}

func (g *guardedChannel) startHost() {
	g.host = newShow(g.channel, g.record)
	g.host.streamKey, g.host.isExpendable = g.key, true
	g.host.startNativeHost(g.t, g.cluster, encoding{frameRate: 15, keyframeFrames: 15, sampleRate: 48000, bitrate: 40_000}, 0)
}

func (g *guardedChannel) stopHost() {
	g.host.stopCapture()
	g.host.publisher.Close()
}

// callUntilDone repeats a request for the channel at random nodes while they are unavailable.
func (g *guardedChannel) callUntilDone(ctx context.Context, method, path, body string) (received response) {
	if method != http.MethodPost || path != "" {
		path = "/" + g.ID + path
	}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		// A shorter timeout could leave a request to take effect after the next one.
		received = sendRequest(ctx, g.cluster.client, progressTimeout, method, g.selectAPIURL()+"/v1/channels"+path, g.cluster.APIToken, body)
		if !isUnavailable(received) {
			// A repeated creation or deletion finds its own effect.
			isRepeated := attempt > 0 && (received.status == http.StatusConflict || received.status == http.StatusNotFound)
			g.record.check("a change of access succeeds or is unavailable", received.status/100 == 2 || isRepeated, "%s %s: %s", method, path, received)
			break
		}
		sleepContext(ctx, 100*time.Millisecond)
	}
	return received
}

// denyViewers expects, for a pause, that no media captured from now on is served with queries.
func (g *guardedChannel) denyViewers(ctx context.Context, queries ...string) {
	g.mutex.Lock()
	for _, query := range queries {
		g.denialTimes[query] = time.Now()
	}
	g.mutex.Unlock()
	for range 2 {
		g.pause(ctx)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	clear(g.denialTimes)
}

// denyHost expects, for a pause, that the host and a second one with its key save nothing captured from now on.
func (g *guardedChannel) denyHost(ctx context.Context, cause string) {
	denialTime := time.Now()
	for range 2 {
		g.pause(ctx)
		g.stopHost()
		for _, saved := range g.host.listSavedParts() {
			lateness := g.host.getCaptureTime(int(saved.Track), int(saved.FirstFrame)+saved.FrameCount-1).Sub(denialTime)
			g.record.check("a host saves nothing once its access is withdrawn", lateness < 0 || ctx.Err() != nil, "%s saved %+v, captured %s after %s", g.ID, saved, lateness, cause)
		}
		g.startHost()
	}
	g.stopHost()
}

func (g *guardedChannel) makePrivate(ctx context.Context) {
	if g.callUntilDone(ctx, http.MethodPatch, "", `{"private": true}`); ctx.Err() == nil {
		g.denyViewers(ctx, "")
	}
	g.callUntilDone(ctx, http.MethodPatch, "", `{"private": false}`)
}

func (g *guardedChannel) revokeSubject(ctx context.Context) {
	g.callUntilDone(ctx, http.MethodPatch, "", `{"private": true}`)
	g.pause(ctx)
	if g.callUntilDone(ctx, http.MethodPut, "/revoked-subjects/"+guardedSubject, ""); ctx.Err() == nil {
		g.denyViewers(ctx, "", g.token)
	}
	g.callUntilDone(ctx, http.MethodDelete, "/revoked-subjects/"+guardedSubject, "")
	g.callUntilDone(ctx, http.MethodPatch, "", `{"private": false}`)
}

func (g *guardedChannel) replaceKey(ctx context.Context) {
	key := fmt.Sprint(defaultStreamKey, g.random.Uint32())
	g.callUntilDone(ctx, http.MethodPost, "/stream-key", `{"stream_key": "`+key+`"}`)
	g.denyHost(ctx, "a new key")
	g.key = key
	g.startHost()
}

func (g *guardedChannel) endChannel(ctx context.Context) {
	g.callUntilDone(ctx, http.MethodPost, "/end", "")
	g.denyHost(ctx, "the end")
	g.callUntilDone(ctx, http.MethodPatch, "", `{"ended": false}`)
	g.startHost()
}

func (g *guardedChannel) recreateAsPrivate(ctx context.Context) {
	g.callUntilDone(ctx, http.MethodDelete, "", "")
	g.stopHost()
	g.key = fmt.Sprint(defaultStreamKey, g.random.Uint32())
	g.callUntilDone(ctx, http.MethodPost, "", fmt.Sprintf(`{"id": %q, "region": %q, "private": true, "stream_key": %q}`, g.ID, g.Region, g.key))
	if g.startHost(); ctx.Err() == nil {
		g.denyViewers(ctx, "")
	}
	g.callUntilDone(ctx, http.MethodPatch, "", `{"private": false}`)
}

// watch keeps a push response open at edge, and opens another whenever it ends.
func (g *guardedChannel) watch(ctx context.Context, edge node, query string) {
	// The position makes it a reconnect, which the edge does not redirect.
	url := edge.HTTPURL + "/live/" + g.ID + "/push?tracks=audio&from=0" + query
	for sleepContext(ctx, 100*time.Millisecond) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return
		}
		received, err := g.cluster.client.Do(request)
		if err != nil {
			continue
		}
		g.record.countEvent(fmt.Sprint("guarded push responses with status ", received.StatusCode))
		for reader := bufio.NewReader(received.Body); received.StatusCode == http.StatusOK; {
			messageType, message, err := readPushMessage(reader)
			if err != nil {
				break
			}
			if messageType == messageEntry {
				index, captureTime := readEntryHeader(message)
				g.mutex.Lock()
				denialTime, isDenied := g.denialTimes[query]
				g.mutex.Unlock()
				g.record.check("a viewer gets no media once its access is withdrawn", !isDenied || captureTime.Before(denialTime),
					"%s served %s/%d, captured %s after the withdrawal, to a viewer with a token: %t", edge.Name, g.ID, index, captureTime.Sub(denialTime), query != "")
			}
		}
		received.Body.Close()
	}
}
