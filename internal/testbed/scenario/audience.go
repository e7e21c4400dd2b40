package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// minSessionLength keeps sessions longer than the 2 s that a join may take, so
// that every session has samples.
const minSessionLength = 3 * time.Second

// Audience generates the viewers of one cohort.
type Audience struct {
	scenario    *Scenario
	cohortIndex int
	cohort      *Cohort
	allChannels []Channel
	// channels are in order of rank at time 0. The weights are cumulative.
	channels       []Channel
	channelWeights []float64
	sites          []int
	siteWeights    []float64
}

// NewAudience returns the audience of the cohort at cohortIndex.
func (s *Scenario) NewAudience(cohortIndex int) *Audience {
	a := &Audience{scenario: s, cohortIndex: cohortIndex, cohort: &s.Viewers[cohortIndex], allChannels: s.ListChannels()}
	a.channels = slices.DeleteFunc(slices.Clone(a.allChannels), func(channel Channel) bool { return !channel.IsInGroups(a.cohort.Channels) })
	if a.cohort.Popularity.Shuffle {
		// Faults draw from index 0 of their stream. All cohorts of the same channels get one order.
		s.NewRandom(streamFaults, 1).Shuffle(len(a.channels), func(i, j int) { a.channels[i], a.channels[j] = a.channels[j], a.channels[i] })
	}
	total := 0.0
	for rank := range a.channels {
		total += a.cohort.Popularity.getWeight(rank, len(a.channels))
		a.channelWeights = append(a.channelWeights, total)
	}
	a.sites, total = s.listCohortSites(*a.cohort), 0
	for _, site := range a.sites {
		total += s.Topology.Sites[site].ViewerShare
		a.siteWeights = append(a.siteWeights, total)
	}
	return a
}

