// Package ladder makes a viewer's decisions: which rendition to request, from
// which part on, and how far behind capture to play.
//
// It has no I/O and no clock: each method takes the time since an arbitrary
// origin. player/src/{ladder,planner,pacer}.ts are the same state
// machines for browsers, and both languages pass the vectors in testdata.
package ladder

import (
	"math"
	"time"
)

// AudioOnly is the Rendition of a ladder that requests no video.
const AudioOnly = -1

const (
	// upHeadroom multiplies a rendition's bitrate, audio included, to give the
	// throughput at which it is selected. It is left below its bitrate.
	upHeadroom = 1.1
	// A transfer is too slow when it has run for MinBacklogDuration below slowRatio
	// of its bitrate, and still does confirmationTime later: a retransmission
	// looks the same until the data behind it arrives.
	slowRatio        = 0.8
	confirmationTime = 40 * time.Millisecond
	// Below collapseRatio no confirmation is needed, and audio is waiting behind the transfer.
	collapseRatio = 0.1
	// lowestSlowRatio applies to the lowest rendition, whose few packets give a noisier rate.
	lowestSlowRatio = 0.6
	// MinBacklogDuration is the shortest incomplete transfer that counts as a measurement.
	MinBacklogDuration = 140 * time.Millisecond
	// Video that trails audio by maxVideoLag is too slow below catchUpRatio of its bitrate.
	maxVideoLag  = 700 * time.Millisecond
	catchUpRatio = 1.5
	// Video may take congestedShare of the throughput at which a path has fallen behind.
	congestedShare = 0.7
	// A link is constrained for constraintMemory after its throughput was below
	// constraintRatio times the top bitrate.
	constraintRatio  = 3
	constraintMemory = 20 * time.Second
	// reserveMemory leaves time to return to the normal delay within 5 s of the link's recovery.
	reserveMemory = 1500 * time.Millisecond
	// StepDownReserve covers a step down that the player decides: the measurement, a request and
	// the wait behind the abandoned video. One that the edge decides needs no reserve.
	StepDownReserve = 450 * time.Millisecond

	// An edge that sees the link keeps audio timely. The ladder leaves the rendition of one that sends too much for
	// maxEdgeOverload, while audio is maxAudioLag later than it can be. If that recurs within constraintMemory, a
	// buffer hides the link after all. The ladder then decides for minOwnDuration, which doubles each time up to maxOwnDuration.
	maxEdgeOverload = 200 * time.Millisecond
	maxAudioLag     = 1100 * time.Millisecond
	minOwnDuration  = 15 * time.Second
	maxOwnDuration  = 8 * time.Minute
	// Below collapseRatio, audio may be only maxCollapseLag late. A retransmission stops the data, and does not make it trickle.
	maxCollapseLag = 200 * time.Millisecond
	// An edge that measures over directRatio of the viewer's round trip sees the link.
	directRatio = 0.6

	// A step down within failureWindow of a step up doubles the dwell time.
	minDwell      = 2 * time.Second
	maxDwell      = 32 * time.Second
	failureWindow = 8 * time.Second
	// A join ends when playout starts, or after joinDuration. Within joinStepUpDuration
	// it steps up to a rendition that its backlog shows to fit with joinHeadroom.
	joinDuration       = 1500 * time.Millisecond
	joinStepUpDuration = 800 * time.Millisecond
	joinHeadroom       = 1.25
	// The transfer of a session selects a first rendition that fits sessionHeadroom times.
	sessionHeadroom = 1.2
	// minSessionBytes are two packets.
	minSessionBytes = 2000
	// A faster session may have waited as a whole, for the retransmission of its first packet.
	minSessionDuration = 3 * time.Millisecond
	// Each switch after the join costs switchCost of a credit that grows with
	// time up to maxCredit. A step up on a constrained link needs that credit,
	// and safeHeadroom unless the credit also covers the step back.
	switchCost   = 16 * time.Second
	safeHeadroom = 1.35
	maxCredit    = time.Minute

	// probeRatio allows for the error of a measurement over a few packets.
	probeRatio = 0.9
	// One fast audio part allows a probe, but two are needed for reserveTime after
	// a step down, while the buffer is too short to absorb a probe that fails.
	reserveTime      = 4 * time.Second
	minProbeInterval = 600 * time.Millisecond
	maxProbeInterval = 1200 * time.Millisecond

	never = time.Duration(math.MinInt64 / 2)
)

