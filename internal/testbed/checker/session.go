package checker

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// The lanes of a session: audio, and whichever video rendition is in use.
const (
	laneAudio = iota
	laneVideo
	laneCount
)

func getLane(track media.Track) int {
	if track <= media.TrackAudio {
		return laneAudio
	}
	return laneVideo
}

// session checks the events of one viewer's session.
type session struct {
	checker *Checker
	channel *scenario.Channel
	cohort  *scenario.Cohort
	joined  time.Duration
	path    path
	// bestSelectable is the best rendition that the cohort's max_kbps allows.
	bestSelectable int
	// sites are those whose faults path includes.
	sites []int
	// transit bounds the time from a response's start to its arrival, unless
	// the last mile can queue or lose packets.
	transit      time.Duration
	isLastMileOK bool
	// impaired is when the scenario disturbs the viewer's own connections.
	impaired intervals

	key    CellKey
	window interval
	tally  *lockedTally
	// pending has the counts that are not in a tally yet.
	pending    [counterCount]int64
	checkCount [promiseCount]int64

	// node is the edge that sent the latest listing or part.
	node      int
	listings  [laneCount]listing
	hasJoined bool
	admission admission
	// isDegraded is the latest signal, which node sent.
	isDegraded bool
	// staleAt is when the newest listed media becomes too old to serve, or 0.
	staleAt time.Duration
	// lastActivity is the time of the latest event other than playout.
	lastActivity time.Duration

	sequence sequence
	frames   frameSequence
	playout  playout
	recent   history.Recent
}

// listing is the newest part that the viewer has seen listed.
type listing struct {
	isSet       bool
	track       media.Track
	node        int
	first, last uint64
	lastCapture time.Duration
}

func (s *session) record(event *history.Event) {
	s.recent.Add(event)
	if event.Kind != history.KindJoin && event.Kind != history.KindPlayed {
		s.checkDegradedSignal(event)
	}
	if event.Kind != history.KindPlayed && event.Kind != history.KindLeave {
		s.lastActivity = event.Time
	}
	switch event.Kind {
	case history.KindJoin:
		s.join(event)
	case history.KindResponse:
		s.checkResponse(event)
	case history.KindListing:
		s.checkListing(event)
	case history.KindState:
		s.setDegraded(event)
	case history.KindPart:
		s.checkPart(event)
	case history.KindChunk:
		s.checkChunk(event)
	case history.KindPartEnd:
		s.checkPartEnd(event)
	case history.KindGap:
		s.checkGap(event)
	case history.KindPlayed:
		s.addPlayed(event)
	case history.KindShowEnd:
		s.checkShowEnd(event)
	case history.KindLeave:
		s.leave(event)
	}
}

func (s *session) join(event *history.Event) {
	c, described := s.checker, event.Session
	s.channel, s.cohort = &c.channels[event.Channel], &c.scenario.Viewers[described.Cohort]
	c.recentEvents.Store(event.Viewer, &s.recent)
	s.joined, s.node, s.sites = event.Time, history.UnknownNode, []int{described.Site}
	s.path = *c.getPath(described.Site, *s.channel, s.cohort.SingleSite)
	s.key = CellKey{
		Region: c.scenario.Topology.Sites[described.Site].Region, Cohort: s.cohort.Name,
		Group: s.channel.Group.Name, Popularity: described.Popularity,
	}
	s.key.IsSameRegion = s.key.Region == s.channel.Region
	if slices.ContainsFunc(c.scenario.Thresholds, func(threshold scenario.Threshold) bool { return threshold.HostRegion != "" }) {
		s.key.HostRegion = s.channel.Region
	}
	if s.cohort.MaxKbps > 0 {
		s.bestSelectable = findOwnLimit(s.cohort.MaxKbps, s.channel.Group)
	}
	network := s.cohort.Network
	s.transit, s.isLastMileOK = network.RoundTrip/2+network.Jitter, network.Loss == 0
	for index, step := range described.Bandwidth {
		during := interval{step.At, scenario.Never}
		if index+1 < len(described.Bandwidth) {
			during.to = described.Bandwidth[index+1].At
		}
		if !math.IsInf(step.Kbps, 1) {
			s.path.addLimit(during, findOwnLimit(step.Kbps, s.channel.Group))
			s.impaired = s.impaired.with(interval{during.from, during.to + recoveryTime})
		}
	}
	for _, at := range described.Reconnects {
		s.impaired = s.impaired.with(interval{at, at + recoveryTime})
	}
	s.playout.start(s.joined)
	s.pending[countSessions]++
	s.update(s.joined, nil)
	series := s.getSeries(s.joined)
	series.Lock()
	series.Counts[countSessions]++
	series.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.result.JoinLag.Add(toMilliseconds(event.Time - described.Planned))
}

func (s *session) leave(event *history.Event) {
	event.Node = s.node
	if event.Text != "" {
		s.checker.report(RuleAdmission, event, "the session was rejected: %s", event.Text)
	}
	s.admission.endRefusal(event.Time)
	s.resolveHoles(event, event.Time)
	s.finishPlayout(event)
	s.checkHang(event)
	s.checker.recentEvents.Delete(event.Viewer)
	for promise, count := range s.checkCount {
		s.checker.checkCount[promise].Add(count)
	}
}