func (s *Scenario) listCohortSites(cohort Cohort) (indexes []int) {
	for index, site := range s.Topology.Sites {
		if len(cohort.Sites) == 0 || slices.Contains(cohort.Sites, site.Name) || slices.Contains(cohort.Sites, site.Region) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (p Popularity) getWeight(rank, channelCount int) float64 {
	switch p.Distribution {
	case "zipf":
		return math.Pow(float64(rank+1), -p.Exponent)
	case "lognormal":
		quantile := 1 - (float64(rank)+0.5)/float64(channelCount)
		return math.Exp(p.Sigma * math.Sqrt2 * math.Erfinv(2*quantile-1))
	}
	return 1
}

// ViewerCount returns the number of viewers that arrive during the run.
func (a *Audience) ViewerCount() int {
	return a.cohort.Count + int(math.Ceil(a.cohort.ArrivalsPerSecond*a.getArrivalPeriod().Seconds()))
}

func (a *Audience) getArrivalPeriod() time.Duration {
	if a.cohort.Count > 0 {
		return a.cohort.Ramp
	}
	return cmp.Or(a.cohort.Ramp, a.cohort.End-a.cohort.Start)
}

// EstimateViewers returns the expected peak number of the cohort's viewers of
// each channel at the site with index site, by channel number.
func (a *Audience) EstimateViewers(site int) []float64 {
	viewers := make([]float64, len(a.allChannels))
	siteShare := a.getSiteShare(site)
	if siteShare == 0 {
		return viewers
	}
	peak := float64(a.ViewerCount())
	if a.cohort.Count == 0 && a.cohort.SessionLength > 0 {
		peak = min(peak, a.cohort.ArrivalsPerSecond*a.cohort.SessionLength.Seconds())
	}
	for rank, channel := range a.channels {
		viewers[channel.Number] = peak * siteShare * getShare(a.channelWeights, rank)
	}
	return viewers
}

func (a *Audience) getSiteShare(site int) float64 {
	if position := slices.Index(a.sites, site); position >= 0 {
		return getShare(a.siteWeights, position)
	}
	return 0
}

func getShare(cumulativeWeights []float64, index int) float64 {
	weight := cumulativeWeights[index]
	if index > 0 {
		weight -= cumulativeWeights[index-1]
	}
	return weight / cumulativeWeights[len(cumulativeWeights)-1]
}

func drawIndex(random *rand.Rand, cumulativeWeights []float64) int {
	return sort.SearchFloat64s(cumulativeWeights, random.Float64()*cumulativeWeights[len(cumulativeWeights)-1])
}

// Viewer is one person, who watches a sequence of sessions from one site.
type Viewer struct {
	// Site is an index in the topology's sites.
	Site int
	// Arrival is the start of the first session. It increases with the viewer's index.
	Arrival time.Duration
	// Random is for further choices about this viewer.
	Random *rand.Rand

	audience *Audience
	next     time.Duration
	// events has the cohort's events that apply to this viewer, with At resolved.
	events []ViewerEvent
}

// Session is one viewer's intended viewing of one channel.
type Session struct {
	// Channel is a channel number, and Popularity its class when the session starts.
	Channel    int
	Popularity string
	Start, End time.Duration
	// Events are the reconnects and limits that overlap the session. A reader
	// that stalls has a limit of 0.
	Events   []ViewerEvent
	Vanishes bool
}

// NewViewer returns the viewer at index, from 0 to ViewerCount.
func (a *Audience) NewViewer(index int) *Viewer {
	random := a.scenario.NewRandom(streamCohorts+a.cohortIndex, index)
	viewer := &Viewer{Site: a.sites[drawIndex(random, a.siteWeights)], Random: random, audience: a}
	viewer.Arrival = a.cohort.Start + time.Duration((float64(index)+random.Float64())/float64(a.ViewerCount())*float64(a.getArrivalPeriod()))
	viewer.next = viewer.Arrival
	for _, event := range a.cohort.Events {
		if random.Float64() < event.Share {
			event.At += drawDuration(random, 0, event.Over)
			viewer.events = append(viewer.events, event)
		}
	}
	return viewer
}

// ListSessions returns the viewer's sessions in order. Call it once.
func (v *Viewer) ListSessions() (sessions []Session) {
	cohort := v.audience.cohort
	for v.next < cohort.End {
		session, isLive := v.drawSession()
		if !isLive {
			v.next += time.Second
			continue
		}
		sessions = append(sessions, session)
		if v.next = session.End; cohort.Count == 0 && v.findSwitch(session.End) == nil {
			break
		}
	}
	return sessions
}

func (v *Viewer) findSwitch(at time.Duration) *ViewerEvent {
	for index, event := range v.events {
		if event.Action == ViewerSwitch && event.At == at {
			return &v.events[index]
		}
	}
	return nil
}

// drawSession returns false if it finds no channel that is live at v.next.
func (v *Viewer) drawSession() (Session, bool) {
	cohort := v.audience.cohort
	session := Session{Start: v.next, End: cohort.End}
	length := cohort.SessionLength
	if length > minSessionLength {
		length = minSessionLength + time.Duration(v.Random.ExpFloat64()*float64(length-minSessionLength))
	}
	channel, popularity, isLive := v.drawChannel()
	if event := v.findSwitch(v.next); event != nil {
		length = cmp.Or(event.For, length)
		if event.Channel != "" {
			channel, popularity = v.audience.allChannels[v.audience.scenario.findChannel(v.audience.allChannels, event.Channel)], PopularityTop
			isLive = channel.Start <= v.next && v.next < channel.End
		}
	}
	session.Channel, session.Popularity = channel.Number, popularity
	session.End = min(session.End, channel.End, session.Start+cmp.Or(length, cohort.End))
	for _, event := range v.events {
		if event.Action == ViewerSwitch && event.At > session.Start {
			session.End = min(session.End, event.At)
		}
	}
	for _, event := range v.events {
		if event.Action != ViewerSwitch && event.At < session.End && event.At+event.For >= session.Start {
			session.Events = append(session.Events, event)
		}
	}
	if v.Random.Float64() < cohort.StallShare {
		at := drawDuration(v.Random, session.Start, session.End)
		session.Events = append(session.Events, ViewerEvent{At: at, For: cohort.StallFor, Action: ViewerLimit})
	}
	session.Vanishes = v.Random.Float64() < cohort.VanishShare
	return session, isLive
}

func (v *Viewer) drawChannel() (channel Channel, popularity string, isLive bool) {
	const maxAttempts = 100
	audience, shift := v.audience, 0
	if every := audience.cohort.Popularity.ShiftEvery; every > 0 {
		shift = int(v.next/every) * max(audience.cohort.Popularity.ShiftBy, 1)
	}
	channelCount := len(audience.channels)
	for range maxAttempts {
		rank := drawIndex(v.Random, audience.channelWeights)
		channel = audience.channels[(rank+shift)%channelCount]
		switch {
		case v.next < channel.Start || v.next >= channel.End:
		case rank*100 < channelCount:
			return channel, PopularityTop, true
		case rank*2 >= channelCount:
			return channel, PopularityTail, true
		default:
			return channel, PopularityMiddle, true
		}
	}
	return channel, "", false
}

// BandwidthStep is the bandwidth of an access link from At until the next step.
type BandwidthStep struct {
	At time.Duration
	// Kbps is +Inf without a limit, and 0 during an outage.
	Kbps float64
}

// DrawBandwidth returns the bandwidth of a link from start to end, with the
// limits in events applied. The first step is at start.
func (n Network) DrawBandwidth(random *rand.Rand, start, end time.Duration, events []ViewerEvent) []BandwidthStep {
	steps := []BandwidthStep{{start, cmp.Or(n.Kbps, math.Inf(1))}}
	if n.MinKbps > 0 {
		// A random walk on a logarithmic scale, reflected at both bounds.
		const deviation = 0.25
		steps = nil
		for at, position := start, random.Float64(); len(steps) == 0 || at < end; at += drawDuration(random, n.ChangeEvery/2, n.ChangeEvery*3/2) {
			steps = append(steps, BandwidthStep{at, n.MinKbps * math.Pow(n.Kbps/n.MinKbps, position)})
			position = math.Abs(math.Remainder(position+deviation*random.NormFloat64(), 2))
		}
	}
	for _, event := range events {
		if event.Action != ViewerLimit {
			continue
		}
		from, to := max(event.At, start), event.At+event.For
		first := sort.Search(len(steps), func(index int) bool { return steps[index].At >= from })
		last := sort.Search(len(steps), func(index int) bool { return steps[index].At > to })
		if from < to {
			steps = slices.Replace(steps, first, last, BandwidthStep{from, event.Kbps}, BandwidthStep{to, steps[last-1].Kbps})
		}
	}
	return steps
}
