package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// AudioClockSafeguard is the name under which a scenario disables the viewers'
// audio clock, to show video that rejoins out of sync.
const AudioClockSafeguard = "audio_clock"

// minRejoinInterval separates the joins of one session, which continues after the end of a show.
const minRejoinInterval = time.Second

var protocols = map[scenario.Protocol]client.Protocol{
	scenario.ProtocolPush: client.ProtocolPush, scenario.ProtocolPushSingle: client.ProtocolPushSingle, scenario.ProtocolHLS: client.ProtocolHLS,
}

// viewer is what one person keeps from one session to the next.
type viewer struct {
	*scenario.Viewer
	// id is the history's identifier of the next session.
	id          uint64
	cohortIndex int
	cohort      *scenario.Cohort
	// node is the edge node that the viewer asks where to join.
	node      int
	bandwidth int
}

// A session's identifier reads, in decimal, as its cohort (from 1), its viewer and its number.
const (
	sessionsPerViewer = 1000
	viewersPerCohort  = 100_000_000
)

func (g *Generator) runCohort(ctx context.Context, cohortIndex int) {
	audience := g.Scenario.NewAudience(cohortIndex)
	var viewers sync.WaitGroup
	defer viewers.Wait()
	for index := range audience.ViewerCount() {
		if index%g.Shard.Count != g.Shard.Index {
			continue
		}
		v := viewer{Viewer: audience.NewViewer(index), cohortIndex: cohortIndex, cohort: &g.Scenario.Viewers[cohortIndex]}
		v.id = uint64((cohortIndex+1)*viewersPerCohort+index) * sessionsPerViewer
		home := g.siteNodes[v.Site][v.Random.IntN(len(g.siteNodes[v.Site]))]
		isInShard := func(node int) bool { return g.Shard.contains(index, g.nodes[node].Site, g.nodes[node].Name) }
		if !isInShard(home) && g.owners[v.Site] == nil {
			continue
		}
		if !g.sleepUntil(ctx, v.Arrival) {
			return
		}
		if isInShard(home) {
			g.viewerCount.Add(1)
		}
		viewers.Go(func() {
			for _, session := range v.ListSessions() {
				if v.node = g.owners.selectNode(v.Site, home, session); isInShard(v.node) && g.sleepUntil(ctx, session.Start) {
					g.runSession(ctx, &v, session)
				}
				v.id++
			}
		})
	}
}

// listEdgeURLs returns what a directory would give the viewer: the node first, then
// one in each of two other sites, the region's first.
func (g *Generator) listEdgeURLs(v *viewer, first int) []string {
	sites, nodes := g.Scenario.Topology.Sites, []int{first}
	for _, isSameRegion := range []bool{true, false} {
		for offset := 1; offset < len(sites) && len(nodes) < 3 && !v.cohort.SingleSite; offset++ {
			if site := (v.Site + offset) % len(sites); sites[site].Region == sites[v.Site].Region == isSameRegion {
				nodes = append(nodes, g.siteNodes[site][v.Random.IntN(len(g.siteNodes[site]))])
			}
		}
	}
	urls := make([]string, len(nodes))
	for index, node := range nodes {
		if urls[index] = g.nodes[node].HTTPURL; v.cohort.TLS {
			urls[index] = g.nodes[node].HTTPSURL
		}
	}
	return urls
}

func (g *Generator) runSession(ctx context.Context, v *viewer, session scenario.Session) {
	described := &history.Session{
		Cohort: v.cohortIndex, Site: v.Site, Popularity: session.Popularity, Planned: session.Start,
		Bandwidth: v.cohort.Network.DrawBandwidth(v.Random, session.Start, session.End, session.Events),
	}
	for _, event := range session.Events {
		if event.Action == scenario.ViewerReconnect {
			described.Reconnects = append(described.Reconnects, event.At)
		}
	}
	dial, stopLastMile := g.newViewerDialer(v, session, described.Bandwidth)
	defer stopLastMile()
	edgeURLs := g.listEdgeURLs(v, g.findFirstNode(ctx, v, g.channels[session.Channel].ID))
	trace := g.newSessionTrace(v, session.Channel)
	options := client.ViewerOptions{
		EdgeURLs: edgeURLs, Channel: trace.channel.ID, Protocol: protocols[v.cohort.Protocol], Dial: dial,
		TLSConfig: g.tlsConfig, AcceptSteering: v.cohort.AcceptSteering, Trace: trace.getCallbacks(),
		MaxBitrate: int(1000 * v.cohort.MaxKbps), MinDelay: v.cohort.MinDelay, DisableAudioClock: slices.Contains(g.Scenario.DisabledSafeguards, AudioClockSafeguard),
	}
	if v.cohort.WholeParts {
		options.Trace.OnChunk = nil
	}
	viewing, cancel := context.WithDeadline(ctx, g.start.Add(session.End))
	defer cancel()
	trace.emit(history.Event{Kind: history.KindJoin, Time: trace.joined, Session: described})
	g.sessions.add(trace)
	leave := history.Event{Kind: history.KindLeave, Time: max(session.End, trace.joined)}
	for {
		joinTime := g.readClock()
		if err := g.watchShow(viewing, v, options, described.Reconnects); err != nil {
			leave.Text = err.Error()
			break
		}
		if viewing.Err() != nil {
			break
		}
		trace.emit(history.Event{Kind: history.KindShowEnd, Time: g.readClock(), Node: int(trace.node.Load())})
		if !g.sleepUntil(viewing, joinTime+minRejoinInterval) {
			break
		}
	}
	g.sessions.remove(trace)
	if ctx.Err() != nil {
		leave.Time = g.readClock()
	}
	trace.emit(leave)
}

// watchShow plays until ctx is done or the show ends. It closes the viewer's connections at the times in reconnects.
func (g *Generator) watchShow(ctx context.Context, v *viewer, options client.ViewerOptions, reconnects []time.Duration) error {
	options.InitialBandwidth = v.bandwidth
	player, err := client.NewViewer(options)
	if err != nil {
		g.invalidate("create a viewer: %v", err)
		return err
	}
	for _, at := range reconnects {
		defer time.AfterFunc(at-g.readClock(), player.Reconnect).Stop()
	}
	err = player.Run(ctx)
	v.bandwidth = player.Status().Bandwidth
	return err
}

// activeSessions is the set from which probes draw.
type activeSessions struct {
	mutex  sync.Mutex
	traces map[*sessionTrace]struct{}
}

func (a *activeSessions) add(trace *sessionTrace) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.traces[trace] = struct{}{}
}

func (a *activeSessions) remove(trace *sessionTrace) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.traces, trace)
}

func (a *activeSessions) count() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.traces)
}

// pickAny returns a session by the map's random order, or nil.
func (a *activeSessions) pickAny() *sessionTrace {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for trace := range a.traces {
		return trace
	}
	return nil
}
