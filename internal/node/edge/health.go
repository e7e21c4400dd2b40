package edge

import (
	"errors"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	healthInterval = 200 * time.Millisecond
	// isolationTimeout is how long no entry must have arrived before an
	// unreachable regional tier means that the node is cut off.
	isolationTimeout = time.Second
	// A node is impaired when, for impairmentTimeout, at least minImpairedChannels
	// and three quarters of its shows are late or without video. Fewer point to
	// a host or an origin, which a viewer cannot avoid by going elsewhere.
	impairmentTimeout   = time.Second
	minImpairedChannels = 3
)

// health is the node's own view of its state. No controller takes part in it.
type health struct {
	isIsolated, isImpaired, isDraining bool
}

func (h *health) isUnhealthy() bool { return h.isIsolated || h.isImpaired }

// isImpaired reports whether the path to this node delays the show beyond its
// budget, or carries none of its video.
func (v *view) isImpaired(now time.Time) bool {
	var declared media.TrackSet
	for _, trackEntry := range v.newest().entry.Tracks {
		if trackEntry.Track.IsVideo() {
			declared = declared.With(trackEntry.Track)
		}
	}
	return v.lag(now) > v.budget || v.demandedTracks != 0 && declared != 0 && declared&v.reachable == 0
}

// updateHealth measures the node's state, and tells the viewers if it changed.
func (s *Service) updateHealth(now time.Time) {
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	channels := s.listChannels()
	var showCount, impairedCount, degradedCount int
	var maxContentAge time.Duration
	for _, channel := range channels {
		current := channel.view.Load()
		if current.status.isDegraded {
			degradedCount++
		}
		if current.isWarm && !current.isClosed && !current.newest().entry.EndOfShow {
			showCount++
			maxContentAge = max(maxContentAge, current.contentAge(now))
			if current.isImpaired(now) {
				impairedCount++
			}
		}
	}
	if impairedCount < minImpairedChannels || 4*impairedCount < 3*showCount {
		s.lastUnimpairedTime = now
	}
	self, _ := s.env.Directory.Members().FindNode(s.env.Self.Name)
	next := &health{
		isIsolated: !s.source.IsUpstreamReachable() && now.UnixNano()-s.lastEntryTime.Load() > int64(isolationTimeout),
		isImpaired: now.Sub(s.lastUnimpairedTime) > impairmentTimeout,
		isDraining: self.Draining || s.isLeaving.Load(),
	}
	s.metrics.maxContentAge.Set(maxContentAge.Seconds())
	s.metrics.degradedChannels.Set(float64(degradedCount))
	if *s.health.Swap(next) == *next {
		return
	}
	s.env.Logger.Info("edge state changed", "isolated", next.isIsolated, "impaired", next.isImpaired, "draining", next.isDraining)
	if s.metrics.isDegraded.Set(0); next.isUnhealthy() {
		s.metrics.isDegraded.Set(1)
	}
	for _, channel := range channels {
		channel.refresh()
	}
}

func (s *Service) checkReadiness() error {
	switch {
	case s.health.Load().isDraining:
		return errors.New("the node is draining")
	case !s.source.IsUpstreamReachable():
		return errors.New("no regional node is reachable")
	}
	return nil
}
