package adaptation

import "time"

// steadySampleInterval is the longest time without a sample of a path that keeps up. It spans two frames at 30 a second.
const steadySampleInterval = 85 * time.Millisecond

// IsSteady reports whether the path has long kept up with its rendition, and no measurement is in progress.
func (c *Controller) IsSteady(now time.Duration) bool {
	return !c.IsJoining() && !c.IsProbing() && !c.path.isBusy() && !c.IsConstrained(now)
}

// SkipSample reports whether the caller may write at now without a call of Update, as far as the last
// window reaches. That window assumes no further delivery, so the bound on the queue holds.
func (c *Controller) SkipSample(now time.Duration) bool {
	if !c.IsSteady(now) || now-c.path.sampleTime >= steadySampleInterval {
		return false
	}
	c.path.skipTime = now
	return true
}
