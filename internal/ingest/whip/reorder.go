package whip

import (
	"slices"
	"time"

	"github.com/pion/rtp"
)

const (
	// retransmissionTimeout is how long later packets wait for a missing one.
	retransmissionTimeout = 400 * time.Millisecond
	// maxWaitingPackets bounds the memory of one track, and covers retransmissionTimeout at 150 Mbit/s.
	maxWaitingPackets = 8192
)

// arrival is an RTP packet in a reorderBuffer.
type arrival struct {
	*rtp.Packet
	arrivedAt time.Time
	// followsLoss is true if the preceding packet never arrived.
	followsLoss bool
}

// reorderBuffer releases one track's packets in the order of their sequence numbers. It does no I/O.
type reorderBuffer struct {
	timeout time.Duration
	// waiting is ordered by the distance from nextSequence, which is valid if hasStarted is true.
	waiting      []arrival
	hasStarted   bool
	nextSequence uint16
}

// addPacket ignores a packet that is waiting, or was released or skipped.
func (b *reorderBuffer) addPacket(packet *rtp.Packet, now time.Time) {
	if !b.hasStarted {
		b.hasStarted, b.nextSequence = true, packet.SequenceNumber
	}
	index, isWaiting := slices.BinarySearchFunc(b.waiting, packet.SequenceNumber, func(other arrival, sequence uint16) int {
		return int(other.SequenceNumber-b.nextSequence) - int(sequence-b.nextSequence)
	})
	// A packet from far behind is a jump of the sequence numbers, which is ordered last.
	if distance := int16(packet.SequenceNumber - b.nextSequence); !isWaiting && (distance >= 0 || distance < -maxWaitingPackets) {
		b.waiting = slices.Insert(b.waiting, index, arrival{Packet: packet, arrivedAt: now})
	}
}

// takePacket returns the next packet, or the one after a gap once it has waited for b.timeout.
func (b *reorderBuffer) takePacket(now time.Time) (next arrival, isAvailable bool) {
	if len(b.waiting) == 0 {
		return arrival{}, false
	}
	next = b.waiting[0]
	if next.followsLoss = next.SequenceNumber != b.nextSequence; next.followsLoss && now.Sub(next.arrivedAt) < b.timeout && len(b.waiting) < maxWaitingPackets {
		return arrival{}, false
	}
	b.waiting[0], b.nextSequence = arrival{}, next.SequenceNumber+1
	b.waiting = b.waiting[1:]
	return next, true
}

// listMissing returns the sequence numbers that packets wait for, apart from a jump.
func (b *reorderBuffer) listMissing() (missing []uint16) {
	sequence := b.nextSequence
	for _, waiting := range b.waiting {
		if waiting.SequenceNumber-b.nextSequence > maxWaitingPackets {
			break
		}
		for ; sequence != waiting.SequenceNumber; sequence++ {
			missing = append(missing, sequence)
		}
		sequence++
	}
	return missing
}
