package link

import "time"

const (
	// The cutoff falls when video waits longer than targetBacklog. Beyond maxBacklog it would come too
	// late for its viewers, so it is dropped. The lowest renditions have no substitute, and are shed
	// only if such a backlog lasts for another maxBacklog, or if theirs alone is twice as long.
	targetBacklog, maxBacklog = 250 * time.Millisecond, 400 * time.Millisecond
	// trimmedBacklog is what such a drop leaves in the queue.
	trimmedBacklog = (targetBacklog + maxBacklog) / 2
	// utilization is the part of the budget that a new cutoff fills. The rest drains bursts.
	utilization = 0.96
	// urgencyMargin leaves Control and Audio room for bursts. A link competes with marginUrgency for the room that utilization leaves above its lowest renditions.
	urgencyMargin, marginUrgency = 0.8, 0.72
	// gracePeriod lets a higher rendition outside the cutoff continue until its viewers can change at a keyframe.
	gracePeriod = 2800 * time.Millisecond
	// After an overload by severeOverload, or one that sheds a lowest rendition, only the lowest renditions are admitted for settlingTime, unless all fit.
	severeOverload, settlingTime = 2, 4 * time.Second
	// raiseDelay is the time after a fall of the cutoff in which it does not rise.
	raiseDelay = time.Second
)

// allocator sets the cutoff so that the admitted demand fits a budget.
type allocator struct {
	demandMeter
	// cutoff is the first bucket that producers must stop. limit is the first that is refused.
	cutoff, limit int
	// loweredAt is the last fall of the cutoff, and settledAt the end of settlingTime.
	// timelyAt is the last time that the first band's backlog was within trimmedBacklog, or due to a drain.
	loweredAt, settledAt, timelyAt time.Duration
	// lowestBacklogBytes wait in the first band while the cutoff admits no higher rendition.
	lowestBacklogBytes float64
	backoff            raiseBackoff
	// deferredUntil is demandTime after a flow last exceeded its share of Control.
	deferredUntil time.Duration
}

func newAllocator() allocator {
	return allocator{demandMeter: demandMeter{weight: 1, totalTime: maxBacklog.Seconds()}, cutoff: noCutoffBucket, limit: noCutoffBucket}
}

func (a *allocator) admits(priority Priority) bool {
	return !isSheddable(priority.Class()) || findBucket(priority) < a.limit
}

func (a *allocator) isInsideCutoff(priority Priority) bool {
	return !isSheddable(priority.Class()) || findBucket(priority) < a.cutoff
}

func (a *allocator) isShedding() bool { return a.cutoff != noCutoffBucket }

func (a *allocator) shedsLiveMedia() bool { return a.cutoff < liveBands*bandBuckets }

// update moves the cutoff, and reports whether queued messages must be dropped. It falls only when a backlog
// shows that the admitted demand does not fit, so a short dip of the budget or a keyframe sheds nothing.
func (a *allocator) update(now time.Duration, budget float64, hasDrained bool, outboxes *[laneCount]outbox) bool {
	previousCutoff, previousLimit, backlog := a.cutoff, a.limit, time.Duration(0)
	// Audio that arrives later is sent first.
	videoRate := max(budget-a.measureEssentialRate(), budget*(1-utilization))
	if a.lowestBacklogBytes = 0; a.cutoff <= bucketCount {
		a.lowestBacklogBytes = float64(outboxes[laneVideo].pendingBytes)
	}
	for index := laneVideo; index < laneBulk; index++ {
		backlog += time.Duration(float64(outboxes[index].pendingBytes) / videoRate * float64(time.Second))
		// A drain sends less than budget, so its backlog does not show that the lowest renditions exceed budget.
		if index == laneVideo && (backlog <= trimmedBacklog || hasDrained && a.measureLowestRate() < budget) {
			a.timelyAt = now
		}
		if backlog <= targetBacklog {
			continue
		}
		if index > laneVideo {
			// The lanes before this one do not wait for it, so it sheds nothing of theirs.
			a.lowerCutoff(now, budget, backlog-targetBacklog, int(index-laneVideo)*bandBuckets)
		} else if backlog <= maxBacklog {
			a.lowerCutoffGradually(now, budget, backlog-targetBacklog)
		} else {
			a.lowerLimit(now, budget, &outboxes[index], videoRate)
		}
	}
	if a.isShedding() && backlog < targetBacklog/4 && now-a.loweredAt > raiseDelay {
		cutoff := a.backoff.findCutoff(now, &a.demandMeter, a.cutoff, utilization*budget)
		if now < a.settledAt && cutoff < bandBuckets {
			cutoff = min(cutoff, bucketCount)
		}
		a.cutoff = max(a.cutoff, cutoff)
	}
	if a.cutoff != previousCutoff {
		a.backoff.observeChange(now, &a.demandMeter, previousCutoff, a.cutoff)
	}
	if a.limit = max(min(a.limit, bandBuckets), a.cutoff); now-a.loweredAt > gracePeriod {
		a.limit = a.cutoff
	}
	return a.limit < previousLimit
}

