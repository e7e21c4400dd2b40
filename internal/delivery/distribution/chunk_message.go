package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
)

// chunkMessage is what a message with chunks needs if the link drops it.
type chunkMessage struct {
	subscriber *subscriber
	// chunks are copies, since the log may remove its own first. inlineChunks is the memory of a single one.
	chunks       []heldChunk
	inlineChunks [1]heldChunk
	// index is that of the part whose priority the message has.
	index      uint64
	reportDrop func()
	// isRetry is set for the second and last attempt.
	isRetry bool
}

// offerChunks is sendChunks over a link.
func (sub *subscriber) offerChunks(chunks []*heldChunk, index uint64, isRetry bool) bool {
	s, track := sub.stream, chunks[0].chunk.Track
	sent := &chunkMessage{subscriber: sub, index: index, reportDrop: sub.peer.audioDrops.onDrop, isRetry: isRetry}
	message := transport.Message{Class: sub.getNoticeClass(), Deadline: s.now.Add(audioLifetime)}
	if track.IsVideo() {
		message, sent.reportDrop = newVideoMessage(sub.getPriority(track, index), s.now), sub.getVideoDropHandler(track, index)
	}
	sent.chunks = sent.inlineChunks[:0]
	for _, held := range chunks {
		sent.chunks = append(sent.chunks, *held)
	}
	message.Header, message.Payload = encodeChunks(chunks, !sub.peer.verdict.Load().hasAmpleCapacity(s.now), s.now)
	if message.OnDrop = sent.handleDrop; !sub.peer.offerItems(message, itemChunk) {
		return false
	}
	for _, held := range chunks {
		held.recipients |= sub.chunks.bit
	}
	return true
}

func (m *chunkMessage) handleDrop() {
	if m.reportDrop(); !m.isRetry {
		m.subscriber.stream.hub.changes.push(m)
	}
}

// apply sends a message again that the link has dropped, as it does with a lost connection. The subscriber
// would otherwise wait for the part and then fetch it. Nothing is repeated that was late or lacked capacity.
func (m *chunkMessage) apply() {
	sub, s, track := m.subscriber, m.subscriber.stream, m.chunks[0].chunk.Track
	s.lock(s.hub.Network.Now())
	defer s.mutex.Unlock()
	if !slices.Contains(s.subscribers, sub) {
		return
	}
	chunks := make([]*heldChunk, len(m.chunks))
	for position := range chunks {
		chunks[position] = &m.chunks[position]
		if logPosition, found := s.chunks[track].search(chunks[position].frameSpan); found {
			chunks[position] = &s.chunks[track].chunks[logPosition]
		}
		chunks[position].recipients &^= sub.chunks.bit
	}
	if chunks[0].getAge(s.now) < stallTimeout && sub.isStreaming(track) {
		sub.offerChunks(chunks, m.index, true)
	}
}

// newChunkItem returns the item for held. isEnding sets media.Chunk.IsEnding, and isContinued sets flagContinued.
func newChunkItem(held *heldChunk, isEnding, isContinued bool) item {
	result := item{itemType: itemChunk, track: held.chunk.Track, chunk: held.chunk, payload: held.chunk.Payload}
	if isEnding {
		result.chunk = new(*held.chunk)
		result.chunk.IsEnding = true
	}
	if held.isSaved {
		result.flags = flagSaved
	}
	if isContinued {
		result.flags |= flagContinued
	}
	return result
}

// encodeChunks returns a message with an itemChunk for each of chunks. The last one's payload is not copied.
// isEnding sets media.Chunk.IsEnding in all of them.
func encodeChunks(chunks []*heldChunk, isEnding bool, now time.Time) (header, payload []byte) {
	const chunkHeaderSize = 80
	last, size := chunks[len(chunks)-1], 0
	for _, held := range chunks {
		size += chunkHeaderSize + len(held.chunk.Channel) + len(held.chunk.Payload)
	}
	header = newItemHeader(now, size-len(last.chunk.Payload))
	for _, held := range chunks[:len(chunks)-1] {
		outgoing := newChunkItem(held, isEnding, true)
		header = outgoing.appendTo(header)
	}
	outgoing := newChunkItem(last, isEnding, false)
	return outgoing.appendWithoutPayload(header), outgoing.payload
}
