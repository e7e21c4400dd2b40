package adaptation

import "time"

const (
	// A path is busy when more than ackTolerance bytes, which a delayed acknowledgement
	// may leave, are overdue by jitterTolerance.
	ackTolerance    = 1500
	jitterTolerance = 15 * time.Millisecond
	// capacityWindow is the busy time that the capacity is a mean of, and minBusyTime the least that gives one.
	capacityWindow = 500 * time.Millisecond
	minBusyTime    = 60 * time.Millisecond
	// capacityLifetime is how long after the path was last busy its capacity is known.
	capacityLifetime = 1500 * time.Millisecond
)

const (
	// The base round trip is the lowest of the last one to two baseRoundTripPeriod, so it follows a change of route.
	baseRoundTripPeriod = 2 * time.Second
	// minNetworkQueue exceeds what jitter and delayed acknowledgements add to the smoothed round trip.
	minNetworkQueue = 35 * time.Millisecond
	// Slow start reaches 20 Mbit/s within slowStartRoundTrips of 80 ms.
	slowStartRoundTrips = 4
	// floorRoundTrip rises by at most 1 ms in floorRiseDivisor ms.
	floorRiseDivisor = 200
	// maxSampleInterval is the longest time between two busy samples in which the path cannot have been idle for long.
	maxSampleInterval = 45 * time.Millisecond
	// minPause exceeds the time between the samples of a response whose socket is full, on a path of 2.5 Mbit/s.
	minPause = 100 * time.Millisecond
	// maxRouteChange is the rise of the round trip that does not look like congestion.
	maxRouteChange = 180 * time.Millisecond
	// minWriteInterval is the resolution of the times of writes.
	minWriteInterval = 10 * time.Millisecond
	maxWriteCount    = 32
)

// Sample is the state of a connection just before a write.
type Sample struct {
	// WrittenBytes counts what the connection has taken, and DeliveredBytes what the peer has acknowledged.
	WrittenBytes, DeliveredBytes int64
	// RoundTrip is the smoothed round-trip time.
	RoundTrip time.Duration
	// IsRecovering is true while lost segments are sent again.
	IsRecovering bool
}

// transfer is the bytes that a busy path has delivered in some time.
type transfer struct {
	bytes    float64
	duration time.Duration
}

func (t *transfer) add(other transfer) {
	t.bytes, t.duration = t.bytes+other.bytes, t.duration+other.duration
}

func (t transfer) getBitrate() float64 { return 8 * t.bytes / t.duration.Seconds() }

// write states that the bytes before end, and after those of the previous write, were written at time.
type write struct {
	time time.Duration
	end  int64
}

// path measures the queue of a connection, and its capacity while it has a queue.
type path struct {
	Sample
	sampleTime time.Duration
	// skipTime is that of the latest write without a sample.
	skipTime time.Duration
	// writes[:writeCount] are not completely delivered.
	writes     [maxWriteCount]write
	writeCount int
	// roundTrips has the lowest of the period that began at periodStart, and of the one before.
	roundTrips  [2]time.Duration
	periodStart time.Duration
	// floorRoundTrip follows the base round trip upward only slowly, since a standing queue raises that too.
	floorRoundTrip time.Duration
	// queueDelay is the time by which the oldest bytes are overdue.
	queueDelay time.Duration
	// isBacklogged is true while the response has more to write than the path has taken.
	isBacklogged bool
	// stalledTime is the busy time since bytes were last delivered.
	stalledTime time.Duration
	// hasPaused is true if a pause was ignored since the path became busy.
	hasPaused bool
	recent    transfer
	busyTime  time.Duration
	// networkQueueTime is when the round trip last showed a queue, which is then not in the socket.
	networkQueueTime, slowStartEnd time.Duration
	// overflowTime is that of the last loss behind a long queue.
	overflowTime time.Duration
}

func newPath(now time.Duration, sample Sample) path {
	return path{Sample: sample, sampleTime: now, periodStart: now, busyTime: never, networkQueueTime: never, overflowTime: never, floorRoundTrip: sample.RoundTrip, roundTrips: [2]time.Duration{sample.RoundTrip, sample.RoundTrip}}
}

func (p *path) getBaseRoundTrip() time.Duration { return min(p.roundTrips[0], p.roundTrips[1]) }

func (p *path) isBusy() bool { return p.queueDelay > jitterTolerance || p.isBacklogged }

func (p *path) hasNetworkQueue(now time.Duration) bool {
	return now-p.networkQueueTime < capacityLifetime
}

// getCapacity returns the bit/s that the path has delivered while it was busy, or 0 if that was not recently.
func (p *path) getCapacity(now time.Duration) float64 {
	if p.recent.duration < minBusyTime || now-p.busyTime > capacityLifetime {
		return 0
	}
	return max(1, p.recent.getBitrate())
}

