package virtualtcp

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	segmentBytes = 1448
	// headerBytes is IPv4 and TCP with timestamps.
	headerBytes = 52
	minTimeout  = 200 * time.Millisecond
	// reorderThreshold later segments show that one is lost, and so do fewer after a quarter of a round trip (RFC 8985).
	reorderThreshold = 3
)

// segment is sent, and not acknowledged cumulatively. The receiver sets
// arrivalNumber to its count of arrivals, which an acknowledgement states in place of SACK blocks.
type segment struct {
	data                                      []byte
	offset                                    int64
	arrivalNumber                             int
	isAcked, isLost, isRepeated, isAppLimited bool
	sendTime, flightStartTime, deliveredTime  time.Duration
	deliveredCount                            int
}

// sender is the sending half of a Conn, whose mutex guards it.
type sender struct {
	conn       *Conn
	congestion bbr
	// maxPacingRate is in segments a second, or 0.
	maxPacingRate float64
	unsent        []byte
	segments      []*segment
	// sentBytes omits retransmissions. Recovery ends once recoveryBytes are acknowledged cumulatively.
	sentBytes, deliveredBytes, recoveryBytes int64
	inFlightCount, deliveredCount            int
	// appLimitedCount, unless 0, is the deliveredCount until which rates show the application and not the path.
	appLimitedCount                    int
	deliveredTime, flightStartTime     time.Duration
	roundTrip, deviation, minRoundTrip time.Duration
	// newestAckedTime is the latest sendTime of an acknowledged segment.
	newestAckedTime, pacingTime time.Duration
	// timeoutTime is when the next loss probe or timeout is due. timeoutCount of them have had no answer.
	timeoutTime  time.Duration
	timeoutCount int
	timer        *time.Timer
}

func (s *sender) start(conn *Conn, roundTrip time.Duration) {
	s.conn, s.roundTrip, s.deviation, s.minRoundTrip = conn, roundTrip, roundTrip/2, roundTrip
	s.congestion = newBBR(readClock(), initialWindow, 0, roundTrip, roundTrip)
	s.timer = time.AfterFunc(0, conn.lock(s.handleTimer))
}

func (s *sender) isRecovering() bool {
	return len(s.segments) > 0 && s.segments[0].offset < s.recoveryBytes
}

func (s *sender) write(data []byte) {
	if len(s.unsent) < segmentBytes && s.inFlightCount < s.congestion.window && s.findLost() == nil {
		s.appLimitedCount = max(1, s.deliveredCount+s.inFlightCount)
		s.congestion.isRestart = s.congestion.isRestart || len(s.segments) == 0
	}
	s.unsent = append(s.unsent, data...)
	s.sendAllowed(readClock())
}

func (s *sender) findLost() *segment {
	if index := slices.IndexFunc(s.segments, func(sent *segment) bool { return sent.isLost }); index >= 0 {
		return s.segments[index]
	}
	return nil
}

// takeNext returns the next segment to send, or nil.
func (s *sender) takeNext() *segment {
	next := s.findLost()
	if size := min(len(s.unsent), segmentBytes); next == nil && size > 0 {
		next = &segment{data: s.unsent[:size:size], offset: s.sentBytes}
		s.unsent, s.sentBytes, s.segments = s.unsent[size:], s.sentBytes+int64(size), append(s.segments, next)
		s.conn.changed.Broadcast()
	}
	return next
}

// sendAllowed sends what the window and the pacing rate allow, and sets the timer.
func (s *sender) sendAllowed(now time.Duration) {
	wakeTime := now + time.Hour
	for s.inFlightCount < s.congestion.window {
		if s.pacingTime > now {
			wakeTime = s.pacingTime
			break
		}
		next := s.takeNext()
		if next == nil {
			break
		}
		s.send(now, next)
	}
	if len(s.segments) > 0 {
		wakeTime = min(wakeTime, s.timeoutTime)
	}
	for _, sent := range s.segments {
		if !sent.isAcked && !sent.isLost && sent.sendTime < s.newestAckedTime {
			wakeTime = min(wakeTime, s.getLossTime(sent))
		}
	}
	s.timer.Reset(max(wakeTime-now, time.Microsecond))
}

func (s *sender) send(now time.Duration, next *segment) {
	if s.inFlightCount++; len(s.segments) == 1 && !next.isLost {
		s.flightStartTime, s.deliveredTime = now, now
	}
	if !next.isLost && !s.isRecovering() && s.timeoutCount == 0 {
		s.scheduleTimeout(now)
	}
	// Segments of one burst must have distinct times, which order them.
	s.pacingTime = max(s.pacingTime, now)
	next.sendTime = max(now, s.segments[max(0, len(s.segments)-2)].sendTime+1)
	next.isRepeated, next.isLost, next.isAppLimited = next.isLost, false, s.appLimitedCount > 0
	next.flightStartTime, next.deliveredTime, next.deliveredCount = s.flightStartTime, s.deliveredTime, s.deliveredCount
	if s.deliveredCount+s.inFlightCount >= initialWindow {
		rate := min(s.congestion.pacingRate, cmp.Or(s.maxPacingRate, math.Inf(1)))
		s.pacingTime += time.Duration(float64(len(next.data)) / segmentBytes / rate * float64(time.Second))
	}
	s.conn.transmit(len(next.data), func(peer *Conn) { peer.receive(next) })
}

