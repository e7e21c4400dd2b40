package distribution

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// maxNoticeCount limits the notices that a stream keeps for chunks that are still on their way. It spans about a second.
const maxNoticeCount = 64

// putChunkNotice marks the chunks that notice covers as saved, and passes them or the notice on.
func (s *stream) putChunkNotice(notice *media.ChunkNotice) {
	s.epoch = max(s.epoch, notice.Epoch)
	var named, saved media.TrackSet
	var recipients uint64
	hasMissingChunk := false
	for track, frames := range notice.Frames {
		if frames.First == frames.End {
			continue
		}
		named = named.With(media.Track(track))
		frameCount := uint64(0)
		covered := s.chunks[track].listWithin(frameSpan{notice.Epoch, notice.Session, frames.First, frames.End})
		for position := range covered {
			held := &covered[position]
			if frameCount += held.end - held.first; !held.isSaved {
				held.isSaved, saved, recipients = true, saved.With(media.Track(track)), recipients|held.recipients
				s.isChunkSaveSlow = held.getAge(s.now) > slowNoticeDelay
			}
		}
		hasMissingChunk = hasMissingChunk || frameCount < frames.End-frames.First && s.need.streamed.Contains(media.Track(track))
	}
	if hasMissingChunk {
		s.earlyNotices = append(slices.Delete(s.earlyNotices, 0, max(len(s.earlyNotices)+1-maxNoticeCount, 0)), notice)
	}
	for _, sub := range s.subscribers {
		if sub.chunks.bit&recipients != 0 || sub.mode == modeNotices && sub.streamed&named != 0 && sub.hasCapacityForChunks() {
			sub.sendChunkNotice(notice)
		}
	}
	for track := range saved.All() {
		s.publishChunks(track)
	}
}

// hasEarlyNotice reports whether a notice has overtaken chunk.
func (s *stream) hasEarlyNotice(chunk *media.Chunk) bool {
	for _, notice := range slices.Backward(s.earlyNotices) {
		if notice.Covers(chunk) {
			return true
		}
	}
	return false
}

// sendsChunksEarly reports whether the subscriber gets chunks before their notice. That costs a second message, and
// gains only at a replica that learns of saves late, as the origin does: another one's notice may reach a remote relay sooner.
func (sub *subscriber) sendsChunksEarly() bool {
	return sub.stream.hub.Tier == TierReplica && sub.stream.isChunkSaveSlow && !sub.peer.isSelf()
}

func (sub *subscriber) sendChunkNotice(notice *media.ChunkNotice) {
	now, outgoing := sub.stream.now, item{itemType: itemChunkNotice, channel: sub.stream.name, chunkNotice: notice}
	if sub.peer.passLocally(&outgoing, now) {
		return
	}
	message := transport.Message{Class: sub.getNoticeClass(), Header: outgoing.appendTo(newItemHeader(now, 64+len(notice.Channel))), Deadline: now.Add(videoLifetime)}
	sub.peer.offerItems(message, itemChunkNotice)
}
