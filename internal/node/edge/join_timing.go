package edge

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// A stock player starts at a fixed distance from the end of its first playlist.
// So it gets the multivariant playlist at a moment when a keyframe is there.

// joinTiming is when a kind of player joins.
type joinTiming struct {
	// minSpan and maxSpan bound the time from the start of an independent segment to the
	// end of the newest entry. They are over a part apart, and leave time for the next requests.
	minSpan, maxSpan time.Duration
	timeout          time.Duration
}

var (
	// A player that does not read parts starts three complete segments from the
	// end, and Chromium's fails for good unless all three decode. The timeout
	// covers minSpan after OBS's default keyframe interval of 8.3 s.
	segmentReaderTiming = joinTiming{minSpan: 2950 * time.Millisecond, maxSpan: 3350 * time.Millisecond, timeout: 12 * time.Second}
	// A player in a page could start at an older keyframe, but keeps that delay.
	// Over 2.2 s from the end, video.js also discards the video that it is playing.
	pagePlayerTiming = joinTiming{minSpan: 750 * time.Millisecond, maxSpan: 1050 * time.Millisecond, timeout: 2 * time.Second}
)

// minPageWindow is a keyframe interval of 2 s and pagePlayerTiming.minSpan. video.js
// loses pictures unless it starts before a keyframe, which a show's first one does not allow.
const minPageWindow = 2750 * time.Millisecond

// awaitsKeyframe reports whether to postpone the multivariant playlist. slots must not be empty.
func (e *exchange) awaitsKeyframe(slots window, now time.Time) bool {
	switch waitTime := now.Sub(e.startTime); {
	case e.readsSegments:
		// After this wait the player's two media playlists need none, so they start at the same segment.
		e.continuity.isFresh = !slots.newest().cutTime().Before(e.startTime)
		return waitTime < segmentReaderTiming.timeout && (!e.continuity.isFresh || !segmentReaderTiming.isMetBy(slots))
	case e.isBrowser && e.resource == resourceMultivariant:
		if waitTime < minPageWindow && slots.newest().entry.End()-slots[0].entry.Start < minPageWindow {
			return true
		}
		return waitTime < pagePlayerTiming.timeout && !pagePlayerTiming.isMetBy(slots) &&
			slices.ContainsFunc(slots, func(slot *slot) bool { return hls.StartsDependentSegment(slot.entry) })
	}
	return false
}

func (t joinTiming) isMetBy(slots window) bool {
	for position, slot := range slices.Backward(slots) {
		span := slots.newest().entry.End() - slot.entry.Start
		if slot.entry.PartInSegment == 0 && !hls.StartsDependentSegment(slot.entry) && t.minSpan <= span && span <= t.maxSpan {
			return true
		}
		if !slots.continuesAt(position) {
			break
		}
	}
	return false
}

// hasLongKeyframeInterval reports whether two consecutive segments lack a keyframe.
func (w window) hasLongKeyframeInterval() bool {
	dependentCount := 0
	for _, slot := range w {
		if hls.StartsDependentSegment(slot.entry) {
			dependentCount++
		} else if slot.entry.PartInSegment == 0 {
			dependentCount = 0
		}
		if dependentCount == 2 {
			return true
		}
	}
	return false
}
