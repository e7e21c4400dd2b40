package replication

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxUtilization is the share of its cores up to which a node takes further origins.
	maxUtilization = 0.9
	// maxIdleTarget is the share of its cores that background work leaves on a lightly loaded node.
	maxIdleTarget = 0.25
	// cpuSmoothing is the time constant of the averages in cpuMeter.
	cpuSmoothing = 500 * time.Millisecond
	// capacityDoublingTime is how fast a capacity that a node has run into is forgotten.
	capacityDoublingTime = 30 * time.Second
	// partBytes is the size up to which the cost of a part hardly depends on it. A larger one counts as several.
	partBytes = 64 << 10
	// moveSettlingTime is the time constant with which the cost of a new origin shows in the measurement.
	moveSettlingTime = 2 * time.Second
)

// cpuMeter relates a node's CPU time to the parts that it handles, so that no cost depends on the kind of machine.
type cpuMeter struct {
	// coreShare is the share of NodeState.getCores in use, and busyShare the growth of NodeState.BusyTime.
	coreShare, busyShare float64
	// utilization is the larger of those, and reservedLoad the cost of origins that getLoad lacks so far.
	utilization, reservedLoad float64
	// capacity is the highest coreShare that the node is likely to get. It is
	// below 1 after it was saturated at a lower one, as on a machine that it shares.
	capacity float64
	// liveRate and backgroundRate are parts a second. The counts are those since the last update.
	liveRate, backgroundRate, liveCount, backgroundCount float64
	cpuTime, busyTime                                    time.Duration
}

// weighPart returns the number of parts that a payload of size bytes counts as.
func weighPart(size int) float64 { return max(float64(size)/partBytes, 1) }

// partCounts is the work of one stream for cpuMeter and shedder, whose fields have the same meaning.
type partCounts struct {
	liveCount, backgroundCount float64
	rankCount                  int
}

func (c *partCounts) countWrite(record *Record) {
	if c.countPart(record.Size, record.Rank == RankBackground); record.Rank < media.MaxRenditions && record.Track.IsVideo() {
		c.rankCount = max(c.rankCount, int(record.Rank)+1)
	}
}

// countPart notes a part that is written, or that is read for a peer.
func (c *partCounts) countPart(size int, isBackground bool) {
	if isBackground {
		c.backgroundCount += weighPart(size)
	} else {
		c.liveCount += weighPart(size)
	}
}

// takeCounts moves counts to the node's measurements.
func (m *Machine) takeCounts(counts *partCounts) {
	m.cpu.liveCount, m.cpu.backgroundCount = m.cpu.liveCount+counts.liveCount, m.cpu.backgroundCount+counts.backgroundCount
	m.rankCount, *counts = max(m.rankCount, counts.rankCount), partCounts{}
}

// measureStreams lists the streams that are awake. It sums what the node's decisions need of them, because no stream may read another between ticks.
func (m *Machine) measureStreams() {
	m.totalWeight, m.awake = 0, m.awake[:0]
	for _, s := range m.order {
		if m.now >= s.sleepsUntil {
			m.takeCounts(&s.counts)
			m.totalWeight, m.awake = m.totalWeight+s.getWeight(), append(m.awake, s)
		}
	}
}

func (c *cpuMeter) update(node *NodeState, elapsed time.Duration) {
	if elapsed <= 0 {
		return
	}
	weight := getWeight(elapsed, cpuSmoothing)
	addSample := func(average *float64, amount float64) { *average += weight * (amount/elapsed.Seconds() - *average) }
	if node.Cores > 0 {
		addSample(&c.coreShare, (node.CPUTime-c.cpuTime).Seconds()/node.getCores())
	}
	addSample(&c.busyShare, (node.BusyTime - c.busyTime).Seconds())
	c.utilization = max(c.coreShare, c.busyShare)
	addSample(&c.liveRate, c.liveCount)
	addSample(&c.backgroundRate, c.backgroundCount)
	c.reservedLoad *= math.Exp(-elapsed.Seconds() / moveSettlingTime.Seconds())
	c.capacity = min(max(c.capacity*math.Exp2(elapsed.Seconds()/capacityDoublingTime.Seconds()), c.coreShare), 1)
	c.cpuTime, c.busyTime, c.liveCount, c.backgroundCount = node.CPUTime, node.BusyTime, 0, 0
}

// getLoad is the utilization of the cores that the node is likely to get. Work that can wait starts only if that leaves room.
func (c *cpuMeter) getLoad() float64 { return max(c.coreShare/max(c.capacity, 1e-6), c.busyShare) }

// getLiveShare returns a lower bound of the share of live media in the node's work, since its parts cost more than others.
func (c *cpuMeter) getLiveShare() float64 {
	return (c.liveRate + 1) / (c.liveRate + c.backgroundRate + 1)
}

// getIdleTarget returns the share of the capacity that background work leaves for bursts,
// as a garbage collection needs: a quarter, or two thirds of what live media leaves if that is less.
func (c *cpuMeter) getIdleTarget() float64 {
	return min((1-c.getLoad()*c.getLiveShare())*2/3, maxIdleTarget)
}

// getSpareRate returns the further parts a second that background work may take, which is negative if it takes too much.
func (c *cpuMeter) getSpareRate() float64 {
	target := 1 - c.getIdleTarget()
	return (c.liveRate + c.backgroundRate + 1) * (target/max(c.getLoad(), 1e-6) - 1)
}
