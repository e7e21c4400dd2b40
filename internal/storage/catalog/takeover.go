package catalog

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A replaced host can return long after the entries of its successor have expired, so the catalog keeps the time of each takeover.

// takeoverLifetime is the greatest age of a frame that an origin saves.
const takeoverLifetime = media.BacklogReach + media.MaxBacklogDelay

// Takeover is the capture time from which Session has the channel.
type Takeover struct {
	Session uint64    `json:"session"`
	Time    time.Time `json:"time"`
}

// listTakeovers returns c.Takeovers. A catalog of an earlier release has none, and the starts of its sessions stand in for them.
func (c *Catalog) listTakeovers() []Takeover {
	takeovers := c.Takeovers
	for index := 0; len(c.Takeovers) == 0 && index < len(c.Shows); index++ {
		if timeline := c.Shows[index].Timeline; timeline != nil {
			for _, period := range timeline.Periods {
				takeovers = append(takeovers, Takeover{period.Session, media.GetSessionStart(period.Session).UTC()})
			}
		}
	}
	return takeovers
}

// addTakeover notes the session of record if that is its first entry.
func (c *Catalog) addTakeover(record *media.IndexRecord) {
	entry, session, previous := &record.Entry, record.FindSession(), uint64(0)
	if c.Takeovers = c.listTakeovers(); len(c.Takeovers) > 0 {
		previous = c.Takeovers[len(c.Takeovers)-1].Session
	}
	// An older session is live only after one that started under a wrong clock. Its holds can be those of a replaced host's backlog.
	if session == previous || session == 0 || session < previous && entry.Hold {
		return
	}
	start := entry.CaptureTime
	if entry.Hold {
		// The holds of a new origin cover time from before the session's arrival.
		start = start.Add(entry.Duration + entry.CutDelay)
	}
	start = slices.MaxFunc([]time.Time{start, media.GetSessionStart(session)}, time.Time.Compare)
	// The newest expired takeover stays, and shows that every older session was replaced by then.
	for len(c.Takeovers) > 1 && entry.CaptureTime.Sub(c.Takeovers[1].Time) > takeoverLifetime {
		c.Takeovers = c.Takeovers[1:]
	}
	c.Takeovers = append(c.Takeovers, Takeover{session, start.UTC()})
}

// FindReplacementTime returns when a newer session than session took the channel, or zero if none has an entry.
// The result is exact unless it is older than any frame that can still be saved.
func (c *Catalog) FindReplacementTime(session uint64) (replacedAt time.Time) {
	for _, takeover := range slices.Backward(c.listTakeovers()) {
		if takeover.Session <= session {
			break
		}
		replacedAt = takeover.Time
	}
	return replacedAt
}