// update adds the pending counts to the tally that contains at, and lets change
// add more. change may be nil.
func (s *session) update(at time.Duration, change func(*Tally)) {
	if s.tally == nil || at < s.window.from || at >= s.window.to {
		s.window = s.checker.findWindow(at)
		s.key.From = s.window.from
		s.tally = s.checker.getTally(s.key)
	}
	s.tally.Lock()
	defer s.tally.Unlock()
	for index, count := range s.pending {
		s.tally.Counts[index] += count
	}
	clear(s.pending[:])
	if change != nil {
		change(&s.tally.Tally)
	}
}

func (s *session) measure(at time.Duration, which measure, value int64) {
	s.update(at, func(tally *Tally) { tally.Histograms[which].Add(value) })
}

func (s *session) getSeries(at time.Duration) *lockedTally {
	return s.checker.getTally(CellKey{Region: s.key.Region, From: max(at, 0).Truncate(time.Second)})
}

// useNode adds the faults of a site that the viewer has moved to.
func (s *session) useNode(node int) {
	if node == s.node || node == history.UnknownNode {
		return
	}
	s.node = node
	if site := s.checker.siteOfNode[node]; !slices.Contains(s.sites, site) {
		s.sites = append(s.sites, site)
		s.path.unhealthy = s.path.unhealthy.with(s.checker.getPath(site, *s.channel, s.cohort.SingleSite).unhealthy...)
	}
}

// isLastMileClean reports whether nothing between from and to can delay a
// response beyond the last mile's own delay.
func (s *session) isLastMileClean(from, to time.Duration) bool {
	return s.isLastMileOK && !s.impaired.overlaps(from, to)
}

// findResponseStart returns the latest time that is certainly not after the
// edge started the response that event arrived in.
func (s *session) findResponseStart(event *history.Event) time.Duration {
	if from := event.Time - maxContentAge; s.isLastMileClean(from, event.Time) && !s.checker.isNodeDown(event.Node, from, event.Time) {
		return max(event.Requested, event.Time-s.transit)
	}
	return event.Requested
}

func (s *session) checkListing(event *history.Event) {
	s.checkCount[promiseManifest]++
	s.useNode(event.Node)
	s.hasJoined = true
	newest := &s.listings[getLane(event.Track)]
	if newest.isSet && event.LastIndex < newest.last {
		s.checker.report(RuleForward, event, "the newest listed part went back from %s/%d at %s to %s/%d",
			newest.track, newest.last, s.checker.getNodeName(newest.node), event.Track, event.LastIndex)
	} else {
		*newest = listing{true, event.Track, event.Node, event.Index, event.LastIndex, event.LastCapture}
	}
	if age := s.findResponseStart(event) - event.Capture; age >= maxListedAge {
		s.checker.report(RuleListedAge, event, "part %s/%d is listed at age %s", event.Track, event.Index, round(age))
	}
	if event.Track == media.TrackIndex {
		s.checker.checkEntry(event)
	}
	s.staleAt = max(s.staleAt, event.LastCapture+maxContentAge)
}

func (s *session) setDegraded(event *history.Event) {
	defer s.update(event.Time, nil)
	isDegraded := event.Flags.Has(history.FlagDegraded)
	if isDegraded && !s.isDegraded {
		s.pending[countDegradedSignals]++
	}
	if s.isDegraded = isDegraded; isDegraded {
		s.staleAt = 0
	}
}

// checkDegradedSignal requires a signal before the newest media that a reachable
// edge has listed is too old to serve.
func (s *session) checkDegradedSignal(event *history.Event) {
	staleAt := s.staleAt
	if staleAt == 0 || event.Time <= staleAt {
		return
	}
	s.staleAt = 0
	from := staleAt - maxContentAge
	if !s.isDegraded && s.isLastMileClean(from, staleAt) && !s.checker.isNodeDown(s.node, from, staleAt) {
		s.checker.report(RuleDegradedSignal, s.locate(event, staleAt), "no newer media and no degraded signal came within %s of the capture of the newest listed part", maxContentAge)
	}
}

// locate returns an event for a violation at a time, at the viewer's current node.
func (s *session) locate(event *history.Event, at time.Duration) *history.Event {
	return &history.Event{Viewer: event.Viewer, Channel: event.Channel, Node: s.node, Time: at}
}

func (s *session) checkResponse(event *history.Event) {
	if event.Flags.Has(history.FlagDegraded) {
		s.setDegraded(event)
	}
	if !s.hasJoined && event.Status == http.StatusOK {
		s.useNode(event.Node)
	}
	if s.checkAdmission(event) {
		return
	}
	if event.Text != "part" || event.Status == http.StatusOK || event.Status == 0 || event.Flags.Has(history.FlagHinted) {
		return
	}
	listed := s.listings[getLane(event.Track)]
	if listed.track != event.Track || listed.node != event.Node || event.Index < listed.first || event.Index > listed.last {
		return
	}
	// No part is longer than MaxPartDuration, so this age is an upper bound.
	age := event.Time - listed.lastCapture + time.Duration(listed.last-event.Index)*media.MaxPartDuration
	if age < maxFetchableAge && !s.checker.isNodeDown(event.Node, event.Requested, event.Time) {
		s.checker.report(RuleFetchable, event, "listed part %s/%d answers status %d at age %s", event.Track, event.Index, event.Status, round(age))
	}
}
