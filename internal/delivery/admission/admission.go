// Package admission decides which viewers an edge node serves: where each join
// goes, how many present viewers move to another node, and the highest bitrate
// that viewers are offered.
//
// It has no I/O or clock, and is deterministic: each method takes the time since an
// arbitrary origin. The caller runs one Controller for each node, and serializes
// its calls:
//
//  1. Every Interval it calls Update, and applies MaxBitrate, Reduction and WriteInterval. It reports each
//     change of the node's health to SetCondition.
//  2. It sends the Request of PlanPoll to the neighbors that PlanPoll names. It
//     passes each one's MakeOffer to SetOffer, or a failure to SetUnreachable.
//  3. For each new join it calls ExpectBitrate and DecideJoin.
//  4. While MoveCount is positive, it calls TakeMove for one viewer after another.
//
// A viewer is sent to a neighbor only within that neighbor's offer, unless the
// node has had no chance to ask.
package admission

import (
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

// Interval is the time between two calls of Update.
const Interval = 200 * time.Millisecond

// MaxRedirects is the number of redirects that one join may take.
const MaxRedirects = 2

const (
	// From handoverLoad a node hands joins to a node of its site whose load is
	// below handoverRatio times its own.
	handoverLoad  = 0.8
	handoverRatio = 0.9
	// A saturated node moves viewers until its utilization would be targetUtilization.
	targetUtilization = 0.65
	// If they have nowhere to go, its Reduction grows by reductionStep in each Interval.
	// It falls by reductionGain times the distance of its utilization below restoreUtilization.
	reductionStep      = 0.04
	reductionGain      = 0.25
	restoreUtilization = 0.8
	maxReduction       = 2
	// maxMovedShare of a node's viewers may move in one Interval.
	maxMovedShare = 0.15
	// A late or stalled node in a healthy site first moves maxImpairedShare, or minImpairedMoves, while it mayBeOverloaded. Its neighbors may be as
	// close to the same bottleneck, which their offers do not show, and a few moves may relieve it.
	maxImpairedShare = 0.01
	minImpairedMoves = 20
	// impairmentDelay lets every site behind one bottleneck notice it before any moves viewers.
	impairmentDelay = 2 * time.Second
	// A node moves the viewers above its limit, who have failed over to it, once it has had them for excessDelay.
	// That covers the smoothing of its CPU time.
	excessDelay = 3 * time.Second
	// A node makes no offer for recoveryTime after a fault, so the first site that
	// recovers does not get the viewers of those that are about to.
	recoveryTime = 3 * time.Second

	never = time.Duration(math.MinInt64 / 2)
)

// Limits are the capacities that a node states. A zero field is no limit.
type Limits struct {
	Viewers             int
	EgressBitsPerSecond int64
	// HasCPULimit makes the node full at a high Sample.CPUUtilization. Without
	// it only lag does, because a busy event loop serves each viewer more cheaply.
	HasCPULimit bool
}

// Sample is a node's measurement of one Interval.
type Sample struct {
	// Lag is the longest time for which an event loop kept a viewer waiting,
	// whatever the cause. A node that gets 1/n of the CPU time that it needs has a
	// Lag of about n part durations.
	Lag time.Duration
	// LoopUtilization is the share of the time in which the busiest event loop had
	// work, with or without a processor. It counts as at least Lag over a part duration.
	LoopUtilization float64
	// CPUUtilization is the process's CPU time as a share of its cores.
	CPUUtilization float64
	ViewerCount    int
	// StreamingViewerCount is those of ViewerCount that get chunks.
	StreamingViewerCount int
	Machine              Machine
	Starvation           starvation.Level
	// SiteDelay is the wait in the node's own network path.
	SiteDelay time.Duration
	// Audiences may be empty if Limits.EgressBitsPerSecond is 0. Update does not retain it.
	Audiences []Audience
}

// Reason explains a redirect or a refusal. Its values are those of the Livedge-Refusal header.
type Reason string

// The reasons. ReasonBalanced is a redirect to a less loaded node of the same site.
const (
	ReasonBalanced  Reason = "balanced"
	ReasonFull      Reason = "full"
	ReasonUnhealthy Reason = "unhealthy"
	ReasonDraining  Reason = "draining"
)

// Decision is the answer to a join. The zero value admits it.
type Decision struct {
	Reason Reason
	// Target names the neighbor of a redirect. It is empty in a refusal.
	Target string
}

// Controller makes the decisions of one node.
type Controller struct {
	load      loadEstimator
	egress    egressAllocator
	neighbors neighborTable
	senders   senderSet

	condition  Condition
	starvation starvation.Level
	// healthyTime is when condition was last Healthy, and faultTime when the
	// node was last saturated, starved or not Healthy.
	healthyTime, faultTime time.Duration
	// healthyCounts are the viewers in the last Healthy samples, newest first. At
	// growthTime the node was last Healthy, or had more viewers than the least of them.
	healthyCounts [recoveryTime / Interval]int
	growthTime    time.Duration
	// viewerCount is that of the last Sample, plus the joins that were admitted since.
	viewerCount int
	// The last join came at joinTime, and the last that found the node full at fullTime.
	joinTime, fullTime time.Duration
	hasBacklog         bool
	// recommendationTime is that of the last call of Recommend.
	recommendationTime time.Duration
	// excessCount viewers are above the limit and have not been moved. It was last not positive at withinLimitTime.
	excessCount     int
	withinLimitTime time.Duration
	// moveCount viewers remain to be moved in this Interval. recentMoves have
	// been told to, and may still be counted as viewers.
	moveCount   int
	recentMoves recentCount
	// isLeavingMachine is set if starvation is the only reason for those moves.
	isLeavingMachine bool
	// delayTime is when the node last kept viewers or their media waiting for busyLag.
	delayTime     time.Duration
	reduction     float64
	writeInterval time.Duration
}

// New returns the Controller of an idle, healthy node without neighbors.
func New(limits Limits) *Controller {
	c := &Controller{
		egress:    egressAllocator{maxBitrate: NoMaxBitrate, changeTime: never},
		senders:   senderSet{},
		faultTime: never, delayTime: never, joinTime: never, fullTime: never, recommendationTime: never,
	}
	c.SetLimits(limits)
	return c
}

// SetLimits replaces the node's stated capacities.
func (c *Controller) SetLimits(limits Limits) {
	c.load.limits, c.egress.capacity = limits, float64(limits.EgressBitsPerSecond)
}

// SetCondition takes a change of the node's condition, which applies to the next join.
func (c *Controller) SetCondition(condition Condition) { c.condition = condition }

// Update takes the measurement of the Interval that ends at now.
func (c *Controller) Update(now time.Duration, sample Sample) {
	c.egress.update(now, sample.Audiences, sample.StreamingViewerCount)
	c.load.update(sample, weighViewers(sample, c.writeInterval))
	c.updateWriteInterval(sample)
	c.neighbors.advance(now)
	c.senders.expire(now)
	c.recentMoves.advance()
	c.viewerCount, c.hasBacklog, c.starvation = sample.ViewerCount, now-c.fullTime < backlogTime, sample.Starvation
	if c.condition == Healthy {
		copy(c.healthyCounts[1:], c.healthyCounts[:])
		c.healthyTime, c.healthyCounts[0] = now, c.viewerCount
	}
	if c.condition == Healthy || c.viewerCount > slices.Min(c.healthyCounts[:]) {
		c.growthTime = now
	}
	if !c.load.isSaturated() {
		c.reduction = max(0, c.reduction-reductionGain*max(0, restoreUtilization-c.load.utilization))
	} else if c.recentMoves.sum() == 0 && c.neighbors.selectByOffer(OtherRegion) == nil && c.viewerCount >= minViewerLimit {
		c.reduction = min(maxReduction, c.reduction+reductionStep*c.load.estimateOverload())
	}
	if c.condition != Healthy || c.load.isSaturated() || c.starvation == starvation.Starved {
		c.faultTime = now
	}
	c.updateExcess(now)
	c.moveCount = c.planMoves(now)
	if max(sample.Lag, sample.SiteDelay) >= busyLag {
		c.delayTime = now
	}
	if c.isLeavingMachine = c.moveCount == 0 && c.shouldLeaveMachine(now); c.isLeavingMachine {
		c.moveCount = c.limitMoves(math.Inf(1))
	}
}

// planMoves returns the number of viewers that should leave in the next Interval.
// The viewers of an Isolated or Draining node all leave without a grant.
func (c *Controller) planMoves(now time.Duration) int {
	viewerCount, excess := float64(c.viewerCount), 0.0
	switch {
	case c.condition != Healthy && c.neighbors.sharesImpairment(c.findMaxDistance()):
	case c.load.isSaturated():
		excess = viewerCount * (1 - targetUtilization/c.load.estimateOverload())
	case c.condition == Late, c.condition == Stalled, c.condition == AudioOnly && now-c.healthyTime >= impairmentDelay:
		if c.condition != AudioOnly && c.mayBeOverloaded(now) && !c.neighbors.isSiteImpaired() {
			return min(c.viewerCount, max(minImpairedMoves, int(maxImpairedShare*viewerCount)))
		}
		// The links of the site or the node are at fault, and video must return within 5 s.
		excess = math.Inf(1)
	case c.condition == Healthy && now-c.withinLimitTime > excessDelay:
		return min(c.excessCount, int(math.Ceil(maxMovedShare*viewerCount)))
	}
	return c.limitMoves(excess)
}

// limitMoves returns how many of excess viewers may leave in the next Interval.
func (c *Controller) limitMoves(excess float64) int {
	// The bound includes those who have just left, so that it does not shrink with the audience.
	viewerCount, movedCount := float64(c.viewerCount), float64(c.recentMoves.sum())
	return int(math.Ceil(max(0, min(excess-movedCount/2, maxMovedShare*(viewerCount+movedCount), viewerCount))))
}

// mayBeOverloaded reports whether fewer viewers may yet end the node's impairment. Its links are
// at fault once it has stayed impaired with an audience that it served in time before.
func (c *Controller) mayBeOverloaded(now time.Duration) bool {
	return now-c.growthTime <= impairmentDelay
}

// updateExcess counts the viewers beyond the number at which the node's processors or its stated limits make it full.
func (c *Controller) updateExcess(now time.Duration) {
	count := c.viewerCount - min(c.load.findViewerLimit(false), c.egress.viewerLimit())
	if now-c.withinLimitTime > excessDelay {
		count = min(count, c.excessCount) // A sample includes LL-HLS viewers for seconds after their move.
	}
	if c.excessCount = count; count <= 0 {
		c.withinLimitTime = now
	}
}

// Load returns the demand for the node's scarcest resource, as a share of that
// resource. Egress counts as if no rendition were withheld, so Load can exceed 1
// at a node that is not full.
func (c *Controller) Load() float64 {
	return max(c.load.measure(c.viewerCount), c.egress.load)
}

// Lag returns the lag that has lasted for several samples.
func (c *Controller) Lag() time.Duration { return c.load.lag }

// MaxBitrate returns the bitrate, in the unit of Audience.Bitrates, above which
// a rendition is withheld unless it is its channel's lowest.
func (c *Controller) MaxBitrate() int { return c.egress.maxBitrate }

// Reduction returns the mean number of renditions by which viewers step down to
// relieve the node's processors. A viewer with a fixed random rank in [0, 1) is not
// offered its channel's highest ceil(Reduction - rank) renditions, apart from the lowest.
func (c *Controller) Reduction() float64 { return c.reduction }

// IsFull reports whether the node has no capacity for another viewer.
func (c *Controller) IsFull() bool { return c.viewerCount >= c.findViewerLimit() }

func (c *Controller) findViewerLimit() int {
	if c.reduction > 0 {
		// Present viewers get their renditions back first.
		return min(c.load.findViewerLimit(c.hasBacklog), minViewerLimit)
	}
	return min(c.load.findViewerLimit(c.hasBacklog), c.egress.viewerLimit())
}

// DecideJoin decides a new join that has taken redirectCount redirects.
func (c *Controller) DecideJoin(now time.Duration, redirectCount int) Decision {
	c.joinTime = now
	var reason Reason
	var target *neighbor
	mustLeave := true
	switch {
	case c.condition == Draining:
		reason, target = ReasonDraining, c.neighbors.selectForEvacuation(SameSite)
	case c.condition == Isolated:
		// The other nodes of the site share this one's links.
		reason, target = ReasonUnhealthy, c.neighbors.selectForEvacuation(SameRegion)
	case c.IsFull():
		c.fullTime = now
		reason, target = ReasonFull, c.neighbors.selectForJoin()
	case c.condition != Healthy:
		// Late or audio-only media is better than none.
		if reason, mustLeave = ReasonUnhealthy, c.condition == Stalled; !c.neighbors.sharesImpairment(c.findMaxDistance()) {
			target = c.neighbors.selectByOffer(c.findMaxDistance())
		}
	default:
		if mustLeave = false; c.starvation.IsAvoided() {
			reason, target = ReasonBalanced, c.neighbors.selectUnstarved((*neighbor).countSent)
		}
		if target == nil && redirectCount == 0 && c.Load() >= handoverLoad {
			reason, target = ReasonBalanced, c.neighbors.selectLessLoaded(handoverRatio*c.Load(), c.Load()/float64(max(c.viewerCount, 1)))
		}
		if target == nil && redirectCount == 0 && c.isMachineAbove(maxMachineUtilization) {
			reason, target = ReasonFull, c.neighbors.selectLessBusyMachine(c.load.machine)
		}
	}
	if target != nil && redirectCount < MaxRedirects {
		target.sent.add()
		return Decision{Reason: reason, Target: target.Name}
	}
	if mustLeave {
		return Decision{Reason: reason}
	}
	c.viewerCount++
	return Decision{}
}

func (c *Controller) findMaxDistance() Distance {
	if c.condition == AudioOnly {
		return SameRegion
	}
	return OtherRegion
}

// MoveCount returns the number of times that TakeMove may still succeed in this Interval.
func (c *Controller) MoveCount() int { return c.moveCount }

// TakeMove returns the neighbor to which one present viewer should move.
func (c *Controller) TakeMove() (target string, found bool) {
	selected := c.neighbors.selectByOffer(c.findMaxDistance())
	if c.isLeavingMachine {
		selected = c.neighbors.selectUnstarved((*neighbor).countSent)
	}
	if selected == nil || c.moveCount == 0 {
		c.moveCount = 0
		return "", false
	}
	c.moveCount--
	c.excessCount--
	c.recentMoves.add()
	selected.sent.add()
	return selected.Name, true
}
