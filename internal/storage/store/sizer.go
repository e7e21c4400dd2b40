package store

import "time"

const (
	// maxBatchBytes bounds the payloads of a commit, and so its buffer.
	maxBatchBytes = 4 << 20
	// minTransferTime is how long a commit may take beyond the disk's fixed overhead.
	minTransferTime = 40 * time.Millisecond
	// maxBatchGrowth bounds the step from one commit to the next, since a disk may allow short bursts.
	maxBatchGrowth = 4
)

// commitSizer limits how long a commit of lower priorities can delay the next
// one. A commit takes an overhead, plus a transfer time that grows with its size.
// After a slow commit, a minimal one shows which of the two has risen: only low
// throughput calls for smaller commits.
type commitSizer struct {
	limit    int
	overhead time.Duration
	// slowSize and slowDuration describe the slow commit until the minimal one has ended.
	slowSize     int
	slowDuration time.Duration
}

// getLimit returns the payload bytes up to which the next commit takes writes that can wait.
func (c *commitSizer) getLimit() int {
	if c.slowDuration > 0 {
		return 0
	}
	return c.limit
}

// getTransferBudget lets a disk with a large overhead reach half of its throughput.
func (c *commitSizer) getTransferBudget() time.Duration { return max(minTransferTime, c.overhead) }

// observeShared is observe for a commit that shared the disk with one of the chunk log. If it
// is the minimal one and slow, it does not show the overhead, so the next commit is minimal too.
func (c *commitSizer) observeShared(size int, duration time.Duration) {
	if c.slowDuration == 0 || duration <= minTransferTime {
		c.observe(size, duration)
	}
}

// observe records a commit of size payload bytes.
func (c *commitSizer) observe(size int, duration time.Duration) {
	switch {
	case c.slowDuration > 0:
		c.overhead, size, duration, c.slowDuration = duration, c.slowSize, c.slowDuration, 0
	case duration > c.overhead+2*c.getTransferBudget():
		c.slowSize, c.slowDuration = size, duration
		return
	default:
		c.overhead = min(c.overhead, duration)
	}
	growth := min(float64(c.getTransferBudget())/float64(max(duration-c.overhead, 1)), maxBatchGrowth)
	if estimate := min(int(growth*float64(size)), maxBatchBytes); growth < 1 || estimate > c.limit {
		c.limit = estimate
	}
}
