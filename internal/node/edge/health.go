package edge

import (
	"errors"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	healthInterval = 200 * time.Millisecond
	// isolationTimeout is how long no entry must have arrived before an
	// unreachable regional tier means that the node is cut off.
	isolationTimeout = time.Second
)

// health is the node's own view of its state. No controller takes part in it.
type health struct {
	isIsolated, isDraining bool
	// impairment is Healthy, AudioOnly, Late or Stalled.
	impairment admission.Condition
}

func (h *health) getCondition() admission.Condition {
	switch {
	case h.isDraining:
		return admission.Draining
	case h.isIsolated:
		return admission.Isolated
	}
	return h.impairment
}

func (h *health) isUnhealthy() bool { return h.isIsolated || h.impairment != admission.Healthy }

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
	var shows admission.ShowCounts
	var degradedCount int
	var maxContentAge time.Duration
	for _, channel := range channels {
		current := channel.view.Load()
		if current.status.isDegraded {
			degradedCount++
		}
		isRunning := current.isWarm && !current.isClosed && !current.hasShowEnded()
		if isRunning || current.showCheck.result == showUnavailable {
			channel.requireShowCheck(current, now.Add(-stalledCheckInterval), now)
		}
		if isRunning {
			maxContentAge = max(maxContentAge, current.contentAge(now))
		}
		// A show that has stopped at its origin says nothing about this node.
		if isRunning && current.showCheck.result != showInterrupted {
			shows.Total++
			if lag := current.lag(now); lag > current.budget {
				if shows.Late++; lag > s.limits.unlist {
					shows.Stalled++
				}
			} else if current.lacksVideo() {
				shows.AudioOnly++
			}
		}
	}
	next := &health{
		isIsolated: s.env.Transport.CheckClock() != nil || !s.source.IsUpstreamReachable() && now.UnixNano()-s.lastEntryTime.Load() > int64(isolationTimeout),
		impairment: s.impairment.Update(time.Duration(now.UnixNano()), shows),
		isDraining: s.getSelf().Draining || s.isLeaving.Load(),
	}
	s.metrics.maxContentAge.Set(maxContentAge.Seconds())
	s.metrics.degradedChannels.Set(float64(degradedCount))
	if *s.health.Swap(next) == *next {
		return
	}
	s.admission.setCondition(next.getCondition())
	s.env.Logger.Info("edge state changed", "isolated", next.isIsolated, "audio_only", next.impairment == admission.AudioOnly, "late", next.impairment == admission.Late,
		"stalled", next.impairment == admission.Stalled, "draining", next.isDraining)
	if s.metrics.isDegraded.Set(0); next.isUnhealthy() {
		s.metrics.isDegraded.Set(1)
	}
	for _, channel := range channels {
		channel.refresh()
	}
}

// hasStarted reports whether the node has the cluster's time and a directory. It never becomes false again.
func (s *Service) hasStarted() bool {
	if !s.isStarted.Load() && s.env.Transport.CheckClock() == nil && s.env.Directory.Revision() > 0 {
		s.isStarted.Store(true)
	}
	return s.isStarted.Load()
}

// hasCurrentDirectory reports whether the node would know of a channel that was created or opened again.
func (s *Service) hasCurrentDirectory() bool {
	return s.env.Directory.IsCurrent() && s.source.IsUpstreamReachable()
}

func (s *Service) checkReadiness() error {
	switch {
	case s.health.Load().isDraining:
		return errors.New("the node is draining")
	case !s.source.IsUpstreamReachable():
		return errors.New("no regional node is reachable")
	}
	return s.env.Transport.CheckClock()
}
