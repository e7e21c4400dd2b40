// Package failover makes a viewer's decisions about edges: where to ask for
// admission next, when to request audio from a second edge, and when that edge
// replaces the first. Every other move is the edge's decision.
//
// It has no I/O, clock or randomness: each method takes the time since an
// arbitrary origin. player/src/failover.ts has the same state machines for
// browsers, and both languages pass the vectors in testdata.
package failover

import "time"

const (
	// SilenceTimeout without a byte means that the edge or the path has failed. It
	// exceeds the interval of an edge's heartbeats. A congested last mile gets
	// congestedTimeout, since a hedge adds to its queue.
	SilenceTimeout   = 460 * time.Millisecond
	congestedTimeout = 800 * time.Millisecond
	// An edge that sends heartbeats and is not isolated usually waits for the origin,
	// as every other edge does. It gets originTimeout, plus up to originSpread, plus the
	// buffered audio up to maxBuffered. That leaves a hedge time to keep the silence under 2 s.
	originTimeout = 1000 * time.Millisecond
	maxBuffered   = 400 * time.Millisecond
	originSpread  = 400 * time.Millisecond

	// The first maxHedges hedges open minInterval apart. After those, and after
	// each that is answered, the interval doubles up to maxInterval.
	maxHedges   = 3
	minInterval = 300 * time.Millisecond
	maxInterval = 4800 * time.Millisecond
	// minLead is how long a hedge must stay ahead of an edge that may be only slow.
	minLead = 300 * time.Millisecond
	// For backoffDuration after a hedge is answered, another opens only once audio
	// has been missing for backoffTimeout, and needs minLead.
	backoffDuration = 3 * time.Second
	backoffTimeout  = 1300 * time.Millisecond

	// A timer that fires minPause late shows that this process was not running, so
	// bytes may be waiting unread. No timeout expires for as long again, up to maxGrace.
	minPause = 50 * time.Millisecond
	maxGrace = 300 * time.Millisecond
)

// Target says where a hedge goes.
type Target string

// The targets. TargetServingEdge replaces a stalled audio connection to an edge that still sends video.
const (
	TargetNone        Target = ""
	TargetServingEdge Target = "serving_edge"
	TargetAlternate   Target = "alternate"
	TargetOtherSite   Target = "other_site"
)

// Reception is a snapshot of what a viewer receives.
type Reception struct {
	// Missing is the time since the last new audio part that was not late at a degraded edge.
	Missing time.Duration `json:"missing"`
	// Buffered is the audio that had not played when the last arrived.
	Buffered time.Duration `json:"buffered"`
	// Silence is the time since the last byte of the serving edge's audio stream,
	// EdgeSilence of any of its streams, and LinkSilence of any edge.
	Silence     time.Duration `json:"silence"`
	EdgeSilence time.Duration `json:"edge_silence"`
	LinkSilence time.Duration `json:"link_silence"`
	// IsConstrained is true if the last mile has little spare capacity.
	IsConstrained bool `json:"is_constrained"`
	// IsIsolated is true if the serving edge reports that it reaches no regional node.
	IsIsolated bool `json:"is_isolated"`
	// IsBehind is true if the path has delivered data, but ever later.
	IsBehind bool `json:"is_behind"`
	// HedgeCount hedges are open.
	HedgeCount int `json:"hedge_count"`
}

// Hedger decides when a viewer whose audio is missing requests it from a second
// edge. One fault reaches many viewers at once, so it hedges early only on
// evidence against the serving edge, and ever more rarely while that does not help.
type Hedger struct {
	// spread, in [0, 1), is this viewer's position in every range of times.
	spread float64
	// No hedge opens before nextTime. count have opened since the last audio
	// part, and interval followed the last of them.
	nextTime, interval   time.Duration
	count                int
	backoffEnd, graceEnd time.Duration
}

// NewHedger returns the Hedger of one viewer. spread is a random value in [0, 1).
func NewHedger(spread float64) Hedger { return Hedger{spread: spread} }

// addJitter returns from 1 to 1.5 times duration.
func addJitter(duration time.Duration, spread float64) time.Duration {
	return duration + time.Duration(spread*float64(duration/2))
}

