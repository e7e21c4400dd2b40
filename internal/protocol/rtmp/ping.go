package rtmp

import (
	"encoding/binary"
	"time"
)

// probeValue marks the ping of Accept. Its round trip includes the encoder's startup, and is not reported.
const probeValue = 0

// pingState allows one unanswered ping. ffmpeg reads one message for every ten that it
// writes, so more would queue there, and an encoder that never reads gets only the probe.
type pingState struct {
	// value and sentAt belong to the latest ping.
	value      uint32
	sentAt     time.Time
	isAwaiting bool
	// roundTrip is that of a response that the caller has not taken, or 0.
	roundTrip time.Duration
}

func (p *pingState) handleResponse(value uint32, now time.Time) {
	if p.isAwaiting && value == p.value {
		if p.isAwaiting = false; value != probeValue {
			p.roundTrip = max(now.Sub(p.sentAt), time.Microsecond)
		}
	}
}

// startPing returns the request with value, and awaits its response.
func (p *pingState) startPing(value uint32) message {
	p.value, p.sentAt, p.isAwaiting = value, time.Now(), true
	return message{kind: typeUserControl, body: binary.BigEndian.AppendUint32([]byte{0, userControlPingRequest}, value)}
}

// Ping sends a Ping Request (RTMP 1.0, section 7.1.7), unless one is unanswered. The client's response queues behind its media.
func (s *ServerConn) Ping() {
	if pings := &s.chunks.pings; !pings.isAwaiting {
		// A client that has left may still have media in the receive buffer. Any other failure shows in a read.
		_ = s.chunks.writeMessage(pings.startPing(pings.value + 1))
	}
}

// TakeRoundTrip returns the round trip of a response that has arrived since the last call, and the age of the unanswered ping. Either may be 0.
func (s *ServerConn) TakeRoundTrip() (roundTrip, pingAge time.Duration) {
	pings := &s.chunks.pings
	if roundTrip, pings.roundTrip = pings.roundTrip, 0; pings.isAwaiting {
		pingAge = time.Since(pings.sentAt)
	}
	return roundTrip, pingAge
}
