package link

import (
	"cmp"
	"slices"
	"time"
)

const (
	// probeSpacing is the traffic between two probes of a size, in multiples of that size.
	// Each probe that fails doubles it, up to maxProbeBackoff times.
	probeSpacing, maxProbeBackoff = 64, 8
	// A size is given up if blackHoleCount packets of it are lost in blackHoleTime and none arrives, while as many smaller ones do.
	blackHoleCount, blackHoleTime = 3, 400 * time.Millisecond
	// maxDatagramTime keeps a large datagram from delaying audio on a slow link, also after a cap of a thirtieth of its traffic.
	maxDatagramTime = 4 * time.Millisecond
)

// packetSizes are the sizes of IP packets that a link tries: the least that IPv6
// allows, and sizes that fit most tunnels, Ethernet, jumbo frames and loopback.
var packetSizes = [...]int{1280, 1400, 1500, 8800, 30000, 59000}

// sizeSearch finds the largest packet that the path delivers, by probes as in RFC 8899.
type sizeSearch struct {
	limit int
	// index is that of the largest size in packetSizes that has been acknowledged.
	index int
	// ceiling, unless 0, is the largest packet that arrived while the larger ones of that size were lost.
	ceiling int
	// probedAtBytes is the link's count of sent bytes at the last probe.
	probedAtBytes uint64
	// probeCount counts the probes since the last that was acknowledged.
	probeCount int
	// These count the datagrams sent since periodStart, by the index of the least size in packetSizes that holds them.
	acknowledgedCounts, lostCounts [len(packetSizes)]int
	periodStart                    time.Duration
	// These are sizes of the same datagrams. largestLost is in ascending order.
	largestAcknowledged int
	largestLost         [blackHoleCount]int
}

// getLimit returns the size that the path is known to carry.
func (s *sizeSearch) getLimit() int {
	return min(cmp.Or(s.ceiling, packetSizes[s.index]), s.limit)
}

// getSize returns the size of packets at rate, for a link that gathers messages for batchInterval.
func (s *sizeSearch) getSize(rate float64, batchInterval time.Duration) int {
	return min(s.getLimit(), max(int(rate*max(maxDatagramTime, batchInterval).Seconds()), packetSizes[2]))
}

// takeProbe returns the size of the probe that is due, or 0.
func (s *sizeSearch) takeProbe(sentBytes uint64, rate float64) int {
	larger := sizeSearch{limit: s.limit, index: s.index}
	if s.ceiling == 0 {
		larger.index = min(s.index+1, len(packetSizes)-1)
	}
	size := larger.getLimit()
	// A slow link uses larger packets only behind a queue, when it is too late to probe.
	if sentBytes-s.probedAtBytes < uint64(probeSpacing*size)<<min(s.probeCount, maxProbeBackoff) || size <= s.getLimit() || larger.getSize(rate, 2*tickInterval) < size {
		return 0
	}
	s.probedAtBytes = sentBytes
	s.probeCount++
	return size
}

func (s *sizeSearch) confirm(size int) {
	if s.ceiling != 0 && size > s.ceiling {
		s.ceiling, s.probeCount = 0, 0
	}
	for s.index < len(packetSizes)-1 && packetSizes[s.index] < size {
		s.index, s.probeCount = s.index+1, 0
	}
}

// observe notices a path that has stopped carrying a size. Congestion must not look
// like that, because smaller packets would be more of them for the bottleneck.
func (s *sizeSearch) observe(sentAt time.Duration, size int, isLost bool) {
	if sentAt-s.periodStart > blackHoleTime {
		arrivedCount, largest := 0, 0
		for index, count := range s.acknowledgedCounts {
			if arrivedCount += count; count > 0 {
				largest = index
			}
		}
		for index := s.index; index > largest && arrivedCount >= blackHoleCount; index-- {
			if s.lostCounts[index] >= blackHoleCount {
				s.index, s.ceiling = index-1, 0
			}
		}
		// The path's limit may also lie between two of packetSizes, so that short packets of a size still arrive.
		if largest > 0 && largest <= s.index && arrivedCount >= blackHoleCount && s.largestAcknowledged < s.largestLost[0] && s.largestLost[0] <= packetSizes[largest] {
			s.index, s.ceiling = largest, min(s.largestAcknowledged, s.getLimit())
		}
		s.largestAcknowledged, s.largestLost = 0, [blackHoleCount]int{}
		s.acknowledgedCounts, s.lostCounts, s.periodStart = [len(packetSizes)]int{}, [len(packetSizes)]int{}, sentAt
	}
	if index, _ := slices.BinarySearch(packetSizes[:], size); isLost {
		s.lostCounts[index]++
		s.largestLost[0] = max(s.largestLost[0], size)
		slices.Sort(s.largestLost[:])
	} else {
		s.acknowledgedCounts[index]++
		s.largestAcknowledged = max(s.largestAcknowledged, size)
	}
}
