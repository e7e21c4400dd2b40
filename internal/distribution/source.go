package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// source is a stream's subscription at an upstream node.
type source struct {
	candidate
	peer *peer
	// sent is the last request, and session the peer's at that time.
	sent    request
	session uint64
	// expiresAt ends a source that is neither the primary nor the previous one.
	expiresAt time.Time

	// newest is the newest index record that the source has announced.
	newest      uint64
	announcedAt time.Time
	// lag is the smoothed time by which its announcements trail the earliest source's.
	lag                    time.Duration
	sampleCount            int
	isCongested, lacksRoom bool
	// missRate is the smoothed share of saved video parts that were overdue.
	missRate float64
	// liveFrom has the first index of each track that it had to deliver live.
	liveFrom [media.TrackCount]uint64
	// hasRecord and hasVideo are set when it has delivered one as the primary.
	hasRecord, hasVideo bool
}

// smoothing is the weight of a new sample in a moving average, as a divisor.
const smoothing = 4

func smooth(average *time.Duration, sample time.Duration) {
	*average += (sample - *average) / smoothing
}

// newSubscriptionID returns a nonzero id that takes at most 5 bytes on the wire.
func (h *Hub) newSubscriptionID() uint64 {
	return uint64(uint32(uint64(h.Network.Now().UnixMilli())+h.sourceCount.Add(1)*2654435761)) + 1
}

func (s *stream) findSource(name string) *source {
	for _, src := range s.sources {
		if src.name == name {
			return src
		}
	}
	return nil
}

// ensureSource returns the source for c. sendRequests subscribes a new one.
func (s *stream) ensureSource(c candidate) *source {
	src := s.findSource(c.name)
	if src == nil {
		src = &source{peer: s.hub.getPeer(c.name), sent: request{channel: s.channel, id: s.hub.newSubscriptionID()}}
		src.session = src.peer.state.Load().Session
		s.sources = append(s.sources, src)
	}
	src.candidate = c
	return src
}

func (s *stream) closeSource(src *source) {
	s.sources = slices.DeleteFunc(s.sources, func(other *source) bool { return other == src })
	src.sent.interest = interest{mode: modeClosed}
	src.sent.sequence++
	s.hub.queueRecord(src.peer, &src.sent)
}

// getMode returns how much the stream takes from src. A relay that is fed over
// a link between regions takes index records from a second replica too, so that
// a retransmission on one link does not delay audio, unless a link is congested.
func (s *stream) getMode(src *source) mode {
	switch src {
	case s.primary, s.previous:
		return modeFull
	case s.secondary:
		return modeRecords
	}
	return modeNotices
}

// observeSource updates the measurements of src, which may be nil, and the row's shed tracks.
func (s *stream) observeSource(src *source, r *row, received *item) {
	isPrimary := src != nil && src == s.primary
	if isPrimary && received.itemType == itemPart && !received.has(flagBackfill) {
		delay := received.getDelay(s.hub.Network.Now())
		smooth(&s.linkDelay, delay)
		s.hub.metrics.observeLinkDelay(received.Track, delay)
	}
	if received.Track != media.TrackIndex {
		if isPrimary && received.itemType == itemPart {
			src.hasVideo = true
			src.missRate -= src.missRate / (2 * smoothing)
		} else if !isPrimary && s.starved.Contains(received.Track) && received.has(flagSaved) {
			s.primary.countMiss()
		}
		return
	}
	now := s.hub.Network.Now()
	if r.announcedAt.IsZero() {
		r.announcedAt, r.shed = now, s.getShed()
	}
	if src == nil {
		return
	}
	if isPrimary && received.has(flagSlowSaves) {
		s.missedAt = now // The relay then takes its notices from the other replicas.
	}
	if isPrimary && received.has(flagFull) {
		r.shed, src.hasRecord = s.getShed(), true
		s.observeCut(received)
	}
	if r.index > src.newest {
		src.newest, src.announcedAt, src.isCongested = r.index, now, received.has(flagCongested)
		if src.isCongested && src.depth == 0 {
			s.hub.detours.observeCongestion(src.region, now)
		}
		// A link that is full impairs the channels that it sheds and any that would move to it.
		src.lacksRoom = received.has(flagShedding) || src.isCongested && !received.has(flagFull)
		if !received.has(flagBackfill) {
			smooth(&src.lag, now.Sub(r.announcedAt))
			src.sampleCount++
		}
	}
}

// observeMiss records that a live video part is overdue. It counts against the
// primary source only if the part is known to be saved.
func (s *stream) observeMiss(missing *slot, now time.Time) {
	if missing.part != nil {
		return
	}
	s.missedAt = now
	if missing.hasNotice {
		s.primary.countMiss()
	}
}

func (src *source) countMiss() { src.missRate += (1 - src.missRate) / smoothing }

// isImpaired reports whether the source fails to deliver the demanded video.
func (src *source) isImpaired() bool { return src.lacksRoom || src.missRate > 0.5 }

// getCost returns the figure that route selection minimizes. Behind a shared
// bottleneck, no route is less impaired than another.
func (src *source) getCost(isBottleneckShared bool) time.Duration {
	if src.isImpaired() && !isBottleneckShared {
		return src.bias + src.lag + impairmentPenalty
	}
	return src.bias + src.lag
}

// getShed returns the video tracks that do not reach this node at present.
func (s *stream) getShed() media.TrackSet { return s.upstreamShed | s.starved | s.getCapped() }
