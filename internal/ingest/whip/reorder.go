package whip

import (
	"time"

	"github.com/pion/rtp"
)

const (
	// retransmissionTimeout is how long later packets wait for a missing one.
	retransmissionTimeout = 400 * time.Millisecond
	// maxWaitingPackets bounds the memory of one track, and exceeds a keyframe of 2 MB.
	maxWaitingPackets = 2048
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
	// waiting is nil before the first packet.
	waiting      map[uint16]arrival
	nextSequence uint16
}

// addPacket ignores a packet that was released or skipped.
func (b *reorderBuffer) addPacket(packet *rtp.Packet, now time.Time) {
	if b.waiting == nil {
		b.waiting, b.nextSequence = map[uint16]arrival{}, packet.SequenceNumber
	}
	// A packet from far behind is a jump of the sequence numbers, which findFirst orders last.
	if distance := int16(packet.SequenceNumber - b.nextSequence); distance >= 0 || distance < -maxWaitingPackets {
		b.waiting[packet.SequenceNumber] = arrival{Packet: packet, arrivedAt: now}
	}
}

// takePacket returns the next packet, or the one after a gap once it has waited for b.timeout.
func (b *reorderBuffer) takePacket(now time.Time) (next arrival, isAvailable bool) {
	if next, isAvailable = b.waiting[b.nextSequence]; !isAvailable {
		if next = b.findFirst(); next.Packet == nil || now.Sub(next.arrivedAt) < b.timeout && len(b.waiting) < maxWaitingPackets {
			return arrival{}, false
		}
		next.followsLoss = true
	}
	delete(b.waiting, next.SequenceNumber)
	b.nextSequence = next.SequenceNumber + 1
	return next, true
}

func (b *reorderBuffer) findFirst() (first arrival) {
	for sequence, candidate := range b.waiting {
		if first.Packet == nil || sequence-b.nextSequence < first.SequenceNumber-b.nextSequence {
			first = candidate
		}
	}
	return first
}
