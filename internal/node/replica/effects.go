package replica

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/replication"
	"github.com/sobel-market/livedge/internal/store"
	"github.com/sobel-market/livedge/internal/transport"
	"github.com/sobel-market/livedge/internal/wire"
)

// messageKind has a header of messageVersion followed by replication messages.
const messageKind transport.Kind = 16

const (
	messageVersion = 1
	// maxControlBatchBytes keeps one batch from delaying audio.
	maxControlBatchBytes = 32 << 10

	loadQueueSize = 4096
	// backgroundBytesPerSecond limits what a node reads for backlog and repair,
	// which leaves most of a disk's bandwidth to live parts.
	backgroundBytesPerSecond = 32 << 20
	// Small parts cost CPU and not bandwidth. A node copies copyRatePerStream parts
	// a second for each of its streams, half of their live rate, or minCopyRate.
	copyRatePerStream = 10
	minCopyRate       = 1000
)

// priorityClasses has the transport class and lifetime of each replication.Priority.
var priorityClasses = [...]struct {
	class    transport.Class
	lifetime time.Duration
}{
	replication.PriorityControl:    {transport.Control, 2 * time.Second},
	replication.PriorityEntry:      {transport.Audio, 2 * time.Second},
	replication.PriorityVideo:      {transport.Video, 700 * time.Millisecond},
	replication.PriorityBackground: {transport.Bulk, replication.BackgroundLifetime},
}

type outgoingMessage struct {
	to       string
	message  replication.Message
	deadline time.Time
}

type eventKind uint8

const (
	eventPrefix eventKind = iota
	eventPart
	eventSaved
	eventDurable
)

// event is a callback that must run without Service.mutex.
type event struct {
	kind    eventKind
	notice  media.SaveNotice
	epoch   uint64
	payload []byte
	origin  *Origin
}

// pendingEffects collects what the machine decides while Service.mutex is held.
type pendingEffects struct {
	// controlBatches has, for each peer, the control messages to send as one.
	controlBatches map[string][]byte
	changedStreams []replication.StreamID
	events         []event
}

// unlock carries out the pending effects and releases s.mutex.
func (s *Service) unlock() {
	defer s.mutex.Unlock()
	for position := 0; position < len(s.changedStreams); position++ {
		s.updateOrigin(s.changedStreams[position])
	}
	s.changedStreams = s.changedStreams[:0]
	for to := range s.controlBatches {
		s.sendControlBatch(to)
	}
	if len(s.events) > 0 {
		select {
		case s.eventsQueued <- struct{}{}:
		default:
		}
	}
}

func (s *Service) sendControlBatch(to string) {
	s.env.Transport.Send(to, transport.Message{
		Kind: messageKind, Class: transport.Control, Header: s.controlBatches[to], Deadline: s.getDeadline(replication.PriorityControl),
	})
	delete(s.controlBatches, to)
}

func (s *Service) getDeadline(priority replication.Priority) time.Time {
	return s.env.Transport.Now().Add(priorityClasses[priority].lifetime)
}

func newMessageHeader() []byte { return append(make([]byte, 0, 128), messageVersion) }

func (s *Service) sendAlone(outgoing *outgoingMessage) {
	message := transport.Message{Kind: messageKind, Class: priorityClasses[outgoing.message.Priority].class, Deadline: outgoing.deadline}
	message.Header, message.Payload = outgoing.message.AppendTo(newMessageHeader())
	if outgoing.message.Priority == replication.PriorityVideo {
		message.ShedRank = uint8(media.MaxRenditions - 1 - outgoing.message.Records[0].Track.Rendition())
		message.ShedKey = uint16(xxhash.Sum64String(outgoing.message.Stream.Channel))
	}
	s.env.Transport.Send(outgoing.to, message)
}

func (s *Service) handleMessages(from string, header, payload []byte) {
	reader := wire.NewReader(header)
	if reader.ReadUint8() != messageVersion {
		s.metrics.invalidMessages.Inc()
		return
	}
	s.mutex.Lock()
	defer s.unlock()
	for reader.Len() > 0 {
		message := replication.ReadMessage(&reader, payload)
		if reader.Err() != nil {
			s.metrics.invalidMessages.Inc()
			return
		}
		s.machine.Receive(from, message)
	}
}

