// Package clock keeps cluster time: the local monotonic clock plus an offset
// that follows the wall clocks of a majority of regions. It does no I/O.
package clock

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

const (
	// slewRate is the fraction by which cluster time runs fast or slow to correct an error.
	slewRate = 0.05
	// stepThreshold is the error above which cluster time steps instead.
	stepThreshold = time.Second
	// sampleLifetime is how long a reference's measurement votes.
	sampleLifetime = 8 * time.Second
	// tolerance is the disagreement between wall clocks that counts as none.
	tolerance = 2 * time.Millisecond
)

// sample is one wall clock minus the local oscillator, known to within ±uncertainty.
type sample struct {
	offset, uncertainty time.Duration
	measuredAt          time.Duration
}

// line is a clock that advances at 1+slope times the monotonic rate from start
// to end, and at the monotonic rate afterwards.
type line struct {
	start, end, offset time.Duration
	slope              float64
}

func (l *line) evaluate(now time.Duration) time.Duration {
	return now + l.offset + time.Duration(l.slope*float64(min(now, l.end)-l.start))
}

// Clock is safe for concurrent use.
type Clock struct {
	start time.Time
	// oscillator maps the monotonic clock to itself unless a drift is injected.
	oscillator atomic.Pointer[line]
	// correction maps the oscillator to nanoseconds since the Unix epoch.
	correction atomic.Pointer[line]
	wallStep   atomic.Int64
	// confirmed is closed, under mutex, once other nodes have confirmed cluster time.
	confirmed chan struct{}

	mutex   sync.Mutex // guards the fields below and stores to the pointers above
	samples map[string]sample
	// references has the names of the references in each region.
	references map[string][]string
}

// New returns a clock that starts at the local wall time.
func New() *Clock {
	clock := &Clock{start: time.Now(), samples: map[string]sample{}, confirmed: make(chan struct{})}
	clock.oscillator.Store(&line{})
	clock.correction.Store(&line{offset: time.Duration(clock.start.UnixNano())})
	return clock
}

// Monotonic returns the time since New, which no correction or fault affects.
func (c *Clock) Monotonic() time.Duration { return time.Since(c.start) }

// Now returns cluster time.
func (c *Clock) Now() time.Time { return c.ToClusterTime(c.Monotonic()) }

// Confirmed returns a channel that is closed once a majority of the regions, or a node that has
// their vote, has confirmed cluster time. Until then it is only the local wall clock at the start.
func (c *Clock) Confirmed() <-chan struct{} { return c.confirmed }

// IsConfirmed reports whether Confirmed is closed.
func (c *Clock) IsConfirmed() bool {
	select {
	case <-c.confirmed:
		return true
	default:
		return false
	}
}

// ToClusterTime converts a recent value of Monotonic.
func (c *Clock) ToClusterTime(monotonic time.Duration) time.Time {
	return time.Unix(0, int64(c.correction.Load().evaluate(c.oscillator.Load().evaluate(monotonic))))
}

// Wall returns the node's uncorrected wall clock, with any injected fault.
func (c *Clock) Wall() time.Time {
	now := time.Now()
	monotonic := now.Sub(c.start)
	return now.Round(0).Add(c.oscillator.Load().evaluate(monotonic) - monotonic + time.Duration(c.wallStep.Load()))
}

// InjectFault steps the wall clock by step, and makes both local clocks gain
// driftPPM parts per million from now on.
func (c *Clock) InjectFault(step time.Duration, driftPPM float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.Monotonic()
	c.wallStep.Add(int64(step))
	c.oscillator.Store(&line{start: now, end: 1 << 62, offset: c.oscillator.Load().evaluate(now) - now, slope: driftPPM / 1e6})
}

// AddSample records that the wall clock of reference read wall during a round
// trip that has just ended.
func (c *Clock) AddSample(reference string, wall time.Time, roundTrip time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.oscillator.Load().evaluate(c.Monotonic())
	next := sample{offset: time.Duration(wall.UnixNano()) - (now - roundTrip/2), uncertainty: roundTrip / 2, measuredAt: now}
	// A sample that a queue delayed does not replace a recent, more precise one.
	if previous, found := c.samples[reference]; !found || next.uncertainty < 2*previous.uncertainty || now-previous.measuredAt > sampleLifetime/2 {
		c.samples[reference] = next
	}
}

// Adopt confirms the clock, unless it is confirmed, with the confirmed clusterTime
// that a peer read during a round trip that has just ended.
func (c *Clock) Adopt(clusterTime time.Time, roundTrip time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.IsConfirmed() {
		return
	}
	if difference := clusterTime.Add(roundTrip / 2).Sub(c.Now()); difference.Abs() > roundTrip/2+tolerance {
		c.correction.Store(&line{offset: c.correction.Load().offset + difference})
	}
	close(c.confirmed)
}

// SetReferences replaces the nodes whose samples vote.
func (c *Clock) SetReferences(references []cluster.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.references = map[string][]string{}
	for _, reference := range references {
		c.references[reference.Region] = append(c.references[reference.Region], reference.Name)
	}
}

// Synchronize corrects cluster time if a majority of the regions has a recent
// sample. Otherwise cluster time stays on the local oscillator. The first
// correction also needs votes that determine the time to within stepThreshold.
func (c *Clock) Synchronize() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.oscillator.Load().evaluate(c.Monotonic())
	maps.DeleteFunc(c.samples, func(_ string, old sample) bool { return now-old.measuredAt > sampleLifetime })
	current := c.correction.Load().evaluate(now) - now
	// The node's own wall clock is the vote of its region.
	votes := append(c.listVotes(current), sample{offset: time.Duration(c.Wall().UnixNano()) - now})
	majority := (1+len(c.references))/2 + 1
	if len(votes) < majority {
		return
	}
	isConfirmed := c.IsConfirmed()
	if !isConfirmed {
		if lower, upper := findBounds(votes, majority); upper-lower > stepThreshold {
			return
		}
		defer close(c.confirmed)
	}
	target := selectOffset(votes, majority, current)
	next := &line{start: now, end: now, offset: current}
	switch difference := target - current; {
	case difference.Abs() > stepThreshold, !isConfirmed && difference.Abs() > tolerance:
		next.offset = target
	case difference > 0:
		next.slope, next.end = slewRate, now+time.Duration(float64(difference)/slewRate)
	default:
		next.slope, next.end = -slewRate, now-time.Duration(float64(difference)/slewRate)
	}
	c.correction.Store(next)
}
