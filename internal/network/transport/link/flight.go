package link

import (
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/ratecontrol"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// maxReordering bounds how long a gap may stand before it counts as a loss.
	maxReordering = 100 * time.Millisecond
	// flightTimeout is the time after which a datagram without any feedback counts as lost. Live media has expired by then.
	flightTimeout = maxLifetime + repairTime
)

type datagramState uint8

const (
	stateInFlight datagramState = iota
	stateAcknowledged
	stateLost
)

// sentDatagram is what the sender remembers of a datagram.
type sentDatagram struct {
	sentAt time.Duration
	// totalBytes and totalBulkBytes count up to and including this datagram.
	totalBytes, totalBulkBytes uint64
	// Its fragments have the numbers from firstFragment in flight.fragments.
	firstFragment uint64
	fragmentCount uint16
	// byteCount includes the overhead. isProbe is set if it tests a larger size.
	byteCount uint16
	isProbe   bool
	// needsAck is set if the receiver must acknowledge it, and hasFloors if it carries frameFloors.
	needsAck, hasFloors bool
	state               datagramState
	// isCountedLost is set if flight.lostCount includes it.
	isCountedLost bool
}

// flight tracks sent datagrams until they are acknowledged or lost, and measures the round trip.
type flight struct {
	// datagrams are by number. Lost ones stay for maxReordering, to reveal reordering.
	datagrams deque[sentDatagram]
	fragments deque[fragment]
	// Every datagram below unresolved is acknowledged or lost. acknowledged is above every acknowledged one.
	unresolved, acknowledged   uint64
	totalBytes, totalBulkBytes uint64
	// lostCount leaves out the datagrams that arrived after all.
	lostCount int64
	// awaitedCount datagrams in flight need an acknowledgement, and some have since awaitedSince. None has made progress since waitingSince.
	awaitedCount               int
	awaitedSince, waitingSince time.Duration
	// continuesWait is set until the first acknowledgement, if waitingSince includes the wait of the previous connection.
	continuesWait                        bool
	latestRTT, smoothedRTT, rttDeviation time.Duration
	rttSampleTime                        time.Duration
	hasRTT                               bool
	reordering                           time.Duration
	onAcknowledgedOrLost                 func(datagram *sentDatagram)
}

func (f *flight) add(datagram sentDatagram, byteCount, bulkBytes int) {
	f.totalBytes, f.totalBulkBytes = f.totalBytes+uint64(byteCount), f.totalBulkBytes+uint64(bulkBytes)
	datagram.totalBytes, datagram.totalBulkBytes = f.totalBytes, f.totalBulkBytes
	datagram.byteCount, datagram.fragmentCount = uint16(byteCount), uint16(f.fragments.tail-datagram.firstFragment)
	f.datagrams.push(datagram)
	if datagram.needsAck {
		if f.awaitedCount++; f.awaitedCount == 1 {
			if f.awaitedSince = datagram.sentAt; !f.continuesWait {
				f.waitingSince = datagram.sentAt
			}
		}
	}
}

// measureWait returns how long datagrams have been in flight without any new acknowledgement.
func (f *flight) measureWait(now time.Duration) time.Duration {
	if f.awaitedCount == 0 && !f.continuesWait {
		return 0
	}
	return now - f.waitingSince
}

// measureAge returns how long the oldest datagram that needs an acknowledgement has been in flight, or a little more.
func (f *flight) measureAge(now time.Duration) time.Duration {
	if f.awaitedCount == 0 {
		return 0
	}
	return now - max(f.datagrams.get(f.unresolved).sentAt, f.awaitedSince)
}

// getAckTimeout returns the time in which an acknowledgement is expected.
func (f *flight) getAckTimeout() time.Duration {
	return f.smoothedRTT + 4*f.rttDeviation + 2*ackInterval
}

func (f *flight) resolve(datagram *sentDatagram, state datagramState) {
	if datagram.needsAck {
		f.awaitedCount--
	}
	datagram.state = state
	f.onAcknowledgedOrLost(datagram)
}

