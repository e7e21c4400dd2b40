package replica

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
)

const (
	// maxHeldDiskPercent is the disk use up to which parts wait for the archive. The rest is left for live media.
	maxHeldDiskPercent = 85
	// holdMethod returns expiryHolds.own.
	holdMethod = "replica.get_hold.v1"
	// noHold is the hold of a node whose parts are all in the archive.
	noHold = math.MaxInt64
)

// expiryHolds has the times, in Unix milliseconds, from which parts wait for the archive. A node follows
// the holds of its peers too, because a spare or an empty disk gets parts before it gets their show catalog.
type expiryHolds struct {
	// own omits the peers' holds, so that no hold returns to the node that it came from.
	own   int64
	peers map[string]peerHold
	// evictedUntil is the cutoff that a lack of disk space has forced. No hold applies before it.
	evictedUntil int64
}

type peerHold struct {
	from       int64
	receivedAt time.Time
}

// limitCutoff returns the cutoff that the holds allow in place of cutoff. A peer's hold can make it earlier than previous.
func (h *expiryHolds) limitCutoff(cutoff, previous int64, step time.Duration, isDiskFull bool) int64 {
	if isDiskFull {
		// The oldest parts go first, one step at a time.
		h.evictedUntil = min(cutoff, previous+max((cutoff-previous)/segmentsPerRetention, step.Milliseconds()))
	}
	earliest := h.own
	for _, held := range h.peers {
		earliest = min(earliest, held.from)
	}
	return min(cutoff, max(earliest, h.evictedUntil))
}

// SetExpiryHold keeps the parts from the result of getHold on, for as long as the disk has room. Call it before Run.
func (s *Service) SetExpiryHold(getHold func() (from time.Time, isHeld bool)) {
	s.getExpiryHold = getHold
}

// readOwnHold returns the time from which this node's show catalogs need the parts, or noHold. Call it without the lock.
func (s *Service) readOwnHold() int64 {
	if s.getExpiryHold == nil {
		return noHold
	}
	from, isHeld := s.getExpiryHold()
	if !isHeld {
		return noHold
	}
	// A scan omits what the next step removes, and an entry can precede its capture time.
	return from.Add(-s.getExpiryStep() - captureTimeSlack).UnixMilli()
}

// applyHolds sets s.cutoff, and returns the time before which parts may be removed now. That is cutoff unless a hold applies.
func (s *Service) applyHolds(cutoff, ownHold int64) int64 {
	health := s.store.GetHealth()
	isDiskFull := health.Full || health.UsedBytes > health.CapacityBytes/100*maxHeldDiskPercent
	maps.DeleteFunc(s.holds.peers, func(_ string, held peerHold) bool { return time.Since(held.receivedAt) > replacementDelay })
	s.holds.own = max(ownHold, s.cutoff)
	s.cutoff = s.holds.limitCutoff(cutoff, s.cutoff, s.getExpiryStep(), isDiskFull)
	s.isExpiryHeld = max(s.holds.own, s.cutoff) < cutoff
	isHoldUnknown := func(name string) bool {
		_, isKnown := s.holds.peers[name]
		return !isKnown && !s.getPeer(name).Silent
	}
	if s.getExpiryHold != nil && !isDiskFull && slices.ContainsFunc(s.listPartSources(), isHoldUnknown) {
		return min(cutoff, 0)
	}
	return s.cutoff
}

// listPartSources returns the members that may have sent parts to this process. A spare can get them before its directory lists the stream.
func (s *Service) listPartSources() []string {
	members := s.env.Directory.Members()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.senders)), func(name string) bool {
		_, isMember := members.FindNode(name)
		return !isMember
	})
}

func (s *Service) handleHold(context.Context, string, struct{}) (int64, error) {
	s.lock()
	defer s.unlock()
	if s.getExpiryHold == nil {
		return noHold, nil
	}
	return s.holds.own, nil
}

// fetchPeerHolds updates s.holds.peers. A node of an earlier release has no hold.
func (s *Service) fetchPeerHolds(ctx context.Context) {
	if s.getExpiryHold == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	s.lock()
	names := s.listPartSources()
	s.unlock()
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() {
			from, err := transport.Call[struct{}, int64](ctx, s.env.Transport, name, holdMethod, struct{}{})
			if transport.IgnoreUnknownMethod(err) != nil {
				return
			} else if err != nil {
				from = noHold
			}
			s.lock()
			defer s.unlock()
			s.holds.peers[name] = peerHold{from, time.Now()}
		})
	}
	calls.Wait()
}
