package load

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	// lastProbeAge is just under the 5.5 s for which a listed URI must answer,
	// and expiredProbeAge just over the 6 s after which it must not.
	lastProbeAge    = 5400 * time.Millisecond
	expiredProbeAge = 6020 * time.Millisecond
	maxPartSize     = 16 << 20
	probeTimeout    = 4 * time.Second
)

// runProbes acts as a stock player would: it reads the playlist of any rendition
// at a site that has a viewer of the channel, and requests what it lists.
func (g *Generator) runProbes(ctx context.Context) {
	rate := g.Scenario.ProbesPerSecond / float64(g.Shard.Count)
	if len(g.Shard.Sites) > 0 {
		rate *= min(float64(len(g.Shard.Sites))/float64(len(g.siteNodes)), 1)
	}
	random, interval := g.Scenario.NewRandom(scenario.StreamProbes, g.Shard.Index), time.Duration(float64(time.Second)/rate)
	var probes sync.WaitGroup
	defer probes.Wait()
	for at := time.Second; g.sleepUntil(ctx, at); at += interval {
		if session := g.sessions.pickAny(); session != nil {
			p := &probe{Generator: g, channel: session.channel, node: int(session.node.Load()), random: rand.New(rand.NewPCG(random.Uint64(), 0))}
			p.track = media.TrackAudio + media.Track(random.IntN(2+len(p.channel.Group.LadderKbps)))
			probes.Go(func() { p.run(ctx) })
		}
	}
}

// probe checks one playlist.
type probe struct {
	*Generator
	channel *scenario.Channel
	node    int
	track   media.Track
	random  *rand.Rand
}

func (p *probe) run(ctx context.Context) {
	event, text, _ := p.fetch(ctx, p.node, "playlist.m3u8")
	if event.Status != http.StatusOK {
		return
	}
	parsed := p.readPlaylist(p.channel.Number, p.node, p.track, text)
	if parsed == nil {
		return
	}
	event.Flags, event.Capture = history.FlagPlaylist, parsed.oldestCapture.Sub(p.start)
	p.Recorder.Record(&event)

	newest, anyPart := parsed.parts[len(parsed.parts)-1], parsed.parts[p.random.IntN(len(parsed.parts))]
	var requests sync.WaitGroup
	defer requests.Wait()
	request := func(item listedItem, isPart bool, age time.Duration) {
		draw := p.random.Int()
		requests.Go(func() { p.requestItem(ctx, item, isPart, age, draw) })
	}
	request(listedItem{uri: parsed.initURI, capture: newest.capture}, false, 0)
	request(newest, true, 0)
	request(anyPart, true, time.Duration(p.random.Float64()*float64(lastProbeAge)))
	request(parsed.parts[0], true, lastProbeAge)
	request(anyPart, true, expiredProbeAge)
	if len(parsed.segments) > 0 {
		request(parsed.segments[0], false, []time.Duration{0, lastProbeAge, expiredProbeAge}[p.random.IntN(3)])
	}
}

// requestItem requests item at age, from any node of the site that listed it, or
// from another site if that one is lost.
func (p *probe) requestItem(ctx context.Context, item listedItem, isPart bool, age time.Duration, draw int) {
	capture := item.capture.Sub(p.start)
	if !p.sleepUntil(ctx, capture+age) {
		return
	}
	now := p.readClock()
	own := slices.IndexFunc(p.siteNodes, func(nodes []int) bool { return slices.Contains(nodes, p.node) })
	for offset := range p.siteNodes {
		nodes := slices.DeleteFunc(slices.Clone(p.siteNodes[(own+offset)%len(p.siteNodes)]), func(node int) bool {
			return p.Scenario.IsStopped(p.nodes[node].Node, now, now)
		})
		if len(nodes) == 0 {
			continue
		}
		event, body, header := p.fetch(ctx, nodes[draw%len(nodes)], item.uri)
		event.Capture, event.Index, event.Size = capture, item.number, len(body)
		fallback := header.Get("Livedge-Fallback")
		event.Flags = history.FlagFailover.If(offset > 0) | history.FlagFallback.If(fallback != "")
		if isPart && event.Status == http.StatusOK {
			event.Hash = xxhash.Sum64(body)
			event.Frames, event.Samples = describeResponse(body, p.channel, p.track, fallback, p.start)
		}
		if ctx.Err() == nil {
			p.Recorder.Record(&event)
		}
		return
	}
}

func (p *probe) fetch(ctx context.Context, node int, uri string) (history.Event, []byte, http.Header) {
	event := history.Event{Kind: history.KindProbe, Channel: p.channel.Number, Node: node, Track: p.track, Text: p.track.String() + "/" + uri}
	body, header, _ := p.get(ctx, &event, p.nodes[node].HTTPURL+"/live/"+p.channel.ID+"/"+event.Text, "", probeTimeout)
	return event, body, header
}

// get makes one request, and sets event's Requested, Time (when the header
// arrived) and Status, which is 0 after an error.
func (g *Generator) get(ctx context.Context, event *history.Event, url, token string, timeout time.Duration) ([]byte, http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	event.Requested = g.readClock()
	response, err := g.httpClient.Do(request)
	if event.Time = g.readClock(); err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxPartSize)+bytes.MinRead))
	if _, err = body.ReadFrom(response.Body); err == nil {
		event.Status = response.StatusCode
	}
	return body.Bytes(), response.Header, err
}
