package edge

import (
	"errors"
	"time"

	"github.com/sobel-market/livedge/internal/admission"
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
	// isLate implies isImpaired.
	isIsolated, isImpaired, isLate, isDraining bool
}

func (h *health) getCondition() admission.Condition {
	switch {
	case h.isDraining:
		return admission.Draining
	case h.isIsolated:
		return admission.Isolated
	case h.isLate:
		return admission.Late
	case h.isImpaired:
		return admission.AudioOnly
	}
	return admission.Healthy
}

func (h *health) isUnhealthy() bool { return h.isIsolated || h.isImpaired }

// lacksVideo reports whether the path to this node carries none of the show's video.
func (v *view) lacksVideo() bool {
	var declared media.TrackSet
	for _, trackEntry := range v.newest().entry.Tracks {
		if trackEntry.Track.IsVideo() {
			declared = declared.With(trackEntry.Track)
		}
	}
	return v.demandedTracks != 0 && declared != 0 && declared&v.reachable == 0
}

// updateHealth measures the node's state, and tells the viewers if it changed.
func (s *Service) updateHealth(now time.Time) {
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	channels := s.listChannels()
	var showCount, lateCount, audioOnlyCount, degradedCount int
	var maxContentAge time.Duration
	for _, channel := range channels {
		current := channel.view.Load()
		if current.status.isDegraded {
			degradedCount++
		}
		if current.isWarm && !current.isClosed && !current.newest().entry.EndOfShow {
			showCount++
			maxContentAge = max(maxContentAge, current.contentAge(now))
			if current.lag(now) > current.budget {
				lateCount++
			} else if current.lacksVideo() {
				audioOnlyCount++
			}
		}
	}
	isMost := func(count int) bool { return count >= minImpairedChannels && 4*count >= 3*showCount }
	if !isMost(lateCount + audioOnlyCount) {
		s.unimpairedTime = now
	}
	if !isMost(lateCount) {
		s.punctualTime = now
	}
	self, _ := s.env.Directory.Members().FindNode(s.env.Self.Name)
	next := &health{
		isIsolated: !s.source.IsUpstreamReachable() && now.UnixNano()-s.lastEntryTime.Load() > int64(isolationTimeout),
		isImpaired: now.Sub(s.unimpairedTime) > impairmentTimeout,
		isLate:     now.Sub(s.punctualTime) > impairmentTimeout,
		isDraining: self.Draining || s.isLeaving.Load(),
	}
	s.metrics.maxContentAge.Set(maxContentAge.Seconds())
	s.metrics.degradedChannels.Set(float64(degradedCount))
	if *s.health.Swap(next) == *next {
		return
	}
	s.admission.setCondition(next.getCondition())
	s.env.Logger.Info("edge state changed", "isolated", next.isIsolated, "impaired", next.isImpaired, "late", next.isLate, "draining", next.isDraining)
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
