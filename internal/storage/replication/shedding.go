package replication

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// A Cutoff falls by up to maxShedRate ranks a second, and by a quarter of that among the lowest renditions, which have no substitute.
	maxShedRate = 4.0
	// It rises by maxRestoreRate ranks a second, and more slowly as the utilization passes from maxUtilization to 1.
	// Lowest renditions return with at least minLowestRestoreShare of that rate.
	maxRestoreRate, minLowestRestoreShare = 1.0, 0.25
)

// Cutoff limits the live video that an origin takes from its hosts, in the order of the links' priorities.
// Its integer part is a Record.Rank, and its fraction the share of the channels that keep that rank.
type Cutoff float64

// NoCutoff admits every rendition.
const NoCutoff Cutoff = media.MaxRenditions

// CountRenditions returns how many of the channel's renditions, from the lowest up, are inside c.
func (c Cutoff) CountRenditions(channel string) int {
	return int(math.Ceil(float64(c) - float64(getShedKey(channel))/(math.MaxUint16+1)))
}

func getShedKey(channel string) uint16 { return uint16(xxhash.Sum64String(channel)) }

// shedder sets the Cutoff of a node.
type shedder struct {
	cutoff Cutoff
	// rankCount is the largest number of renditions in a channel that the node has saved live.
	rankCount int
}

func (s *shedder) isShedding() bool { return s.cutoff < NoCutoff }

// shed lowers the cutoff of a node whose event loop is lag late.
func (s *shedder) shed(lag, elapsed time.Duration) {
	step := min(lag.Seconds()/overloadLag.Seconds(), maxShedRate) * elapsed.Seconds()
	if s.cutoff = min(s.cutoff, Cutoff(s.rankCount)); s.cutoff <= 1 {
		s.cutoff = max(s.cutoff-Cutoff(step/4), 0)
	} else {
		s.cutoff = max(s.cutoff-Cutoff(step), 1)
	}
}

// restore raises the cutoff. Near a utilization of 1, which is noisy and hides how much work waits, only isBusy shows whether there is room.
func (s *shedder) restore(utilization float64, isBusy bool, elapsed time.Duration) {
	spareShare := min(max((1-utilization)/(1-maxUtilization), 0), 1)
	if isBusy && utilization > maxUtilization {
		spareShare = 0
	} else if s.cutoff < 1 {
		spareShare = max(spareShare, minLowestRestoreShare)
	}
	if s.cutoff += Cutoff(spareShare * maxRestoreRate * elapsed.Seconds()); s.cutoff >= Cutoff(s.rankCount) {
		s.cutoff = NoCutoff
	}
}

// GetCutoff returns the live video that this node has the CPU time and the disk space to take from hosts.
func (m *Machine) GetCutoff() Cutoff {
	if m.node.DiskFull {
		return 0
	}
	return m.cutoff
}

// MeasureShedRenditions returns the number of renditions, with a fraction for a part of the channels, that are outside the cutoff.
func (m *Machine) MeasureShedRenditions() float64 {
	return max(float64(m.rankCount)-float64(m.cutoff), 0)
}

// IsShortOfCPU reports whether the node sheds video, or has had to in the last seconds.
func (m *Machine) IsShortOfCPU() bool { return m.isShedding() || m.isSaturated() }
