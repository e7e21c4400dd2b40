package replica

import (
	"context"
	"errors"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
)

// pendingEffects collects what the machines decide under the lock of a shard.
type pendingEffects struct {
	outbox          *replication.Outbox
	changedStreams  []replication.StreamID
	events          []event
	rebuiltMessages []linkMessage
}

func (s *shard) flushEffects() {
	for position := 0; position < len(s.changedStreams); position++ {
		s.service.updateOrigin(s.changedStreams[position])
	}
	s.changedStreams = s.changedStreams[:0]
	s.outbox.Flush()
	s.streaming.Flush()
	if len(s.events) > 0 {
		s.eventQueue.add(s.events)
		clear(s.events)
		s.events = s.events[:0]
	}
}

// readStore reads a slot that the machine holds, and has it repaired if it is damaged.
func (s *Service) readStore(key media.PartKey) (replication.Record, error) {
	record, err := s.store.Read(key)
	if errors.Is(err, store.ErrLost) {
		s.call(key.Channel, func() {
			if s.machine.OnDamaged(replication.SplitKey(key)) {
				s.metrics.damagedParts.Inc()
				s.env.Logger.Warn("a stored part is damaged and will be repaired", "error", err)
			}
		})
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

// effects is a Service as replication.Effects. Its methods run under the lock of the stream's shard.
type effects Service

func (e *effects) findShard(stream replication.StreamID) *shard {
	return (*Service)(e).findShard(stream.Channel)
}

func (e *effects) Send(to string, message replication.Message) {
	if message.IsPromise() {
		message.SetRecordRevision(e.env.Directory.GetChannelRecord(message.Stream.Channel).Revision)
	}
	if message.NeedsPayload() {
		e.background.enqueue(to, message)
	} else if shard := e.findShard(message.Stream); !shard.streaming.SendReference(to, &message) {
		shard.outbox.Add(to, &message)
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
	shard := e.findShard(stream)
	shard.streaming.OnHeld(stream, &record)
	shard.events = append(shard.events, event{
		kind: eventPart, notice: buildNotice(stream, &record), epoch: qualifyEpoch(stream, record.Epoch), payload: record.Payload,
	})
}

func (e *effects) OnSaved(stream replication.StreamID, record replication.Record) {
	if record.IsBacklog() {
		return
	}
	shard := e.findShard(stream)
	shard.streaming.OnSaved(stream, &record)
	shard.events = append(shard.events, event{kind: eventSaved, notice: buildNotice(stream, &record)})
}

func (e *effects) OnDurable(stream replication.StreamID, record replication.Record) {
	if origin := e.findShard(stream).origins[stream.Channel]; origin != nil && origin.stream == stream {
		e.metrics.observeSave(record.Track, e.env.Transport.Now().Sub(time.UnixMilli(record.Time)))
		if callback := origin.onSaved.Load(); callback != nil {
			(*callback)(buildNotice(stream, &record))
		}
	}
}

func (e *effects) OnStatusChange(stream replication.StreamID) {
	(*Service)(e).markChanged(stream)
}

// markChanged has updateOrigin called for stream when the lock of its shard is released.
func (s *Service) markChanged(stream replication.StreamID) {
	shard := s.findShard(stream.Channel)
	shard.changedStreams = append(shard.changedStreams, stream)
}
