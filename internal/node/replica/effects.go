package replica

import (
	"context"
	"errors"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
)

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
		if callback := origin.onSaved.Load(); callback != nil {
			(*callback)(buildNotice(stream, &record))
		}
	}
}

func (e *effects) OnStatusChange(stream replication.StreamID) {
	e.changedStreams = append(e.changedStreams, stream)
}
