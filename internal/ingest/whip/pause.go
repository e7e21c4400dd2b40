package whip

import (
	"slices"
	"time"
)

const (
	// steadyPacketCount packets of 10 ms or more, whose delays differ by less than maxSteadyJitter, are no backlog.
	steadyPacketCount = 12
	maxSteadyJitter   = minAudioPause / 2
	// maxHeldPacketCount ends the wait on a link that is never steady.
	maxHeldPacketCount = 250
)

// pauseDetector converts the times of an audio track. Audio that is suddenly late has either paused at
// the host, and stays late, or has waited in a buffer, and catches up. The detector holds it until that shows.
type pauseDetector struct {
	clock *trackClock
	write func(decodeTime time.Duration, payload []byte)
	held  []arrival
}

func (d *pauseDetector) addPacket(packet arrival) {
	if d.held = append(d.held, packet); d.clock.measurePause(packet) <= minAudioPause {
		d.flush()
		return
	} else if len(d.held) < steadyPacketCount {
		return
	}
	var pauses []time.Duration
	for _, recent := range d.held[len(d.held)-steadyPacketCount:] {
		pauses = append(pauses, d.clock.measurePause(recent))
	}
	if slices.Max(pauses)-slices.Min(pauses) < maxSteadyJitter || len(d.held) == maxHeldPacketCount {
		d.clock.skipPause(slices.Min(pauses))
		d.flush()
	}
}

func (d *pauseDetector) flush() {
	for _, packet := range d.held {
		d.write(d.clock.convert(packet.Timestamp, packet.arrivedAt), packet.Payload)
	}
	d.held = d.held[:0]
}
