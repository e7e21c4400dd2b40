package congestion

import (
	"slices"
	"time"
)

// PacketCounts is what the kernel has learned about a link's connections in an
// interval. Unlike pongs it includes data behind a lost packet, it needs no
// packet of its own to pass a full queue, and the peer's process has no part in it.
type PacketCounts struct {
	// Delivered packets were acknowledged, in any order.
	Delivered, DeliveredBytes int64
	// Lost is negative if the kernel has withdrawn more marks than it has made.
	Lost int64
	// Sent includes retransmissions. Outstanding were unacknowledged at the end of the interval.
	Sent, Outstanding int64
}

// AddInterval adds what one connection's counts have risen by from previous to current.
func (p *PacketCounts) AddInterval(previous, current PacketCounts) {
	// The kernel's 32-bit counters wrap.
	p.Delivered += int64(int32(current.Delivered - previous.Delivered))
	p.Lost += int64(int32(current.Lost - previous.Lost))
	p.Sent += int64(int32(current.Sent - previous.Sent))
	p.DeliveredBytes += current.DeliveredBytes - previous.DeliveredBytes
	p.Outstanding += current.Outstanding
}

const (
	// packetWindow is how long counts are kept.
	packetWindow = 1500 * time.Millisecond
	// minLostPackets are needed for any conclusion about capacity.
	minLostPackets = 6
	// The lost packets for each delivered one that make a path lossy, a loss heavy, and a collapse.
	lossyRatio     = 0.003
	heavyLossRatio = 0.3
	collapseRatio  = 1.5
)

type packetSample struct {
	PacketCounts
	from, to time.Duration
}

// packetHistory is empty on a link through a proxy, whose sockets see only the proxy.
type packetHistory struct {
	samples []packetSample // oldest first
}

func (h *packetHistory) hasCounts() bool { return len(h.samples) > 0 }

func (h *packetHistory) add(now time.Duration, counts PacketCounts) {
	next := packetSample{counts, now, now}
	if h.hasCounts() {
		next.from = h.samples[len(h.samples)-1].to
	}
	h.samples = append(slices.DeleteFunc(h.samples, func(past packetSample) bool { return now-past.to > packetWindow }), next)
}

// sum merges the last samples that span window, and counts those with an acknowledgement.
func (h *packetHistory) sum(window time.Duration) (total packetSample, activeCount int) {
	for _, past := range slices.Backward(h.samples) {
		total.from, total.to = past.from, max(total.to, past.to)
		total.Delivered, total.DeliveredBytes, total.Lost = total.Delivered+past.Delivered, total.DeliveredBytes+past.DeliveredBytes, total.Lost+past.Lost
		if total.Sent += past.Sent; past.Delivered > 0 {
			activeCount++
		}
		if total.to-total.from >= window {
			break
		}
	}
	return total, activeCount
}

func (s packetSample) getDeliveredRate() float64 {
	return float64(s.DeliveredBytes) / max(s.to-s.from, time.Millisecond).Seconds()
}

func (s packetSample) exceedsLoss(ratio float64, minCount int64) bool {
	return s.Lost >= minCount && float64(s.Lost) >= ratio*float64(s.Delivered)
}

func (h *packetHistory) isLossy() bool {
	total, _ := h.sum(packetWindow)
	return total.exceedsLoss(lossyRatio, 1)
}

// isLosingHeavily reports more loss than a path has unless its queue overflows.
func (h *packetHistory) isLosingHeavily() bool {
	for _, window := range []time.Duration{packetWindow / 3, packetWindow} {
		if total, _ := h.sum(window); total.exceedsLoss(heavyLossRatio, minLostPackets) {
			return true
		}
	}
	return false
}

// detectCollapse reports that the path has been dropping most packets since
// notBefore, and delivering under half of offeredRate, at the returned rate.
// overdueSince is 0 unless acknowledgements are overdue. Some must have kept
// arriving: a pause of either machine stops them and then releases them at once,
// and a partition stops them for good.
func (h *packetHistory) detectCollapse(notBefore, overdueSince time.Duration, offeredRate float64) (deliveredRate float64, hasCollapsed bool) {
	// After longOverdue, less evidence is enough, because a link among many gets few packets through.
	const minOverdue, longOverdue = 130 * time.Millisecond, 400 * time.Millisecond
	last := h.samples[len(h.samples)-1]
	window := min(last.to-max(overdueSince, notBefore), longOverdue+minOverdue)
	if overdueSince == 0 || window < minOverdue || last.Delivered == 0 {
		return 0, false
	}
	total, activeCount := h.sum(window)
	hasCollapsed = activeCount >= 3 && total.exceedsLoss(collapseRatio, minLostPackets) ||
		activeCount >= 2 && window >= longOverdue && h.isLosingHeavily()
	return total.getDeliveredRate(), hasCollapsed && total.getDeliveredRate() < offeredRate/2
}

// detectOverflow reports that the path has lost heavily in each of the last two
// periods since notBefore, while it delivered less than offeredRate, at the returned rate.
func (h *packetHistory) detectOverflow(notBefore time.Duration, offeredRate float64) (deliveredRate float64, hasOverflowed bool) {
	const period, minActiveCount = 230 * time.Millisecond, 6
	recent, _ := h.sum(period)
	total, activeCount := h.sum(2 * period)
	earlier := packetSample{PacketCounts: PacketCounts{Delivered: total.Delivered - recent.Delivered, Lost: total.Lost - recent.Lost}}
	return total.getDeliveredRate(), total.from >= notBefore && activeCount >= minActiveCount && total.getDeliveredRate() < utilization*offeredRate &&
		recent.exceedsLoss(heavyLossRatio, minLostPackets) && earlier.exceedsLoss(heavyLossRatio, minLostPackets)
}

// areAcknowledgementsOverdue reports that much of what was sent more than
// roundTrip ago has not been acknowledged.
func (h *packetHistory) areAcknowledgementsOverdue(roundTrip time.Duration) bool {
	// ackDelay covers delayed acknowledgements, and tolerance is the overdue data as time at the link's rate.
	const ackDelay, tolerance = 60 * time.Millisecond, 60 * time.Millisecond
	if !h.hasCounts() {
		return false
	}
	recent, _ := h.sum(roundTrip + ackDelay)
	whole, _ := h.sum(packetWindow)
	overdue := h.samples[len(h.samples)-1].Outstanding - recent.Sent
	return overdue >= minLostPackets && float64(overdue) > float64(whole.Sent)*float64(max(tolerance, roundTrip/4))/float64(max(whole.to-whole.from, 1))
}
