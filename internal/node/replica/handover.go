package replica

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/periodic"
	"github.com/sobel-market/livedge/internal/store"
)

const (
	// A disk is slow once entries have waited slowDiskLag for half of the recent
	// ticks, and stalled as soon as one has waited stalledDiskLag.
	slowDiskLag    = 250 * time.Millisecond
	stalledDiskLag = 700 * time.Millisecond
	slowMediaLag   = 2 * time.Second
	// slowDiskSmoothing averages over about 2 s of ticks.
	slowDiskSmoothing = float64(tickInterval) / float64(2*time.Second)

	handOverRetryInterval = 400 * time.Millisecond
	// lateVideoDelay is how long video must be late before the origin moves.
	lateVideoDelay = 5 * time.Second
	// An origin moves for late video only after lateVideoDwell, and returns to the
	// channel's region only after it and the link there have lasted for returnDwell.
	lateVideoDwell = 30 * time.Second
	returnDwell    = time.Minute
	// optionalMoveRate limits those two kinds of move, per second and node.
	optionalMoveRate = 2
	// maxHealthyQueueDelay is how far a healthy link's round trip may exceed the nominal one.
	maxHealthyQueueDelay = 50 * time.Millisecond
)

type handOverState struct {
	isStopping bool
	// slowDiskShare is the smoothed share of ticks in which the disk lagged.
	slowDiskShare       float64
	optionalMoveLimiter *rate.Limiter
}

func newHandOverState() handOverState {
	return handOverState{optionalMoveLimiter: rate.NewLimiter(optionalMoveRate, 1)}
}

// HandOverAll hands over every origin, and returns when none is left or ctx ends.
// Call it before the node stops.
func (s *Service) HandOverAll(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	periodic.Run(ctx, tickInterval, func() {
		s.mutex.Lock()
		defer s.unlock()
		s.isStopping = true
		for _, origin := range s.origins {
			if len(s.listSuccessors(origin)) > 0 {
				return
			}
		}
		// A former origin still has to flush its promise, and then send it.
		if s.machine.CountUnsentPromises() == 0 {
			cancel()
		}
	})
}

func (s *Service) isDraining(name string) bool {
	node, found := s.env.Directory.Members().FindNode(name)
	return !found || node.Draining
}

func (s *Service) isLeaving() bool { return s.isStopping || s.isDraining(s.env.Self.Name) }

// checkOrigins hands over the origins that another replica would serve better.
func (s *Service) checkOrigins(health store.Health) {
	s.slowDiskShare -= s.slowDiskShare * slowDiskSmoothing
	if health.IndexLag > slowDiskLag || health.MediaLag > slowMediaLag {
		s.slowDiskShare += slowDiskSmoothing
	}
	isStalled := health.IndexLag > stalledDiskLag
	isUnfit := s.isLeaving() || health.Full || isStalled || s.slowDiskShare > 0.5
	s.machine.SetReluctant(isUnfit || health.IndexLag > slowDiskLag || s.slowDiskShare > 0.1)
	now := time.Now()
	for _, origin := range s.origins {
		switch {
		case now.Before(origin.handOverAt):
		case isUnfit:
			s.handOver(origin, s.listSuccessors(origin), isStalled)
		case len(origin.reachable) > 0 && now.Sub(origin.createdAt) > lateVideoDwell:
			origin.handOverAt = now.Add(handOverRetryInterval)
			if successors := s.listBetterOrigins(origin); len(successors) > 0 && s.optionalMoveLimiter.Allow() {
				s.handOver(origin, successors, false)
			}
		}
	}
}

// listBetterOrigins returns the replicas that the host reaches if video is late
// here, or else the one in the channel's region if a fault moved the show from there.
func (s *Service) listBetterOrigins(origin *Origin) []string {
	if s.machine.GetStatus(origin.stream).VideoLateFor > lateVideoDelay {
		return origin.reachable
	}
	region := s.channels[origin.stream.Channel].Region
	if !origin.hasInheritedShow || region == s.env.Self.Region || time.Since(origin.createdAt) < returnDwell {
		return nil
	}
	for _, name := range origin.reachable {
		node, _ := s.env.Directory.Members().FindNode(name)
		if state := s.peers[name]; state != nil && node.Region == region && !node.Draining && time.Since(state.unhealthyAt) > returnDwell {
			return []string{name}
		}
	}
	return nil
}

// handOver asks the next of successors, since the previous one may have refused.
func (s *Service) handOver(origin *Origin, successors []string, forced bool) {
	origin.handOverAt = time.Now().Add(handOverRetryInterval)
	if len(successors) > 0 {
		s.machine.HandOver(origin.stream, successors[origin.handOverCount%len(successors)], forced)
		origin.handOverCount++
	}
}

// listSuccessors returns the replicas that could take over, those that the host reaches first.
func (s *Service) listSuccessors(origin *Origin) []string {
	replicas := getConfig(&s.channels[origin.stream.Channel].ReplicaSet).Replicas
	var successors []string
	for _, name := range slices.Concat(origin.reachable, replicas) {
		if name != s.env.Self.Name && slices.Contains(replicas, name) && !slices.Contains(successors, name) &&
			!s.isDraining(name) && !s.env.Transport.Peer(name).Silent {
			successors = append(successors, name)
		}
	}
	return successors
}
