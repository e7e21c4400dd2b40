package distribution

import (
	"sync"
	"sync/atomic"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/stage"
)

// Sink receives the saved media of one channel, each item once. Calls are
// serialized and must not block. They may call the methods of Subscription.
type Sink interface {
	// PutEntry is called in index order, with no gap unless the feed was cut
	// off. The first entry, and the first after a gap, starts a segment. A new
	// Sink gets the whole live window. audio is an fMP4 part: silence if the
	// track is not present, and nil if the channel has no audio.
	PutEntry(entry *media.IndexEntry, audio []byte)
	// PutVideo delivers an fMP4 part after its entry, in any order.
	PutVideo(track media.Track, index uint64, part []byte)
	// PutPlaylist delivers the playlist that ends at index, right after that
	// entry. It is not called for entries that were already old on arrival.
	PutPlaylist(track media.Track, index uint64, playlist hls.Playlist)
}

// Demand is what a node's viewers need of one channel, besides entries and audio.
type Demand struct {
	// Tracks are the video tracks. A track that is added starts at the last
	// keyframe that is at least 800 ms behind the newest entry.
	Tracks media.TrackSet
	// Playlists are the tracks whose media playlists are needed.
	Playlists media.TrackSet
	// ViewerCount ranks the channel when a link must shed video.
	ViewerCount int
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
	viewerCount          atomic.Int64

	mutex sync.Mutex // guards the fields below
	// demand has no ViewerCount.
	demand Demand
	// backfills has the oldest index that Backfill has named for each track, or 0.
	backfills             [media.TrackCount]uint64
	isClosed, isScheduled bool
}

// localState is the stream's side of a Subscription.
type localState struct {
	subscription *Subscription
	demand       Demand
	backfills    [media.TrackCount]uint64
	// floors has the first index of each track that is delivered.
	floors [media.TrackCount]uint64
	// next is the first index whose entry is not delivered.
	next uint64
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
	s.viewerCount.Store(int64(demand.ViewerCount))
	demand = Demand{Tracks: demand.Tracks & stage.AllRenditions, Playlists: demand.Playlists.Without(media.TrackIndex)}
	s.update(func() bool {
		for track := range (s.demand.Tracks &^ demand.Tracks).All() {
			s.backfills[track] = 0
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

// Close ends the subscription. Calls of the Sink end shortly afterwards.
func (s *Subscription) Close() {
	s.update(func() bool {
		s.isClosed = true
		return true
	})
}

// update leaves a change to Flush, because the caller may be inside
// a call of the Sink or hold a lock that the Sink takes.
func (s *Subscription) update(change func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed && change() && !s.isScheduled {
		s.isScheduled = true
		s.hub.mutex.Lock()
		s.hub.changed = append(s.hub.changed, s)
		s.hub.mutex.Unlock()
		s.hub.requestFlush()
	}
}

func (s *stream) applySubscription(subscription *Subscription) {
	subscription.mutex.Lock()
	demand, backfills, isClosed := subscription.demand, subscription.backfills, subscription.isClosed
	subscription.isScheduled = false
	subscription.mutex.Unlock()
	switch {
	case s.local != nil && s.local.subscription.serial > subscription.serial:
		return
	case isClosed:
		s.local = nil
		s.updateNeed()
		return
	case s.local == nil || s.local.subscription != subscription:
		s.local = &localState{subscription: subscription, next: s.getWindowStart(s.hub.Config.MaxContentAge + windowMargin)}
		for _, r := range s.rows {
			r.delivered = 0
		}
	}
	local := s.local
	previous, previousBackfills := local.demand, local.backfills
	local.demand, local.backfills = demand, backfills
	s.updateNeed()
	for track := range demand.Tracks.All() {
		if !previous.Tracks.Contains(track) {
			if local.floors[track], previousBackfills[track] = 0, 0; s.isWarm {
				local.floors[track] = s.getJoinIndex(track)
			}
			s.requireTrack(track, local.floors[track], !s.isWarm)
		}
		if fromIndex := backfills[track]; fromIndex != 0 && fromIndex != previousBackfills[track] {
			local.floors[track] = min(local.floors[track], fromIndex)
			s.requireTrack(track, fromIndex, false)
		}
	}
	s.applyNeed()
	s.deliverRows()
	for _, r := range s.rows {
		for track := range demand.Tracks.All() {
			s.deliverVideo(r, track)
		}
	}
}

// deliverRows passes the released rows that the Sink has not seen to it.
func (s *stream) deliverRows() {
	local := s.local
	if local == nil {
		return
	}
	sink := local.subscription.sink
	for _, r := range s.rows.getRowsFrom(local.next) {
		if r.entry == nil || r.index != local.next && r.entry.PartInSegment != 0 {
			continue
		}
		local.next, r.delivered = r.index+1, r.delivered.With(media.TrackIndex)
		audio, err := r.slots[media.TrackIndex].part.PackageAudio(r.audioConfig, &s.stageTimes)
		if err != nil {
			s.hub.reportInvalid(s.channel, err)
		}
		renditions := stage.ListRenditions(r.entry)
		local.subscription.reachable.Store(uint32(renditions &^ r.shed))
		local.subscription.available.Store(uint32(getAvailable(renditions, r.shed|s.getWithdrawn(), s.demanded)))
		sink.PutEntry(r.entry, audio)
		for track := range local.demand.Playlists.All() {
			if r.playlists != nil && r.playlists[track].Gzip != nil {
				sink.PutPlaylist(track, r.entry.Index, r.playlists[track])
			}
		}
		r.playlists = nil
		for track := range local.demand.Tracks.All() {
			s.deliverVideo(r, track)
		}
	}
}

// getAvailable returns the renditions that viewers may choose. One that nobody
// demands has not proved that it fits, so it is offered only if all lower ones are.
func getAvailable(renditions, shed, demanded media.TrackSet) (available media.TrackSet) {
	for track := range (renditions &^ shed).All() {
		if lower := renditions >> (track + 1) << (track + 1); demanded.Contains(track) || lower&shed == 0 {
			available = available.With(track)
		}
	}
	return available
}

// deliverVideo packages a demanded part as soon as it is held, and passes it to
// the Sink once it is saved and its entry is delivered.
func (s *stream) deliverVideo(r *row, track media.Track) {
	local, current := s.local, r.slots[track]
	if local == nil || current == nil || current.part == nil || r.delivered.Contains(track) ||
		!local.demand.Tracks.Contains(track) || r.index < local.floors[track] {
		return
	}
	packaged, isValid := s.encodePart(r, track, stage.FormPackaged)
	if !isValid {
		r.delivered = r.delivered.With(track)
	} else if current.isSaved && r.delivered.Contains(media.TrackIndex) {
		r.delivered = r.delivered.With(track)
		if trackEntry, _ := r.entry.FindTrack(track); trackEntry.Present {
			local.subscription.sink.PutVideo(track, r.entry.Index, packaged)
		}
	}
}
