package edge

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// A player that does not read parts starts three complete segments from the end
// of its first playlist, and Chromium's fails for good unless all three decode.
// So it gets the multivariant playlist when the third last starts with a keyframe.
const (
	// minJoinSpan and maxJoinSpan bound the time from that keyframe to the end of
	// the newest entry. They leave time for the player's next requests.
	minJoinSpan = 3*hls.TargetDuration - 50*time.Millisecond
	maxJoinSpan = minJoinSpan + 400*time.Millisecond
	// joinTimeout covers minJoinSpan after OBS's default keyframe interval of 8.3 s.
	joinTimeout = 12 * time.Second
)

// awaitsKeyframe reports whether to postpone the multivariant playlist. slots must not be empty.
func (e *exchange) awaitsKeyframe(slots window, now time.Time) bool {
	if !e.readsSegments {
		return false
	}
	// After this wait the player's two media playlists need none, so they start at the same segment.
	e.continuity.isFresh = !slots.newest().cutTime().Before(e.startTime)
	return now.Sub(e.startTime) < joinTimeout && (!e.continuity.isFresh || !slots.hasJoinKeyframe())
}

func (w window) hasJoinKeyframe() bool {
	for position, slot := range slices.Backward(w) {
		span := w.newest().entry.End() - slot.entry.Start
		if slot.entry.PartInSegment == 0 && !hls.StartsDependentSegment(slot.entry) && minJoinSpan <= span && span <= maxJoinSpan {
			return true
		}
		if !w.continuesAt(position) {
			break
		}
	}
	return false
}