// Rendition describes one video rendition. Index 0 is the top rendition.
type Rendition struct {
	// Bitrate is in bit/s, audio included. It is 0 if the host does not declare the rendition.
	Bitrate int `json:"bitrate"`
	// Available is false while the site or the host cannot supply the rendition.
	Available bool `json:"available"`
}

// Ladder selects the rendition to request. It steps down at once, and up after
// a measurement shows room. The caller applies each step at a keyframe.
type Ladder struct {
	// MaxBitrate, unless 0, makes SetRenditions omit those with a higher Bitrate, except Lowest.
	MaxBitrate int
	// FollowsEdge is true if the edge substitutes a lower rendition for one that is
	// unavailable, and returns to it. The caller passes each change to Follow. Browsers
	// do not use this, since a request costs them no connection.
	FollowsEdge bool
	// AudioLag is how much later the next audio is than the earliest has been. The caller keeps it current.
	AudioLag time.Duration
	// IsDirect is true if the caller knows that no proxy is between it and the edge, whatever the round trips. A browser cannot know that.
	IsDirect bool

	// edgeAdapts is true if the edge can select the rendition, which it does from delegationTime
	// on. It has sent more than the link carries since overloadTime, unless that is never.
	// edgeSeesLink is true if the round trips show that no proxy is between them.
	edgeAdapts, edgeSeesLink                  bool
	delegationTime, overloadTime, ownDuration time.Duration
	// overrideTime is when the ladder last left the edge's rendition.
	overrideTime time.Duration

	renditions []Rendition
	// current is lower than requested while the edge substitutes it.
	current, requested int
	throughput         throughputWindow

	hasPlayed, isMeasured bool
	// lastVideo is the last rendition other than AudioOnly.
	lastVideo int
	// slowSince is when the current transfer first looked too slow, or never.
	slowSince, constrainedTime time.Duration

	dwell, joinTime, lastSwitch, lastStepUp time.Duration
	// displacementTime is when the current rendition last became unavailable.
	displacementTime time.Duration
	// The credit at any time is the time since creditTime.
	creditTime    time.Duration
	probeInterval time.Duration
	nextProbe     time.Duration
	// audioThroughput has the audio parts since the last step down.
	audioThroughput throughputWindow
}

// New returns a ladder that selects its first rendition for initialBandwidth in
// bit/s. With 0 it starts at the top, and the join's backlog is the first probe.
func New(initialBandwidth int) Ladder {
	ladder := Ladder{
		current: AudioOnly, requested: AudioOnly, dwell: minDwell, probeInterval: minProbeInterval,
		slowSince: never, constrainedTime: never, lastSwitch: never, lastStepUp: never, displacementTime: never,
		delegationTime: never, overloadTime: never, overrideTime: never, ownDuration: minOwnDuration,
	}
	ladder.throughput.initial = math.Inf(1)
	if initialBandwidth > 0 {
		ladder.throughput.initial = float64(initialBandwidth)
	}
	return ladder
}

// Rendition returns the rendition to request, or AudioOnly.
func (l *Ladder) Rendition() int { return l.current }

// Bandwidth returns the estimated throughput in bit/s, or 0 if it is unknown.
func (l *Ladder) Bandwidth() int {
	if estimate := l.throughput.estimate(slowSampleCount); !math.IsInf(estimate, 1) {
		return int(estimate)
	}
	return 0
}

// IsConstrained reports whether the link has recently had so little spare capacity
// that a step down is likely.
func (l *Ladder) IsConstrained(now time.Duration) bool {
	return now-l.constrainedTime < constraintMemory
}

// FindReserve returns the buffer that covers the ladder's own step down, or audio alone, on a constrained link.
func (l *Ladder) FindReserve(now time.Duration) time.Duration {
	if l.current == AudioOnly && l.IsConstrained(now) || now-l.constrainedTime < reserveMemory && !l.IsDelegated(now) {
		return StepDownReserve
	}
	return 0
}