// SelectTarget returns where to open a hedge now. If the caller opens one, it calls ObserveHedge.
func (h *Hedger) SelectTarget(now time.Duration, reception Reception) Target {
	missing, isFirst := reception.Missing, reception.HedgeCount == 0
	switch {
	case missing < SilenceTimeout || now < h.nextTime || h.IsInGrace(now) || reception.HedgeCount >= maxHedges,
		h.IsInBackoff(now) && missing < backoffTimeout,
		// A hedge would wait in the same queue, and lengthen it.
		reception.IsBehind && (!isFirst || reception.LinkSilence < congestedTimeout):
		return TargetNone
	case reception.Silence >= SilenceTimeout:
		isCongested := reception.IsConstrained || reception.LinkSilence < SilenceTimeout/2
		if isFirst && isCongested && reception.Silence < congestedTimeout {
			return TargetNone
		}
		if isFirst && reception.EdgeSilence < SilenceTimeout-100*time.Millisecond {
			return TargetServingEdge
		}
		return TargetAlternate
	case reception.IsIsolated || missing >= originTimeout+min(reception.Buffered, maxBuffered)+time.Duration(h.spread*float64(originSpread)):
		return TargetOtherSite
	}
	return TargetNone
}

// PrefersOtherRegion reports whether the next hedge, for target, should leave the
// serving edge's region. The sites of a region share its regional nodes, so they are
// suspect if the serving edge reaches those and lacks audio, or if a first hedge was
// answered without audio. The last of maxHedges covers a region that is silent.
func (h *Hedger) PrefersOtherRegion(now time.Duration, target Target, isIsolated bool) bool {
	if h.count == 0 {
		return target == TargetOtherSite && !isIsolated
	}
	return h.count == maxHedges-1 || h.count == 1 && h.IsInBackoff(now)
}

// ObserveHedge records that a hedge has opened.
func (h *Hedger) ObserveHedge(now time.Duration) {
	if h.count++; h.count == 1 {
		h.interval = minInterval
	} else if h.count >= maxHedges {
		h.interval = min(2*h.interval, maxInterval)
	}
	h.nextTime = now + addJitter(h.interval, h.spread)
}

// ObserveAnswer records a hedge's first status. An edge that is not isolated has
// what any other has, so the next hedge waits longer.
func (h *Hedger) ObserveAnswer(now time.Duration, isIsolated bool) {
	if h.backoffEnd = now + addJitter(backoffDuration, h.spread); !isIsolated {
		h.interval = min(2*h.interval, maxInterval)
		h.nextTime = max(h.nextTime, now+addJitter(h.interval, h.spread))
	}
}

// ObserveAudio records a new audio part, which ends the fault.
func (h *Hedger) ObserveAudio(now time.Duration) {
	if h.count > 0 {
		h.count, h.nextTime = 0, min(h.nextTime, now+minInterval)
	}
}

// ObserveReconnect records the first answer after an outage of the last mile. That edge gets the link to itself.
func (h *Hedger) ObserveReconnect(now time.Duration) { h.nextTime = now + backoffTimeout }

// ObservePause records that a timer fired late by lateness. It starts at most one
// grace period after each read, the last of which was at readTime.
func (h *Hedger) ObservePause(now, lateness, readTime time.Duration) {
	if lateness >= minPause && h.graceEnd <= readTime {
		h.graceEnd = now + min(lateness, maxGrace)
	}
}

// IsInGrace reports whether the viewer must read its connections before it judges them.
func (h *Hedger) IsInGrace(now time.Duration) bool { return now < h.graceEnd }

// IsInBackoff reports whether a hedge was answered recently.
func (h *Hedger) IsInBackoff(now time.Duration) bool { return now < h.backoffEnd }

// Lead describes a hedge that has just delivered a new audio part.
type Lead struct {
	// Duration is how long the hedge has been ahead of the serving edge.
	Duration time.Duration `json:"duration"`
	// Silence and IsIsolated are those of Reception.
	Silence    time.Duration `json:"silence"`
	IsIsolated bool          `json:"is_isolated"`
	// IsInBackoff is the result of Hedger.IsInBackoff when the hedge opened.
	IsInBackoff bool `json:"is_in_backoff"`
	// HasWaited is true if an LL-HLS hedge had to wait for the part. That protocol
	// has no heartbeat, so the serving edge may have been waiting for it too.
	HasWaited bool `json:"has_waited"`
}

// ReplacesServingEdge reports whether the viewer moves to the hedge's edge.
func (l Lead) ReplacesServingEdge() bool {
	return l.IsIsolated || l.Duration >= minLead || l.Silence >= SilenceTimeout && !l.IsInBackoff && !l.HasWaited
}
