package simulation

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/admission"
	"github.com/sobel-market/livedge/internal/cluster"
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

// findRunningEdge returns e, or if it has stopped a random one of its nearest running neighbors.
func (e *edge) findRunningEdge() *edge {
	w := e.node.world
	if !e.node.isStopped {
		return e
	}
	running := slices.DeleteFunc(slices.Clone(e.neighbors), func(neighbor admission.Neighbor) bool { return w.nodeByName[neighbor.Name].isStopped })
	distance := running[0].Distance
	nearest := slices.DeleteFunc(running, func(neighbor admission.Neighbor) bool { return neighbor.Distance > distance })
	return w.nodeByName[nearest[w.random.IntN(len(nearest))].Name].edge
}

// failOver moves the viewers of a stopped edge. They get no time to join.
func (e *edge) failOver() {
	for len(e.viewers) > 0 {
		v := e.viewers[0]
		silence := v.audience.silence
		if v.moveTo(e.findRunningEdge(), e.node.scheduler.now-joinTimeout); v.audience.viewerCount == 1 {
			v.audience.silence = silence
		}
	}
}
