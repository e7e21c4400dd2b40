package distribution

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxFanOut is the number of nodes of its site that an owner feeds directly.
	maxFanOut = 8
	// congestedWindow and congestedBackfill limit what a new subscription gets
	// of the past on a congested link: entries by time, and video in parts.
	congestedWindow   = 1500 * time.Millisecond
	congestedBackfill = 3

	// noIndex is larger than any index.
	noIndex = math.MaxUint64
)

// subscriber is another node's subscription to a stream.
type subscriber struct {
	request
	stream      *stream
	peer        *peer
	refreshedAt time.Time
	// floors has the first index of each track that is forwarded. The floor of
	// media.TrackIndex is 0 until the stream can offer a start.
	floors [media.TrackCount]uint64
	// windowStart is where a subscriber without a position was told to start.
	windowStart uint64
	// linkShed are the video tracks for which the link has no room. They stay
	// suspended until the first keyframe after it has room again.
	linkShed, suspended media.TrackSet
	// isOptionalShed is set if the link has no room for optional tracks.
	isOptionalShed bool
	// dropped is the media.TrackSet of which a congested link has dropped a part
	// since the last allocation. The transport's goroutines add to it.
	dropped atomic.Uint32
}

// receiveRequest creates, updates or ends the subscription of p.
func (s *stream) receiveRequest(p *peer, next *request) {
	position := slices.IndexFunc(s.subscribers, func(sub *subscriber) bool { return sub.peer == p })
	if position < 0 {
		if next.mode == modeClosed {
			return
		}
		position = len(s.subscribers)
		s.subscribers = append(s.subscribers, &subscriber{stream: s, peer: p})
		p.mutex.Lock()
		p.subscribers[s.subscribers[position]] = struct{}{}
		p.mutex.Unlock()
	}
	sub := s.subscribers[position]
	previous := sub.request
	switch isSame := previous.id == next.id; {
	case isSame && next.sequence <= previous.sequence, !isSame && next.mode == modeClosed:
		return
	case next.mode == modeClosed:
		s.removeSubscribers(func(other *subscriber) bool { return other == sub })
		return
	case !isSame || next.mode != previous.mode:
		previous, sub.floors, sub.windowStart = request{}, [media.TrackCount]uint64{}, 0
	}
	sub.request, sub.refreshedAt = *next, s.hub.Network.Now()
	if previous.interest != next.interest {
		s.updateNeed()
	}
	if previous.mode != modeFull {
		s.initShedding(sub)
		s.startIndexTrack(sub)
	} else {
		s.resendLastRecord(sub)
	}
	for track := range (next.demanded | next.optional).All() {
		s.startVideoTrack(sub, track, &previous)
	}
	if s.hub.isDraining.Load() {
		s.sendRedirect(sub, "", 0)
	} else if parent := s.findOverflowParent(sub); parent != nil {
		s.sendRedirect(sub, parent.name, 0)
	}
	s.applyNeed()
}

// startIndexTrack sends the index records that a new subscriber lacks.
func (s *stream) startIndexTrack(sub *subscriber) {
	if sub.mode != modeFull || sub.floors[media.TrackIndex] != 0 {
		return
	}
	lacking := sub.ranges[media.TrackIndex]
	if lacking.from == 0 {
		if sub.peer.isFull() {
			sub.windowStart = s.getWindowStart(congestedWindow)
		}
		if sub.windowStart == 0 {
			sub.windowStart = s.getWindowStart(s.hub.Config.MaxContentAge + windowMargin)
		}
		if lacking.from = sub.windowStart; lacking.from == 0 {
			return
		}
	}
	sub.floors[media.TrackIndex] = lacking.from
	s.sendRange(sub, media.TrackIndex, lacking, noIndex)
}

// resendLastRecord repairs the loss of the last record before a pause, which
// no later record would reveal to the subscriber.
func (s *stream) resendLastRecord(sub *subscriber) {
	lacking := sub.ranges[media.TrackIndex]
	if sub.floors[media.TrackIndex] == 0 {
		s.startIndexTrack(sub)
	} else if lacking.from < s.next && s.hub.Network.Now().Sub(s.releasedAt) > refreshInterval {
		s.sendRange(sub, media.TrackIndex, trackRange{from: s.next - 1}, s.next)
	}
}

