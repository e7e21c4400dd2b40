package shows

import (
	"slices"
	"time"
)

// Any replica may upload, so one that has media for the archive does so itself once no earlier replica reports progress.

const (
	// pollInterval is how often a replica that waits for the archive asks its peers.
	pollInterval = 10 * time.Second
	// A replica is stalled after stallTimeout without a round of uploads that succeeded. The next one takes over once it reports that, or after takeoverTimeout without an answer.
	stallTimeout    = 15 * time.Second
	takeoverTimeout = 25 * time.Second
)

// takeover is guarded by the channel's mutex.
type takeover struct {
	// isAssisting is true while this replica works beside a stalled cataloger.
	isAssisting bool
	// hasWork is the last argument of updateTakeover.
	hasWork bool
	// ownProgressAt is zero unless this replica has work, and peerProgressAt unless it waits for that of an earlier one.
	ownProgressAt, peerProgressAt, polledAt time.Time
}

// isWorking reports whether this replica follows the log and uploads.
func (c *channel) isWorking() bool { return c.cataloger == c.service.env.Self.Name || c.isAssisting }

// isStalled is also true for a replica that knows of no work, because only the one that asks may have the entries of a deleted channel.
func (c *channel) isStalled() bool {
	return c.service.archive == nil || !c.hasWork || !c.ownProgressAt.IsZero() && time.Since(c.ownProgressAt) > stallTimeout
}

// updateTakeover runs at each step of the channel. hasWork is true if the archive or the webhook lacks something.
func (c *channel) updateTakeover(hasWork bool) {
	if c.hasWork = hasWork; !hasWork || c.service.archive == nil || c.cataloger == c.service.env.Self.Name {
		c.peerProgressAt = time.Time{}
	} else if c.peerProgressAt.IsZero() {
		c.peerProgressAt, c.polledAt = time.Now(), time.Now()
	} else if time.Since(c.polledAt) >= pollInterval {
		c.needsExchange, c.polledAt = true, time.Now()
	}
	c.isAssisting = !c.peerProgressAt.IsZero() && time.Since(c.peerProgressAt) >= takeoverTimeout
	if !hasWork || !c.isWorking() {
		c.ownProgressAt = time.Time{}
	} else if c.ownProgressAt.IsZero() {
		c.ownProgressAt = time.Now()
	}
}

// observeProgress takes the responses to an exchange. ordered is the result of orderReplicas.
func (c *channel) observeProgress(ordered []string, responses map[string]exchangeMessage) {
	earlier := ordered[:max(slices.Index(ordered, c.service.env.Self.Name), 0)]
	if c.peerProgressAt.IsZero() {
		return
	}
	stalledCount := 0
	for _, name := range earlier {
		if response, hasAnswered := responses[name]; response.IsStalled {
			stalledCount++
		} else if hasAnswered {
			c.peerProgressAt = time.Now()
		}
	}
	if stalledCount == len(earlier) {
		c.peerProgressAt = time.Now().Add(-takeoverTimeout)
	}
}
