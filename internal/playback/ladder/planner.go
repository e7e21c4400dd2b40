package ladder

import (
	"math"
	"time"
)

const (
	// PartDuration is the nominal duration of a part, and the unit of time in this file.
	PartDuration = 200 * time.Millisecond

	// speedMargin allows for parts that are larger than the declared bitrate.
	speedMargin = 0.88
	// keyframeSize is the size of a part with a keyframe, relative to the average.
	keyframeSize = 1.4
	// drainDuration is the usual wait of a new stream behind the bytes of an abandoned one.
	drainDuration = 200 * time.Millisecond
	// maxLateParts in a row are more than a retransmission delays.
	maxLateParts = 3
	// A join starts joinWait after its first part, if that is the newest.
	joinWait = 1
	// A keyframe within maxJoinWait parts plays within 2 s of the join.
	maxJoinWait = 5
	// A backlog that takes up to maxCatchUpTime parts does too, since playout starts behind the newest part.
	maxCatchUpTime = 7
	// With a keyframe every maxShortInterval parts, so few joins are late that a switch costs more than it gains.
	maxShortInterval = 10
	// timeMargin, in parts, covers the error of each estimate.
	timeMargin = 0.5
)

// Planner decides where video starts, and when a stream is abandoned. A rendition
// starts at a keyframe: the next one, or the previous one, from which the viewer
// decodes forward to the playhead. Planner estimates which shows a picture sooner.
//
// Its fields are a snapshot of the viewer. A speed is the throughput as a multiple
// of a rendition's bitrate, and is +Inf while the throughput is unknown.
type Planner struct {
	// Keyframe is the index of the newest known keyframe, and KeyframeInterval, which
	// must be positive, its distance from the one before.
	Keyframe         int64 `json:"keyframe"`
	KeyframeInterval int64 `json:"keyframe_interval"`
	// Playhead is the part that is playing, or else the oldest at which playout can
	// start. Progress is the share of it that has played.
	Playhead int64   `json:"playhead"`
	Progress float64 `json:"progress"`
	// Newest is the newest part at the edge, and Next the first video part that the viewer lacks.
	Newest     int64         `json:"newest"`
	Next       int64         `json:"next"`
	HasStarted bool          `json:"has_started"`
	RoundTrip  time.Duration `json:"round_trip"`
}

// Transition is the relation of a new video stream to the video before it.
type Transition string

// The transitions. A step has a predecessor that still delivers video.
const (
	TransitionSameTrack Transition = "same_track"
	TransitionStepUp    Transition = "step_up"
	TransitionStepDown  Transition = "step_down"
	TransitionRestart   Transition = "restart"
)

// FindStart returns the first index to request. With needsKeyframe, video starts at
// the first keyframe from there on. Without, it continues the parts before it.
func (p Planner) FindStart(transition Transition, speed float64) (from int64, needsKeyframe bool) {
	needed := max(p.Next, p.Playhead+1)
	previous := p.findKeyframe(needed)
	switch {
	case transition == TransitionSameTrack && p.Next >= previous && (p.Next > p.Playhead+1 || p.isDecodingSooner(p.Next, speed, false)):
		return p.Next, false
	case !p.HasStarted:
		if from = p.findKeyframe(p.Newest); !math.IsInf(speed, 1) && !p.isDecodingSooner(from, speed, false) {
			return max(from, p.Playhead) + 1, true
		} else if from > p.Keyframe {
			return max(p.Keyframe+1, from-1), true // The prediction may be one part late.
		}
		return from, true
	case transition == TransitionStepUp:
		// The site gets time to subscribe to the rendition.
		return max(needed, p.Newest+2), true
	case transition == TransitionStepDown:
		return needed, true
	case speedMargin*speed < 1:
		// With no capacity to catch up, video that starts near the playhead is late again at once.
		if from = max(needed, p.Newest); p.Next+maxLateParts > p.Playhead {
			from += 2 // Both the audio and this request wait behind the abandoned video.
		}
		return from, true
	case previous > p.Playhead+1 || p.isDecodingSooner(previous, speed, false):
		return previous, true
	}
	return needed, true
}