// resolveBefore declares the datagrams lost that are in flight, numbered below end and sent before sentBefore.
func (f *flight) resolveBefore(end uint64, sentBefore time.Duration) {
	for ; f.unresolved < f.datagrams.tail; f.unresolved++ {
		if datagram := f.datagrams.get(f.unresolved); datagram.state == stateInFlight {
			if f.unresolved >= end || datagram.sentAt >= sentBefore {
				break
			}
			// A probe may have been too large, and a heartbeat may have had no acknowledgement to report it. Neither is a sign of congestion.
			if datagram.isCountedLost = !datagram.isProbe && (datagram.needsAck || f.unresolved < f.acknowledged); datagram.isCountedLost {
				f.lostCount++
			}
			f.resolve(datagram, stateLost)
		}
	}
	for f.datagrams.head < f.unresolved && (f.datagrams.front().state == stateAcknowledged || f.datagrams.front().sentAt < sentBefore-maxReordering) {
		for range f.datagrams.pop().fragmentCount {
			f.fragments.pop()
		}
	}
}

func (f *flight) expire(now time.Duration) { f.resolveBefore(f.datagrams.tail, now-flightTimeout) }

// readAck applies the rest of a frameAck. isNew reports that feedback describes a newer datagram than before.
func (f *flight) readAck(now time.Duration, frames *wire.Reader) (feedback ratecontrol.Feedback, isNew bool) {
	newest, arrivedAt, ackDelay := frames.ReadUvarint(), readDuration(frames), readDuration(frames)
	receivedBytes := frames.ReadUvarint()
	if newest >= f.datagrams.tail {
		frames.Fail(errInvalidFrame)
	}
	if frames.Err() != nil {
		return feedback, false
	}
	if newest >= f.acknowledged {
		f.acknowledged, f.waitingSince, f.continuesWait = newest+1, now, false
		if isNew = newest >= f.datagrams.head; isNew {
			datagram := f.datagrams.get(newest)
			feedback = ratecontrol.Feedback{
				SentAt: datagram.sentAt, ArrivedAt: arrivedAt, SentCount: newest + 1,
				SentBytes: datagram.totalBytes, BulkBytes: datagram.totalBulkBytes, ReceivedBytes: receivedBytes,
			}
			f.observeRTT(now, max(now-datagram.sentAt-ackDelay, 0))
		}
	}
	// The acknowledgement left the peer when a datagram sent at horizon was due there.
	horizon := now - f.smoothedRTT
	if isNew {
		horizon = feedback.SentAt + ackDelay
	}
	for end, missing := newest+1, uint64(1); missing > 0 && frames.Err() == nil; {
		start := end - min(frames.ReadUvarint(), end)
		for number := max(start, f.datagrams.head); number < end; number++ {
			switch datagram := f.datagrams.get(number); datagram.state {
			case stateInFlight:
				f.resolve(datagram, stateAcknowledged)
			case stateLost:
				if datagram.isCountedLost {
					f.lostCount--
				}
				datagram.state, f.reordering = stateAcknowledged, min(max(f.reordering, horizon-datagram.sentAt), maxReordering)
			}
		}
		missing = frames.ReadUvarint()
		end = start - min(missing, start)
	}
	if frames.Err() == nil {
		f.reordering -= f.reordering / 256
		f.resolveBefore(newest, horizon-f.reordering)
	}
	feedback.LostCount = f.lostCount
	return feedback, isNew
}

// staleRTTAge is the age of the last sample at which a lower one replaces smoothedRTT.
// An idle link gets one sample a second, and would report a past delay for over 20 s.
const staleRTTAge = 500 * time.Millisecond

// observeRTT follows RFC 6298, section 2.
func (f *flight) observeRTT(now, sample time.Duration) {
	if f.latestRTT = sample; !f.hasRTT {
		f.smoothedRTT, f.rttDeviation, f.hasRTT = sample, sample/8, true
	}
	f.rttDeviation += ((f.smoothedRTT - sample).Abs() - f.rttDeviation) / 4
	if f.smoothedRTT += (sample - f.smoothedRTT) / 8; now-f.rttSampleTime >= staleRTTAge {
		f.smoothedRTT = min(f.smoothedRTT, sample)
	}
	f.rttSampleTime = now
}
