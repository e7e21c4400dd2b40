package admission

import "time"

const (
	// A node is impaired when, for impairmentTimeout, at least minImpairedShows
	// and three quarters of its shows are late or without video. Fewer point to
	// a host or an origin, which a viewer cannot avoid by going elsewhere.
	impairmentTimeout = time.Second
	minImpairedShows  = 3
)

// Condition is the state of a node apart from its load.
type Condition uint8

const (
	// Healthy is any state but those below.
	Healthy Condition = iota
	// AudioOnly means that the node's links carry no video. Its viewers may go to
	// a healthy node of the region. No other region has capacity for all of them.
	AudioOnly
	// Late means that media reaches the node after its budget. Its viewers may go to any healthy node.
	Late
	// Stalled is Late with media too old to play. The node admits nobody, since a
	// viewer could only ask again, and each request would add a subscription.
	Stalled
	// Isolated means that no media reaches the node. It admits nobody.
	Isolated
	// Draining means that the node is about to stop. It admits nobody.
	Draining
)

// ShowCounts describes the running shows of a node.
type ShowCounts struct {
	// Of Total shows, Late arrive after their budget, and AudioOnly arrive in time without video.
	// Stalled of the Late ones are too old to play.
	Total, Late, Stalled, AudioOnly int
}

// ImpairmentDetector derives a node's Condition from its shows. The zero value is ready to use.
type ImpairmentDetector struct {
	// At unimpairedTime most shows last had video in time, and at punctualTime audio.
	unimpairedTime, punctualTime time.Duration
}

// Update returns Healthy, AudioOnly, Late or Stalled. now must not be negative.
func (d *ImpairmentDetector) Update(now time.Duration, shows ShowCounts) Condition {
	isMost := func(count int) bool { return count >= minImpairedShows && 4*count >= 3*shows.Total }
	if !isMost(shows.Late + shows.AudioOnly) {
		d.unimpairedTime = now
	}
	if !isMost(shows.Late) {
		d.punctualTime = now
	}
	switch {
	case isMost(shows.Stalled):
		return Stalled
	case now-d.punctualTime > impairmentTimeout:
		return Late
	case now-d.unimpairedTime > impairmentTimeout:
		return AudioOnly
	}
	return Healthy
}
