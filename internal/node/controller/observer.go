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

// observer turns the changes between the rounds of one region into events.
type observer struct {
	roundCount int
	shows      map[string]map[string]show
	// steppedDown has the rung of each channel that has lost its video, by site.
	steppedDown map[string]map[string]string
	// events are those of the current round.
	events map[eventKey]*Event
}

// eventKey has what the subjects of one Event have in common.
type eventKey struct {
	kind, site, node, reason string
	to                       plan.Assignment
}

func newObserver() *observer {
	return &observer{steppedDown: map[string]map[string]string{}, events: map[eventKey]*Event{}}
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

// observeRungs records steps down only while the site misses its budget. Those of
// single viewers on their own networks would otherwise fill the timeline.
func (o *observer) observeRungs(site placement.SiteStatus, planner *placement.Planner) {
	previous := o.steppedDown[site.Name]
	if len(previous) == 0 && !site.MissesBudget() {
		return
	}
	current := planner.ListSteppedDownChannels(site.Name)
	if !site.MissesBudget() {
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
