package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	// maxEvidenceAge is how long a report or a datagram shows that a node is running.
	maxEvidenceAge = 2 * planclient.ReportInterval
	// startupDuration is how long after its own start a controller allows for that of the other nodes.
	startupDuration = 10 * time.Second
)

// nodeMonitor adds the losses and returns of regional and edge nodes to the timeline, for
// each region whose first running controller this one is. That needs no report from the
// region. The last state of a node is the timeline's, so it outlasts a change of controller.
type nodeMonitor struct {
	*Service
	startedAt, checkedAt time.Time
	// nodes has the nodes that the last round monitored.
	nodes map[string]*nodeLiveness
	// wasHeard has the nodes that have given a sign of life.
	wasHeard map[string]bool
	// incarnations has the last known process of each other controller.
	incarnations map[string]uint64
	isIsolated   bool
}

func (s *Service) monitorNodes(ctx context.Context) {
	m := &nodeMonitor{Service: s, startedAt: time.Now(), wasHeard: map[string]bool{}, incarnations: map[string]uint64{}}
	periodic.Run(ctx, placement.RoundInterval, m.checkNodes)
}

func (m *nodeMonitor) checkNodes() {
	previous := m.nodes
	// While this process was paused, it could hear no node.
	if time.Since(m.checkedAt) > nodeTimeout {
		previous = nil
	}
	m.checkedAt, m.nodes = time.Now(), map[string]*nodeLiveness{}
	members, latestEvents, reportTimes := m.env.Directory.Members(), m.timeline.findLatestNodeEvents(), m.listReportTimes()
	isRunning := m.checkControllers(members)
	for _, region := range members.Regions() {
		controllers := planclient.ListControllers(members, region)
		if index := slices.IndexFunc(controllers, func(name string) bool { return isRunning[name] }); index < 0 || controllers[index] != m.env.Self.Name {
			continue
		}
		events, now := map[eventKey]Event{}, m.env.Transport.Now()
		for _, node := range slices.Concat(members.InRegion(cluster.RoleRegional, region), members.InRegion(cluster.RoleEdge, region)) {
			latest := latestEvents[node.Name]
			isLost := latest.Kind == eventNodesLost
			heardAt, isHeard := m.findEvidence(node.Name, reportTimes[node.Name], isLost)
			m.nodes[node.Name], m.wasHeard[node.Name] = cmp.Or(previous[node.Name], &nodeLiveness{heardAt: m.checkedAt}), m.wasHeard[node.Name] || isHeard
			kind := m.nodes[node.Name].observe(m.checkedAt, heardAt, isHeard)
			mayBeStarting := !m.wasHeard[node.Name] && time.Since(m.startedAt) < startupDuration
			if kind == "" || (kind == eventNodesLost) == isLost || mayBeStarting {
				continue
			}
			key := eventKey{kind: kind, site: node.Site}
			events[key] = Event{Kind: kind, Site: node.Site, Nodes: append(events[key].Nodes, node.Name)}
			// An event must follow the one that it reverses, also after a step of cluster time.
			if !now.After(latest.Time) {
				now = latest.Time.Add(time.Millisecond)
			}
		}
		if m.isIsolated {
			m.timeline.addProvisional(now, region, slices.Collect(maps.Values(events)))
		} else {
			m.timeline.add(now, region, slices.Collect(maps.Values(events)))
		}
	}
}

// checkControllers returns the controllers that are not silent, and ends an isolation once another one answers.
func (m *nodeMonitor) checkControllers(members *cluster.Members) map[string]bool {
	isRunning, hasContact, hasSurvivor := map[string]bool{m.env.Self.Name: true}, false, false
	for _, node := range members.WithRole(cluster.RoleController) {
		if node.Name == m.env.Self.Name {
			continue
		}
		status := m.env.Transport.Peer(node.Name)
		if isRunning[node.Name] = !status.Silent; status.Alive {
			hasContact, hasSurvivor = true, hasSurvivor || status.Incarnation == m.incarnations[node.Name]
			m.incarnations[node.Name] = status.Incarnation
		}
	}
	// A controller that ran throughout shows that this one was cut off, and has the true events.
	if m.isIsolated && hasContact {
		m.timeline.resolveProvisional(!hasSurvivor)
		// Other links return a little later, so this round judges no node, and each gets a new timeout.
		clear(isRunning)
	}
	m.isIsolated = !hasContact
	return isRunning
}

// findEvidence returns the last sign of life of the node called name, which may be zero, and whether it still runs.
// A node that receives nothing also sends reports, so they do not show the return of one that is lost.
func (m *nodeMonitor) findEvidence(name string, reportedAt time.Time, isLost bool) (heardAt time.Time, isRunning bool) {
	if !isLost && time.Since(reportedAt) <= maxEvidenceAge {
		return reportedAt, true
	}
	status := m.env.Transport.Peer(name)
	if !status.Alive {
		return time.Time{}, false
	}
	heardAt = time.Now().Add(status.LastHeard.Sub(m.env.Transport.Now()))
	return heardAt, time.Since(heardAt) <= maxEvidenceAge
}

// nodeLiveness is what a monitor has seen of a node.
type nodeLiveness struct {
	// heardAt is the last sign of life, or else the time since which the node is monitored.
	heardAt time.Time
	// runningSince is the start of the current run of signs of life, or zero.
	runningSince time.Time
}

// observe takes a result of findEvidence. It returns eventNodesLost or eventNodesReturned once that state
// has lasted for nodeTimeout, which exceeds the time in which a link detects a peer that hears nothing.
func (l *nodeLiveness) observe(now, heardAt time.Time, isRunning bool) string {
	if !isRunning {
		if l.runningSince = (time.Time{}); now.Sub(l.heardAt) > nodeTimeout {
			return eventNodesLost
		}
		return ""
	}
	if l.heardAt = heardAt; l.runningSince.IsZero() {
		l.runningSince = now
	}
	if now.Sub(l.runningSince) > nodeTimeout {
		return eventNodesReturned
	}
	return ""
}

// listReportTimes returns the time of the last report of each node that reports to this controller.
func (s *Service) listReportTimes() map[string]time.Time {
	times := map[string]time.Time{}
	for _, active := range s.listRegions() {
		active.mutex.Lock()
		for name, node := range active.followers {
			times[name] = node.reportedAt
		}
		active.mutex.Unlock()
	}
	return times
}
