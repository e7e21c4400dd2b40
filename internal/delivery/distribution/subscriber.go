package distribution

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

const (
	// maxFanOut is the number of nodes of its site that an owner feeds directly.
	maxFanOut = 8
	// shortWindow is the span of past entries that a subscriber without a recent position gets in a probe or over a link that sheds live video.
	shortWindow = 1500 * time.Millisecond
	// recentPartCount parts span about outageThreshold.
	recentPartCount = 3 * livePartCount

	// noIndex is larger than any index.
	noIndex = math.MaxUint64
)

// subscriber is another node's subscription to a stream.
type subscriber struct {
	request
	stream  *stream
	peer    *peer
	shedKey uint16
	// floors has the first index of each track that is forwarded. The floor of
	// media.TrackIndex is 0 until the stream can offer a start.
	floors [media.TrackCount]uint64
	// windowStart is where a subscriber without a recent position was told to start.
	windowStart uint64
	// windowPrefix is nil unless records before the short window may still be queued.
	windowPrefix *windowPrefix
	// suspended are the video tracks of which the link has refused a live part.
	suspended media.TrackSet
	// withdrawn are those that are beyond its cutoff and still sent, since withdrawnIndex.
	withdrawn      media.TrackSet
	withdrawnIndex uint64
	// deferred has a bit, by index modulo 64, for each index record that waits for its notice.
	deferred uint64
	// dropped is the media.TrackSet of which a full link has dropped a live part
	// since the last index record. The transport's goroutines add to it.
	dropped atomic.Uint32
	chunks  chunkFeed
}

// receiveRequest creates, updates or ends the subscription of p.
func (s *stream) receiveRequest(p *peer, next *request) {
	s.removeSubscribers(func(sub *subscriber) bool {
		return sub.peer == p && (next.mode == modeClosed || sub.leaseID != next.leaseID || sub.hasPayloads() != next.hasPayloads())
	})
	if next.mode != modeClosed {
		position := slices.IndexFunc(s.subscribers, func(sub *subscriber) bool { return sub.peer == p })
		if position < 0 {
			position, s.subscribers = len(s.subscribers), append(s.subscribers, &subscriber{stream: s, peer: p})
		}
		s.subscribers[position].update(next)
	}
	s.route.applyNeed()
}

func (s *stream) removeSubscribers(shouldRemove func(*subscriber) bool) {
	count := len(s.subscribers)
	s.subscribers = slices.DeleteFunc(s.subscribers, func(sub *subscriber) bool {
		isRemoved := shouldRemove(sub)
		if isRemoved {
			sub.forgetChunks()
		}
		return isRemoved
	})
	if len(s.subscribers) != count {
		s.need.update()
	}
}

// update replaces the request, and sends what the subscriber needs and did not need before.
func (sub *subscriber) update(next *request) {
	s, previous := sub.stream, sub.interest
	sub.request = *next
	sub.suspended &= sub.getTracks()
	sub.updateShedKey()
	s.need.update()
	if !sub.hasPayloads() {
		if previous.mode == modeClosed {
			sub.sendLiveNotices()
		}
		return
	}
	if sub.floors[media.TrackIndex] == 0 {
		sub.startIndexTrack()
	}
	for track := range (sub.demanded | sub.optional).All() {
		sub.startVideoTrack(track, &previous)
	}
	for track := range sub.streamed.All() {
		sub.forwardChunks(track)
	}
	if parent := sub.findOverflowParent(); parent != nil {
		sub.peer.queueItem(&item{channel: s.name, itemType: itemRedirect, payload: []byte(parent.name)}, transport.Audio, s.now)
	}
}

func (sub *subscriber) updateShedKey() {
	channelPriority := 0
	if record, found := sub.stream.hub.Directory.FindChannel(sub.channel); found {
		channelPriority = record.Priority
	}
	sub.shedKey = getShedKey(sub.channel, channelPriority, sub.viewerCount)
}

