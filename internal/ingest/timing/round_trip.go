package timing

import "time"

const (
	// minSendBufferSize is less than any socket's send buffer. An encoder with fewer bytes queued on its uplink is not blocked by it.
	minSendBufferSize = 32 << 10
	// minPingQueueDelay is the delay of pings that shows a backlog, whatever the other signs.
	minPingQueueDelay = time.Second
	// pingTimeout is how much longer than twice the media's delay a ping may take. The encoder has stopped answering then.
	pingTimeout = 5 * time.Second
	// baselinePingCount is the number of prompt responses, without a delay of the media, after which an encoder's responses count.
	baselinePingCount = 2
	// A delay that a ping has shown to be a backlog gets the next ping once it has fallen by minPingedDelayFall, or after maxPingInterval.
	minPingedDelayFall = 500 * time.Millisecond
	maxPingInterval    = 30 * time.Second
)

// Uplink is the evidence of a queue between an encoder and its receiver, for the time since the previous packet.
type Uplink struct {
	// BusyTime is how long the connection has been inside a message, and ReadSize how many bytes have arrived.
	BusyTime time.Duration
	ReadSize int
	// RoundTrip is that of a ping whose response directly precedes the packet, or 0. Responses queue behind the media.
	RoundTrip time.Duration
	// PingAge is how long the oldest unanswered ping has waited, or 0.
	PingAge time.Duration
}

// roundTripMeter splits a delay into the uplink's share, which pings have too, and the encoder's. The zero value is ready to use.
//
// It asks for few pings. An encoder that closes its socket with a ping unread, or gets one afterwards,
// resets the connection and loses the media that it has not sent. So an encoder that may have unsent media gets none.
type roundTripMeter struct {
	needsPing bool
	// mayHavePaused is true from a step of the delay until a response shows that the uplink has caused it.
	mayHavePaused bool
	// baselineCount responses have come without a delay of the media, the fastest after minRoundTrip.
	baselineCount         int
	minRoundTrip, pingAge time.Duration
	// roundTrip is that of a response that awaits the next delay, or 0.
	roundTrip time.Duration
	// latest and previous are the responses since the delay began.
	latest, previous pingResponse
	// readSize is that of the current window.
	readSize int
}

// pingResponse has the shares of the delay at a response that was received at receivedAt, or is zero.
type pingResponse struct{ receivedAt, queueDelay, encoderDelay time.Duration }

func (m *roundTripMeter) addEvidence(uplink Uplink) {
	m.readSize, m.pingAge, m.roundTrip = m.readSize+uplink.ReadSize, uplink.PingAge, max(m.roundTrip, uplink.RoundTrip)
}

// addDelay takes each frame's delay.
func (m *roundTripMeter) addDelay(delay, now time.Duration) {
	switch {
	case m.roundTrip == 0:
	case delay > maxSteadyDelay:
		queueDelay := max(m.roundTrip-m.minRoundTrip, 0)
		m.previous, m.latest = m.latest, pingResponse{now, queueDelay, delay - queueDelay}
	case m.roundTrip <= minPingQueueDelay:
		if m.baselineCount++; m.baselineCount == 1 || m.roundTrip < m.minRoundTrip {
			m.minRoundTrip = m.roundTrip
		}
	}
	m.roundTrip = 0
}

// isAnswering reports whether responses can explain a delay of minDelay.
func (m *roundTripMeter) isAnswering(minDelay time.Duration) bool {
	return m.baselineCount >= baselinePingCount && m.pingAge <= 2*minDelay+pingTimeout
}

// findPause returns the encoder's share of the delay in the window since windowStart, if the uplink does
// not block the encoder and that share is not falling. An encoder with a backlog of its own would catch up.
func (m *roundTripMeter) findPause(windowStart, now time.Duration, isFalling bool) time.Duration {
	isBlocked := float64(m.readSize)*m.latest.queueDelay.Seconds()/(now-windowStart).Seconds() >= minSendBufferSize
	if m.latest.receivedAt <= windowStart || isBlocked || isFalling && (m.latest.encoderDelay-m.previous.encoderDelay).Abs() > maxDelayNoise {
		return 0
	}
	return m.latest.encoderDelay
}

// showsShortQueue reports whether the latest response had no long queue before it.
func (m *roundTripMeter) showsShortQueue() bool {
	return m.latest.receivedAt > 0 && m.latest.queueDelay <= minPingQueueDelay && m.pingAge <= m.minRoundTrip+minPingQueueDelay
}

// delayTrend describes the delay that remains at the end of a window.
type delayTrend struct {
	minDelay time.Duration
	// hasStepped is true if it has grown at once, and isSteady if it has hardly changed within the window.
	hasStepped, isSteady bool
	// seemsPause is true if the other signs show a pause. wasAdjusted is true if the capture times have followed one.
	seemsPause, wasAdjusted bool
	// mayHaveUnsentMedia is true if the connection was never idle in the window, or has stalled at its end. isSaturated is true if it was hardly idle.
	mayHaveUnsentMedia, isSaturated bool
	// isAhead is true if the media arrives faster than real time. The encoder's send buffer is then full, whatever a proxy hides.
	isAhead bool
}

// endWindow decides whether to ask for a ping.
func (m *roundTripMeter) endWindow(trend delayTrend, now time.Duration) {
	if m.readSize = 0; trend.minDelay <= maxSteadyDelay || trend.wasAdjusted || trend.hasStepped {
		m.latest, m.previous, m.mayHavePaused = pingResponse{}, pingResponse{}, trend.hasStepped
	}
	if trend.minDelay <= maxSteadyDelay {
		m.needsPing = !trend.mayHaveUnsentMedia && !trend.isSaturated && !trend.isAhead && m.baselineCount < baselinePingCount
		return
	}
	hasResponse := m.latest.receivedAt > 0
	m.mayHavePaused = m.mayHavePaused && (!hasResponse || m.latest.encoderDelay > maxSteadyDelay)
	isStale := m.latest.queueDelay+m.latest.encoderDelay-trend.minDelay > minPingedDelayFall || now-m.latest.receivedAt > maxPingInterval
	m.needsPing = !trend.mayHaveUnsentMedia && m.isAnswering(trend.minDelay) && (trend.seemsPause || m.mayHavePaused && trend.isSteady) && (!hasResponse || m.showsShortQueue() || isStale)
}