func (s *sender) scheduleTimeout(now time.Duration) {
	timeout := (s.roundTrip + max(4*s.deviation, minTimeout)) << max(0, min(s.timeoutCount-1, 8))
	if s.timeoutCount == 0 && !s.isRecovering() && s.inFlightCount > 1 {
		timeout = min(timeout, 2*s.roundTrip+2*time.Millisecond)
	}
	s.timeoutTime = now + timeout
}

func (s *sender) getLossTime(sent *segment) time.Duration {
	return sent.sendTime + s.roundTrip + s.minRoundTrip/4
}

func (s *sender) markLost(sent *segment) {
	if !s.isRecovering() {
		s.recoveryBytes = s.sentBytes
	}
	sent.isLost, s.inFlightCount = true, s.inFlightCount-1
}

func (s *sender) detectLosses(now time.Duration) (lostCount int) {
	selectiveCount := 0
	for _, sent := range slices.Backward(s.segments) {
		if sent.isAcked {
			selectiveCount++
		} else if !sent.isLost && sent.sendTime < s.newestAckedTime && (s.isRecovering() || selectiveCount >= reorderThreshold || now >= s.getLossTime(sent)) {
			s.markLost(sent)
			lostCount++
		}
	}
	return lostCount
}

func (s *sender) handleTimer() {
	now := readClock()
	if s.detectLosses(now) == 0 && len(s.segments) > 0 && now >= s.timeoutTime {
		if s.timeoutCount++; s.timeoutCount == 1 && !s.isRecovering() {
			s.sendLossProbe(now)
		} else {
			s.timeoutCount = max(s.timeoutCount, 2)
			for _, sent := range s.segments {
				if !sent.isAcked && !sent.isLost {
					s.markLost(sent)
				}
			}
			s.congestion.observeTimeout()
		}
		s.scheduleTimeout(now)
	}
	s.sendAllowed(now)
}

func (s *sender) sendLossProbe(now time.Duration) {
	next := s.takeNext()
	if last := s.segments[len(s.segments)-1]; next == nil && !last.isAcked {
		next, last.isLost, s.inFlightCount = last, true, s.inFlightCount-1
	}
	if next != nil {
		s.send(now, next)
	}
}

// acknowledge takes an acknowledgement of the peer's first arrivalCount arrivals.
func (s *sender) acknowledge(arrivalCount int) {
	now, sample := readClock(), ackSample{}
	var newest *segment
	for _, sent := range s.segments {
		if sent.isAcked || sent.arrivalNumber == 0 || sent.arrivalNumber > arrivalCount {
			continue
		}
		if !sent.isLost {
			s.inFlightCount--
		}
		sent.isAcked, sent.isLost, s.deliveredBytes, sample.ackedCount = true, false, s.deliveredBytes+int64(len(sent.data)), sample.ackedCount+1
		if newest = cmp.Or(newest, sent); sent.sendTime > newest.sendTime {
			newest = sent
		}
	}
	if newest == nil {
		return
	}
	s.deliveredCount, s.deliveredTime = s.deliveredCount+sample.ackedCount, now
	// A shorter time belongs to an earlier transmission of the segment.
	if sample.roundTrip = s.roundTrip; !newest.isRepeated || now-newest.sendTime >= s.minRoundTrip/2 {
		sample.roundTrip, s.newestAckedTime, s.flightStartTime = now-newest.sendTime, max(s.newestAckedTime, newest.sendTime), newest.sendTime
		s.deviation += ((sample.roundTrip - s.roundTrip).Abs() - s.deviation) / 4
		s.roundTrip, s.minRoundTrip = s.roundTrip+(sample.roundTrip-s.roundTrip)/8, min(s.minRoundTrip, sample.roundTrip)
	}
	if interval := max(newest.sendTime-newest.flightStartTime, now-newest.deliveredTime); interval >= s.minRoundTrip {
		sample.rate = float64(s.deliveredCount-newest.deliveredCount) / interval.Seconds()
	}
	if s.deliveredCount > s.appLimitedCount {
		s.appLimitedCount = 0
	}
	hasAdvanced := s.segments[0].isAcked
	for len(s.segments) > 0 && s.segments[0].isAcked {
		s.segments = s.segments[1:]
	}
	if sample.lostCount = s.detectLosses(now); hasAdvanced || sample.lostCount > 0 {
		s.timeoutCount = 0
		s.scheduleTimeout(now)
	}
	sample.inFlightCount, sample.deliveredCount, sample.priorDeliveredCount = s.inFlightCount, s.deliveredCount, newest.deliveredCount
	sample.isAppLimited, sample.isRecovering = newest.isAppLimited, s.isRecovering()
	if s.congestion.update(now, sample); s.congestion.mode == modeProbeRTT {
		s.appLimitedCount = max(1, s.deliveredCount+s.inFlightCount)
	}
	s.sendAllowed(now)
}
