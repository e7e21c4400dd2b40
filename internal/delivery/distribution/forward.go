package distribution

import (
	"math/bits"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// covers reports whether the subscription includes the part of track at index.
func (sub *subscriber) covers(track media.Track, index uint64) bool {
	return sub.getTracks().Contains(track) && index >= sub.floors[track]
}

// forwardSlot sends a slot's payload if isUnsent is set and the subscriber takes payloads, and otherwise its notice.
func (sub *subscriber) forwardSlot(r *row, track media.Track, isUnsent bool) {
	if track == media.TrackIndex && sub.hasPayloads() {
		sub.updateSuspended(r)
		sub.updateWindowStart()
		if sub.floors[track] == 0 {
			sub.startIndexTrack()
			return
		}
		// On a link that barely carries audio, a record waits for its notice and shares its header.
		bit := uint64(1) << (r.index % 64)
		isUnsent, sub.deferred = isUnsent || sub.deferred&bit != 0, sub.deferred&^bit
		if isUnsent && !r.isSaved(track) && sub.peer.verdict.Load().shedsLowestRendition() {
			sub.deferred |= bit
			return
		}
	}
	switch {
	case !sub.covers(track, r.index):
	case sub.suspended.Contains(track):
		if isUnsent {
			sub.stream.hub.Network.ReportDemand(sub.peer.name, sub.getPriority(track, r.index).toTransport(), r.slots[track].size)
		}
	case isUnsent && sub.hasPayloads():
		if !sub.sendPart(r, track, 0) && sub.stream.window.isLive(r.index) {
			sub.suspend(media.TrackSet(0).With(track))
		}
	case r.slots[track].isSaved:
		sub.sendSlot(itemNotice, r, track, 0)
	}
}

// sendPart sends a part, without the frames that the subscriber has been
// sent in chunks. It returns false if the link refuses a video part.
func (sub *subscriber) sendPart(r *row, track media.Track, flags itemFlags) bool {
	sub.chunks.interrupted = sub.chunks.interrupted.Without(getFrameTrack(track))
	missing, shouldRebuild := sub.listMissingChunks(r, track)
	if !shouldRebuild {
		return sub.sendSlot(itemPart, r, track, flags)
	}
	if len(missing) > 0 {
		sub.sendGroupAudio(track, r.index)
	}
	return (len(missing) == 0 || sub.sendChunks(missing, r.index)) && sub.sendSlot(itemRebuild, r, track, flags)
}

// sendSlot sends one item for a slot. It returns false if the link refuses a video part.
func (sub *subscriber) sendSlot(itemType itemType, r *row, track media.Track, flags itemFlags) bool {
	s := sub.stream
	outgoing, isValid := s.newItem(itemType, r, track, sub.getCut(r.index))
	if outgoing.flags |= flags; !isValid {
		return true
	}
	if track == media.TrackIndex {
		if outgoing.isPart() && s.hub.Tier == TierReplica && sub.peer.verdict.Load().shedsLowestRendition() {
			// No later stage reads the origin's state, and a record without it is valid in the saved form too.
			if extracted, isValid := s.encodePart(r, track, stage.FormExtracted); isValid {
				outgoing.payload = extracted
			}
		}
		outgoing.oldest = max(s.window.oldest, sub.windowStart)
		if sub.hasPayloads() {
			outgoing.flags |= flagSubscribed
			outgoing.shed, outgoing.resuming = sub.getShed()
			outgoing.withdrawn = s.getWithdrawn() | sub.withdrawn
		}
	}
	switch {
	case itemType != itemRebuild:
	case !sub.peer.isSelf():
		outgoing.offset, outgoing.payload = uint64(outgoing.frames.size), outgoing.payload[:max(len(outgoing.payload)-outgoing.frames.size, 0)]
	case track.IsVideo():
		// This node's other tier shares the payload, and needs only the names of its frames.
		outgoing.payload, _ = s.encodePart(r, track, stage.FormSaved)
	}
	if sub.peer.relay != nil && outgoing.isPart() && outgoing.getForm() == stage.FormSaved {
		outgoing.part = r.slots[track].part.Share()
	}
	if prefix := sub.windowPrefix; prefix != nil && track == media.TrackIndex && r.index < prefix.end {
		prefix.queueRecord(&outgoing, s.now)
		return true
	}
	if track == media.TrackIndex || itemType == itemNotice {
		sub.peer.queueItem(&outgoing, sub.getNoticeClass(), s.now)
		return true
	}
	return sub.peer.offerVideo(&outgoing, sub.getPriority(track, r.index), sub.getVideoDropHandler(track, r.index), s.now)
}

// getNoticeClass returns the class of index records, audio chunks and notices.
func (sub *subscriber) getNoticeClass() transport.Class {
	if sub.mode == modeFull {
		return transport.Audio
	}
	return transport.RedundantAudio
}

// getVideoDropHandler returns the OnDrop of a message with frames of the part of track at index.
func (sub *subscriber) getVideoDropHandler(track media.Track, index uint64) func() {
	if !sub.peer.verdict.Load().isOutboundFull() || !sub.stream.window.isLive(index) {
		return sub.peer.videoDrops.onDrop
	}
	// No fetch would be answered, and the parts that follow a dropped one cannot be decoded.
	return func() {
		sub.peer.videoDrops.onDrop()
		sub.dropped.Or(uint32(media.TrackSet(0).With(track)))
	}
}

// sendRange sends the held parts of lacking that precede end. After a part that
// the link refuses it continues at the next keyframe, and returns false if there is none.
func (sub *subscriber) sendRange(track media.Track, lacking trackRange, end uint64) (isDecodable bool) {
	isDecodable = true
	for _, r := range sub.stream.window.rows.getRowsFrom(lacking.from) {
		if r.index < end && sub.stream.isForwarded(r, track) && !lacking.skips(r.index) && (isDecodable || r.startsWithKeyframe(track)) {
			isDecodable = sub.sendPart(r, track, flagBackfill)
		}
	}
	return isDecodable
}

// sendLiveNotices sends a new subscriber in modeNotices those that its primary may be withholding.
func (sub *subscriber) sendLiveNotices() {
	w := &sub.stream.window
	for _, r := range w.rows.getRowsFrom(w.next - min(w.next, livePartCount)) {
		for track := range sub.getTracks().All() {
			if r.isSaved(track) {
				sub.sendSlot(itemNotice, r, track, flagBackfill)
			}
		}
	}
}

// getPriority returns the priority of the part of track at index.
func (sub *subscriber) getPriority(track media.Track, index uint64) videoPriority {
	b := sub.getLiveBand()
	if !sub.demanded.Contains(track) {
		b = bandOptional
	} else if !sub.stream.window.isLive(index) {
		b = bandBackfill
	}
	return newVideoPriority(b, track, sub.stream.window.renditions, sub.shedKey)
}

func (sub *subscriber) getLiveBand() band {
	if sub.isDetour || sub.mode == modeProbe {
		return bandDetour
	}
	return bandLive
}

// suspend stops tracks until their first keyframe that the link has room for.
func (sub *subscriber) suspend(tracks media.TrackSet) {
	if sub.mode == modeFull {
		sub.stream.hub.metrics.shedRenditions.Add(float64(bits.OnesCount8(uint8(tracks &^ sub.suspended & sub.demanded))))
	}
	sub.suspended |= tracks & sub.getTracks()
}

// updateSuspended applies the link's cutoff at the index record of r. A track
// that has lost a part stops at once. One that is beyond the cutoff is withdrawn, and
// stops at a keyframe, where its viewers can continue with a lower one. One that is inside resumes at a keyframe.
func (sub *subscriber) updateSuspended(r *row) {
	if sub.dropped.Load() != 0 {
		sub.suspend(media.TrackSet(sub.dropped.Swap(0)))
	}
	if r.index+1 < sub.stream.window.next {
		return
	}
	refused := sub.getRefused()
	if sub.withdrawn == 0 {
		sub.withdrawnIndex = r.index
	}
	if sub.withdrawn = 0; refused != sub.stream.window.renditions {
		sub.withdrawn = refused & sub.demanded &^ sub.suspended
	}
	for track := range sub.withdrawn.All() {
		if r.index > sub.withdrawnIndex+dueRowCount && r.startsWithKeyframe(track) {
			sub.suspend(media.TrackSet(0).With(track))
		}
	}
	for track := range sub.suspended.All() {
		if r.startsWithKeyframe(track) && sub.getPriority(track, r.index).toTransport() < sub.peer.verdict.Load().Cutoff {
			sub.floors[track] = r.index
			if sub.sendRange(track, trackRange{from: r.index}, noIndex) {
				sub.suspended = sub.suspended.Without(track)
			}
		}
	}
}

// getRefused returns the renditions whose live parts are beyond the link's cutoff.
func (sub *subscriber) getRefused() (refused media.TrackSet) {
	if cutoff, renditions := sub.peer.verdict.Load().Cutoff, sub.stream.window.renditions; cutoff != transport.NoCutoff {
		for track := range renditions.All() {
			if newVideoPriority(sub.getLiveBand(), track, renditions, sub.shedKey).toTransport() >= cutoff {
				refused = refused.With(track)
			}
		}
	}
	return refused
}

// getShed returns the video tracks that the subscriber does not get, or would
// not if it demanded them, and those of them that only wait for a keyframe.
func (sub *subscriber) getShed() (shed, resuming media.TrackSet) {
	s, refused := sub.stream, sub.getRefused()
	shed = s.getShed() | sub.suspended&sub.demanded | refused&^sub.demanded
	return shed, shed &^ (refused | s.route.getBlocked() | s.placement.getCapped())
}

// getPlaylists returns the playlists that the subscriber gets for index. It
// renders any that it does not get, so they never compete with audio for a full link.
func (sub *subscriber) getPlaylists(index uint64) media.TrackSet {
	if sub.playlists == 0 || !sub.getCut(index).IsRegional(plan.StageManifest) || sub.peer.verdict.Load().isOutboundFull() {
		return 0
	}
	return sub.playlists
}