// SetEdgeAdapts records whether the serving edge can select the rendition.
func (l *Ladder) SetEdgeAdapts(adapts bool) { l.edgeAdapts = adapts }

// ObserveRoundTrips takes the round trip to the serving edge, as the viewer and as the edge have measured it.
func (l *Ladder) ObserveRoundTrips(atViewer, atEdge time.Duration) {
	l.edgeSeesLink = float64(atEdge) > directRatio*float64(atViewer)
}

// IsDelegated reports whether the edge selects the rendition. The caller then requests audio and video
// in one response, up to Highest, and passes each switch to Follow. The ladder only checks that video keeps up.
// That needs a path without a proxy, in whose buffer audio would wait behind video.
func (l *Ladder) IsDelegated(now time.Duration) bool {
	return l.edgeAdapts && (l.IsDirect || l.edgeSeesLink) && now >= l.delegationTime && l.findLowest(false) != AudioOnly
}

// Highest returns the highest rendition within MaxBitrate, or else the lowest. Availability does not change it, since that would need a new request.
func (l *Ladder) Highest() (highest int) {
	for l.MaxBitrate > 0 && highest < l.findLowest(false) && (!l.isDeclared(highest) || l.renditions[highest].Bitrate > l.MaxBitrate) {
		highest++
	}
	return highest
}

// ExceedsMaxBitrate reports whether no rendition within MaxBitrate is available.
func (l *Ladder) ExceedsMaxBitrate() bool {
	lowest := l.Lowest()
	return l.MaxBitrate > 0 && lowest != AudioOnly && l.renditions[lowest].Bitrate > l.MaxBitrate
}

// ObserveSession records, before SetRenditions, that byteCount bytes of the join's session arrived in duration, after its first packet.
func (l *Ladder) ObserveSession(byteCount int, duration time.Duration) {
	if l.isMeasured = byteCount >= minSessionBytes && duration >= minSessionDuration; l.isMeasured {
		l.throughput.reset(computeRate(byteCount, duration))
	}
}

// IsMeasured reports whether the session has shown the first rendition, so that the edge need not.
func (l *Ladder) IsMeasured() bool { return l.isMeasured }

// SetRenditions replaces the renditions, and leaves the current one if it is unavailable.
func (l *Ladder) SetRenditions(now time.Duration, renditions []Rendition) {
	formerLowest := l.findLowest(false)
	hadVideo := formerLowest != AudioOnly
	l.renditions = append(l.renditions[:0], renditions...)
	l.omitExcludedRenditions(now)
	if l.current == AudioOnly && hadVideo && l.findLowest(true) > formerLowest && !l.IsDelegated(now) {
		// A transcoder has added what the edge lacked when it sent too much, so the edge may decide again.
		if selected := l.selectRendition(l.throughput.estimate(slowSampleCount), 1); selected > formerLowest {
			l.delegationTime = min(l.delegationTime, now)
			l.switchTo(now, selected)
		}
	}
	if l.current == AudioOnly && hadVideo || l.current != AudioOnly && l.isAvailable(l.current) {
		return
	}
	if l.IsDelegated(now) && l.isDeclared(l.current) {
		return
	}
	if lowest := l.findLowest(true); l.FollowsEdge && l.current != AudioOnly && l.isDeclared(l.current) && (lowest == AudioOnly || lowest >= l.requested) {
		return
	}
	if hadVideo {
		l.displacementTime = now
		l.switchTo(now, l.selectVideo(upHeadroom))
		return
	}
	selected := l.selectFirstRendition(now)
	l.current, l.requested, l.lastVideo, l.joinTime, l.creditTime = selected, selected, selected, now, now
}

// omitExcludedRenditions omits those above MaxBitrate, except Lowest and a current one that the edge will leave by itself.
func (l *Ladder) omitExcludedRenditions(now time.Duration) {
	for index := range l.Lowest() {
		if l.MaxBitrate > 0 && l.renditions[index].Bitrate > l.MaxBitrate && (index != l.current || !l.IsDelegated(now)) {
			l.renditions[index] = Rendition{}
		}
	}
}

