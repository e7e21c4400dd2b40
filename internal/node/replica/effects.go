package replica

import (
	"context"
	"errors"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
)

type eventKind uint8

const (
	eventChunk eventKind = iota
	eventChunksSaved
	eventPart
	eventSaved
	eventDurable
)

// event is a callback that must run without Service.mutex.
type event struct {
	kind        eventKind
	notice      media.SaveNotice
	epoch       uint64
	payload     []byte
	origin      *Origin
	chunk       *media.Chunk
	chunkNotice *media.ChunkNotice
}

// pendingEffects collects what the machine decides while Service.mutex is held.
type pendingEffects struct {
	outbox          *replication.Outbox
	changedStreams  []replication.StreamID
	events          []event
	rebuiltMessages []rebuiltMessage
}

func (s *Service) handleMessages(from string, header, payload []byte) {
	s.submit(func() { s.receiveMessages(from, header, payload) })
}

func (s *Service) receiveMessages(from string, header, payload []byte) {
	s.senders[from] = true
	err := replication.Decode(header, payload, func(message replication.Message) {
		if !s.machine.HasStream(message.Stream) {
			s.addStream(message.Stream)
		}
		if channel := message.Stream.Channel; message.IsPromise() {
			s.voterRevisions[channel] = max(s.voterRevisions[channel], message.GetRecordRevision())
		}
		s.machine.Receive(from, message)
	})
	if err != nil {
		s.metrics.invalidMessages.Inc()
	}
}

// readStore reads a slot that the machine holds, and has it repaired if it is damaged.
func (s *Service) readStore(key media.PartKey) (replication.Record, error) {
	record, err := s.store.Read(key)
	if errors.Is(err, store.ErrLost) {
		s.lock()
		defer s.unlock()
		if s.machine.OnDamaged(replication.SplitKey(key)) {
			s.metrics.damagedParts.Inc()
			s.env.Logger.Warn("a stored part is damaged and will be repaired", "error", err)
		}
	}
	return record, err
}

func (s *Service) scrubStore(ctx context.Context) {
	s.store.Scrub(ctx, func(key media.PartKey) {
		_, _ = s.readStore(key) // It starts the repair.
	})
}

func (s *Service) dispatchEvents(ctx context.Context) {
	var events []event
	for {
		select {
		case <-s.eventsQueued:
		case <-ctx.Done():
			return
		}
		s.mutex.Lock()
		events, s.events = s.events, events[:0]
		s.mutex.Unlock()
		for position := range events {
			s.dispatchEvent(&events[position])
		}
		clear(events)
	}
}

func (s *Service) dispatchEvent(e *event) {
	if e.kind == eventDurable {
		if callback := e.origin.onSaved.Load(); callback != nil {
			(*callback)(e.notice)
		}
		return
	}
	for _, observer := range s.observers {
		switch e.kind {
		case eventChunk:
			observer.OnChunk(e.chunk)
		case eventChunksSaved:
			observer.OnChunksSaved(e.chunkNotice)
		case eventPart:
			observer.OnPart(media.Part{PartKey: e.notice.PartKey, Payload: e.payload}, e.epoch)
		default:
			observer.OnSaved(e.notice)
		}
	}
	// A viewer that changes its rendition waits for the new demand, so each audio chunk checks it too.
	if stream, slot := replication.SplitKey(e.notice.PartKey); (e.kind == eventPart || e.kind == eventSaved) && slot.IsEntry() {
		s.renewDemand(stream, e.kind == eventPart)
	} else if e.kind == eventChunk && !e.chunk.Track.IsVideo() {
		s.renewDemand(replication.StreamID{Channel: e.chunk.Channel, Generation: media.GenerationOf(e.chunk.Epoch)}, false)
	}
}

// qualifyEpoch returns an epoch that also increases from one generation to the next.
func qualifyEpoch(stream replication.StreamID, epoch uint64) uint64 {
	return media.FirstIndex(stream.Generation) + epoch
}

func buildNotice(stream replication.StreamID, record *replication.Record) media.SaveNotice {
	return media.SaveNotice{PartKey: stream.Key(record.Slot), Size: record.Size, Hash: record.Hash}
}

// effects is a Service as replication.Effects. Its methods run with Service.mutex held.
type effects Service

func (e *effects) Send(to string, message replication.Message) {
	if message.IsPromise() {
		message.SetRecordRevision(e.env.Directory.GetChannelRecord(message.Stream.Channel).Revision)
	}
	if message.NeedsPayload() {
		e.background.enqueue(to, message)
	} else if !e.streaming.SendReference(to, &message) {
		e.outbox.Add(to, &message)
	}
}

func (e *effects) Write(write replication.Write) bool {
	if write.Kind == replication.WritePromise {
		write.Time = e.env.Transport.Now().UnixMilli()
	}
	isAccepted := e.store.Enqueue(write, store.Priority(min(write.Rank, uint8(store.PriorityBackground))))
	if !isAccepted {
		e.metrics.refusedWrites.Inc()
	}
	return isAccepted
}

func (e *effects) OnHeld(stream replication.StreamID, record replication.Record) {
	if record.IsBacklog() {
		return
	}
	e.streaming.OnHeld(stream, &record)
	e.events = append(e.events, event{
		kind: eventPart, notice: buildNotice(stream, &record), epoch: qualifyEpoch(stream, record.Epoch), payload: record.Payload,
	})
}

func (e *effects) OnSaved(stream replication.StreamID, record replication.Record) {
	if record.IsBacklog() {
		return
	}
	e.streaming.OnSaved(stream, &record)
	e.events = append(e.events, event{kind: eventSaved, notice: buildNotice(stream, &record)})
}

func (e *effects) OnDurable(stream replication.StreamID, record replication.Record) {
	if origin := e.origins[stream.Channel]; origin != nil && origin.stream == stream {
		e.metrics.observeSave(record.Track, e.env.Transport.Now().Sub(time.UnixMilli(record.Time)))
		e.events = append(e.events, event{kind: eventDurable, notice: buildNotice(stream, &record), origin: origin})
	}
}

func (e *effects) OnStatusChange(stream replication.StreamID) {
	e.changedStreams = append(e.changedStreams, stream)
}
