package playout

import "time"

const (
	clockBucketDuration = 30 * time.Second
	// maxRoundTrip limits the error from a first sample that waited in a queue.
	maxRoundTrip = 300 * time.Millisecond
)

// Clock converts cluster time to the caller's time.
//
// A server timestamp minus its arrival time is a lower bound on the offset, and
// queueing only lowers it. So the estimate is the highest recent bound plus half
// the lowest round trip. Old bounds expire, which follows drift in both directions.
type Clock struct {
	bounds      [2]time.Duration // The current and the previous bucket, relative to the Unix epoch.
	bucketStart time.Duration
	roundTrip   time.Duration
}

// ObserveRoundTrip records the time from a request to its response, less any wait at the server.
func (c *Clock) ObserveRoundTrip(roundTrip time.Duration) {
	if roundTrip > 0 && (c.roundTrip == 0 || roundTrip < c.roundTrip) {
		c.roundTrip = min(roundTrip, maxRoundTrip)
	}
}

// ObserveServerTime records that a message written at serverTime arrived at now.
func (c *Clock) ObserveServerTime(now time.Duration, serverTime time.Time) {
	bound := time.Duration(serverTime.UnixNano()) - now
	if c.bounds[0] == 0 || now-c.bucketStart >= clockBucketDuration {
		c.bounds, c.bucketStart = [2]time.Duration{bound, c.bounds[0]}, now
	}
	c.bounds[0] = max(c.bounds[0], bound)
}

// RoundTrip returns the lowest observed round trip.
func (c *Clock) RoundTrip() time.Duration { return c.roundTrip }

// ToLocal returns the caller's time at which the cluster time was clusterTime.
func (c *Clock) ToLocal(clusterTime time.Time) time.Duration {
	return time.Duration(clusterTime.UnixNano()) - max(c.bounds[0], c.bounds[1]) - c.roundTrip/2
}