// update takes the next sample, and returns the transfer since the previous one if the path was busy throughout.
func (p *path) update(now time.Duration, sample Sample, isBacklogged bool) (busy transfer) {
	previous, interval, wasBusy := p.Sample, now-p.sampleTime, p.isBusy()
	p.isBacklogged = isBacklogged
	if sample.WrittenBytes > previous.WrittenBytes {
		p.recordWrite(write{max(p.sampleTime, p.skipTime), sample.WrittenBytes})
	}
	if now-p.periodStart >= baseRoundTripPeriod {
		p.roundTrips, p.periodStart = [2]time.Duration{sample.RoundTrip, p.roundTrips[0]}, now
	}
	// Selective acknowledgements are counted in whole segments, so DeliveredBytes can fall a little.
	sample.DeliveredBytes = max(sample.DeliveredBytes, previous.DeliveredBytes)
	p.Sample, p.sampleTime, p.roundTrips[0] = sample, now, min(p.roundTrips[0], sample.RoundTrip)
	p.floorRoundTrip = min(p.floorRoundTrip+interval/floorRiseDivisor, p.getBaseRoundTrip())
	if sample.RoundTrip > p.floorRoundTrip+minNetworkQueue {
		if p.networkQueueTime = now; sample.IsRecovering && sample.RoundTrip > p.floorRoundTrip+2*minNetworkQueue {
			p.overflowTime = now
		}
	}
	p.measureQueue(now)
	busy.bytes = float64(sample.DeliveredBytes - previous.DeliveredBytes)
	switch {
	// A path that has delivered everything during a long interval has waited for the edge, and one in slow start for TCP.
	case !p.isBusy() || now < p.slowStartEnd && !p.hasNetworkQueue(now) || p.writeCount == 0 && interval > maxSampleInterval:
		p.raiseCapacity(transfer{busy.bytes, p.stalledTime + interval})
		p.stalledTime, p.hasPaused = 0, false
		return transfer{}
	case p.queueDelay >= interval || wasBusy && (interval <= maxSampleInterval || isBacklogged || p.queueDelay+p.getBaseRoundTrip() >= interval):
		busy.duration = interval
	case p.queueDelay+p.getBaseRoundTrip() >= interval && p.queueDelay > maxSampleInterval && previous.WrittenBytes-previous.DeliveredBytes <= ackTolerance:
		busy.duration = p.queueDelay // The previous write went to an idle path, and is still arriving.
	default:
		return transfer{}
	}
	// A retransmission stops acknowledgements too, and they then cover everything behind it.
	if p.stalledTime += busy.duration; busy.bytes == 0 {
		return transfer{}
	}
	busy.duration, p.stalledTime = p.stalledTime, 0
	// A single pause may be a timeout or a longer route. A slow path pauses again.
	// A long interval behind a queue is no pause: the socket was full.
	if !p.hasPaused && busy.duration > minPause && (busy.duration > interval || previous.RoundTrip <= p.floorRoundTrip+minNetworkQueue) {
		p.hasPaused = true
		return transfer{}
	}
	if now-p.busyTime > capacityLifetime {
		p.recent = transfer{}
	}
	p.addRecent(busy)
	p.busyTime = now
	return busy
}

// raiseCapacity takes a transfer that the path may not have limited, which is a lower bound.
func (p *path) raiseCapacity(lowerBound transfer) {
	if p.recent.duration > 0 && lowerBound.duration > 0 && lowerBound.getBitrate() > p.recent.getBitrate() {
		p.addRecent(lowerBound)
	}
}

func (p *path) addRecent(added transfer) {
	if p.recent.add(added); p.recent.duration > capacityWindow {
		p.recent = transfer{p.recent.bytes * capacityWindow.Seconds() / p.recent.duration.Seconds(), capacityWindow}
	}
}

func (p *path) recordWrite(added write) {
	if p.writeCount == maxWriteCount || p.writeCount > 0 && added.time-p.writes[p.writeCount-1].time < minWriteInterval {
		p.writes[p.writeCount-1].end = added.end
	} else {
		p.writes[p.writeCount] = added
		p.writeCount++
	}
}

func (p *path) measureQueue(now time.Duration) {
	deliveredCount := 0
	for deliveredCount < p.writeCount && p.writes[deliveredCount].end <= p.DeliveredBytes+ackTolerance {
		deliveredCount++
	}
	if p.writeCount, p.queueDelay = copy(p.writes[:], p.writes[deliveredCount:p.writeCount]), 0; p.writeCount > 0 {
		p.queueDelay = max(0, now-p.writes[0].time-p.getBaseRoundTrip())
	}
}
