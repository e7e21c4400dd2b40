package emulator

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// segmentBytes is the TCP payload of a 1,500-byte packet.
	segmentBytes = 1448
	// maxChunkBytes is the most that one read takes from a socket.
	maxChunkBytes = 128 << 10
	// quantumDuration is the most that one connection sends in its turn at a
	// bottleneck, as time at its rate.
	quantumDuration = 2 * time.Millisecond
)

var processStart = time.Now()

// readClock returns a monotonic time that the emulator's processes share.
func readClock() time.Duration {
	return time.Duration(processStart.UnixNano()) + time.Since(processStart)
}

// capState is the times at which the queue before a cap will be empty: with all
// of its traffic, and with only its packets. Processes share it without a lock.
type capState struct{ busyUntil, packetsBusyUntil atomic.Int64 }

// bottleneck is a FIFO queue served at a fixed rate.
type bottleneck struct {
	bytesPerSecond float64
	queue          time.Duration
	*capState
}

// reserve adds size bytes to the queue that is empty at busyUntil, and returns when the last of them leaves.
func (b bottleneck) reserve(busyUntil *atomic.Int64, now time.Duration, size int) time.Duration {
	for {
		previous := busyUntil.Load()
		departure := max(now, time.Duration(previous)) + time.Duration(float64(size)/b.bytesPerSecond*float64(time.Second))
		if busyUntil.CompareAndSwap(previous, int64(departure)) {
			return departure
		}
	}
}

// path is the combined conditions of one direction between two endpoints.
type path struct {
	blocked       bool
	delay, jitter time.Duration
	loss          float64
	bottlenecks   []bottleneck
	// If deliveryInterval is set, data arrives only at deliveryPhase before its multiples.
	deliveryInterval, deliveryPhase time.Duration
	// readAhead, unless 0, is how long before its departure data is taken from a socket, which acknowledges it.
	readAhead time.Duration
	// changed is closed when the path is out of date.
	changed <-chan struct{}
}

// add applies conditions, whose cap keeps its queue in state.
func (p *path) add(conditions Conditions, state *capState) {
	p.blocked = p.blocked || conditions.Partition
	p.delay += time.Duration(conditions.Delay)
	p.jitter += time.Duration(conditions.Jitter)
	p.loss = 1 - (1-p.loss)*(1-conditions.Loss)
	if conditions.Mbps > 0 {
		p.bottlenecks = append(p.bottlenecks, bottleneck{conditions.Mbps * 1e6 / 8, conditions.getQueue(), state})
	}
}

func (p *path) isCurrent() bool {
	select {
	case <-p.changed:
		return false
	default:
		return true
	}
}

// getChunkLimit returns how many bytes may travel as one unit.
func (p *path) getChunkLimit() int {
	if p.blocked {
		return segmentBytes // TCP resumes with one segment, and the cap after the partition is unknown.
	}
	limit := maxChunkBytes
	if p.loss > 0 {
		limit = 16 * segmentBytes
	}
	for _, shared := range p.bottlenecks {
		limit = min(limit, max(int(shared.bytesPerSecond*quantumDuration.Seconds()), segmentBytes))
	}
	return limit
}

// drawDelay returns the propagation delay of one packet, for a uniform random number below 1.
func (p *path) drawDelay(uniform float64) time.Duration {
	return p.delay + time.Duration(uniform*float64(p.jitter))
}

// alignArrival returns the first time from arrival on at which the path delivers.
func (p *path) alignArrival(arrival time.Duration) time.Duration {
	if p.deliveryInterval == 0 {
		return arrival
	}
	return (arrival + p.deliveryPhase + p.deliveryInterval - 1).Truncate(p.deliveryInterval) - p.deliveryPhase
}

// admitPacket reports false if packets alone fill a queue. Streams delay packets and
// displace none, because they keep a queue full without ever losing their own data.
func (p *path) admitPacket(now time.Duration, size int) bool {
	for _, shared := range p.bottlenecks {
		if time.Duration(shared.packetsBusyUntil.Load())-now > shared.queue {
			return false
		}
	}
	for _, shared := range p.bottlenecks {
		shared.reserve(&shared.packetsBusyUntil, now, size)
	}
	return true
}

// depart returns when size bytes that are sent at now leave the last
// bottleneck, and when the sender may continue. A sender that finds a queue full waits for its turn, so
// backlogged connections share a bottleneck equally, as TCP connections roughly do.
func (p *path) depart(now time.Duration, size int) (departure, resume time.Duration) {
	departure = now
	for _, shared := range p.bottlenecks {
		leaves := shared.reserve(&shared.busyUntil, now, size)
		departure, resume = max(departure, leaves), max(resume, leaves-shared.queue)
	}
	return departure, resume
}

// drawRecoveryDelay returns the time that TCP needs to repair the losses among
// size bytes: 1.25 round trips for each transmission that fails (RFC 8985), and
// a probe timeout of 2 more if no later packet reveals the loss.
func (p *path) drawRecoveryDelay(size int) (delay time.Duration) {
	if p.loss == 0 {
		return 0
	}
	roundTrip := max(2*p.delay+p.jitter, 2*time.Millisecond)
	segmentCount := (size + segmentBytes - 1) / segmentBytes
	if rand.Float64() >= 1-math.Pow(1-p.loss, float64(segmentCount)) {
		return 0
	}
	delay = roundTrip * 5 / 4
	if size < p.getChunkLimit() && rand.IntN(segmentCount) == 0 {
		delay = max(delay, min(2*roundTrip+10*time.Millisecond, roundTrip+100*time.Millisecond))
	}
	for rand.Float64() < p.loss {
		delay += roundTrip * 5 / 4
	}
	return delay
}
