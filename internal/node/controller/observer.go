package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// maxTakeoverAge covers the time in which an origin's reports reach another controller.
const maxTakeoverAge = 8 * time.Second

// departureRoundCount covers the time in which viewers leave a site after a fault.
const departureRoundCount = 10

// observer turns the changes between the rounds of one region into events.
type observer struct {
	roundCount int
	shows      map[string]map[string]show
	// steppedDown has the rung of each channel that has lost its video, by site.
	steppedDown map[string]map[string]string
	sites       map[string]*siteHistory
	// events are those of the current round.
	events map[eventKey]*Event
}

// siteHistory is what the timeline has said about a site.
type siteHistory struct {
	isDegraded bool
	// viewerCounts are those of the last rounds, newest last.
	viewerCounts []int
}

// eventKey has what the subjects of one Event have in common.
type eventKey struct {
	kind, site, node, reason string
	to                       plan.Assignment
}

func newObserver() *observer {
	return &observer{steppedDown: map[string]map[string]string{}, sites: map[string]*siteHistory{}, events: map[eventKey]*Event{}}
}

func (o *observer) ensureEvent(key eventKey) *Event {
	if o.events[key] == nil {
		o.events[key] = &Event{Kind: key.kind, Site: key.site, Reason: key.reason}
		if key.node != "" {
			o.events[key].Nodes = []string{key.node}
		}
		if key.kind == eventMove {
			o.events[key].To = &key.to
		}
	}
	return o.events[key]
}

func (o *observer) addChannel(key eventKey, channel string) {
	event := o.ensureEvent(key)
	event.Channels = append(event.Channels, channel)
}

// observeRound returns the events of the round that r has just run. It requires r.mutex.
func (o *observer) observeRound(r *region, status placement.RegionStatus) (events []Event) {
	if o.roundCount++; o.roundCount == 1 {
		o.ensureEvent(eventKey{kind: eventController, node: r.env.Self.Name})
	}
	o.observeShows(r.listShows())
	for _, site := range status.Sites {
		o.observeSite(site)
		o.observeRungs(site, r.planner)
	}
	for _, move := range r.lastRound.Moves {
		o.addChannel(eventKey{kind: eventMove, site: move.Site, reason: string(move.Reason), to: move.To}, move.Channel)
	}
	for event := range maps.Values(o.events) {
		slices.Sort(event.Channels)
		events = append(events, *event)
	}
	clear(o.events)
	return events
}

func (o *observer) observeShows(shows map[string]map[string]show) {
	for node, nodeShows := range shows {
		for channel, current := range nodeShows {
			previous := o.shows[node][channel]
			if current.TakeoverAge > 0 && current.TakeoverAge < maxTakeoverAge && (previous.TakeoverAge == 0 || current.TakeoverAge < previous.TakeoverAge) {
				o.addChannel(eventKey{kind: eventOrigin, node: node}, channel)
			}
		}
	}
	o.shows = shows
}

// observeSite records when site becomes degraded or healthy, and when a degraded site loses
// at least half of its viewers. A site that was never healthy is starting, or has its event from another controller.
func (o *observer) observeSite(site placement.SiteStatus) {
	history := o.sites[site.Name]
	if history == nil {
		if site.State != placement.StateHealthy {
			return
		}
		history = &siteHistory{}
		o.sites[site.Name] = history
	}
	switch isDegraded := site.State == placement.StateDegraded; {
	case isDegraded && !history.isDegraded:
		history.isDegraded = true
		o.ensureEvent(eventKey{kind: eventSiteDegraded, site: site.Name}).Problems = site.Problems
	case site.State == placement.StateHealthy && history.isDegraded:
		history.isDegraded = false
		o.ensureEvent(eventKey{kind: eventSiteHealthy, site: site.Name})
	}
	count := site.CountViewers()
	history.viewerCounts = appendBounded(history.viewerCounts, departureRoundCount, count)
	if peak := slices.Max(history.viewerCounts); site.State == placement.StateDegraded && peak > 0 && 2*count <= peak {
		o.ensureEvent(eventKey{kind: eventViewersLeft, site: site.Name}).ViewerCount = peak - count
		history.viewerCounts = []int{count}
	}
}

// observeRungs records steps down only while the site misses its budget. Those of
// single viewers on their own networks would otherwise fill the timeline.
func (o *observer) observeRungs(site placement.SiteStatus, planner *placement.Planner) {
	previous, missesBudget := o.steppedDown[site.Name], site.ExceedsP99(site.LateViewers-site.LateByCause.LastMile)
	if len(previous) == 0 && !missesBudget {
		return
	}
	current := planner.ListSteppedDownChannels(site.Name)
	if !missesBudget {
		maps.DeleteFunc(current, func(channel, _ string) bool { return previous[channel] == "" })
	}
	for channel, rung := range current {
		if rung != previous[channel] {
			o.addChannel(eventKey{kind: rung, site: site.Name}, channel)
		}
	}
	for channel := range previous {
		if current[channel] == "" && planner.HasViewers(channel, site.Name) {
			o.addChannel(eventKey{kind: eventRecovered, site: site.Name}, channel)
		}
	}
	o.steppedDown[site.Name] = current
}
