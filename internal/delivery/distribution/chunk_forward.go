package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// chunkFeed is what a subscriber has been sent in chunks.
type chunkFeed struct {
	// bit is the subscriber's in heldChunk.recipients. It is 0 until the first
	// chunk, and for the subscribers after the first 64, which get whole parts.
	bit uint64
	// interrupted are the tracks of which the link has refused a chunk since their last part.
	interrupted media.TrackSet
	// periods has the number of the period of chunkLength in which each track was last sent.
	periods [media.TrackCount]int64
}

// isStreaming reports whether the subscriber gets the chunks of track as they arrive. A link that
// lacks capacity carries whole parts, whose headers cost less, and so gives up delay before it gives up video.
func (sub *subscriber) isStreaming(track media.Track) bool {
	return sub.mode == modeFull && (sub.streamed &^ (sub.suspended | sub.withdrawn | sub.chunks.interrupted)).Contains(track) &&
		sub.stream.now.Sub(sub.peer.verdict.Load().shedLiveVideoAt) > returnDelay
}

// forwardChunks sends the chunks of the open parts of track, at most once in each period of chunkLength.
func (sub *subscriber) forwardChunks(track media.Track) {
	s, feed := sub.stream, &sub.chunks
	if !sub.isStreaming(track) {
		return
	}
	if feed.bit == 0 {
		if feed.bit = ^s.recipientBits & (s.recipientBits + 1); feed.bit == 0 {
			return
		}
		s.recipientBits |= feed.bit
	}
	var period int64
	if sub.chunkLength > 0 {
		// All tracks share the periods, so that audio and video still travel together.
		if period = s.now.UnixNano() / int64(sub.chunkLength); period == feed.periods[track] {
			return
		}
	}
	unsent := sub.appendUnsent(make([]*heldChunk, 0, 16), s.chunks[track].listOpen(s.epoch))
	if s.hub.Tier != TierReplica {
		// Like an index record, a chunk is no slower than its notice from here on.
		unsent = slices.DeleteFunc(unsent, func(held *heldChunk) bool { return !held.isReleased() })
	}
	if len(unsent) == 0 {
		return
	}
	if feed.periods[track] = period; !sub.sendChunks(unsent, max(s.window.newestSaved, 1)) {
		feed.interrupted = feed.interrupted.With(track)
	}
}

func (sub *subscriber) appendUnsent(unsent, chunks []*heldChunk) []*heldChunk {
	for _, held := range chunks {
		if held.recipients.Load()&sub.chunks.bit == 0 {
			unsent = append(unsent, held)
		}
	}
	return unsent
}

// listMissingChunks returns the chunks that the subscriber still needs to rebuild the part of
// track. It returns false if it has been sent none of them, or if this node lacks one.
func (sub *subscriber) listMissingChunks(r *row, track media.Track) (missing []*heldChunk, canRebuild bool) {
	part := r.slots[track].frames
	if part == nil || sub.chunks.bit == 0 {
		return nil, false
	}
	chunks := sub.stream.chunks[part.Track].findPart(part)
	missing = sub.appendUnsent(nil, chunks)
	// A chunk that the previous part shares does not count, or each part would bring the start of the next one.
	return missing, len(chunks) > 0 && len(missing) == 0 || slices.ContainsFunc(chunks, func(held *heldChunk) bool {
		return held.FirstFrame >= part.FirstFrame && held.recipients.Load()&sub.chunks.bit != 0
	})
}

// sendChunks sends chunks of one track in one message, with the priority of the part at index. It returns false if the link refuses it.
func (sub *subscriber) sendChunks(chunks []*heldChunk, index uint64) bool {
	s, p, bit, track := sub.stream, sub.peer, sub.chunks.bit, chunks[0].Track
	message := transport.Message{Class: transport.Audio, Deadline: s.now.Add(audioLifetime)}
	reportDrop := p.audioDrops.onDrop
	if track.IsVideo() {
		message, reportDrop = newVideoMessage(sub.getPriority(track, index), s.now), sub.getVideoDropHandler(track, index)
	}
	sent := slices.Clone(chunks)
	markUnsent := func() {
		for _, held := range sent {
			held.recipients.And(^bit)
		}
	}
	message.OnDrop = func() {
		reportDrop()
		markUnsent()
	}
	for _, held := range sent {
		held.recipients.Or(bit)
	}
	message.Header, message.Payload = encodeChunks(sent, s.now)
	if !p.offerItems(message, itemChunk) {
		markUnsent()
		return false
	}
	return true
}

// forgetChunks frees the subscriber's bit when it leaves.
func (sub *subscriber) forgetChunks() {
	s := sub.stream
	s.recipientBits &^= sub.chunks.bit
	for track := range s.chunks {
		for _, held := range s.chunks[track].chunks {
			held.recipients.And(^sub.chunks.bit)
		}
	}
}

// encodeChunks returns a message with an itemChunk for each of chunks. The last one's payload is not copied.
func encodeChunks(chunks []*heldChunk, now time.Time) (header, payload []byte) {
	const chunkHeaderSize = 80
	last, size := len(chunks)-1, 0
	for _, held := range chunks {
		size += chunkHeaderSize + len(held.Channel) + len(held.Payload)
	}
	header = newItemHeader(now, size-len(chunks[last].Payload))
	for position, held := range chunks {
		outgoing := item{itemType: itemChunk, chunk: held.Chunk, payload: held.Payload}
		if held.isSaved {
			outgoing.flags = flagSaved
		}
		if position == last {
			return outgoing.appendWithoutPayload(header), held.Payload
		}
		outgoing.flags |= flagContinued
		header = outgoing.appendTo(header)
	}
	return header, nil
}
