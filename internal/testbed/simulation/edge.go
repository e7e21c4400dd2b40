package simulation

import (
	"time"

	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/distribution"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/failover"
)

// writeBatchCount is the number of groups in which a node writes a part to each of its viewers.
const writeBatchCount = 40

// edge serves viewers as counts, and lets admission decide where they are.
type edge struct {
	node         *node
	hub          *distribution.Hub
	controller   *admission.Controller
	neighborhood *admission.Neighborhood
	impairment   admission.ImpairmentDetector
	// hedgers has the state that the viewers of each audience with missing audio share.
	hedgers map[*audience]*failover.Hedger
	// audiences is indexed by channel number.
	audiences []*audience
	viewers   []*viewer
	// lag is the longest wait of a write in the previous admission.Interval, and nextLag that in this one.
	lag, nextLag time.Duration
	updatedAt    time.Duration
	usedAtUpdate time.Duration
}

func (n *node) startEdge() (err error) {
	e := &edge{node: n, audiences: make([]*audience, len(n.world.scenario.ListChannels())), hedgers: map[*audience]*failover.Hedger{}}
	e.neighborhood = admission.NewNeighborhood(n.world.directory.Members(), n.Node)
	n.edge, e.controller = e, admission.New(admission.Limits{Viewers: n.Capacity.Viewers, EgressBitsPerSecond: n.Capacity.EgressBitsPerSecond})
	e.controller.SetNeighbors(e.neighborhood.ListNeighbors())
	for batch := range time.Duration(writeBatchCount) {
		e.scheduleWrites(batch * partDuration / writeBatchCount)
	}
	n.repeat(n.world.drawPhase(admission.Interval), admission.Interval, func(time.Duration) { e.update() })
	e.hub, err = n.startHub(distribution.TierEdge, nil)
	return err
}

// scheduleWrites serves one batch of viewers at the time at, and again a part later. A
// batch that is late gets all of its parts in one write, so the lag is bounded.
func (e *edge) scheduleWrites(at time.Duration) {
	s := e.node.scheduler
	s.schedule(at, func() {
		e.node.submit(viewerPartCost*time.Duration(len(e.viewers))/writeBatchCount, func() {
			e.nextLag = max(e.nextLag, s.now-at)
			e.scheduleWrites(max(at+partDuration, s.now+resolution))
		})
	})
}

// update runs one admission.Interval of the node.
func (e *edge) update() {
	n, now := e.node, e.node.scheduler.now
	e.lag, e.nextLag = e.nextLag, 0
	sample := admission.Sample{
		Lag: e.lag, CPUUtilization: float64(n.used-e.usedAtUpdate) / float64(now-e.updatedAt) / getNominalCores(n.Node), ViewerCount: len(e.viewers),
		Starvation: n.starvation.GetLevel(), SiteDelay: n.siteDelay,
	}
	e.updatedAt, e.usedAtUpdate = now, n.used
	var shows admission.ShowCounts
	for number, a := range e.audiences {
		if a == nil {
			continue
		} else if a.viewerCount == 0 && now-a.usedAt > channelIdleTimeout {
			a.subscription.Close()
			e.audiences[number] = nil
			delete(e.hedgers, a)
			continue
		}
		a.selectRendition(now, e.controller.MaxBitrate())
		if n.Capacity.EgressBitsPerSecond > 0 {
			counts := make([]int, len(a.host.bitrates))
			counts[a.rendition] = a.viewerCount
			sample.Audiences = append(sample.Audiences, admission.Audience{Bitrates: a.host.bitrates, ViewerCounts: counts})
		}
		if shows.Total++; a.entryAt > 0 && !a.findTracks(delayBudget).Contains(media.TrackAudio) {
			shows.Late++
		} else if a.entryAt > 0 && a.subscription.Reachable() == 0 {
			shows.AudioOnly++
		}
	}
	condition := e.impairment.Update(now, shows)
	if !e.hub.IsUpstreamReachable() {
		condition = admission.Isolated
	}
	e.controller.SetCondition(condition)
	e.hedge(now, condition == admission.Isolated)
	e.controller.Update(now, sample)
	e.pollNeighbors(now)
	n.world.getSecond().ViewerCounts[n.Name] = len(e.viewers)
	for len(e.viewers) > 0 && e.controller.MoveCount() > 0 {
		target, found := e.controller.TakeMove()
		if !found {
			break
		}
		n.world.getSecond().MoveCount++
		e.viewers[n.world.random.IntN(len(e.viewers))].moveTo(n.world.nodeByName[target].edge, now)
	}
	n.requestFlush()
}

func (e *edge) pollNeighbors(now time.Duration) {
	request, names := e.controller.PlanPoll(now)
	for _, name := range names {
		if other := e.node.world.nodeByName[name]; other.isStopped {
			e.controller.SetUnreachable(now, name)
		} else {
			e.controller.SetOffer(now, name, other.edge.controller.MakeOffer(now, e.node.Name, request))
		}
	}
}

// findAudience subscribes to the channel of source if necessary, for a viewer that asked for it at joinedAt.
func (e *edge) findAudience(source *host, joinedAt time.Duration) *audience {
	a := e.audiences[source.Number]
	if a == nil {
		a = &audience{edge: e, host: source}
		e.audiences[source.Number], a.subscription = a, e.hub.Subscribe(source.ID, a)
		e.node.requestFlush()
	}
	if a.viewerCount == 0 {
		a.joinedAt = joinedAt
	}
	return a
}
