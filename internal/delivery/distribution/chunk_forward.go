package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// groupTolerance covers the jitter of frame times.
	groupTolerance = 8 * time.Millisecond
	// maxAudioGroupExcess is how much longer than chunkLength audio waits for video that does not come.
	maxAudioGroupExcess = 50 * time.Millisecond
)

// chunkFeed is what a subscriber has been sent in chunks.
type chunkFeed struct {
	// bit is the subscriber's in heldChunk.recipients. It is 0 until the first
	// chunk, and for the subscribers after the first 64, which get whole parts.
	bit uint64
	// interrupted are the tracks of which the link has refused a chunk since their last part.
	interrupted media.TrackSet
}

// hasCapacityForChunks reports whether the link has ample capacity, or is still announcing the end of its chunks.
// Any other carries whole parts, whose headers cost less.
func (sub *subscriber) hasCapacityForChunks() bool {
	current := sub.peer.verdict.Load()
	return current.hasAmpleCapacity(sub.stream.now) || sub.stream.now.Before(current.chunksUntil)
}

// isStreaming reports whether the subscriber gets the chunks of track as they arrive, and gives it a bit if so.
func (sub *subscriber) isStreaming(track media.Track) bool {
	s, feed := sub.stream, &sub.chunks
	if !sub.hasPayloads() || !(sub.streamed &^ (sub.suspended | sub.withdrawn | feed.interrupted)).Contains(track) || !sub.hasCapacityForChunks() {
		return false
	}
	if feed.bit == 0 {
		feed.bit = ^s.recipientBits & (s.recipientBits + 1)
		s.recipientBits |= feed.bit
	}
	return feed.bit != 0
}

// forwardChunks sends the chunks of the open parts of track, once they span chunkLength. The end of a part
// sends the rest, so groups stay aligned with parts. Audio goes with the video, so that an edge writes both at once.
func (sub *subscriber) forwardChunks(track media.Track) {
	if !sub.isStreaming(track) {
		return
	}
	s, feed := sub.stream, &sub.chunks
	length := sub.chunkLength
	if length > 0 && track == media.TrackAudio && sub.streamed.Without(track) != 0 {
		length += maxAudioGroupExcess
	}
	unsent := sub.appendUnsent(make([]*heldChunk, 0, 16), s.chunks[track].listOpen(s.epoch))
	if count := len(unsent); !sub.sendsChunksEarly() {
		// The end of a part brings chunks before their notices, which would split a group inside a site.
		if unsent = slices.DeleteFunc(unsent, func(held *heldChunk) bool { return !held.isReleased() }); len(unsent) < count {
			length = max(length, s.placement.getGroupLength())
		}
	}
	if len(unsent) == 0 || !isCompleteGroup(unsent[0], unsent[len(unsent)-1], length) {
		return
	}
	index := max(s.window.newestSaved, 1)
	sub.sendGroupAudio(track, index)
	if !sub.sendChunks(unsent, index) {
		feed.interrupted = feed.interrupted.With(track)
	}
}

// sendGroupAudio precedes a group of chunks of track. If that is video, it sends the audio
// that has been collected, saved or not, which would otherwise wait for the next group.
func (sub *subscriber) sendGroupAudio(track media.Track, index uint64) {
	if s := sub.stream; sub.chunkLength > 0 && track.IsVideo() && sub.isStreaming(media.TrackAudio) {
		if audio := sub.appendUnsent(nil, s.chunks[media.TrackAudio].listOpen(s.epoch)); len(audio) > 0 && !sub.sendChunks(audio, index) {
			sub.chunks.interrupted = sub.chunks.interrupted.With(media.TrackAudio)
		}
	}
}

// isCompleteGroup reports whether the consecutive chunks from first to last span length.
func isCompleteGroup(first, last *heldChunk, length time.Duration) bool {
	return length == 0 || last.chunk.End()-first.chunk.Start() >= length-groupTolerance
}

func (sub *subscriber) appendUnsent(unsent []*heldChunk, chunks []heldChunk) []*heldChunk {
	for position := range chunks {
		if held := &chunks[position]; held.recipients&sub.chunks.bit == 0 {
			unsent = append(unsent, held)
		}
	}
	return unsent
}

// listMissingChunks returns the chunks that the subscriber still needs to rebuild the part of track.
// It returns false if this node lacks one, or if the whole part serves as well and repeats nothing.
func (sub *subscriber) listMissingChunks(r *row, track media.Track) (missing []*heldChunk, shouldRebuild bool) {
	part := r.slots[track].frames
	if part == nil {
		return nil, false
	}
	// Notices release chunks sooner than their part.
	awaitsNotices := !r.isSaved(track) && sub.isStreaming(part.Track)
	chunks := sub.stream.chunks[part.Track].findPart(part.getSpan())
	missing = sub.appendUnsent(nil, chunks)
	// A chunk that the previous part shares does not count, or each part would bring the start of the next one.
	return missing, chunks != nil && (awaitsNotices || len(missing) == 0 || slices.ContainsFunc(chunks, func(held heldChunk) bool {
		return held.first >= part.FirstFrame && held.recipients&sub.chunks.bit != 0
	}))
}

// sendChunks sends chunks of one track together, with the priority of the part at index. It returns false if the link refuses them.
func (sub *subscriber) sendChunks(chunks []*heldChunk, index uint64) bool {
	if sub.peer.relay == nil {
		return sub.offerChunks(chunks, index, false)
	}
	for position, held := range chunks {
		outgoing := newChunkItem(held, false, position < len(chunks)-1)
		outgoing.channel, held.recipients = sub.stream.name, held.recipients|sub.chunks.bit
		sub.peer.passLocally(&outgoing, sub.stream.now)
	}
	return true
}

// forgetChunks frees the subscriber's bit when it leaves.
func (sub *subscriber) forgetChunks() {
	s := sub.stream
	s.recipientBits &^= sub.chunks.bit
	for track := range s.chunks {
		for position := range s.chunks[track].chunks {
			s.chunks[track].chunks[position].recipients &^= sub.chunks.bit
		}
	}
}
