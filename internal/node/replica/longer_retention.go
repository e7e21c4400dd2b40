package replica

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A replica can have a longer retention than the other two, so a quorum does not show that an entry has expired.

// mayOmitExpiredEntries reports whether retention may have removed entries of request from one of answers.
func (r *Reader) mayOmitExpiredEntries(request rangeRequest, answers []*indexRange) bool {
	return slices.ContainsFunc(answers, func(answer *indexRange) bool {
		return answer.First > media.FirstIndex(request.Generation) && request.UnixMilliseconds < r.env.Transport.Now().Add(-answer.Retention).UnixMilli()
	})
}

// hasLongerRetention reports whether one of pending is not silent, and has stated a longer retention than one of holders.
func (r *Reader) hasLongerRetention(pending, holders []string) bool {
	return slices.ContainsFunc(pending, func(name string) bool {
		return !r.isSilent(name) && slices.ContainsFunc(holders, func(other string) bool {
			return r.getRetention(other) > 0 && r.getRetention(name) > r.getRetention(other)
		})
	})
}

// getRetention returns the retention in the last range of the node called name, or 0.
func (r *Reader) getRetention(name string) time.Duration {
	stored, _ := r.retentions.Load(name)
	retention, _ := stored.(time.Duration)
	return retention
}
