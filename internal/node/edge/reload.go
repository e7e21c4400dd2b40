package edge

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// reloadPosition is the position that a blocking playlist request waits for.
type reloadPosition struct {
	hasSegment, hasPart bool
	// sequenceNumber is a result of hls.ToSequenceNumber.
	sequenceNumber, part uint64
}

func (p *reloadPosition) parse(query []byte) *failure {
	segment, hasSegment := findParameter(query, "_HLS_msn")
	part, hasPart := findParameter(query, "_HLS_part")
	var isSegmentValid, isPartValid bool
	p.hasSegment, p.hasPart = hasSegment, hasPart
	p.sequenceNumber, isSegmentValid = parseNumber(segment, 10)
	p.part, isPartValid = parseNumber(part, 10)
	if hasSegment && !isSegmentValid || hasPart && (!isPartValid || !hasSegment) {
		return failureInvalidReload
	}
	// A push entry has the whole segment number, which is valid here too.
	p.sequenceNumber = hls.ToSequenceNumber(p.sequenceNumber)
	return nil
}

// isReachedBy reports whether a playlist that ends at last, a slot of slots, answers the request.
func (p reloadPosition) isReachedBy(slots window, last *slot) bool {
	switch distance := hls.CountSegmentsAfter(p.sequenceNumber, last.entry.Segment); {
	case distance != 0:
		return distance < 0
	case p.hasPart:
		return p.part <= uint64(last.entry.PartInSegment)
	}
	return slots.endsSegment(last)
}

// isFarBeyond reports whether the position is further after entry than any playlist can be.
func (p reloadPosition) isFarBeyond(entry *media.IndexEntry) bool {
	distance := hls.CountSegmentsAfter(p.sequenceNumber, entry.Segment)
	return (distance > maxSegmentsAhead || distance >= 0 && p.part > uint64(entry.PartInSegment)+maxPartsAhead) &&
		!hls.StartsNextGeneration(p.sequenceNumber, entry)
}

// endsSegment reports whether playlists that end at last list its segment as complete.
func (w window) endsSegment(last *slot) bool {
	first := w.find(last.entry.Index - uint64(last.entry.PartInSegment))
	return last.entry.EndOfShow || first != nil && last.entry.EndsSegment(first.entry.Start)
}

// isAnsweredBy reports whether the playlist that ends at last may be the response.
//
// A request without a position may come from a viewer that has just left
// another node. All that it has seen was cut before the request arrived, so it
// gets the first version that was cut later. A continuous viewer gets the newest
// version that this node can have shown it. Either version must have a complete
// segment, because ffmpeg gives up on a playlist without one.
func (e *exchange) isAnsweredBy(current *view, last *slot, now time.Time) bool {
	switch {
	case last.entry.EndOfShow:
		return last == current.newest() && e.isAnsweredByEnd(current, now)
	case e.reload.hasSegment:
		return e.reload.isReachedBy(current.window, last)
	case e.service.cachesPlaylists:
		return true
	}
	segmentStart, found := current.search(last.entry.Index - uint64(last.entry.PartInSegment))
	if !found || !current.continuesAt(segmentStart) {
		return false
	}
	if !e.continuity.isContinuous {
		return !last.cutTime().Before(e.startTime)
	}
	// A reader of segments must get the version for which its join was timed.
	next, _ := current.search(last.entry.Index + 1)
	return !slices.ContainsFunc(current.window[next:], func(later *slot) bool {
		return !later.arrivalTime.After(e.startTime) && (!e.track.IsVideo() || e.readsSegments || later.hasVideoOutcome())
	})
}

// isAnsweredByEnd is isAnsweredBy for a newest slot that ends its show. Unless the
// request has a position in that show, its viewer may have seen the next one elsewhere.
func (e *exchange) isAnsweredByEnd(current *view, now time.Time) bool {
	last := current.newest()
	return e.reload.hasSegment && hls.CountSegmentsAfter(e.reload.sequenceNumber, last.entry.Segment) <= 0 ||
		e.continuity.isContinuous || e.confirmShowEnd(current, now)
}

// hasVideoOutcome reports whether the playlist of some rendition can list s.
func (s *slot) hasVideoOutcome() bool {
	for track := range s.tracks {
		if s.tracks[track].outcome.Load() != outcomePending {
			return true
		}
	}
	return false
}
