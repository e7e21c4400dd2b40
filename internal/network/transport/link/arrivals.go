package link

import (
	"encoding/binary"
	"math/bits"
	"time"
)

const (
	// ackInterval is the time between acknowledgements. One waits for half of it at least, for data to travel with.
	ackInterval = 20 * time.Millisecond
	// windowDatagrams is how far a datagram may be behind the newest. Older ones count as replays.
	windowDatagrams = 1 << 14
	// ackMemory is the least time for which acknowledgements repeat a range, in case they are lost.
	ackMemory = 250 * time.Millisecond
	// maxAckRanges keeps an acknowledgement within the smallest datagram.
	maxAckRanges = 250
	// Up to maxReadDelay, the wait of a datagram in the receiver's socket is not reported as a queue. Viewers' buffers
	// hide that much, and a lower rate would not shorten a wait for a busy thread. A slow receiver soon exceeds it.
	maxReadDelay = 150 * time.Millisecond
)

// arrivals records which datagrams have been received, and writes acknowledgements.
type arrivals struct {
	// window has one bit for each of the windowDatagrams numbers below next.
	window    [windowDatagrams / 64]uint64
	next      uint64
	newestAt  time.Duration
	byteCount uint64
	// reported is next at the last acknowledgement, and gapCount counts the gaps since.
	reported uint64
	gapCount int
	// hasNews is set if a datagram has arrived since the last acknowledgement, and ackAt, unless 0, is when one is due.
	hasNews        bool
	ackAt, ackedAt time.Duration
	// floors are the values of reported at the last two multiples of ackMemory, oldest first.
	floors    [2]uint64
	flooredAt time.Duration
}

func (a *arrivals) locate(number uint64) (word *uint64, mask uint64) {
	return &a.window[number%windowDatagrams/64], 1 << (number % 64)
}

// add reports whether number is new.
func (a *arrivals) add(now, readDelay time.Duration, number uint64, byteCount int) bool {
	word, mask := a.locate(number)
	if number < a.next && (a.next-number > windowDatagrams || *word&mask != 0) {
		return false
	}
	if number > a.next {
		for missing := max(a.next, number-min(number, windowDatagrams)); missing < number; missing++ {
			missingWord, missingMask := a.locate(missing)
			*missingWord &^= missingMask
		}
		a.gapCount++
		a.requestAck(now)
	}
	if number >= a.next {
		a.next, a.newestAt = number+1, max(now-readDelay, a.newestAt)
	}
	*word |= mask
	a.byteCount, a.hasNews = a.byteCount+uint64(byteCount), true
	return true
}

func (a *arrivals) requestAck(now time.Duration) {
	if a.gapCount > maxAckRanges/4 || a.next-a.reported > windowDatagrams/8 {
		a.ackAt = now
	} else if a.ackAt == 0 {
		a.ackAt = roundUp(now+ackInterval/2, ackInterval)
	}
}

// measureRun returns how many consecutive numbers below end have, or have not, been received.
func (a *arrivals) measureRun(end uint64, isReceived bool) uint64 {
	start, oldest := end, a.next-min(a.next, windowDatagrams)
	for start > oldest {
		word, _ := a.locate(start - 1)
		others, available := *word, (start-1)%64+1
		if isReceived {
			others = ^others
		}
		count := min(uint64(bits.LeadingZeros64(others<<(64-available))), available, start-oldest)
		if start -= count; count < available {
			break
		}
	}
	return end - start
}

// appendAck appends a frameAck, whose ranges are alternately received and missing, newest first.
func (a *arrivals) appendAck(now time.Duration, buffer []byte) []byte {
	if now-a.flooredAt > ackMemory {
		a.floors, a.flooredAt = [2]uint64{a.floors[1], a.reported}, now
	}
	a.reported, a.gapCount, a.hasNews, a.ackAt, a.ackedAt = a.next, 0, false, 0, now
	buffer = appendFields(buffer, frameAck, a.next-1, encodeDuration(a.newestAt), encodeDuration(now-a.newestAt), a.byteCount)
	for end, count := a.next, 1; ; count++ {
		received := a.measureRun(end, true)
		missing := a.measureRun(end-received, false)
		buffer, end = binary.AppendUvarint(buffer, received), end-received-missing
		if end <= a.floors[0] || a.next-end >= windowDatagrams || count == maxAckRanges {
			return append(buffer, 0)
		}
		buffer = binary.AppendUvarint(buffer, missing)
	}
}