// selectVideo returns the best rendition that the estimate carries with headroom, or else Lowest.
func (l *Ladder) selectVideo(headroom float64) int {
	if selected := l.selectRendition(l.throughput.estimate(slowSampleCount), headroom); selected != AudioOnly {
		return selected
	}
	return l.Lowest()
}

func (l *Ladder) selectFirstRendition(now time.Duration) int {
	switch lowest := l.Lowest(); {
	case l.isMeasured && lowest != AudioOnly && float64(l.Bandwidth()) < slowRatio*float64(l.renditions[lowest].Bitrate):
		l.constrainedTime = now
		return AudioOnly
	case l.isMeasured:
		return l.selectVideo(sessionHeadroom)
	case l.IsDelegated(now) && float64(l.Bandwidth()) < constraintRatio*l.findTopBitrate():
		return lowest // An edge corrects a join upward within a round trip, but a first part that is too large blocks a slow link.
	}
	return l.selectVideo(upHeadroom)
}

// Follow records that the edge continues with rendition or AudioOnly, and reports whether the ladder has that rung.
func (l *Ladder) Follow(now time.Duration, rendition int) bool {
	if rendition != AudioOnly && !l.isDeclared(rendition) {
		return false
	}
	if l.current, l.lastSwitch, l.overloadTime = rendition, now, never; rendition != AudioOnly {
		l.lastVideo = rendition
	}
	if l.IsDelegated(now) {
		l.requested = rendition
	}
	l.omitExcludedRenditions(now)
	return true
}

// ObserveRequest records a new request for Rendition, above which the edge does not go.
func (l *Ladder) ObserveRequest() { l.requested = l.current }

// Lowest returns the lowest available rendition. If none is available it returns
// the lowest declared one, which is the first to return, or else AudioOnly.
func (l *Ladder) Lowest() int {
	if lowest := l.findLowest(true); lowest != AudioOnly {
		return lowest
	}
	return l.findLowest(false)
}

// ObserveTransfer records that byteCount bytes arrived in the duration of one
// video part's transfer. An edge sends each part as a burst, so each is a probe.
func (l *Ladder) ObserveTransfer(now time.Duration, byteCount int, duration time.Duration) {
	if l.current == AudioOnly {
		return
	}
	l.slowSince = never
	l.throughput.add(computeRate(byteCount, duration))
	isDelegated := l.IsDelegated(now)
	if !isDelegated && l.correctJoin(now) || l.throughput.count < fastSampleCount {
		return
	}
	fast, slow := l.throughput.estimate(fastSampleCount), l.throughput.estimate(slowSampleCount)
	hasSpareCapacity := min(fast, slow) >= constraintRatio*l.findTopBitrate()
	if max(fast, slow) < constraintRatio*l.findTopBitrate() {
		l.constrainedTime = now
	}
	bitrate := float64(l.renditions[l.current].Bitrate)
	if l.isJoining(now) && l.current < l.Lowest() {
		bitrate *= upHeadroom // A step down is free before playout starts.
	}
	if l.throughput.isBelow(bitrate) {
		if l.current < l.Lowest() || slow < slowRatio*bitrate {
			l.stepDown(now, fast)
		}
		return
	}
	if l.overloadTime = never; isDelegated {
		return
	}
	headroom := upHeadroom
	if credit := now - l.creditTime; credit < switchCost && !hasSpareCapacity {
		return
	} else if credit < 2*switchCost {
		headroom = safeHeadroom
	}
	// Both windows must select the same rendition, so that one recovery is one switch.
	selected := l.selectRendition(slow, headroom)
	if selected != AudioOnly && selected < l.requested && selected == l.selectRendition(fast, headroom) && now-l.lastSwitch >= l.dwell {
		l.lastStepUp = now
		l.switchTo(now, selected)
	}
}

// StartPlayout ends the join. From then on, a switch is visible and costs credit.
func (l *Ladder) StartPlayout() { l.hasPlayed = true }

func (l *Ladder) isJoining(now time.Duration) bool {
	return !l.hasPlayed && now-l.joinTime < joinDuration
}

