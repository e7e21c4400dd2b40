package distribution

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// Sink receives the media of one channel, each item once. Calls are
// serialized and must not block. They may call the methods of Subscription.
type Sink interface {
	// PutEntry is called in index order, with no gap unless the feed was cut
	// off. The first entry, and the first after a gap, starts a segment. A new
	// Sink gets the whole live window. audio is an fMP4 part: silence if the
	// track is not present, and nil if the channel has no audio.
	PutEntry(entry *media.IndexEntry, audio []byte)
	// PutVideo delivers an fMP4 part after its entry, in any order. It is the concatenation of pieces.
	PutVideo(track media.Track, index uint64, pieces ...[]byte)
	// PutChunk delivers frames of a track in Demand.Streamed before their part, not packaged. The
	// release policy, the origin's epoch and the access version allow viewers to have them, and the
	// last entry has their discontinuity sequence. Each frame is delivered at most once. The first one
	// follows the previous chunk, or the track's newest part that is delivered or not present.
	// Chunks can stop at any time, and every part is delivered whole all the same.
	PutChunk(chunk *media.Chunk)
	// AnnounceDelay states that frames will arrive later by increase, because whole parts replace
	// the chunks within media.ChunkEndingTime. It is repeated before each entry until they do.
	AnnounceDelay(increase time.Duration)
	// PutPlaylist delivers the playlist that ends at index, right after that
	// entry. It is not called for entries that were already old on arrival.
	PutPlaylist(track media.Track, index uint64, playlist hls.Playlist)
}

// Demand is what a node's viewers need of one channel, besides entries and audio.
type Demand struct {
	// Tracks are the video tracks. A track that is added starts at the last
	// keyframe that is at least 800 ms behind the newest entry.
	Tracks media.TrackSet
	// Streamed are the tracks that viewers take in chunks: media.TrackAudio and any of Tracks.
	Streamed media.TrackSet
	// Playlists are the tracks whose media playlists are needed.
	Playlists media.TrackSet
	// ViewerCount ranks the channel when a link must shed video.
	ViewerCount int
	// UnderservedCount is that of transcoding.Audience.
	UnderservedCount int
}

// Subscription is the interest of one Sink. Its methods never block and are
// safe for concurrent use.
type Subscription struct {
	hub     *Hub
	channel string
	sink    Sink
	// serial orders the subscriptions of a hub. The newest one of a channel is served.
	serial               int64
	available, reachable atomic.Uint32
	groupLength          atomic.Int64

	mutex sync.Mutex // guards the fields below
	// demand has the magnitude of the ViewerCount.
	demand Demand
	// backfills has the oldest index that Backfill has named for each track, or 0.
	backfills             [media.TrackCount]uint64
	isClosed, isScheduled bool
}

// Subscribe starts to deliver channel to sink, on other goroutines. It never
// blocks. It replaces any earlier subscription to channel.
func (h *Hub) Subscribe(channel string, sink Sink) *Subscription {
	subscription := &Subscription{hub: h, channel: channel, sink: sink, serial: h.subscriptionCount.Add(1)}
	subscription.update(func() bool { return true })
	return subscription
}

// SetDemand replaces the demand.
func (s *Subscription) SetDemand(demand Demand) {
	demand.Tracks, demand.Playlists = demand.Tracks&stage.AllRenditions, demand.Playlists.Without(media.TrackIndex)
	demand.Streamed &= demand.Tracks.With(media.TrackAudio)
	s.update(func() bool {
		for track := range (s.demand.Tracks &^ demand.Tracks).All() {
			s.backfills[track] = 0
		}
		if !differsInMagnitude(demand.ViewerCount, s.demand.ViewerCount) {
			demand.ViewerCount = s.demand.ViewerCount
		}
		if !differsNotably(demand.UnderservedCount, s.demand.UnderservedCount) {
			demand.UnderservedCount = s.demand.UnderservedCount
		}
		hasChanged := s.demand != demand
		s.demand = demand
		return hasChanged
	})
}

// Backfill also delivers the parts of a demanded track from fromIndex on, for a
// viewer that continues from, or asks for, a part before the track's start.
func (s *Subscription) Backfill(track media.Track, fromIndex uint64) {
	fromIndex = fromMediaIndex(fromIndex)
	s.update(func() bool {
		if fromIndex == 0 || s.backfills[track] != 0 && s.backfills[track] <= fromIndex {
			return false
		}
		s.backfills[track] = fromIndex
		return true
	})
}

// Available returns the video tracks that viewers may choose. It changes right before a PutEntry.
func (s *Subscription) Available() media.TrackSet { return media.TrackSet(s.available.Load()) }

// Reachable returns the video tracks that arrive if they are demanded. Besides
// those that are Available, it has any that a new rendition cap excludes, for
// as long as their viewers need to leave them. It changes with Available.
func (s *Subscription) Reachable() media.TrackSet { return media.TrackSet(s.reachable.Load()) }

// GroupLength returns the time between two groups of chunks, or 0 if the plan does not collect them. It changes with Available.
func (s *Subscription) GroupLength() time.Duration { return time.Duration(s.groupLength.Load()) }

// Close ends the subscription. Calls of the Sink end shortly afterwards.
func (s *Subscription) Close() {
	s.update(func() bool {
		s.isClosed = true
		return true
	})
}

// update leaves a change to Hub.Flush, because the caller may be inside a call
// of the Sink or hold a lock that the Sink takes.
func (s *Subscription) update(change func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed && change() && !s.isScheduled {
		s.isScheduled = true
		s.hub.changes.push(s)
	}
}

// apply passes the subscription's state to its stream.
func (s *Subscription) apply() {
	target := s.hub.ensureStream(s.channel, s.hub.Network.Now())
	defer target.mutex.Unlock()
	s.mutex.Lock()
	demand, backfills, isClosed := s.demand, s.backfills, s.isClosed
	s.isScheduled = false
	s.mutex.Unlock()
	switch {
	case target.delivery != nil && target.delivery.subscription.serial > s.serial:
	case isClosed:
		target.delivery = nil
		target.need.update()
	default:
		if target.delivery == nil || target.delivery.subscription != s {
			target.delivery = newDelivery(target, s)
		}
		target.delivery.setDemand(demand, backfills)
	}
}