// NeedsInterimRendition reports whether a join plays the lowest rendition until the next keyframe,
// because that is far away and the selected one would take too long from the previous keyframe.
func (p Planner) NeedsInterimRendition(speed, lowestSpeed float64) bool {
	keyframe := p.findKeyframe(p.Newest)
	// This much arrives in maxCatchUpTime, while the newest part moves on as far.
	isSlow := maxCatchUpTime*(speedMargin*speed-1) < float64(p.Newest-keyframe)
	isFar := p.KeyframeInterval > maxShortInterval && keyframe+p.KeyframeInterval-p.Newest > maxJoinWait
	return !p.HasStarted && isFar && isSlow && lowestSpeed > speed && p.isDecodingSooner(keyframe, lowestSpeed, false)
}

// KeepsLateStream reports whether the stream of the selected rendition continues at
// the index next. Its last lateCount parts arrived after they were due.
func (p Planner) KeepsLateStream(next int64, speed float64, lateCount int) bool {
	if lateCount >= maxLateParts && speedMargin*speed < 1 {
		return false // Without spare capacity, video that is one part late stays late.
	}
	return next >= p.Playhead || p.isDecodingSooner(next, speed, true)
}

// KeepsPredecessor reports whether the rendition that a step down has left still
// delivers its part with the index next.
func (p Planner) KeepsPredecessor(next int64, speed, successorSpeed float64) bool {
	keyframe, partTime, successorTime := p.findKeyframe(next-1)+p.KeyframeInterval, 1/speed, 1/(speedMargin*successorSpeed)
	spareTime := p.measureLead(keyframe) - keyframeSize*successorTime - timeMargin
	if !p.HasStarted || partTime > min(p.measureLead(next), spareTime) {
		return false
	}
	if float64(keyframe-next)*partTime <= min(spareTime, p.measureLead(keyframe-1)) {
		return true
	}
	// It cannot reach the keyframe, so it continues only if its successor cannot replace it in time either.
	return p.measureRestart()+(float64(next-p.findKeyframe(next))+keyframeSize)*successorTime > p.measureLead(next)+timeMargin
}

// findKeyframe predicts the last keyframe at or before index.
func (p Planner) findKeyframe(index int64) int64 {
	return index - ((index-p.Keyframe)%p.KeyframeInterval+p.KeyframeInterval)%p.KeyframeInterval
}

// measureLead returns the time until the part with index is due.
func (p Planner) measureLead(index int64) float64 { return float64(index-p.Playhead) - p.Progress }

// measureRestart returns the time from the end of a stream to the first byte of its replacement.
func (p Planner) measureRestart() float64 {
	return float64(p.RoundTrip+drainDuration) / float64(PartDuration)
}

// isDecodingSooner reports whether video from the index from on reaches the playhead
// before a new stream could show the next keyframe. isOpen is true if a stream delivers it already.
func (p Planner) isDecodingSooner(from int64, speed float64, isOpen bool) bool {
	restart, partTime := p.measureRestart(), 1/(speedMargin*speed)
	latency, backlog := restart, float64(p.Playhead+1-from)
	keyframe := p.findKeyframe(max(p.Playhead, from)) + p.KeyframeInterval
	if isOpen {
		latency = 0
	}
	if backlog+latency+partTime <= timeMargin || isOpen && float64(keyframe-from)*partTime <= restart {
		return true
	}
	keyframeTime := float64(keyframe - p.Playhead)
	if !p.HasStarted {
		keyframeTime = float64(keyframe-p.Newest) + keyframeSize*partTime + joinWait
	}
	keyframeTime = max(keyframeTime, restart+keyframeSize*partTime)
	return keyframeTime-latency > (backlog+keyframeTime)*partTime
}
