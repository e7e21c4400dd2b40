package link

import (
	"encoding/binary"
	"slices"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Delivery is a message that has arrived. The receiver owns Header and Payload.
type Delivery struct {
	Kind            Kind
	Header, Payload []byte
}

type byteRange struct{ start, end int }

// assembly is a message of which parts have arrived.
type assembly struct {
	content []byte
	// prefixLength bytes have all arrived. The later ones that have are in ranges, ordered by start.
	prefixLength int
	ranges       []byteRange
	isDelivered  bool
}

func (a *assembly) isComplete() bool { return a.content != nil && a.prefixLength == len(a.content) }

func (a *assembly) add(offset int, data []byte) {
	added := byteRange{offset, offset + copy(a.content[offset:], data)}
	index := len(a.ranges)
	for index > 0 && a.ranges[index-1].start > offset {
		index--
	}
	switch {
	case offset <= a.prefixLength:
		a.prefixLength = max(a.prefixLength, added.end)
	case index > 0 && a.ranges[index-1].end >= offset:
		a.ranges[index-1].end = max(a.ranges[index-1].end, added.end)
	default:
		a.ranges = slices.Insert(a.ranges, index, added)
	}
	for len(a.ranges) > 0 && a.ranges[0].start <= a.prefixLength {
		a.prefixLength, a.ranges = max(a.prefixLength, a.ranges[0].end), a.ranges[1:]
	}
}

func (a *assembly) deliver(deliveries []Delivery) []Delivery {
	deliveries = appendDelivery(deliveries, a.content)
	*a = assembly{isDelivered: true}
	return deliveries
}

// appendDelivery leaves out a message whose header is truncated.
func appendDelivery(deliveries []Delivery, message []byte) []Delivery {
	content := wire.NewReader(message)
	delivery := Delivery{Kind(content.ReadUint8()), content.ReadBytes(), content.ReadRemaining()}
	if content.Err() != nil {
		return deliveries
	}
	return append(deliveries, delivery)
}

// inbox assembles the messages of one lane, and delivers each at most once.
type inbox struct {
	// open holds the messages by ID, from the first that is neither delivered nor dropped.
	open deque[assembly]
}

// readFragment reads the rest of a frameMessage or frameFragment.
func (i *inbox) readFragment(frames *wire.Reader, frameType byte, deliveries []Delivery) []Delivery {
	id, size, offset := frames.ReadUvarint(), uint64(0), uint64(0)
	if frameType >= frameFragment {
		size, offset = frames.ReadUvarint(), frames.ReadUvarint()
	}
	data := frames.ReadFixed(uint64(frames.ReadUint8())<<8 | uint64(frames.ReadUint8()))
	if frameType < frameFragment {
		size = uint64(len(data))
	}
	if size == 0 || size > MaxMessageBytes+1+binary.MaxVarintLen32 || offset > size || uint64(len(data)) > size-offset || id > i.open.head+2*maxOpenMessages {
		frames.Fail(errInvalidFrame)
	}
	if frames.Err() != nil || id < i.open.head {
		return deliveries
	}
	// A whole message in order needs no assembly, and its copy is not cleared first.
	if frameType < frameFragment && id == i.open.head && i.open.isEmpty() {
		i.open.head, i.open.tail = id+1, id+1
		return appendDelivery(deliveries, slices.Clip(slices.Clone(data)))
	}
	for i.open.tail <= id {
		i.open.push(assembly{})
	}
	message := i.open.get(id)
	if message.content == nil && !message.isDelivered {
		message.content = make([]byte, size)
	}
	if uint64(len(message.content)) != size {
		return deliveries
	}
	if message.add(int(offset), data); message.isComplete() && lane(frameType&laneMask) != laneControl {
		deliveries = message.deliver(deliveries)
	}
	return i.advance(0, deliveries)
}

// advance delivers the complete messages at the front, and gives up on the incomplete ones below floor.
func (i *inbox) advance(floor uint64, deliveries []Delivery) []Delivery {
	for ; !i.open.isEmpty(); i.open.pop() {
		if first := i.open.front(); first.isComplete() {
			deliveries = first.deliver(deliveries)
		} else if !first.isDelivered && i.open.head >= floor {
			return deliveries
		}
	}
	i.open.head = max(i.open.head, floor)
	i.open.tail = i.open.head
	return deliveries
}
