package edge

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/httpserver"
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

const (
	// continuityTimeout is how long after a hinted part a connection's viewer is
	// known to be at this node. It exceeds a round trip and the next part.
	continuityTimeout = 500 * time.Millisecond
	freshBit          = 1
)

// continuity recognizes a viewer that follows this node's preload hints and
// reloads without a position, as gohlslib does. Such a viewer has seen no newer
// playlist elsewhere, and would miss a part if its reload waited.
type continuity struct {
	// freshTime is when the request's connection last got a playlist or a fresh response, in Unix
	// nanoseconds, with freshBit set for the latter. It is nil if a proxy opened the
	// connection for this request alone.
	freshTime *atomic.Int64
	// isFresh is true if the request has waited for an entry that the node did not have.
	isFresh bool
	// isContinuous is the result for a playlist request without a position.
	isContinuous bool
}

// recordPlaylist follows a playlist response.
func (c *continuity) recordPlaylist(now time.Time) {
	if c.freshTime != nil && !c.wasRecentlyFresh(now) {
		c.freshTime.Store(now.UnixNano() &^ freshBit)
	}
}

// recordResponse follows a successful response.
func (c *continuity) recordResponse(now time.Time) {
	if c.isFresh && c.freshTime != nil {
		c.freshTime.Store(now.UnixNano() | freshBit)
	}
}

// recordWait notes a request for a part that the node does not have yet. Without
// a recent playlist from this node, another node has listed that part, and maybe later ones.
func (c *continuity) recordWait(requestTime time.Time) {
	c.isFresh = c.freshTime != nil && requestTime.UnixNano()-c.freshTime.Load() < int64(continuityTimeout)
}

func (c *continuity) wasRecentlyFresh(now time.Time) bool {
	freshTime := c.freshTime.Load()
	return freshTime&freshBit != 0 && now.UnixNano()-freshTime&^freshBit < int64(continuityTimeout)
}

// checkReload requires the cookie, because a proxy may share a connection among
// viewers. A reader of segments, whose join was timed, has no cookie yet.
func (c *continuity) checkReload(request *httpserver.Request, node string, now time.Time) {
	hasCookie := bytes.Contains(request.Cookie, []byte(formatNodeCookie(node)))
	if c.isContinuous = hasCookie; c.freshTime != nil {
		c.isContinuous = (hasCookie || request.HasRange) && c.wasRecentlyFresh(now)
	}
}

// addCookie adds the field that checkReload needs to a playlist response.
func (c *continuity) addCookie(output *httpserver.Output, node string) {
	// Expiry has a resolution of 1 s in some clients.
	output.AddFields(httpserver.NewField("Set-Cookie", formatNodeCookie(node)+"; Max-Age=2"))
}

func formatNodeCookie(node string) string {
	return fmt.Sprintf("livedge-node=%016x", xxhash.Sum64String(node))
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
		!last.cutTime().Before(e.startTime) || e.continuity.isContinuous || e.confirmShowEnd(current, now)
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
