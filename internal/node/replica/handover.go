package replica

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/system/periodic"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

// handoverDelay is how long entries announce a planned handover. Players need it to grow their buffers for the pause.
const handoverDelay = 2200 * time.Millisecond

// updateHandoverDelay reports whether the node is leaving, and has announced that for less than handoverDelay.
func (s *Service) updateHandoverDelay() bool {
	isLeaving := s.isLeaving()
	if s.isHandoverDue.Store(isLeaving || s.env.Transport.GetStarvation() == starvation.Starved); !isLeaving {
		s.leavingSince = time.Time{}
	} else if s.leavingSince.IsZero() {
		s.leavingSince = time.Now()
	}
	return isLeaving && time.Since(s.leavingSince) < handoverDelay
}

// IsHandoverDue reports whether the node will soon hand over its origins.
func (o *Origin) IsHandoverDue() bool { return o.service.isHandoverDue.Load() }

// AnnounceHandovers starts the node's stop, and returns once its origins begin to hand over, or none is left.
func (s *Service) AnnounceHandovers(ctx context.Context) {
	s.stopUntil(ctx, func() bool { return !s.updateHandoverDelay() || s.machine.HasHandedOver() })
}

// HandOverAll hands over every origin, and returns when none is left or ctx ends.
// Call it before the node stops.
func (s *Service) HandOverAll(ctx context.Context) { s.stopUntil(ctx, s.machine.HasHandedOver) }

// stopUntil marks the node as stopping, and returns when isDone, which runs under s.mutex, holds or ctx ends.
func (s *Service) stopUntil(ctx context.Context, isDone func() bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	periodic.Run(ctx, tickInterval, func() {
		s.lock()
		defer s.unlock()
		if s.isStopping = true; isDone() {
			cancel()
		}
	})
}

// TakeOver makes this replica the channel's origin in place of a live one, with
// the vote of the third replica. Call it when a host finds that origin too slow. It never blocks.
func (s *Service) TakeOver(channel string) {
	stream, _ := s.findCurrentStream(channel)
	s.findShard(channel).submit(action{run: func() {
		if s.machine.TakeOver(stream) {
			s.env.Logger.Info("taking over from an origin that its host finds too slow", "channel", channel)
		}
	}})
}

// TakeOverBehindQueue is TakeOver for a host whose own path to the origin is not slow. It acts only
// if this node's link to the origin has a deep queue or delivers no entries, which the host's path here then avoids.
func (s *Service) TakeOverBehindQueue(channel string) {
	stream, _ := s.findCurrentStream(channel)
	s.findShard(channel).submit(action{run: func() {
		if (s.machine.IsOriginQueued(stream) || s.machine.IsOriginStalled(stream)) && s.machine.TakeOver(stream) {
			s.env.Logger.Info("taking over from an origin behind a slow link", "channel", channel)
		}
	}})
}

func (s *Service) isDraining(name string) bool {
	node, found := s.env.Directory.Members().FindNode(name)
	return !found || node.Draining
}

func (s *Service) isLeaving() bool { return s.isStopping || s.isDraining(s.env.Self.Name) }