// startIndexTrack sends the index records that a new subscriber lacks. One that
// joins gets the window, or only its end in a probe or over a link that sheds live video,
// and at least back to its position, which is then that of its own subscribers.
func (sub *subscriber) startIndexTrack() {
	w, lacking := &sub.stream.window, sub.ranges[media.TrackIndex]
	// What one node of a site has listed, all of them must be able to serve. So must an owner that joins for their probes.
	isOwnerJoin := sub.stream.hub.Tier == TierRelay && sub.joining.Contains(media.TrackIndex)
	isLimited := sub.depth == 0 && (sub.mode == modeProbe && !isOwnerJoin || sub.peer.verdict.Load().shedsLiveVideo())
	isRecent := lacking.from != 0 && lacking.from+recentPartCount > w.newestSaved
	if sub.joining.Contains(media.TrackIndex) || isLimited && !isRecent {
		shortStart := cmp.Or(w.findSegmentStart(shortWindow), w.oldest)
		if r := w.rows.findRow(lacking.from); isRecent && r != nil && r.entry != nil {
			shortStart = max(w.oldest, min(shortStart, r.index-uint64(r.entry.PartInSegment)))
		}
		if sub.windowStart = w.oldest; isLimited {
			sub.windowStart = shortStart
		} else if sub.stream.hub.Tier == TierRelay && sub.mode == modeFull && !sub.peer.isSelf() && shortStart > w.oldest {
			sub.windowPrefix = &windowPrefix{peer: sub.peer, end: shortStart, expiresAt: sub.stream.now.Add(audioLifetime)}
		}
		lacking = trackRange{from: sub.windowStart}
	}
	if sub.floors[media.TrackIndex] = lacking.from; lacking.from != 0 {
		sub.sendRange(media.TrackIndex, lacking, noIndex)
	}
}

// startVideoTrack sends the parts of track that the subscriber needs and did
// not need according to its previous interest.
func (sub *subscriber) startVideoTrack(track media.Track, previous *interest) {
	s, isDemanded := sub.stream, sub.demanded.Contains(track)
	// An optional track that the link has refused starts again when it is demanded.
	isNew := !previous.getTracks().Contains(track) || isDemanded && !previous.demanded.Contains(track) && sub.suspended.Contains(track)
	isJoin := sub.joining.Contains(track) && !previous.joining.Contains(track)
	lacking := sub.ranges[track]
	if s.need.isWarm && isJoin && (lacking.from == 0 || s.window.getJoinIndex(track) < lacking.from) {
		lacking = trackRange{from: s.window.getJoinIndex(track)}
	} else if s.need.isWarm && isNew && lacking.from == 0 {
		lacking.from = s.window.next
	}
	// The parts from sentFrom on have been sent already.
	sentFrom := sub.floors[track]
	if isNew {
		sentFrom, sub.floors[track], sub.suspended = noIndex, lacking.from, sub.suspended.Without(track)
	}
	// Without a position, a stream that is not warm sends all that it has: those parts will not arrive again.
	if (lacking.from != 0 || isNew) && lacking.from < sentFrom && !sub.suspended.Contains(track) {
		sub.floors[track] = lacking.from
		if !sub.sendRange(track, lacking, sentFrom) && isNew {
			sub.suspend(media.TrackSet(0).With(track))
		}
	}
	if isDemanded {
		s.need.requireTrack(track, lacking.from, isJoin && !s.need.isWarm)
	}
}

// findOverflowParent returns the node that should feed the subscriber in place
// of this site owner, or nil if the subscriber is one of the first maxFanOut.
func (sub *subscriber) findOverflowParent() *peer {
	if sub.depth != 1 || sub.mode != modeFull || len(sub.stream.subscribers) <= maxFanOut {
		return nil
	}
	parents := make([]*peer, 0, maxFanOut)
	for _, other := range sub.stream.subscribers {
		if other == sub {
			break
		}
		if verdict := other.peer.verdict.Load(); other.depth == 1 && other.mode == modeFull && !verdict.Silent && !verdict.PeerStarvation.IsAvoided() {
			if parents = append(parents, other.peer); len(parents) == maxFanOut {
				return parents[xxhash.Sum64String(sub.channel+sub.peer.name)%maxFanOut]
			}
		}
	}
	return nil
}
