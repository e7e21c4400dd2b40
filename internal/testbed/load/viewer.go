package load

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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
	node int
	// bandwidth is the estimate at the end of the latest session.
	bandwidth atomic.Int64
}

// sessionPlan has all that a generator needs to run a session.
type sessionPlan struct {
	scenario.Session
	ID                uint64
	CohortIndex, Site int
	// Nodes are the edge nodes that the viewer tries, in order.
	Nodes            []int
	Bandwidth        []scenario.BandwidthStep
	InitialBandwidth int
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
		nodes := g.listFirstNodes(&v)
		v.node = nodes[v.Random.IntN(len(nodes))]
		if !g.Shard.contains(index, g.nodes[v.node].Site, g.nodes[v.node].Name) {
			continue
		}
		if !g.sleepUntil(ctx, v.Arrival-g.getLeadTime()) {
			return
		}
		g.viewerCount.Add(1)
		viewers.Go(func() { g.runViewer(ctx, &v) })
	}
}

// getLeadTime returns how long before its start a session is planned.
func (g *Generator) getLeadTime() time.Duration {
	if g.Shard.HandoverPort != 0 {
		return handoverLeadTime
	}
	return 0
}

func (g *Generator) runViewer(ctx context.Context, v *viewer) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for _, session := range v.ListSessions() {
		if !g.sleepUntil(ctx, session.Start-g.getLeadTime()) {
			return
		}
		plan := &sessionPlan{
			Session: session, ID: v.id, CohortIndex: v.cohortIndex, Site: v.Site, InitialBandwidth: int(v.bandwidth.Load()),
			Bandwidth: v.cohort.Network.DrawBandwidth(v.Random, session.Start, session.End, session.Events),
			Nodes:     g.listEdgeNodes(v, g.findFirstNode(ctx, v, g.channels[session.Channel].ID)),
		}
		if v.id++; g.Shard.HandoverPort == 0 {
			v.bandwidth.Store(int64(g.runSession(ctx, plan)))
		} else {
			sessions.Go(func() { v.bandwidth.Store(int64(g.dispatchSession(ctx, plan))) })
		}
	}
}

// listEdgeNodes returns what /edges would give the viewer: the node first, then one in each of
// two other sites, the region's first. Sessions differ in those, so a lost site's joins spread.
func (g *Generator) listEdgeNodes(v *viewer, first int) []int {
	sites, nodes := g.Scenario.Topology.Sites, []int{first}
	for _, isSameRegion := range []bool{true, false} {
		var others []int
		for site := range sites {
			if site != v.Site && sites[site].Region == sites[v.Site].Region == isSameRegion && !v.cohort.SingleSite {
				others = append(others, site)
			}
		}
		rotation := int(v.id/sessionsPerViewer + v.id%sessionsPerViewer)
		for offset := range min(len(others), 3-len(nodes)) {
			siteNodes := g.siteNodes[others[(rotation+offset)%len(others)]]
			nodes = append(nodes, siteNodes[v.Random.IntN(len(siteNodes))])
		}
	}
	return nodes
}

// runSession waits for the start of plan, and returns the viewer's estimate of its bandwidth at the end.
func (g *Generator) runSession(ctx context.Context, plan *sessionPlan) (bandwidth int) {
	if !g.sleepUntil(ctx, plan.Start) {
		return 0
	}
	session, cohort := plan.Session, &g.Scenario.Viewers[plan.CohortIndex]
	described := &history.Session{Cohort: plan.CohortIndex, Site: plan.Site, Popularity: session.Popularity, Planned: session.Start, Bandwidth: plan.Bandwidth}
	for _, event := range session.Events {
		if event.Action == scenario.ViewerReconnect {
			described.Reconnects = append(described.Reconnects, event.At)
		}
	}
	dial, stopLastMile := g.newViewerDialer(plan)
	defer stopLastMile()
	edgeURLs := make([]string, len(plan.Nodes))
	for index, node := range plan.Nodes {
		if edgeURLs[index] = g.nodes[node].HTTPURL; cohort.TLS {
			edgeURLs[index] = g.nodes[node].HTTPSURL
		}
	}
	trace := g.newSessionTrace(plan)
	options := client.ViewerOptions{
		EdgeURLs: edgeURLs, Channel: trace.channel.ID, Protocol: protocols[cohort.Protocol], Dial: dial,
		TLSConfig: g.tlsConfig, AcceptSteering: cohort.AcceptSteering, Trace: trace.getCallbacks(), InitialBandwidth: plan.InitialBandwidth,
		MaxBitrate: int(1000 * cohort.MaxKbps), MinDelay: cohort.MinDelay, DisableAudioClock: slices.Contains(g.Scenario.DisabledSafeguards, AudioClockSafeguard),
	}
	if cohort.WholeParts {
		options.Trace.OnChunk = nil
	}
	viewing, cancel := context.WithDeadline(ctx, g.start.Add(session.End))
	defer cancel()
	trace.emit(history.Event{Kind: history.KindJoin, Time: trace.joined, Session: described})
	g.sessions.add(trace)
	leave := history.Event{Kind: history.KindLeave, Time: max(session.End, trace.joined)}
	for {
		joinTime := g.readClock()
		if err := g.watchShow(viewing, &options, described.Reconnects); err != nil {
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
	return options.InitialBandwidth
}

// watchShow plays until ctx is done or the show ends. It closes the viewer's connections at the times in
// reconnects, and leaves its estimate of the bandwidth in options.
func (g *Generator) watchShow(ctx context.Context, options *client.ViewerOptions, reconnects []time.Duration) error {
	player, err := client.NewViewer(*options)
	if err != nil {
		g.invalidate("create a viewer: %v", err)
		return err
	}
	for _, at := range reconnects {
		defer time.AfterFunc(at-g.readClock(), player.Reconnect).Stop()
	}
	err = player.Run(ctx)
	options.InitialBandwidth = player.Status().Bandwidth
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
