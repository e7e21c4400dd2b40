package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/periodic"
	"github.com/sobel-market/livedge/internal/placement"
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
	// heardAt has the last sign of life of each monitored node, or else the time since which it is monitored.
	heardAt map[string]time.Time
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
	previous := m.heardAt
	// While this process was paused, it could hear no node.
	if time.Since(m.checkedAt) > nodeTimeout {
		previous = nil
	}
	m.checkedAt, m.heardAt = time.Now(), map[string]time.Time{}
	members, latestEvents, reportTimes := m.env.Directory.Members(), m.timeline.findLatestNodeEvents(), m.listReportTimes()
	isRunning := m.checkControllers(members)
	for _, region := range members.Regions() {
		controllers := planclient.ListControllers(members, region)
		if index := slices.IndexFunc(controllers, func(name string) bool { return isRunning[name] }); index < 0 || controllers[index] != m.env.Self.Name {
			continue
		}
		events, now := map[eventKey]Event{}, m.env.Transport.Now()
		for _, node := range slices.Concat(members.InRegion(cluster.RoleRegional, region), members.InRegion(cluster.RoleEdge, region)) {
			kind, latest := m.checkNode(node.Name, reportTimes[node.Name], previous[node.Name]), latestEvents[node.Name]
			if kind == "" || (kind == eventNodesLost) == (latest.Kind == eventNodesLost) {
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

// checkNode returns eventNodesReturned if the node called name runs, eventNodesLost if it has been silent
// for nodeTimeout, and otherwise "". reportedAt and previous, its last value of heardAt, may be zero.
func (m *nodeMonitor) checkNode(name string, reportedAt, previous time.Time) string {
	heardAt, isSilent := reportedAt, false
	if time.Since(reportedAt) > maxEvidenceAge {
		status := m.env.Transport.Peer(name)
		if isSilent = status.Silent; !status.LastHeard.IsZero() {
			heardAt = time.Now().Add(status.LastHeard.Sub(m.env.Transport.Now()))
		}
	}
	if !isSilent && time.Since(heardAt) <= maxEvidenceAge {
		m.heardAt[name], m.wasHeard[name] = heardAt, true
		return eventNodesReturned
	}
	if m.heardAt[name] = previous; previous.IsZero() {
		m.heardAt[name] = time.Now()
	}
	if isSilent && time.Since(m.heardAt[name]) > nodeTimeout && (m.wasHeard[name] || time.Since(m.startedAt) > startupDuration) {
		return eventNodesLost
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