// lowerCutoffGradually lets higher renditions stop within gracePeriod.
func (a *allocator) lowerCutoffGradually(now time.Duration, budget float64, excessBacklog time.Duration) {
	if min(a.limit, bandBuckets) > a.cutoff {
		// What has been cut off is still being sent.
		excessBacklog = 0
	}
	a.lowerCutoff(now, budget, excessBacklog, bucketCount)
}

// lowerLimit sheds at once, and one step at a time, because each shortens the backlog.
// Demand that has just begun is underrated, so the later steps go by the queue alone.
func (a *allocator) lowerLimit(now time.Duration, budget float64, video *outbox, videoRate float64) {
	if a.cutoff > bucketCount && a.findCutoff(severeOverload*budget) < min(a.cutoff, bandBuckets) {
		a.startSettling(now, bucketCount)
	} else if a.lowerCutoff(now, budget, 0, bucketCount); min(a.limit, bandBuckets) <= a.cutoff {
		cutoff := video.findOverflow(int(videoRate * trimmedBacklog.Seconds()))
		if now-a.timelyAt < maxBacklog && video.findOverflow(int(2*videoRate*maxBacklog.Seconds())) >= bucketCount {
			cutoff = max(cutoff, bucketCount)
		}
		a.reduceCutoff(now, cutoff)
	}
	a.limit = a.cutoff
}

// lowerCutoff fits the demand into budget. If it fits already, it makes room to send excessBacklog. The cutoff stays at or above lowest.
func (a *allocator) lowerCutoff(now time.Duration, budget float64, excessBacklog time.Duration, lowest int) {
	cutoff := max(a.findCutoff(utilization*budget), lowest)
	if cutoff >= a.cutoff {
		cutoff = max(a.findCutoff(budget*(1-excessBacklog.Seconds()/raiseDelay.Seconds())), lowest)
	}
	a.reduceCutoff(now, cutoff)
}

// reduceCutoff applies cutoff if it is below the present one.
func (a *allocator) reduceCutoff(now time.Duration, cutoff int) {
	if cutoff < min(a.cutoff, bucketCount) {
		a.startSettling(now, cutoff)
	} else if cutoff < a.cutoff {
		a.cutoff, a.loweredAt = cutoff, now
	}
}

// startSettling applies cutoff and starts settlingTime. Viewers who lose a rendition ask for a lower
// one, whose demand is not known yet. Each wrong guess would cost them a keyframe.
func (a *allocator) startSettling(now time.Duration, cutoff int) {
	// The demand of a rendition that has just been on trial is known, and a short history would miss its keyframes.
	if a.cutoff >= bucketCount && now > max(a.settledAt, a.backoff.trialEndsAt) {
		a.shortenHistory(maxBacklog)
	}
	a.cutoff, a.loweredAt, a.settledAt = cutoff, now, now+settlingTime
}

// measureRequiredRate returns the rate that carries the lowest renditions, and sends their backlog within raiseDelay.
func (a *allocator) measureRequiredRate() float64 {
	return a.measureLowestRate() + a.lowestBacklogBytes/raiseDelay.Seconds()
}

// measureUrgency is near 1 for a link that sheds or delays lowest renditions. Otherwise it describes what the link would shed if
// it had somewhat less than budget, or than its demand: 1/2 at the start of rank 1, 1/3 at that of rank 2, and so on.
func (a *allocator) measureUrgency(budget float64) float64 {
	bucket := a.cutoff
	if bucket == bucketCount && a.measureRequiredRate() > budget {
		bucket--
	}
	if bucket >= bucketCount {
		rate := min(budget, a.measureTotalRate())
		if urgencyMargin*rate <= a.measureEssentialRate() {
			return 1
		}
		if bucket = a.findCutoff(utilization * rate); bucket < bucketCount {
			return marginUrgency
		}
	}
	if bucket < bucketCount {
		// Every key stays well above marginUrgency, or the last channels without video would gain their share slowly.
		return 1 / (1 + float64(bucket)/bucketCount/6)
	}
	// Keys differ less than ranks.
	return 1 / (1 + float64(bucket/bucketCount) + float64(bucket%bucketCount)/bucketCount/3)
}
