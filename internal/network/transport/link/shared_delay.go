package link

import (
	"slices"
	"time"
)

// maxStatusAge is the silence after which a link's round trip is out of date.
const maxStatusAge = time.Second

// FindSharedDelay returns the round trip that three quarters of the links in use exceed, less their peers' lag,
// or 0 for fewer than two. Inside a site that is the wait in this node's own network path. now is cluster time.
func FindSharedDelay(statuses []Status, now time.Time) time.Duration {
	var delays []time.Duration
	for _, status := range statuses {
		if status.Alive && now.Sub(status.LastHeard) < maxStatusAge {
			delays = append(delays, max(status.RTT-status.PeerLag, 0))
		}
	}
	if len(delays) < 2 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/4]
}
