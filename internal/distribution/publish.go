package distribution

import (
	"bytes"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/stage"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	// minEarlyGain is the least wait for a notice that is worth sending a part ahead of it.
	minEarlyGain = 5 * time.Millisecond
	// The transport drops an item that it has not sent within its lifetime. It
	// sends video in deadline order, so backfill yields to live parts.
	audioLifetime    = 2 * time.Second
	videoLifetime    = time.Second
	backfillLifetime = 1500 * time.Millisecond
	// optionalBackfillDelay puts the backfill of optional tracks behind that of demanded ones.
	optionalBackfillDelay = 300 * time.Millisecond
	// lateRowCount is how far behind a subscriber's reported position a part is
	// still forwarded. The position of an optional track does not wait for it.
	lateRowCount = 5
)

// covers reports whether the subscription includes the part of track at index.
func (sub *subscriber) covers(track media.Track, index uint64) bool {
	return sub.getTracks().Contains(track) && index >= sub.floors[track] && index+lateRowCount >= sub.ranges[track].from
}

// shouldSendEarly reports whether a part of track gains from leaving before its
// notice, which then costs a second message. It gains nothing inside a site, on
// a follower that saves it at once, or if it is an index record on the backhaul,
// where it shares a connection with its notice.
func (s *stream) shouldSendEarly(track media.Track) bool {
	if s.hub.Tier == TierReplica {
		return s.saveDelay >= minEarlyGain
	}
	return s.hub.Tier == TierRelay && track.IsVideo()
}

// carries reports whether the subscriber gets the payloads of track.
func (sub *subscriber) carries(track media.Track) bool {
	if track == media.TrackIndex {
		return sub.mode >= modeRecords
	}
	return sub.mode == modeFull && !sub.suspended.Contains(track) && (sub.demanded.Contains(track) || !sub.isOptionalShed)
}

// publishSlot forwards a slot that has a new part, has become saved, or both.
func (s *stream) publishSlot(r *row, track media.Track, isNewPart bool) {
	current := r.slots[track]
	if !r.isForwarded(track) {
		return
	}
	for _, sub := range s.subscribers {
		if track == media.TrackIndex && sub.suspended&^sub.linkShed != 0 {
			s.resumeTracks(sub, r)
		}
		switch {
		case track == media.TrackIndex && sub.mode == modeFull && sub.floors[track] == 0:
			s.startIndexTrack(sub)
		case !sub.covers(track, r.index):
		case sub.mode != modeFull && (sub.peer.isFull() || sub.peer.state.Load().hasQueue()):
			// Another source feeds the subscriber, perhaps through the same
			// bottleneck. One notice a segment reports the state of the link.
			if track == media.TrackIndex && current.isSaved && current.part.Entry().PartInSegment == 0 {
				s.send(sub.peer, s.newSubscriberItem(sub, itemNotice, r, track), nil)
			}
		case sub.carries(track) && (isNewPart || !current.isEarly):
			s.sendPart(sub, r, track, 0)
		case track == media.TrackIndex, current.isSaved && (sub.mode != modeFull || sub.carries(track)):
			s.send(sub.peer, s.newSubscriberItem(sub, itemNotice, r, track), nil)
		}
	}
}

func (s *stream) newItem(itemType itemType, r *row, track media.Track, cut plan.Cut) item {
	current := r.slots[track]
	result := item{
		PartKey:  media.PartKey{Channel: s.channel, Track: track, Index: r.index},
		itemType: itemType, cut: cut, hash: current.hash, epoch: current.epoch, newest: s.newestSaved,
	}
	if current.isSaved {
		result.flags |= flagSaved
	}
	if current.isBackfill {
		result.flags |= flagBackfill
	}
	return result
}

func (s *stream) newSubscriberItem(sub *subscriber, itemType itemType, r *row, track media.Track) item {
	result := s.newItem(itemType, r, track, sub.getCut(r.index))
	if track != media.TrackIndex {
		return result
	}
	result.oldest = max(s.getWindowStart(s.hub.Config.MaxContentAge+windowMargin), sub.windowStart)
	if sub.mode == modeFull {
		result.flags |= flagFull
		result.shed, result.withdrawn = s.getShed()|sub.suspended, s.getWithdrawn()
	}
	if s.hasSlowSaves {
		result.flags |= flagSlowSaves
	}
	if sub.peer.isFull() {
		result.flags |= flagCongested
	}
	if sub.linkShed&sub.demanded != 0 {
		result.flags |= flagShedding
	}
	return result
}

// sendPart sends a slot's payload, without the prefix that sub already has.
func (s *stream) sendPart(sub *subscriber, r *row, track media.Track, flags itemFlags) {
	outgoing := s.newSubscriberItem(sub, itemPart, r, track)
	if outgoing.flags |= flags; sub.optional.Contains(track) {
		outgoing.flags |= flagOptional
	}
	current, form := r.slots[track], stage.GetForm(outgoing.cut, track)
	payload, isValid := s.encodePart(r, track, form)
	if !isValid {
		return
	}
	if partial := current.prefix; partial != nil && form == stage.FormSaved && partial.epoch == current.epoch && !s.sharesMemory(sub.peer.name) {
		if size := partial.sentSizes[sub]; bytes.HasPrefix(payload, partial.bytes[:min(size, len(partial.bytes))]) && size <= len(payload) {
			outgoing.offset = uint64(size)
		}
	}
	message := s.newMessage(sub.peer, outgoing, payload[outgoing.offset:])
	if sub.demanded.Contains(track) && !outgoing.has(flagBackfill) && sub.peer.state.Load().Congested {
		message.OnDrop = func() {
			sub.peer.recordDrop()
			sub.dropped.Or(uint32(media.TrackSet(0).With(track)))
		}
	}
	s.hub.Network.Send(sub.peer.name, message)
}