// correctJoin steps up, once, if the join's backlog shows that the first estimate was too low.
func (l *Ladder) correctJoin(now time.Duration) bool {
	if l.hasPlayed || now-l.joinTime >= joinStepUpDuration || l.lastStepUp != never || l.throughput.count < 2 {
		return false
	}
	selected := l.selectRendition(l.throughput.estimate(fastSampleCount), joinHeadroom)
	if selected == AudioOnly || selected >= l.requested {
		return false
	}
	l.lastStepUp = now
	l.switchTo(now, selected)
	return true
}

// ObserveBacklog records that video trails audio by lag, and that byteCount bytes
// of the latest transfer arrived in duration. It reports whether the ladder stepped down.
func (l *Ladder) ObserveBacklog(now, lag time.Duration, byteCount int, duration time.Duration) bool {
	if l.current == AudioOnly {
		return false
	}
	rate, bitrate := computeRate(byteCount, duration), float64(l.renditions[l.current].Bitrate)
	isLowest, minRate := l.current >= l.Lowest(), slowRatio*bitrate
	if isLowest {
		minRate = lowestSlowRatio * bitrate
	} else if l.isJoining(now) {
		minRate = bitrate
	}
	switch {
	case lag >= maxVideoLag && (rate < slowRatio*bitrate || rate < catchUpRatio*bitrate && !isLowest):
		rate = l.throughput.estimate(fastSampleCount)
	case duration < MinBacklogDuration || rate >= minRate:
		l.slowSince = never
		return false
	case rate < collapseRatio*bitrate:
	case l.slowSince == never:
		l.slowSince = now
		return false
	case now-l.slowSince < confirmationTime:
		return false
	}
	return l.stepDown(now, rate)
}

// ObserveAudio records that byteCount bytes of an audio part arrived in duration,
// after its first packet. A probe on a slow link would queue ahead of the audio,
// so none starts while every recent audio part shows that the link is too slow.
func (l *Ladder) ObserveAudio(byteCount int, duration time.Duration) {
	l.audioThroughput.add(computeRate(byteCount, duration))
}

// StartProbe reports whether the caller should now fetch a recent part of the
// Lowest rendition. The caller passes the outcome to ObserveProbe.
func (l *Ladder) StartProbe(now time.Duration) bool {
	if l.current != AudioOnly || l.IsDelegated(now) || now < l.nextProbe || l.findLowest(true) == AudioOnly || l.audioThroughput.count < fastSampleCount {
		return false
	}
	bitrate := float64(l.renditions[l.Lowest()].Bitrate)
	if l.audioThroughput.isBelow(bitrate) || now-l.lastSwitch < reserveTime && l.audioThroughput.estimate(fastSampleCount) < bitrate {
		return false
	}
	l.nextProbe = now + maxProbeInterval
	return true
}

// ObserveProbe records the outcome of a probe. byteCount is 0 if it failed or timed out.
func (l *Ladder) ObserveProbe(now time.Duration, byteCount int, duration time.Duration) {
	lowest := l.Lowest()
	if l.current != AudioOnly || lowest == AudioOnly {
		return
	}
	l.nextProbe = now + l.probeInterval
	if rate := computeRate(byteCount, duration); rate >= probeRatio*float64(l.renditions[lowest].Bitrate) {
		l.throughput.reset(rate)
		l.lastStepUp = now
		l.switchTo(now, lowest)
	}
}

// stepDown leaves the current rendition for the best lower one that bandwidth carries. It
// returns false while the edge has time to do that.
func (l *Ladder) stepDown(now time.Duration, bandwidth float64) bool {
	if l.IsDelegated(now) && !l.overrideEdge(now, bandwidth) {
		return false
	}
	selected := AudioOnly
	for index := l.current + 1; index < len(l.renditions); index++ {
		if bitrate := float64(l.renditions[index].Bitrate); l.isAvailable(index) && bandwidth >= slowRatio*bitrate {
			selected = index
			if bandwidth >= upHeadroom*bitrate {
				break
			}
		}
	}
	if now-l.lastStepUp < failureWindow {
		l.dwell = min(2*l.dwell, maxDwell)
		l.probeInterval = min(2*l.probeInterval, maxProbeInterval)
	} else if now-l.lastSwitch >= failureWindow {
		l.dwell, l.probeInterval = minDwell, minProbeInterval
	}
	l.lastStepUp, l.slowSince, l.constrainedTime = never, never, now
	l.nextProbe = now + l.probeInterval
	l.throughput.reset(bandwidth)
	l.audioThroughput.reset(0)
	l.switchTo(now, selected)
	return true
}

