package client

import (
	"cmp"
	"time"
)

// clockDriftBound is the assumed bound on the relative rate error of two clocks, as a divisor.
const clockDriftBound = 2000

// clockEstimator maps the publisher's monotonic clock to cluster time. It keeps
// the sample with the smallest error bound: half its round trip, plus the drift since.
type clockEstimator struct {
	// start is the cluster time of the publisher's start.
	start                 time.Time
	errorBound, sampledAt time.Duration
	// isSettled is false while the only samples may have waited in one outage, or at a starting node. firstPongAt
	// is when that wait ended. The frames that are written before the estimate is settled keep its error.
	isSettled   bool
	firstPongAt time.Duration
}

// addSample takes a ping's send and receive times, relative to the publisher's
// start, and the cluster time in its pong.
func (c *clockEstimator) addSample(sentAt, receivedAt time.Duration, clusterTime time.Time) {
	errorBound := (receivedAt - sentAt) / 2
	start := clusterTime.Add(-sentAt - errorBound)
	currentBound := c.errorBound + (receivedAt-c.sampledAt)/clockDriftBound
	// Disjoint intervals mean that a clock has stepped, as after a suspend.
	if c.start.IsZero() || errorBound <= currentBound || start.Sub(c.start).Abs() > errorBound+currentBound {
		c.start, c.errorBound, c.sampledAt = start, errorBound, receivedAt
	}
	c.firstPongAt = cmp.Or(c.firstPongAt, receivedAt)
	c.isSettled = c.isSettled || sentAt >= c.firstPongAt
}
