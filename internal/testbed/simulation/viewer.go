package simulation

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/playback/failover"
)

// failoverDelay runs from the loss of an edge until its viewers have reached another.
const failoverDelay = 600 * time.Millisecond

// viewer is the position of one person. Its audience plays for it.
type viewer struct {
	// home is the edge at which each session starts.
	home     *edge
	audience *audience
	// position is the viewer's index in the viewers of its audience's edge.
	position int
}

// scheduleViewers schedules every session of the scenario.
func (w *world) scheduleViewers() {
	s, members := w.scenario, w.directory.Members()
	for cohortIndex := range s.Viewers {
		cohort := s.NewAudience(cohortIndex)
		for index := range cohort.ViewerCount() {
			person := cohort.NewViewer(index)
			siteNodes := members.InSite(cluster.RoleEdge, s.Topology.Sites[person.Site].Name)
			v := &viewer{home: w.nodeByName[siteNodes[w.random.IntN(len(siteNodes))].Name].edge}
			for _, session := range person.ListSessions() {
				source := w.hosts[session.Channel]
				w.scheduler.schedule(s.Warmup+session.Start, func() { v.join(source) })
				w.scheduler.schedule(s.Warmup+session.End, v.leave)
			}
		}
	}
}

// join follows redirects. A viewer that is refused waits for its next session.
func (v *viewer) join(source *host) {
	w, current := source.world, v.home.findRunningEdge()
	for redirectCount := 0; ; redirectCount++ {
		decision := current.controller.DecideJoin(w.scheduler.now, redirectCount)
		switch {
		case decision.Target != "":
			w.getSecond().RedirectCount++
			current = w.nodeByName[decision.Target].edge.findRunningEdge()
		case decision.Reason != "":
			w.getSecond().RefusalCount++
			return
		default:
			v.enter(current.findAudience(source, w.scheduler.now))
			return
		}
	}
}

func (v *viewer) enter(a *audience) {
	e := a.edge
	v.audience, v.position, e.viewers = a, len(e.viewers), append(e.viewers, v)
	if a.viewerCount++; a.viewerCount == 1 {
		a.selectRendition(e.node.scheduler.now, e.controller.MaxBitrate())
	}
	e.node.charge(joinCost)
}

func (v *viewer) leave() {
	if a := v.audience; a != nil {
		last := a.edge.viewers[len(a.edge.viewers)-1]
		a.edge.viewers[v.position], last.position = last, v.position
		a.edge.viewers, v.audience = a.edge.viewers[:len(a.edge.viewers)-1], nil
		a.viewerCount--
	}
}

// moveTo continues the session at target, which must deliver by joinTimeout after joinedAt.
func (v *viewer) moveTo(target *edge, joinedAt time.Duration) {
	source := v.audience.host
	v.leave()
	v.enter(target.findAudience(source, joinedAt))
}

// findRunningEdge returns e, or if it has stopped its first alternate that has not.
func (e *edge) findRunningEdge() *edge {
	if !e.node.isStopped {
		return e
	}
	return e.drawAlternate(failover.TargetAlternate)
}

// drawAlternate returns the first of a viewer's alternates for target that is running, or else e.
func (e *edge) drawAlternate(target failover.Target) *edge {
	w := e.node.world
	for _, alternate := range e.neighborhood.ListAlternates(w.random.IntN) {
		if other := w.nodeByName[alternate.Name]; !other.isStopped && (target != failover.TargetOtherSite || other.Site != e.node.Site) {
			return other.edge
		}
	}
	return e
}

// hedge lets the viewers whose audio is missing request it from an alternate. They
// move if e is silent, or if the alternate has the audio.
func (e *edge) hedge(now time.Duration, isIsolated bool) {
	targets := map[*audience]failover.Target{}
	for _, a := range e.audiences {
		if a == nil || a.viewerCount == 0 || a.entryAt == 0 {
			continue
		}
		reception := failover.Reception{Missing: max(now-a.entryAt, e.lag), Silence: e.lag, EdgeSilence: e.lag, LinkSilence: e.lag, IsIsolated: isIsolated}
		hedger := e.hedgers[a]
		if reception.Missing < failover.SilenceTimeout {
			if hedger != nil {
				hedger.ObserveAudio(now)
			}
			continue
		} else if hedger == nil {
			hedger = new(failover.NewHedger(e.node.world.random.Float64()))
			e.hedgers[a] = hedger
		}
		if target := hedger.SelectTarget(now, reception); target != failover.TargetNone {
			hedger.ObserveHedge(now)
			hedger.ObserveAnswer(now, false)
			targets[a] = target
		}
	}
	for position := len(e.viewers) - 1; position >= 0 && len(targets) > 0; position-- {
		v := e.viewers[position]
		if target, isHedging := targets[v.audience]; isHedging {
			other := e.drawAlternate(target)
			if hedged := other.findAudience(v.audience.host, now); target == failover.TargetAlternate || now-hedged.entryAt < failover.SilenceTimeout {
				v.moveTo(other, now)
			} else {
				hedged.usedAt = now
				other.node.charge(joinCost)
			}
		}
	}
}

// failOver moves the viewers of a stopped edge. They get no time to join.
func (e *edge) failOver() {
	for _, v := range slices.Clone(e.viewers) {
		silence := v.audience.silence
		if v.moveTo(e.findRunningEdge(), e.node.scheduler.now-joinTimeout); v.audience.viewerCount == 1 {
			v.audience.silence = silence
		}
	}
}
