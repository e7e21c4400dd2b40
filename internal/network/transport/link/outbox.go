package link

import (
	"encoding/binary"
	"time"
)

const (
	// maxQueueBytes limits the unsent bytes of each lane. An empty queue accepts any message.
	maxQueueBytes = 64 << 20
	// repairTime is how long after its deadline a message that has been started is completed and repaired.
	repairTime = time.Second
	// maxOpenMessages limits the span of the IDs of one lane that are neither acknowledged nor dropped.
	maxOpenMessages = 1 << 20
)

// DropReason says why a link gave up on a message.
type DropReason string

// The values of DropReason.
const (
	DropExpired    DropReason = "expired"
	DropShed       DropReason = "shed"
	DropOverflow   DropReason = "overflow"
	DropConnection DropReason = "connection"
)

// outgoing is a message from Offer until it is acknowledged or dropped. Its
// content is the kind, the length of the header, the header and the payload.
type outgoing struct {
	Message
	deadline time.Duration
	// id is assigned with the first fragment.
	id                                 uint64
	size, unacknowledged               int
	prefix                             [1 + binary.MaxVarintLen32]byte
	lane                               lane
	prefixLength                       uint8
	hasOwnDeadline, isStarted, isEnded bool
}

// outgoingArena allocates several outgoing at once, and never reuses one. The zero value is ready to use.
type outgoingArena struct {
	unused []outgoing
	// blockLength grows to maxBlockLength, so that an idle link holds little.
	blockLength int
}

const maxBlockLength = 32

func (a *outgoingArena) newOutgoing(message *Message, deadline time.Duration, hasOwnDeadline bool) *outgoing {
	if len(a.unused) == 0 {
		a.blockLength = min(a.blockLength+1, maxBlockLength)
		a.unused = make([]outgoing, a.blockLength)
	}
	o := &a.unused[0]
	a.unused = a.unused[1:]
	o.Message, o.lane, o.deadline, o.hasOwnDeadline = *message, message.findLane(), deadline, hasOwnDeadline
	o.prefixLength = uint8(len(binary.AppendUvarint(append(o.prefix[:0], byte(message.Kind)), uint64(len(message.Header)))))
	o.size = int(o.prefixLength) + len(message.Header) + len(message.Payload)
	o.unacknowledged = o.size
	return o
}

// isExpired takes the outbox.extendedUntil of the message's lane.
func (o *outgoing) isExpired(now, extendedUntil time.Duration) bool {
	return now > o.deadline && (!o.isStarted || now > extendedUntil) || o.IsCanceled != nil && o.IsCanceled()
}

// end releases what the message refers to, since its block of the arena may live on.
func (o *outgoing) end() {
	o.isEnded, o.Header, o.Payload, o.IsCanceled, o.OnDrop = true, nil, nil, nil, nil
}

// fragment is a range of a message's content. Each unacknowledged byte is in one fragment, queued or in flight, apart from copies.
type fragment struct {
	message        *outgoing
	offset, length int
	// isCopy marks the second transmission of one repair, which is not tracked.
	isCopy bool
}

func (f fragment) appendContent(buffer []byte) []byte {
	if start := f.offset - (f.message.size - len(f.message.Payload)); start >= 0 {
		return append(buffer, f.message.Payload[start:start+f.length]...)
	}
	offset, length := f.offset, f.length
	for _, piece := range [...][]byte{f.message.prefix[:f.message.prefixLength], f.message.Header, f.message.Payload} {
		start := min(offset, len(piece))
		count := min(length, len(piece)-start)
		buffer = append(buffer, piece[start:start+count]...)
		offset, length = offset-start, length-count
	}
	return buffer
}

// outbox holds the messages of one lane, first in, first out, with urgent messages and then lost fragments before them.
type outbox struct {
	lane                   lane
	queue, urgent, repairs deque[fragment]
	// open are the messages that have been started, by ID. The peer waits for none below open.head.
	open deque[*outgoing]
	// pendingBytes are in queue, urgent and repairs.
	pendingBytes int
	// hasDropped is set while the peer must be told open.head.
	hasDropped bool
	// hasProgress is set by each acknowledgement. Started messages do not expire before extendedUntil.
	hasProgress   bool
	extendedUntil time.Duration
	onDrop        func(*outgoing, DropReason)
}

func (o *outbox) push(message *outgoing) {
	if o.pendingBytes > 0 && o.pendingBytes+message.size > maxQueueBytes || o.open.tail-o.open.head+o.queue.tail-o.queue.head+o.urgent.tail-o.urgent.head >= maxOpenMessages {
		o.drop(message, DropOverflow)
		return
	}
	o.selectList(message, &o.queue).push(fragment{message: message, length: message.size})
	o.pendingBytes += message.size
}

