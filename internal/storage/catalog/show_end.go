package catalog

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// findLatestCaptureTime returns t.EndTime, or the end of the frames of a replaced host that captured for longer than its successor.
// An end after t.LastWriteTime is from before a step of the clock, and does not count.
func (t *Timeline) findLatestCaptureTime() time.Time {
	latest := t.EndTime
	for _, period := range t.Periods {
		limit := t.Limits.Get(period.Session)
		if period.Session == t.Periods[len(t.Periods)-1].Session || period.EndDecodeTime <= limit.First || period.EndDecodeTime > limit.End {
			continue
		}
		end := media.GetSessionStart(period.Session).Add(period.EndDecodeTime + period.CaptureOffset).UTC()
		if end.After(latest) && !end.After(t.LastWriteTime) {
			latest = end
		}
	}
	return latest
}
