package client

import (
	"time"

	"github.com/sobel-market/livedge/internal/playback/playout"
)

// This file decides what OnPart and OnChunk receive. A copy that arrives because two of the
// viewer's streams overlap is omitted. Any other copy is an edge's error, and is reported.
// Frame numbers identify a copy. Positions do so for filler, for an edge that states no
// numbers, and for audio, whose frames have the same position in a chunk and in its part.

// overlapTolerance is less than half of a frame, and covers the rounding of positions.
const overlapTolerance = 4 * time.Millisecond

// isOverlap reports whether index is in order on its own stream, but another stream has delivered it.
func isOverlap(index, streamFrom, streamNext, viewerNext uint64) bool {
	return index >= max(streamFrom, streamNext) && index < viewerNext
}

// recentIndexes is a set of the 64 indexes before next. Bit n stands for next-1-n.
type recentIndexes struct{ next, bits uint64 }

func (r *recentIndexes) contains(index uint64) bool {
	return index < r.next && r.bits>>(r.next-1-index)&1 == 1
}

func (r *recentIndexes) add(index uint64) {
	if index >= r.next {
		r.next, r.bits = index+1, r.bits<<(index+1-r.next)
	}
	r.bits |= 1 << (r.next - 1 - index)
}

// reportedMedia is what the trace has received of one track.
type reportedMedia struct {
	// indexes has the complete parts.
	indexes recentIndexes
	// end follows the latest media. The chunks so far start at chunkStart, and belong to parts before nextChunkIndex.
	end, chunkStart playout.Point
	nextChunkIndex  uint64
	frames          frameSet
}

// findNext returns an index after all parts of which anything was reported.
func (r *reportedMedia) findNext() uint64 { return max(r.indexes.next, r.nextChunkIndex) }

// removeFrom forgets the parts from index on.
func (r *reportedMedia) removeFrom(index uint64) {
	indexes := r.indexes
	if index < indexes.next {
		indexes = recentIndexes{index, indexes.bits >> (indexes.next - index)}
	}
	*r = reportedMedia{indexes: indexes}
}

// reportReceived passes part to the trace. isIndexOverlap is true if another stream has completed its index.
func (v *Viewer) reportReceived(now time.Duration, stream *viewerStream, part *receivedPart, isIndexOverlap bool) {
	if part.Data == nil && !part.isEnd {
		return
	}
	trace, reported := &v.options.Trace, &v.reported[part.Track]
	chunk := ViewerChunk{EdgeURL: stream.edge.URL, Track: part.Track, Index: part.Index, EndsPart: !part.isChunk, Data: part.Data}
	if !part.isEnd {
		start, end, streamEnd := part.timing.StartPoint(), part.timing.EndPoint(), stream.ends[part.Track]
		// An edge without chunks ignores the position in the request.
		isInOrder := streamEnd.Sub(start) <= overlapTolerance || !part.isChunk && !stream.hasFrameNumbers
		followsChunks := part.isChunk || reported.nextChunkIndex > 0 && end.Sub(reported.chunkStart) > overlapTolerance
		var overlapEnd playout.Point
		switch {
		case part.isRepeat:
		case isInOrder && followsChunks && reported.end.Sub(start) > overlapTolerance && !part.isNumberedVideo():
			overlapEnd = reported.end
		case reported.nextChunkIndex > 0 || part.isChunk:
			overlapEnd = part.findKnownEnd(&reported.frames)
		}
		if chunk.OverlapEnd = overlapEnd.Position; overlapEnd.Position > 0 && end.Sub(overlapEnd) <= overlapTolerance {
			chunk.Data = nil
		}
		reported.frames.add(part.frames)
		if part.isChunk && reported.nextChunkIndex == 0 {
			reported.chunkStart = start
		}
		if stream.ends[part.Track] = end; end.Sub(reported.end) > 0 {
			reported.end = end
		}
	}
	switch {
	case part.isChunk:
		reported.nextChunkIndex = max(reported.nextChunkIndex, part.Index+2)
	case isIndexOverlap:
		return
	default:
		reported.indexes.add(part.Index)
	}
	chunk.Started, chunk.Finished = v.origin.Add(part.started), v.origin.Add(now)
	if isWhole := !part.isChunk && !part.isEnd && chunk.OverlapEnd == 0; isWhole && trace.OnPart != nil {
		trace.OnPart(ViewerPart{
			EdgeURL: chunk.EdgeURL, Track: part.Track, Index: part.Index, Data: part.Data, Fallback: part.isFallback, Started: chunk.Started, Finished: chunk.Finished,
		})
	} else if !isWhole && trace.OnChunk != nil && (chunk.EndsPart || chunk.Data != nil) {
		trace.OnChunk(chunk)
	}
}
