package edge

import (
	"cmp"
	"time"
)

// announcementDuration is how long status messages repeat an announcement, for the viewers who join meanwhile.
const announcementDuration = 2 * time.Second

// delayAnnouncement states that frames will arrive later by increase. It expires at endTime.
type delayAnnouncement struct {
	increase time.Duration
	endTime  time.Time
}

func (a delayAnnouncement) getIncrease(now time.Time) time.Duration {
	if now.Before(a.endTime) {
		return a.increase
	}
	return 0
}

// AnnounceDelay tells the push viewers that frames will arrive later by increase, so that they grow
// their buffers first. They gain 150 ms a second. The change must happen within announcementDuration of the last call.
func (c *channel) AnnounceDelay(increase time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.service.now()
	// A player acts on the first increase, so a repeated call needs no new status.
	previous := c.announcement.getIncrease(now)
	if c.announcement = (delayAnnouncement{cmp.Or(previous, increase), now.Add(announcementDuration)}); previous == 0 {
		c.publish(now)
	}
}
