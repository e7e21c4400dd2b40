package replica

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// ListStreamedTracks returns the tracks whose chunks a replica's hub needs.
func (o *Origin) ListStreamedTracks() media.TrackSet { return media.TrackSet(o.streamedTracks.Load()) }

// AppendChunks sets the Epoch of chunks and streams them. It never blocks, and does not retain the slice.
func (o *Origin) AppendChunks(chunks []*media.SourceChunk) {
	for _, chunk := range chunks {
		chunk.Epoch = o.Epoch()
	}
	if !o.shard.tryLock() {
		queued := slices.Clone(chunks)
		o.submit(func() { o.shard.streaming.AppendChunks(queued, o.renditions) })
		return
	}
	defer o.shard.unlock()
	if !o.isClosed {
		o.shard.streaming.AppendChunks(chunks, o.renditions)
	}
}

func (s *shard) tickStreaming() { s.streaming.Tick(time.Since(s.service.startedAt)) }

func (s *Service) restoreChunk(sequence uint64, encoded []byte) error {
	return s.findShard(string(media.GetChunkChannel(encoded))).streaming.Restore(sequence, encoded)
}

// findFirstNeededChunk returns the sequence below which the chunk log may delete its writes.
func (s *Service) findFirstNeededChunk() uint64 {
	first := s.store.GetNextChunkSequence()
	for _, shard := range s.shards {
		shard.call(func() { first = shard.streaming.FindFirstNeeded(first) })
	}
	return first
}

// renewDemand passes a change of the observers' demand for stream to the streaming
// machine, and any demand if isDue is true. Only dispatchEvents calls it.
func (s *shard) renewDemand(stream replication.StreamID, isDue bool) {
	var tracks media.TrackSet
	for _, observer := range s.service.observers {
		tracks |= observer.GetChunkDemand(stream.Channel)
	}
	if tracks == s.demands[stream.Channel] && (tracks == 0 || !isDue) {
		return
	}
	if s.demands[stream.Channel] = tracks; tracks == 0 {
		delete(s.demands, stream.Channel)
	}
	s.submitShared(func() { s.streaming.SetDemand(stream, tracks) })
}

// streamingEffects is a shard as streaming.Effects. Its methods run under the shard's lock.
type streamingEffects shard

func (e *streamingEffects) Send(to string, message link.Message) {
	e.service.env.Transport.Send(to, message)
}

func (e *streamingEffects) Now() time.Time { return e.service.env.Transport.Now() }

func (e *streamingEffects) Write(encoded []byte) (sequence uint64) {
	if e.service.refusesChunks {
		return 0
	}
	return e.service.store.EnqueueChunk(encoded)
}

func (e *streamingEffects) Deliver(from string, header, payload []byte) {
	e.service.metrics.rebuiltParts.Inc()
	e.rebuiltMessages = append(e.rebuiltMessages, linkMessage{from, header, payload})
}

func (e *streamingEffects) OnDemand(stream replication.StreamID, tracks media.TrackSet) {
	if origin := e.origins[stream.Channel]; origin != nil && origin.stream == stream {
		origin.streamedTracks.Store(uint32(tracks))
	}
}

func (e *streamingEffects) OnChunk(chunk *media.Chunk) {
	e.service.metrics.observeChunk(chunk, e.Now())
	e.events = append(e.events, event{kind: eventChunk, chunk: chunk})
}

func (e *streamingEffects) OnChunksSaved(notice *media.ChunkNotice) {
	e.events = append(e.events, event{kind: eventChunksSaved, chunkNotice: notice})
}
