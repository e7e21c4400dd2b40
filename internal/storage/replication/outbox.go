package replication

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// LinkKind is the kind of link message whose header has wireVersion and then any number of Messages.
const LinkKind link.Kind = 16

const (
	wireVersion = 2
	// maxControlBatchBytes keeps one batch from delaying audio.
	maxControlBatchBytes = 32 << 10
)

// priorityClasses has the link class and the lifetime of each Priority.
var priorityClasses = [...]struct {
	class    link.Class
	lifetime time.Duration
}{
	PriorityControl:        {link.Control, progressTimeout},
	PriorityEntry:          {link.Audio, progressTimeout},
	PriorityVideo:          {link.Video, videoSaveBudget},
	PriorityRedundantEntry: {link.RedundantAudio, videoSaveBudget},
	PriorityBackground:     {link.Bulk, backgroundLifetime},
}

// GetDeadline returns the time after which m, created at now, must be dropped.
func (m *Message) GetDeadline(now time.Time) time.Time {
	return now.Add(priorityClasses[m.Priority].lifetime)
}

// NeedsPayload reports whether m must be completed from the store. See Effects.Send.
func (m *Message) NeedsPayload() bool { return len(m.Records) == 1 && m.Records[0].Payload == nil }

// HasAudioBacklog reports whether the only record of m has late audio, which precedes other background messages.
func (m *Message) HasAudioBacklog() bool { return len(m.Records) == 1 && m.Records[0].IsAudioBacklog() }

// GetWeight returns the number of parts of Machine.GetTransferRate that the payload of m takes.
func (m *Message) GetWeight() float64 { return weighPart(m.Records[0].Size) }

// Complete adds the store's record to a message that needs its payload. It returns false if that is other content.
func (m *Message) Complete(stored Record) bool {
	record := m.Records[0]
	if record.Saved {
		stored.Saved, stored.Rank = true, record.Rank
		record = stored
	}
	record.Payload = stored.Payload
	m.Records = []Record{record}
	return record.Hash == stored.Hash
}

// Encode returns m as a link message of its own.
func (m *Message) Encode(deadline time.Time) link.Message {
	encoded := link.Message{Kind: LinkKind, Class: priorityClasses[m.Priority].class, Deadline: deadline, IsUrgent: m.HasAudioBacklog()}
	encoded.Header, encoded.Payload = m.AppendTo(append(make([]byte, 0, 128), wireVersion))
	if m.Priority == PriorityVideo || m.Priority == PriorityRedundantEntry {
		encoded.ShedRank, encoded.ShedKey = m.Records[0].Rank, getShedKey(m.Stream.Channel)
	}
	return encoded
}

// Links is the part of a transport that an Outbox uses.
type Links interface {
	Send(peer string, message link.Message)
	Now() time.Time
}

// Outbox passes messages to the links, and joins the control messages to each peer.
type Outbox struct {
	links   Links
	batches []controlBatch
}

type controlBatch struct {
	to      string
	message link.Message
}

// NewOutbox returns an empty Outbox.
func NewOutbox(links Links) *Outbox { return &Outbox{links: links} }

// Add sends a message that needs no payload, at the latest in the next Flush.
func (o *Outbox) Add(to string, message *Message) {
	if message.Priority != PriorityControl || len(message.Records) == 1 {
		o.links.Send(to, message.Encode(message.GetDeadline(o.links.Now())))
		return
	}
	index := 0
	for index < len(o.batches) && o.batches[index].to != to {
		index++
	}
	if index == len(o.batches) {
		o.batches = append(o.batches, controlBatch{to, message.Encode(message.GetDeadline(o.links.Now()))})
	} else {
		o.batches[index].message.Header, _ = message.AppendTo(o.batches[index].message.Header)
	}
	if batch := &o.batches[index].message; len(batch.Header) >= maxControlBatchBytes {
		o.links.Send(to, *batch)
		o.batches = slices.Delete(o.batches, index, index+1)
	}
}

// Flush sends the batches.
func (o *Outbox) Flush() {
	for index := range o.batches {
		o.links.Send(o.batches[index].to, o.batches[index].message)
	}
	clear(o.batches)
	o.batches = o.batches[:0]
}

// Decode passes each Message in a link message of LinkKind to receive.
func Decode(header, payload []byte, receive func(Message)) error {
	messages, err := TrimVersion(header)
	if err != nil {
		return err
	}
	return DecodeMessages(messages, payload, receive)
}

// TrimVersion returns the encoded messages in the header of a link message of LinkKind.
func TrimVersion(header []byte) (messages []byte, err error) {
	reader := wire.NewReader(header)
	if version := reader.ReadUint8(); version != wireVersion {
		return nil, fmt.Errorf("replication message has version %d, expected %d", version, wireVersion)
	}
	return reader.ReadRemaining(), nil
}

// DecodeMessages is Decode for a result of TrimVersion, or any concatenation of the messages that SplitMessages finds in one.
func DecodeMessages(messages, payload []byte, receive func(Message)) error {
	for reader := wire.NewReader(messages); reader.Len() > 0; {
		message := ReadMessage(&reader, payload)
		if err := reader.Err(); err != nil {
			return err
		}
		receive(message)
	}
	return nil
}

// SplitMessages calls visit with each of the encoded messages, and its channel. Both alias messages.
func SplitMessages(messages, payload []byte, visit func(channel, message []byte)) error {
	scratch := scratchMessages.Get().(*Message)
	defer scratchMessages.Put(scratch)
	for reader := wire.NewReader(messages); reader.Len() > 0; {
		start := len(messages) - reader.Len()
		channel := scratch.read(&reader, payload)
		clear(scratch.Records)
		*scratch = Message{Records: scratch.Records[:0], slots: scratch.slots[:0]}
		if err := reader.Err(); err != nil {
			return err
		}
		visit(channel, messages[start:len(messages)-reader.Len()])
	}
	return nil
}

// scratchMessages has values of *Message whose slices are empty.
var scratchMessages = sync.Pool{New: func() any { return &Message{} }}

// DescribeLink returns the fields of a PeerState that follow from the status of the link to the peer.
func DescribeLink(status *link.Status) PeerState {
	return PeerState{
		Silent: status.Silent, Congested: status.Congested, AudioOnly: status.Cutoff < link.NewPriority(link.Video, 1, 0),
		InboundCongested: status.PeerCutoff < link.NewPriority(link.Video, link.RanksPerBand, 0),
		RoundTrip:        status.RTT, MinRoundTrip: status.MinRTT, Lag: status.PeerLag, Starvation: status.PeerStarvation, TransferAge: status.BulkTransferAge,
	}
}
