package replication

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// MessageType selects the meaning of a Message's fields. The values are part of the wire format.
type MessageType uint8

const (
	// typeAccept proposes Records[0] in Epoch. Entries below Index are saved, and so are Slots.
	typeAccept MessageType = iota + 1
	// typeAcknowledge says that Slot, proposed in Epoch, is flushed. Index is the sender's transfer rate.
	typeAcknowledge
	// typePrepare asks for a promise of Epoch, and for the saved entries in Slots or from Index on.
	typePrepare
	// typePromise answers typePrepare with the end of the index log in Records. Index is its SetRecordRevision.
	typePromise
	// typeEpoch has the sender's promise, to refuse a request or to announce an election.
	typeEpoch
	// typeResign says that the sender is no longer the origin of Epoch.
	typeResign
	// typeHandOver asks the receiver to succeed the origin of Epoch.
	typeHandOver
	// typeCatchUp asks the receiver to adopt Config, promise at least Epoch and answer typeState.
	typeCatchUp
	// typeState has the sender's Config. As an answer, it adds the sender's promise,
	// the end of its index log, and its history in Spans.
	typeState
	// typeInspect asks for a promise of Epoch and the receiver's copy of Slot.
	typeInspect
	// typeReport answers typeInspect. Records has the copy, if any. If Slot has expired, it also answers typeAccept, and Index is the sender's floor.
	typeReport
	// typeOffer asks the origin to decide Slot, of which the sender has a tentative copy.
	typeOffer
	// typeSync has the digests of the sender's Blocks.
	typeSync
	// typeInventory answers typeSync with the Blocks that differ, and tentative Slots on request. Index is 1 if the sender serves ranges.
	typeInventory
	// typeFetch asks for the receiver's copies of Slots.
	typeFetch
	// typeCopy has the sender's copy of Slot, if any, in Records. Index is the sender's transfer rate.
	typeCopy
	// typeBacklogOffer says that the sender, which has no replica index any more, holds tentative records.
	typeBacklogOffer
	// typeMarked says that the sender has flushed Slots as saved. Nonce is the hash of the content if another node has too. With
	// flagIncomplete, it asks which of them the receiver has marked. With flagLost, it asks the receiver to fetch the others.
	typeMarked
	// typeExclude asks the receiver to save nothing more with the third replica, and to answer typeRecoverySnapshot.
	typeExclude
	// typeRecoverySnapshot has the sender's promise, the end of its index log and its history at the start of the exclusion.
	typeRecoverySnapshot
	// typeReadmit asks the receiver to drop the sender's recovery snapshot, and to answer typeReadmitted.
	typeReadmit
	// typeReadmitted ends the receiver's exclusion.
	typeReadmitted
)

type messageFlags uint32

const (
	// flagHostWaiting lets a candidate replace an origin that has no show.
	flagHostWaiting messageFlags = 1 << iota
	// flagForced marks a handover that must not depend on the origin's own vote.
	flagForced
	// flagLeading says that the sender is the origin.
	flagLeading
	// flagRecovering says that the sender has not caught up.
	flagRecovering
	// flagAmbiguous carries Status.Ambiguous.
	flagAmbiguous
	// flagIncomplete says that the sender may have forgotten slots.
	flagIncomplete
	// flagLost says that the sender is missing the slot, and has found no copy of it.
	// In typeState, it says that Config.Retiring is lost.
	flagLost
	// flagFirst says that the sender voted in the previous version, and has answered no other catch-up of the joining node.
	flagFirst
	// flagForward asks the receiver to pass the entry on to the other follower once it is saved.
	flagForward
	// flagUnmarked says that the sender has not flushed all of Records as saved.
	flagUnmarked
	// flagFlushed says that the sender has flushed the tentative record of a typeCopy, and did not start on an empty disk.
	flagFlushed
	// flagRepaired says that the sender of a typeInventory or typeState has sealed the stream, and has copied from every node since.
	flagRepaired
	// flagStalled says that the candidate has recently failed to save entries as the origin.
	flagStalled
	// flagUnanswered says that no origin has refused the campaign in time.
	flagUnanswered
	// flagRecoverySnapshot says that a typeState includes the recovery snapshot of the receiver's previous process.
	flagRecoverySnapshot
	// flagOptional says that the origin can continue, so the receiver of a typeHandOver succeeds it only if it has room.
	flagOptional
	// flagUpgraded says that the sender is of a release after 65ef63e.
	flagUpgraded
)

func selectFlag(condition bool, flag messageFlags) messageFlags {
	if condition {
		return flag
	}
	return 0
}

// Priority is the urgency of a message.
type Priority uint8

const (
	// PriorityControl is for elections and acknowledgements.
	PriorityControl Priority = iota
	// PriorityEntry is for live entries, which carry the audio.
	PriorityEntry
	// PriorityVideo is for live video, in the order of Record.Rank.
	PriorityVideo
	// PriorityRedundantEntry is for a further copy of a live entry.
	PriorityRedundantEntry
	// PriorityBackground is for backlog and repair.
	PriorityBackground
)

// Message passes between the replicas of a stream. It may be lost, duplicated or delayed.
type Message struct {
	Stream StreamID
	// Priority is not encoded.
	Priority Priority
	// Records holds the parts that the message carries. See Effects.Send.
	Records []Record

	kind                MessageType
	flags               messageFlags
	epoch, nonce, index uint64
	// process identifies the sender's process.
	process uint64
	slot    Slot
	spans   []span
	slots   []Slot
	blocks  []blockSummary
	config  Config
}

