package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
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
	unsent := sub.listForwardable(make([]*heldChunk, 0, 16), track)
	if !isCompleteGroup(unsent, length) {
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

// listForwardable appends the chunks of the open parts of track that the subscriber lacks and may be sent.
func (sub *subscriber) listForwardable(unsent []*heldChunk, track media.Track) []*heldChunk {
	unsent = sub.appendUnsent(unsent, sub.stream.chunks[track].listOpen(sub.stream.epoch))
	if !sub.sendsChunksEarly() {
		unsent = slices.DeleteFunc(unsent, func(held *heldChunk) bool { return !held.isReleased() })
	}
	return unsent
}

// isCompleteGroup reports whether chunks, which are consecutive, span length.
func isCompleteGroup(chunks []*heldChunk, length time.Duration) bool {
	return len(chunks) > 0 && (length == 0 || chunks[len(chunks)-1].End()-chunks[0].Start() >= length-groupTolerance)
}

func (sub *subscriber) appendUnsent(unsent, chunks []*heldChunk) []*heldChunk {
	for _, held := range chunks {
		if held.recipients&sub.chunks.bit == 0 {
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
	chunks := sub.stream.chunks[part.Track].findPart(part)
	missing = sub.appendUnsent(nil, chunks)
	// A chunk that the previous part shares does not count, or each part would bring the start of the next one.
	return missing, chunks != nil && (awaitsNotices || len(missing) == 0 || slices.ContainsFunc(chunks, func(held *heldChunk) bool {
		return held.FirstFrame >= part.FirstFrame && held.recipients&sub.chunks.bit != 0
	}))
}

// chunkMessage is chunks of one track that travel together, with the priority of the part at index.
type chunkMessage struct {
	subscriber *subscriber
	chunks     []*heldChunk
	index      uint64
	// isRetry is set for the second and last attempt.
	isRetry bool
}

// sendChunks returns false if the link refuses chunks.
func (sub *subscriber) sendChunks(chunks []*heldChunk, index uint64) bool {
	return (&chunkMessage{subscriber: sub, chunks: slices.Clone(chunks), index: index}).send()
}

func (m *chunkMessage) send() bool {
	sub, track := m.subscriber, m.chunks[0].Track
	s, message, reportDrop := sub.stream, transport.Message{Class: sub.getNoticeClass(), Deadline: sub.stream.now.Add(audioLifetime)}, sub.peer.audioDrops.onDrop
	if track.IsVideo() {
		message, reportDrop = newVideoMessage(sub.getPriority(track, m.index), s.now), sub.getVideoDropHandler(track, m.index)
	}
	message.Header, message.Payload = encodeChunks(m.chunks, !sub.peer.verdict.Load().hasAmpleCapacity(s.now), s.now)
	message.OnDrop = func() {
		if reportDrop(); !m.isRetry {
			s.hub.changes.push(m)
		}
	}
	if !sub.peer.offerItems(message, itemChunk) {
		return false
	}
	for _, held := range m.chunks {
		held.recipients |= sub.chunks.bit
	}
	return true
}

// apply sends a message again that the link has dropped, as it does with a lost connection. The subscriber
// would otherwise wait for the part and then fetch it. Nothing is repeated that was late or lacked capacity.
func (m *chunkMessage) apply() {
	sub, s := m.subscriber, m.subscriber.stream
	s.lock(s.hub.Network.Now())
	defer s.mutex.Unlock()
	if !slices.Contains(s.subscribers, sub) {
		return
	}
	for _, held := range m.chunks {
		held.recipients &^= sub.chunks.bit
	}
	if s.now.Sub(m.chunks[0].receivedAt) < stallTimeout && sub.isStreaming(m.chunks[0].Track) {
		(&chunkMessage{subscriber: sub, chunks: m.chunks, index: m.index, isRetry: true}).send()
	}
}

// forgetChunks frees the subscriber's bit when it leaves.
func (sub *subscriber) forgetChunks() {
	s := sub.stream
	s.recipientBits &^= sub.chunks.bit
	for track := range s.chunks {
		for _, held := range s.chunks[track].chunks {
			held.recipients &^= sub.chunks.bit
		}
	}
}

// encodeChunks returns a message with an itemChunk for each of chunks. The last one's payload is not copied.
// isEnding sets media.Chunk.IsEnding in all of them.
func encodeChunks(chunks []*heldChunk, isEnding bool, now time.Time) (header, payload []byte) {
	const chunkHeaderSize = 80
	last, size := len(chunks)-1, 0
	for _, held := range chunks {
		size += chunkHeaderSize + len(held.Channel) + len(held.Payload)
	}
	header = newItemHeader(now, size-len(chunks[last].Payload))
	for position, held := range chunks {
		outgoing := item{itemType: itemChunk, chunk: held.Chunk, payload: held.Payload}
		if isEnding {
			outgoing.chunk = new(*held.Chunk)
			outgoing.chunk.IsEnding = true
		}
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
