package adaptation

import "time"

// SteadySampleInterval is the time after an Update in which the caller may write without another, if the path IsSteady and
// as far as the last window reaches. That window assumes no further delivery, so the bound on the queue holds. It spans two frames at 30 a second.
const SteadySampleInterval = 85 * time.Millisecond

// IsSteady reports whether the path has long kept up with its rendition, and no measurement is in progress.
func (c *Controller) IsSteady(now time.Duration) bool {
	return !c.IsJoining() && !c.IsProbing() && !c.path.isBusy() && !c.IsConstrained(now)
}

// ObserveSkippedSample precedes Update with the time of the latest write that had no sample.
func (c *Controller) ObserveSkippedSample(writeTime time.Duration) { c.path.skipTime = writeTime }