// startVideoTrack sends the parts of track that the subscriber needs and did
// not need according to its previous request.
func (s *stream) startVideoTrack(sub *subscriber, track media.Track, previous *request) {
	isNew, isDemanded := !previous.getTracks().Contains(track), sub.demanded.Contains(track)
	isPromoted := isDemanded && !previous.demanded.Contains(track)
	isJoin := sub.joining.Contains(track) && !previous.joining.Contains(track)
	lacking := sub.ranges[track]
	if s.isWarm && isJoin && (lacking.from == 0 || s.getJoinIndex(track) < lacking.from) {
		lacking = trackRange{from: s.getJoinIndex(track)}
	} else if s.isWarm && isNew && lacking.from == 0 {
		lacking.from = s.next
	}
	// The parts from sentFrom on have been sent already.
	sentFrom := cmp.Or(previous.ranges[track].from, sub.floors[track])
	if isNew || isPromoted && sub.isOptionalShed {
		sentFrom, sub.floors[track] = noIndex, lacking.from
	}
	isEarlier := lacking.from != 0 && lacking.from < sentFrom
	if isEarlier {
		sub.floors[track] = min(sub.floors[track], lacking.from)
	}
	if sub.mode != modeFull {
		return
	}
	if isEarlier {
		s.backfillVideo(sub, track, lacking, sentFrom)
	}
	if isDemanded && (isEarlier || isPromoted || isJoin) {
		s.requireTrack(track, lacking.from, isJoin && !s.isWarm)
	}
}

// backfillVideo sends the parts of lacking that precede end. On a congested
// link it sends only a keyframe that is close to the live edge, with what follows it.
func (s *stream) backfillVideo(sub *subscriber, track media.Track, lacking trackRange, end uint64) {
	if sub.peer.isFull() && lacking.from+congestedBackfill < s.next {
		mediaIndex, found := s.manifest.FindKeyframe(track, 0)
		keyframe := fromMediaIndex(mediaIndex)
		if !found || keyframe+congestedBackfill < s.next {
			if end == noIndex {
				sub.suspended = sub.suspended.With(track)
			}
			return
		}
		lacking, sub.floors[track] = trackRange{from: keyframe}, keyframe
	}
	s.sendRange(sub, track, lacking, end)
}

func (s *stream) sendRange(sub *subscriber, track media.Track, lacking trackRange, end uint64) {
	for _, r := range s.rows.getRowsFrom(lacking.from) {
		if r.index < end && r.isForwarded(track) && !lacking.skips(r.index) && sub.carries(track) {
			s.sendPart(sub, r, track, flagBackfill)
		}
	}
}

// findOverflowParent returns the node that should feed sub in place of this
// site owner, or nil if sub is one of the first maxFanOut.
func (s *stream) findOverflowParent(sub *subscriber) *peer {
	if sub.depth != 1 || sub.mode != modeFull || len(s.subscribers) <= maxFanOut {
		return nil
	}
	parents := make([]*peer, 0, maxFanOut)
	for _, other := range s.subscribers {
		if other == sub {
			break
		}
		if other.depth == 1 && other.mode == modeFull && !other.peer.state.Load().Silent {
			if parents = append(parents, other.peer); len(parents) == maxFanOut {
				return parents[xxhash.Sum64String(s.channel+sub.peer.name)%maxFanOut]
			}
		}
	}
	return nil
}

func (s *stream) expireSubscribers(now time.Time) {
	s.removeSubscribers(func(sub *subscriber) bool {
		age := now.Sub(sub.refreshedAt)
		return age > subscriberTimeout || age > silentSubscriberTimeout && sub.peer.state.Load().Silent
	})
}

func (s *stream) removeSubscribers(shouldRemove func(*subscriber) bool) {
	count := len(s.subscribers)
	s.subscribers = slices.DeleteFunc(s.subscribers, func(sub *subscriber) bool {
		if !shouldRemove(sub) {
			return false
		}
		sub.peer.mutex.Lock()
		defer sub.peer.mutex.Unlock()
		delete(sub.peer.subscribers, sub)
		return true
	})
	if len(s.subscribers) != count {
		s.updateNeed()
	}
}