// loadPayloads completes the messages in loadQueue from the store, and sends them.
func (s *Service) loadPayloads(ctx context.Context) {
	limiter := rate.NewLimiter(backgroundBytesPerSecond, backgroundBytesPerSecond/16)
	copyLimiter := rate.NewLimiter(minCopyRate, minCopyRate/16)
	for {
		var outgoing outgoingMessage
		select {
		case outgoing = <-s.loadQueue:
		case <-ctx.Done():
			return
		}
		if s.env.Transport.Now().After(outgoing.deadline) {
			continue
		}
		record := &outgoing.message.Records[0]
		stored, err := s.readStore(outgoing.message.Stream.Key(record.Slot))
		switch {
		case err != nil:
			continue
		case record.Saved:
			*record = stored
			record.Saved = true
			copyLimiter.SetLimit(rate.Limit(max(minCopyRate, copyRatePerStream*s.streamCount.Load())))
			_ = copyLimiter.Wait(ctx) // It fails only when ctx ends.
		case record.Hash == stored.Hash:
			record.Payload = stored.Payload
		default:
			continue
		}
		s.sendAlone(&outgoing)
		s.metrics.backgroundBytes.Add(float64(stored.Size))
		_ = limiter.WaitN(ctx, min(stored.Size, limiter.Burst())) // It fails only when ctx ends.
	}
}

// readStore reads a slot that the machine holds, and has it repaired if it is damaged.
func (s *Service) readStore(key media.PartKey) (replication.Record, error) {
	record, err := s.store.Read(key)
	if errors.Is(err, store.ErrLost) {
		s.mutex.Lock()
		defer s.unlock()
		if s.machine.OnDamaged(replication.SplitKey(key)) {
			s.metrics.damagedParts.Inc()
			s.env.Logger.Warn("a stored part is damaged and will be repaired", "error", err)
		}
	}
	return record, err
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
		case eventPrefix:
			observer.OnPrefix(e.notice.PartKey, e.epoch, e.payload)
		case eventPart:
			observer.OnPart(media.Part{PartKey: e.notice.PartKey, Payload: e.payload}, e.epoch)
		default:
			observer.OnSaved(e.notice)
		}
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
	s := (*Service)(e)
	if message.Priority == replication.PriorityControl && len(message.Records) != 1 {
		batch := s.controlBatches[to]
		if batch == nil {
			batch = newMessageHeader()
		}
		if s.controlBatches[to], _ = message.AppendTo(batch); len(s.controlBatches[to]) >= maxControlBatchBytes {
			s.sendControlBatch(to)
		}
		return
	}
	outgoing := outgoingMessage{to: to, message: message, deadline: s.getDeadline(message.Priority)}
	if len(message.Records) != 1 || message.Records[0].Payload != nil {
		s.sendAlone(&outgoing)
		return
	}
	select {
	case s.loadQueue <- outgoing:
	default: // The machine repeats lost messages.
	}
}

func (e *effects) Write(write replication.Write) bool {
	if write.Kind == replication.WritePromise {
		write.Time = e.env.Transport.Now().UnixMilli()
	}
	isAccepted := e.store.Write(write)
	if !isAccepted {
		e.metrics.refusedWrites.Inc()
	}
	return isAccepted
}

func (e *effects) OnHeld(stream replication.StreamID, record replication.Record) {
	e.events = append(e.events, event{
		kind: eventPart, notice: buildNotice(stream, &record), epoch: qualifyEpoch(stream, record.Epoch), payload: record.Payload,
	})
}

func (e *effects) OnSaved(stream replication.StreamID, record replication.Record) {
	e.events = append(e.events, event{kind: eventSaved, notice: buildNotice(stream, &record)})
}

func (e *effects) OnDurable(stream replication.StreamID, record replication.Record) {
	if origin := e.origins[stream.Channel]; origin != nil && origin.stream == stream {
		delay := e.env.Transport.Now().Sub(time.UnixMilli(record.Time))
		if e.metrics.observeSave(record.Track, delay); record.IsEntry() {
			e.observeEntrySave(delay)
		}
		e.events = append(e.events, event{kind: eventDurable, notice: buildNotice(stream, &record), origin: origin})
	}
}

func (e *effects) OnStatusChange(stream replication.StreamID) {
	e.changedStreams = append(e.changedStreams, stream)
}
