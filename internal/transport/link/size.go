package link

import (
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
	// probedAtBytes is the link's count of sent bytes at the last probe.
	probedAtBytes uint64
	// probeCount counts the probes since the last that was acknowledged.
	probeCount int
	// These count the datagrams sent since periodStart, by the index of the least size in packetSizes that holds them.
	acknowledgedCounts, lostCounts [len(packetSizes)]int
	periodStart                    time.Duration
}

// getSize returns the size of packets at rate, for a link that gathers messages for batchInterval.
func (s *sizeSearch) getSize(rate float64, batchInterval time.Duration) int {
	return min(packetSizes[s.index], s.limit, max(int(rate*max(maxDatagramTime, batchInterval).Seconds()), packetSizes[2]))
}

// takeProbe returns the size of the probe that is due, or 0.
func (s *sizeSearch) takeProbe(sentBytes uint64, rate float64) int {
	if s.index == len(packetSizes)-1 {
		return 0
	}
	// A slow link uses larger packets only behind a queue, when it is too late to probe.
	larger := sizeSearch{limit: s.limit, index: s.index + 1}
	size := min(packetSizes[larger.index], s.limit)
	if sentBytes-s.probedAtBytes < uint64(probeSpacing*size)<<min(s.probeCount, maxProbeBackoff) || size <= packetSizes[s.index] || larger.getSize(rate, 2*tickInterval) < size {
		return 0
	}
	s.probedAtBytes = sentBytes
	s.probeCount++
	return size
}

func (s *sizeSearch) confirm(size int) {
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
				s.index = index - 1
			}
		}
		s.acknowledgedCounts, s.lostCounts, s.periodStart = [len(packetSizes)]int{}, [len(packetSizes)]int{}, sentAt
	}
	if index, _ := slices.BinarySearch(packetSizes[:], size); isLost {
		s.lostCounts[index]++
	} else {
		s.acknowledgedCounts[index]++
	}
}