// selectList returns urgent for a fragment of an urgent message, and otherwise usual.
func (o *outbox) selectList(message *outgoing, usual *deque[fragment]) *deque[fragment] {
	if message.IsUrgent && o.lane == laneBulk {
		return &o.urgent
	}
	return usual
}

func (o *outbox) drop(message *outgoing, reason DropReason) {
	if !message.isEnded {
		o.onDrop(message, reason)
		message.end()
		o.closeEnded()
	}
}

func (o *outbox) closeEnded() {
	for !o.open.isEmpty() && (*o.open.front()).isEnded {
		o.hasDropped = o.open.pop().unacknowledged > 0 || o.hasDropped
	}
}

func (o *outbox) acknowledge(sent fragment) {
	if message := sent.message; !message.isEnded {
		o.hasProgress = true
		if message.unacknowledged -= sent.length; message.unacknowledged == 0 {
			message.end()
			o.closeEnded()
		}
	}
}

func (o *outbox) repair(lost fragment) {
	o.selectList(lost.message, &o.repairs).push(lost)
	o.pendingBytes += lost.length
}

// findSource drops what has expired, and returns the list whose front is sent next, or nil.
func (o *outbox) findSource(now time.Duration) *deque[fragment] {
	for _, source := range [...]*deque[fragment]{&o.urgent, &o.repairs, &o.queue} {
		for !source.isEmpty() {
			next := source.front().message
			if !next.isEnded && !next.isExpired(now, o.extendedUntil) {
				return source
			}
			expired := source.pop()
			if o.pendingBytes -= expired.length; !expired.isCopy {
				o.drop(next, DropExpired)
			}
		}
	}
	return nil
}

// dropIf drops the messages that match and have pending bytes.
func (o *outbox) dropIf(reason DropReason, matches func(*outgoing) bool) {
	for _, source := range [...]*deque[fragment]{&o.urgent, &o.repairs, &o.queue} {
		source.removeIf(func(pending fragment) bool {
			if !pending.message.isEnded && !matches(pending.message) {
				return false
			}
			o.pendingBytes -= pending.length
			o.drop(pending.message, reason)
			return true
		})
	}
}

// findOverflow returns the first bucket of the allocator with which the pending bytes exceed byteLimit.
func (o *outbox) findOverflow(byteLimit int) int {
	var byteCounts [bandBuckets]int
	for _, source := range [...]*deque[fragment]{&o.urgent, &o.repairs, &o.queue} {
		for number := source.head; number < source.tail; number++ {
			byteCounts[findBucket(source.get(number).message.Priority())%bandBuckets] += source.get(number).length
		}
	}
	for bucket, byteCount := range byteCounts {
		if byteLimit -= byteCount; byteLimit < 0 {
			return bucket
		}
	}
	return noCutoffBucket
}

// reset drops the messages that have been started, and numbers the others from zero.
func (o *outbox) reset() {
	for !o.open.isEmpty() {
		o.drop(*o.open.front(), DropConnection)
	}
	o.dropIf(DropConnection, func(*outgoing) bool { return false })
	o.open, o.hasDropped = deque[*outgoing]{}, false
}

// appendFragments extends buffer up to limit, and adds what it appends to sent. With copiesRepairs,
// each repair is repeated in a later datagram, because a second loss would cost another round trip.
func (o *outbox) appendFragments(now time.Duration, buffer []byte, limit int, sent *deque[fragment], copiesRepairs bool) []byte {
	firstRepair, repairCount := sent.tail, uint64(0)
	for o.pendingBytes > 0 && limit-len(buffer) > maxFragmentHeaderBytes {
		source := o.findSource(now)
		if source == nil {
			break
		}
		pending := source.front()
		next, message := *pending, pending.message
		if !message.isStarted {
			message.id, message.deadline, message.isStarted = o.open.tail, message.deadline+repairTime, true
			o.open.push(message)
		}
		if next.length == message.size && message.size <= limit-len(buffer)-maxFragmentHeaderBytes {
			buffer = appendFields(buffer, frameMessage+byte(o.lane), message.id)
		} else {
			buffer = appendFields(buffer, frameFragment+byte(o.lane), message.id, uint64(message.size), uint64(next.offset))
			next.length = min(next.length, limit-len(buffer)-2)
		}
		buffer = next.appendContent(binary.BigEndian.AppendUint16(buffer, uint16(next.length)))
		if !next.isCopy {
			if sent.push(next); source == &o.repairs && copiesRepairs {
				repairCount++
			}
		}
		o.pendingBytes -= next.length
		if pending.offset, pending.length = pending.offset+next.length, pending.length-next.length; pending.length == 0 {
			source.pop()
		}
	}
	for index := range repairCount {
		repeated := *sent.get(firstRepair + index)
		repeated.isCopy = true
		o.repair(repeated)
	}
	return buffer
}
