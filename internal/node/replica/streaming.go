package replica

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// ListStreamedTracks returns the tracks whose chunks a replica's hub needs.
func (o *Origin) ListStreamedTracks() media.TrackSet { return media.TrackSet(o.streamedTracks.Load()) }

// AppendChunks sets the Epoch of chunks and streams them. It never blocks, and does not retain the slice.
func (o *Origin) AppendChunks(chunks []*media.SourceChunk) {
	chunks = append([]*media.SourceChunk(nil), chunks...)
	for _, chunk := range chunks {
		chunk.Epoch = o.Epoch()
	}
	o.submit(func(s *Service) { s.streaming.AppendChunks(chunks, o.renditions) })
}

func (s *Service) handleStreamingMessage(from string, header, payload []byte) {
	s.submit(func() {
		if err := s.streaming.Receive(from, header, payload); err != nil {
			s.metrics.invalidMessages.Inc()
		}
		// Replication's effects call the streaming machine, so its proposals wait until that has returned.
		for _, rebuilt := range s.rebuiltMessages {
			s.receiveMessages(rebuilt.from, rebuilt.header, rebuilt.payload)
		}
		clear(s.rebuiltMessages)
		s.rebuiltMessages = s.rebuiltMessages[:0]
	})
}

// renewDemand passes a change of the observers' demand for stream to the streaming
// machine, and any demand if isDue is true. Only dispatchEvents calls it.
func (s *Service) renewDemand(stream replication.StreamID, isDue bool) {
	var tracks media.TrackSet
	for _, observer := range s.observers {
		tracks |= observer.GetChunkDemand(stream.Channel)
	}
	if tracks == s.demands[stream.Channel] && (tracks == 0 || !isDue) {
		return
	}
	if s.demands[stream.Channel] = tracks; tracks == 0 {
		delete(s.demands, stream.Channel)
	}
	s.submit(func() { s.streaming.SetDemand(stream, tracks) })
}

type rebuiltMessage struct {
	from            string
	header, payload []byte
}

// streamingEffects is a Service as streaming.Effects. Its methods run with Service.mutex held.
type streamingEffects Service

func (e *streamingEffects) Send(to string, message link.Message) { e.env.Transport.Send(to, message) }

func (e *streamingEffects) Now() time.Time { return e.env.Transport.Now() }

func (e *streamingEffects) Write(encoded []byte) (sequence uint64) {
	if e.refusesChunks {
		return 0
	}
	return e.store.EnqueueChunk(encoded)
}

func (e *streamingEffects) Deliver(from string, header, payload []byte) {
	e.metrics.rebuiltParts.Inc()
	e.rebuiltMessages = append(e.rebuiltMessages, rebuiltMessage{from, header, payload})
}

func (e *streamingEffects) OnDemand(stream replication.StreamID, tracks media.TrackSet) {
	if origin := e.origins[stream.Channel]; origin != nil && origin.stream == stream {
		origin.streamedTracks.Store(uint32(tracks))
	}
}

func (e *streamingEffects) OnChunk(chunk *media.Chunk) {
	e.metrics.observeChunk(chunk, e.Now())
	e.events = append(e.events, event{kind: eventChunk, chunk: chunk})
}

func (e *streamingEffects) OnChunksSaved(notice *media.ChunkNotice) {
	e.events = append(e.events, event{kind: eventChunksSaved, chunkNotice: notice})
}
