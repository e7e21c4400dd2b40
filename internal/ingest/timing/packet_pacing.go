package timing

import (
	"math"
	"time"
)

const (
	// Packets that arrive less than minBatchInterval apart are one batch.
	minBatchInterval = 2 * time.Millisecond
	// A window needs minBatchCount batches for a result. maxBatchCount limits one in which no packet has a frame.
	minBatchCount = 8
	maxBatchCount = 1024
	// minFitDifference is the fraction of a window that one explanation must cover beyond the other.
	minFitDifference = 0.1
)

// pacing is what determines the arrival times of packets.
type pacing int

const (
	pacingUnknown pacing = iota
	// pacingTimestamps means that each packet is sent when it is encoded, so the uplink has no queue.
	pacingTimestamps
	// pacingSizes means that each packet waits for the bytes before it.
	pacingSizes
)

// packetBatch has the time since the previous batch, the media time that it adds, and its size.
type packetBatch struct{ interval, advance, size float64 }

// pacingMeter compares the intervals between packets with their timestamps and their sizes. The zero value is ready to use.
type pacingMeter struct {
	batches   []packetBatch
	arrivedAt time.Duration
	lead      time.Duration
}

// addPacket takes a packet with which size bytes have arrived. lead is the largest media time before it.
func (m *pacingMeter) addPacket(size int, lead time.Duration, now time.Duration) {
	if len(m.batches) > 0 {
		m.batches[len(m.batches)-1].advance += (lead - m.lead).Seconds()
	}
	if interval := now - m.arrivedAt; interval >= minBatchInterval && len(m.batches) < maxBatchCount || len(m.batches) == 0 {
		m.batches, m.arrivedAt = append(m.batches, packetBatch{interval: interval.Seconds()}), now
	}
	m.batches[len(m.batches)-1].size += float64(size)
	m.lead = lead
}

// takePacing returns the pacing since the last call. It is known only if one explanation has under half the error of the other.
func (m *pacingMeter) takePacing() pacing {
	batches := m.batches
	if m.batches = m.batches[:0]; len(batches) < minBatchCount {
		return pacingUnknown
	}
	// The first and the last batch may be incomplete.
	batches = batches[1 : len(batches)-1]
	timestampError := measureFitError(batches, func(batch packetBatch) float64 { return batch.advance })
	sizeError := measureFitError(batches, func(batch packetBatch) float64 { return batch.size })
	switch {
	case sizeError-timestampError > max(timestampError, minFitDifference):
		return pacingTimestamps
	case timestampError-sizeError > max(sizeError, minFitDifference):
		return pacingSizes
	}
	return pacingUnknown
}

// measureFitError returns the total variation distance between the intervals and the values of
// batches: 0 if they are proportional, and at most 1. It is NaN if every value is 0.
func measureFitError(batches []packetBatch, getValue func(packetBatch) float64) (distance float64) {
	var totalInterval, totalValue float64
	for _, batch := range batches {
		totalInterval, totalValue = totalInterval+batch.interval, totalValue+getValue(batch)
	}
	for _, batch := range batches {
		distance += math.Abs(batch.interval/totalInterval-getValue(batch)/totalValue) / 2
	}
	return distance
}