// blockSummary describes the saved slots of one block by digest, or in full.
type blockSummary struct {
	number, digest uint64
	saved          []byte // a media.TrackSet for each index
}

func (m *Message) hasFlag(flag messageFlags) bool { return m.flags&flag != 0 }

// AppendTo appends the encoding of m. The payload of a sole record is not
// copied: it is returned as detached, and travels beside the buffer.
func (m *Message) AppendTo(buffer []byte) (extended, detached []byte) {
	buffer = wire.AppendBytes(append(buffer, byte(m.kind)), m.Stream.Channel)
	for _, value := range [...]uint64{
		uint64(m.Stream.Generation), uint64(m.flags), m.epoch, m.nonce, m.index, m.process, m.config.Version, uint64(len(m.spans)),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, run := range m.spans {
		// The addition makes savedEpoch one byte long.
		buffer = binary.AppendUvarint(binary.AppendUvarint(appendSlot(buffer, run.first), run.count), run.epoch+1)
		buffer = binary.AppendUvarint(buffer, run.term)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(m.slots)))
	for _, slot := range m.slots {
		buffer = appendSlot(buffer, slot)
	}
	buffer = binary.AppendUvarint(appendSlot(buffer, m.slot), uint64(len(m.blocks)))
	for _, block := range m.blocks {
		buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, block.number), block.digest)
		buffer = wire.AppendBytes(buffer, block.saved)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(m.config.Replicas)))
	for _, name := range m.config.Replicas {
		buffer = wire.AppendBytes(buffer, name)
	}
	buffer = binary.AppendUvarint(wire.AppendBytes(wire.AppendBytes(buffer, m.config.Joining), m.config.Retiring), uint64(len(m.Records)))
	if len(m.Records) == 1 {
		return append(m.Records[0].AppendHeader(buffer), m.Records[0].Rank), m.Records[0].Payload
	}
	for _, record := range m.Records {
		buffer = append(record.AppendHeader(buffer), record.Payload...)
	}
	return buffer, nil
}

// ReadMessage is the inverse of Message.AppendTo. Payloads alias the input.
func ReadMessage(reader *wire.Reader, detached []byte) (message Message) {
	message.Stream.Channel = string(message.read(reader, detached))
	return message
}

// read is ReadMessage into m, except for the channel, which it returns. It appends to the slices of m.
func (m *Message) read(reader *wire.Reader, detached []byte) (channel []byte) {
	m.kind = MessageType(reader.ReadUint8())
	channel, m.Stream.Generation = reader.ReadBytes(), uint32(reader.ReadUvarint())
	m.flags, m.epoch, m.nonce = messageFlags(reader.ReadUvarint()), reader.ReadUvarint(), reader.ReadUvarint()
	m.index, m.process, m.config.Version = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	for range reader.ReadCount(math.MaxInt32) {
		m.spans = append(m.spans, span{readSlot(reader), reader.ReadUvarint() & math.MaxUint32, reader.ReadUvarint() - 1, reader.ReadUvarint()})
	}
	for range reader.ReadCount(math.MaxInt32) {
		m.slots = append(m.slots, readSlot(reader))
	}
	m.slot = readSlot(reader)
	for range reader.ReadCount(math.MaxInt32) {
		m.blocks = append(m.blocks, blockSummary{reader.ReadUvarint(), reader.ReadUint64(), reader.ReadBytes()})
	}
	for range reader.ReadCount(MaxReplicas) {
		m.config.Replicas = append(m.config.Replicas, reader.ReadString())
	}
	m.config.Joining, m.config.Retiring = reader.ReadString(), reader.ReadString()
	recordCount := reader.ReadCount(math.MaxUint16)
	for range recordCount {
		record := ReadRecordHeader(reader)
		if recordCount > 1 {
			record.Payload = reader.ReadFixed(uint64(record.Size))
		} else {
			record.Payload, record.Rank = detached, reader.ReadUint8()
		}
		if record.Size == 0 || len(record.Payload) != record.Size || media.GenerationOf(record.Index) != m.Stream.Generation {
			reader.Fail(fmt.Errorf("record at index %d with size %d does not match generation %d or its %d-byte payload",
				record.Index, record.Size, m.Stream.Generation, len(record.Payload)))
			break
		}
		m.Records = append(m.Records, record)
	}
	return channel
}

func appendSlot(buffer []byte, slot Slot) []byte {
	return append(binary.AppendUvarint(buffer, slot.Index), byte(slot.Track))
}

func readSlot(reader *wire.Reader) Slot { return Slot{reader.ReadUvarint(), media.ReadTrack(reader)} }

func (m *Message) hasTransferRate() bool { return m.kind == typeAcknowledge || m.kind == typeCopy }

// IsPromise reports whether the message is a vote for its receiver.
func (m *Message) IsPromise() bool { return m.kind == typePromise }

// SetRecordRevision makes a promise carry the revision of its sender's record of the channel.
func (m *Message) SetRecordRevision(revision int64) { m.index = uint64(revision) }

// GetRecordRevision returns the value of SetRecordRevision, or 0.
func (m *Message) GetRecordRevision() int64 { return int64(m.index) }
