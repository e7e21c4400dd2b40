package replication

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
)

const (
	// typeFetchRange asks for the saved records among Slots, up to about Index bytes. Without Slots, it is a probe.
	typeFetchRange MessageType = 40
	// typeRange answers typeFetchRange with any of those records. It says nothing about the slots that it omits.
	typeRange MessageType = 41
)

// RangeSender reads and sends ranges: the saved records of many slots in one message.
type RangeSender interface {
	// SendRange sends the result of answer.Complete, at no more than Machine.GetRepairRate, or drops it.
	// The store has the saved content of each of answer.Slots during the call. It must not block or call the Machine.
	SendRange(to string, answer RangeAnswer)
}

// RangeAnswer is a range that lacks its records.
type RangeAnswer struct {
	Stream StreamID
	// Slots are saved here. The answer should end with the record that reaches MaxBytes.
	Slots    []Slot
	MaxBytes int

	nonce, version uint64
}

// Complete returns the message that carries stored, the store's records of any of a.Slots.
func (a *RangeAnswer) Complete(stored []Record) Message {
	for position := range stored {
		stored[position].Saved = true
	}
	return Message{Stream: a.Stream, Priority: PriorityBackground, Records: stored, kind: typeRange, nonce: a.nonce, config: Config{Version: a.version}}
}

// Encode returns the result of Complete as a link message, which does not alias the payloads of stored.
func (a *RangeAnswer) Encode(stored []Record, deadline time.Time) link.Message {
	message, size := a.Complete(stored), maxHeaderBytes+len(a.Stream.Channel)
	for position := 0; position < len(stored) && len(stored) > 1; position++ {
		size += maxHeaderBytes + stored[position].Size
	}
	header, payload := message.AppendTo(append(make([]byte, 0, size), wireVersion))
	return link.Message{Kind: LinkKind, Class: link.Bulk, Deadline: deadline, Header: header, Payload: slices.Clone(payload)}
}

// maxHeaderBytes bounds the encoding of a record without its payload, and of a range without its records and channel.
const maxHeaderBytes = 80

// GetDeadline returns the time after which a, created at now, must be dropped.
func (a *RangeAnswer) GetDeadline(now time.Time) time.Time { return now.Add(backgroundLifetime) }

// SetRangeSender makes the machine serve and fetch ranges. Without it, repair copies
// single slots, as it does from a peer that serves no ranges. Call it before Tick.
func (m *Machine) SetRangeSender(sender RangeSender) { m.rangeSender = sender }

// OnRangeRead reports the cost, a result of WeighRange, of the records that a RangeSender has read.
// It may run concurrently with the calls for streams.
func (m *Machine) OnRangeRead(cost int) {
	m.budgetMutex.Lock()
	defer m.budgetMutex.Unlock()
	m.countRepairCost(cost)
}

// getRangeVersion returns the Index of a typeInventory.
func (m *Machine) getRangeVersion() uint64 {
	if m.rangeSender == nil {
		return 0
	}
	return 1
}

func (s *stream) handleFetchRange(from *peer, message *Message) {
	if s.machine.rangeSender == nil {
		return
	}
	answer := RangeAnswer{Stream: s.id, MaxBytes: int(min(message.index, 2*maxRangeCost)), nonce: message.nonce, version: s.config.Version}
	for _, slot := range message.slots {
		if s.log.isSaved(slot) {
			answer.Slots = append(answer.Slots, slot)
		}
	}
	s.machine.rangeSender.SendRange(from.name, answer)
}
