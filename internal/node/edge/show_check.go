package edge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/node/ingest"
)

// A window without new entries does not tell whether the show is over or the node
// is behind: the last entry may have been lost, or the next show may be under way.
// The node asks the channel's origin before it says that no show is live.

const (
	showCheckTimeout = 2 * time.Second
	// minShowCheckInterval and maxConcurrentShowChecks bound the load on regional nodes.
	minShowCheckInterval    = 200 * time.Millisecond
	maxConcurrentShowChecks = 32
	// stalledCheckInterval is the period of the checks of a stalled show, and
	// idleCheckInterval that of a channel whose viewers wait for a show.
	stalledCheckInterval = time.Second
	idleCheckInterval    = 5 * time.Second
)

// showCheck is the origin's answer. The next entry that arrives resets it.
type showCheck struct {
	// time is when the node asked.
	time   time.Time
	result showCheckResult
}

type showCheckResult uint8

const (
	// showUnavailable means that the check failed, or that the origin has entries that the node lacks.
	showUnavailable showCheckResult = iota + 1
	// showInterrupted means that the show may continue, and no node has a newer entry.
	showInterrupted
	// showEnded means that no show is live, and no entry is outstanding that could still be listed.
	showEnded
)

// showChecker runs one check of a channel at a time.
type showChecker struct {
	isRunning atomic.Bool
	// startTime belongs to the goroutine that has set isRunning.
	startTime time.Time
}

// lacksLiveMedia reports whether w is empty, ends with a show's last entry or is too old to list.
func (w window) lacksLiveMedia(now time.Time, limits ageLimits) bool {
	newest := w.newest()
	return newest == nil || newest.entry.EndOfShow || newest.age(now) >= limits.unlist
}

// hasShowEnded reports whether the show of the newest entry is over.
func (v *view) hasShowEnded() bool {
	return len(v.window) > 0 && v.newest().entry.EndOfShow || v.showCheck.result == showEnded
}

// requireShowCheck starts a check if current lacks live media and has no check from minTime on.
func (c *channel) requireShowCheck(current *view, minTime, now time.Time) {
	if current.isRestricted {
		current = c.view.Load() // A restricted view is empty at first, also during a show.
	}
	isSubscribing := len(current.window) == 0 && now.Sub(c.subscriptionTime) < backfillTimeout
	if current.showCheck.time.Before(minTime) && current.lacksLiveMedia(now, c.service.limits) && !isSubscribing && !c.showChecker.isRunning.Swap(true) {
		go c.checkShow()
	}
}

func (c *channel) checkShow() {
	s := c.service
	time.Sleep(time.Until(c.showChecker.startTime.Add(minShowCheckInterval)))
	s.showCheckSemaphore <- struct{}{}
	c.showChecker.startTime = time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), showCheckTimeout)
	defer cancel()
	newest, check := c.view.Load().newest(), showCheck{time: s.now(), result: showUnavailable}
	status, err := s.getShowStatus(ctx, s.env, c.id)
	<-s.showCheckSemaphore

	isBehind := status.PartIndex > 0 && (newest == nil || status.PartIndex > newest.entry.Index)
	switch {
	case err != nil:
	case status.State == ingest.StateEnded && (!isBehind || s.now().Sub(status.CaptureTime) >= s.limits.unlist):
		check.result = showEnded
	case !isBehind:
		check.result = showInterrupted
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next.newest() == newest {
		c.next.showCheck = check
	}
	c.showChecker.isRunning.Store(false)
	c.publishToAll()
}

// confirmShowEnd reports whether the origin has said, since the request began, that
// no show is live. If necessary it starts a check, whose end wakes the exchange.
func (e *exchange) confirmShowEnd(current *view, now time.Time) bool {
	switch newest := current.newest(); {
	case newest != nil && newest.entry.EndOfShow && !newest.cutTime().Before(e.startTime):
		// The entries that carry a backlog after the end would reset every check.
		return true
	case current.showCheck.time.Before(e.startTime):
		e.channel.requireShowCheck(current, e.startTime, now)
	case current.showCheck.result != showEnded:
		e.channel.requireShowCheck(current, now.Add(-stalledCheckInterval), now)
	default:
		return true
	}
	return false
}