// overrideEdge reports whether the ladder leaves the edge's rendition, whose video arrives at bandwidth.
// If it has done so recently, it also ends the delegation for a while.
func (l *Ladder) overrideEdge(now time.Duration, bandwidth float64) bool {
	if l.constrainedTime = now; l.overloadTime == never || l.AudioLag < maxAudioLag {
		l.overloadTime = now
	}
	// The edge cannot recall what it has sent into a link that has collapsed.
	isCollapse := l.AudioLag >= maxCollapseLag && bandwidth < collapseRatio*float64(l.renditions[l.current].Bitrate)
	if now-l.overloadTime < maxEdgeOverload && !isCollapse {
		return false
	}
	// One overload may be the end of an outage.
	if now-l.overrideTime < constraintMemory {
		l.delegationTime, l.ownDuration = now+l.ownDuration, min(2*l.ownDuration, maxOwnDuration)
	}
	l.overloadTime, l.overrideTime = never, now
	return true
}

// ObserveCongestion records that the path has fallen behind while it delivered throughput bit/s in all.
func (l *Ladder) ObserveCongestion(now time.Duration, throughput int) {
	if l.constrainedTime = now; l.current != AudioOnly {
		l.stepDown(now, congestedShare*float64(throughput))
	}
}

// PostponeStepUp keeps the ladder from adding load to a path that is behind at now.
func (l *Ladder) PostponeStepUp(now time.Duration) {
	l.lastSwitch, l.nextProbe = now, max(l.nextProbe, now+l.probeInterval)
}

// ObserveLateKeyframe records that a keyframe did not reach the edge in time, and returns true after a step
// down, because a smaller one may. The last mile is not at fault, so the next step up is not delayed.
func (l *Ladder) ObserveLateKeyframe(now time.Duration) bool {
	for index := l.current + 1; l.current != AudioOnly && index < len(l.renditions); index++ {
		if l.isAvailable(index) {
			l.lastStepUp, l.lastVideo = never, index
			l.switchTo(now, index)
			return true
		}
	}
	return false
}

func (l *Ladder) switchTo(now time.Duration, rendition int) {
	if rendition == l.current {
		return
	}
	l.current, l.requested, l.lastSwitch = rendition, rendition, now
	if rendition == AudioOnly || rendition == l.lastVideo {
		return
	}
	// A rendition's absence is no oscillation of the ladder. The step that it forces, and those that correct a step up beyond the link, are free.
	isForced := now == l.displacementTime || now-l.displacementTime < failureWindow && rendition > l.lastVideo
	if l.lastVideo = rendition; !l.isJoining(now) && !isForced {
		l.creditTime = min(max(l.creditTime, now-maxCredit), now) + switchCost
	}
}

func (l *Ladder) findTopBitrate() (bitrate float64) {
	for _, rendition := range l.renditions {
		bitrate = max(bitrate, float64(rendition.Bitrate))
	}
	return bitrate
}

// selectRendition returns the best available rendition that bandwidth carries with headroom.
func (l *Ladder) selectRendition(bandwidth, headroom float64) int {
	for index, rendition := range l.renditions {
		if l.isAvailable(index) && bandwidth >= headroom*float64(rendition.Bitrate) {
			return index
		}
	}
	return AudioOnly
}

func (l *Ladder) findLowest(mustBeAvailable bool) int {
	for index := len(l.renditions) - 1; index >= 0; index-- {
		if l.renditions[index].Bitrate > 0 && (l.renditions[index].Available || !mustBeAvailable) {
			return index
		}
	}
	return AudioOnly
}

func (l *Ladder) isAvailable(index int) bool {
	return l.isDeclared(index) && l.renditions[index].Available
}

func (l *Ladder) isDeclared(index int) bool {
	return index >= 0 && index < len(l.renditions) && l.renditions[index].Bitrate > 0
}