// encodePart runs the stages that bring the part of track into form.
func (s *stream) encodePart(r *row, track media.Track, form stage.Form) (payload []byte, isValid bool) {
	part := r.slots[track].part
	previousSize := part.Size()
	payload, err := part.Encode(form, &s.stageTimes)
	if err == nil && s.hub.Tier == TierEdge && track.IsVideo() {
		part.DropSavedForm() // An edge sends only the packaged form.
	}
	s.addHeldBytes(r, part.Size()-previousSize)
	if err != nil {
		s.hub.reportInvalid(s.channel, err)
	}
	return payload, err == nil
}

// sharesMemory reports whether name is this node, whose replica passes its relay
// every prefix and part whole. The relay then needs no copy of its own.
func (s *stream) sharesMemory(name string) bool { return name == s.hub.Self.Name }

// publishPrefix forwards the start of an open part to the subscribers that
// package it themselves, so that only its end is left to send when it is cut.
func (s *stream) publishPrefix(r *row, track media.Track) {
	partial := r.slots[track].prefix
	for _, sub := range s.subscribers {
		cut, offset := sub.getCut(r.index), partial.sentSizes[sub]
		if len(partial.bytes)-offset < media.MinChunkBytes || stage.GetForm(cut, track) != stage.FormSaved ||
			!sub.covers(track, r.index) || !sub.carries(track) {
			continue
		}
		if partial.sentSizes == nil {
			partial.sentSizes = map[*subscriber]int{}
		}
		if partial.sentSizes[sub] = len(partial.bytes); s.sharesMemory(sub.peer.name) {
			offset = 0
		}
		s.send(sub.peer, item{
			PartKey:  media.PartKey{Channel: s.channel, Track: track, Index: r.index},
			itemType: itemPrefix, cut: cut, epoch: partial.epoch, offset: uint64(offset),
		}, partial.bytes[offset:])
	}
}

// publishPlaylists runs the manifest stage for a row that was just released.
func (s *stream) publishPlaylists(r *row) {
	if r.index+livePartCount <= s.newestSaved {
		r.playlists = nil
		return
	}
	var needed media.TrackSet
	if s.local != nil {
		needed = s.local.demand.Playlists
	}
	for _, sub := range s.subscribers {
		needed |= sub.getPlaylists(r.index)
	}
	for track := range needed.All() {
		playlist, found := s.manifest.Render(track, r.ensurePlaylists()[track], &s.stageTimes)
		if r.playlists[track] = playlist; !found {
			continue
		}
		for _, sub := range s.subscribers {
			if sub.getPlaylists(r.index).Contains(track) {
				s.send(sub.peer, item{
					PartKey:  media.PartKey{Channel: s.channel, Track: track, Index: r.index},
					itemType: itemPlaylist, cut: plan.CutAllRegional, oldest: playlist.FirstIndex, newest: r.index,
				}, playlist.Gzip)
			}
		}
	}
	if s.local == nil {
		r.playlists = nil
	}
}

// getPlaylists returns the playlists that sub gets for index. A subscriber
// renders any that it does not get, so they never compete with audio for a
// congested link.
func (sub *subscriber) getPlaylists(index uint64) media.TrackSet {
	if sub.mode != modeFull || !sub.getCut(index).IsRegional(plan.StageManifest) || sub.peer.isShedding.Load() {
		return 0
	}
	return sub.playlists
}

func (s *stream) sendRedirect(sub *subscriber, target string, flags itemFlags) {
	s.send(sub.peer, item{PartKey: media.PartKey{Channel: s.channel}, itemType: itemRedirect, flags: flags}, []byte(target))
}

func (s *stream) send(p *peer, outgoing item, payload []byte) {
	s.hub.Network.Send(p.name, s.newMessage(p, outgoing, payload))
}

// newMessage returns the message for an item that is about to be sent, and counts it.
func (s *stream) newMessage(p *peer, outgoing item, payload []byte) transport.Message {
	now := s.hub.Network.Now()
	outgoing.sentAt = uint32(now.UnixMicro())
	message := transport.Message{
		Kind: s.hub.Tier.getDownstreamKinds().item, Class: transport.Audio,
		Header: outgoing.encode(), Payload: payload, Deadline: now.Add(audioLifetime),
	}
	if outgoing.Track.IsVideo() && outgoing.itemType <= itemPrefix {
		message.Class, message.Deadline, message.OnDrop = transport.Video, now.Add(videoLifetime), p.onDrop
		if outgoing.itemType == itemPart {
			s.hub.fetchBudget.deposit()
		}
		message.ShedRank = uint8(media.MaxRenditions - outgoing.Track.Rendition())
		if outgoing.has(flagBackfill) {
			message.Deadline = now.Add(backfillLifetime)
		}
		if outgoing.has(flagOptional) {
			message.ShedRank += media.MaxRenditions
			if outgoing.has(flagBackfill) {
				message.Deadline = message.Deadline.Add(optionalBackfillDelay)
			}
		}
	}
	s.hub.metrics.sentBytes[outgoing.itemType].Add(float64(len(message.Header) + len(payload)))
	return message
}
