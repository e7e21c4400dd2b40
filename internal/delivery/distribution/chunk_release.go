package distribution

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// frameCursor is the first frame of a track that follows all that the Sink has received.
type frameCursor struct {
	session, frame uint64
	// index is that of the newest part that has moved the cursor.
	index uint64
}

// observePart moves the cursor past a part of entry that the Sink has received, or will never receive.
// A derived part has the frame numbers of another track, and no chunks.
func (c *frameCursor) observePart(entry *media.IndexEntry, trackEntry media.TrackEntry) {
	if entry.Index < c.index || trackEntry.IsDerived {
		return
	}
	if entry.Session != c.session {
		c.session, c.frame = entry.Session, 0
	}
	c.frame, c.index = max(c.frame, trackEntry.EndFrame()), entry.Index
}

// deliverChunks passes the chunks that continue track to the Sink, as far as viewers may have them.
func (d *delivery) deliverChunks(track media.Track) {
	if d == nil || !d.demand.Streamed.Contains(track) || d.lastEntry == nil {
		return
	}
	s, cursor := d.stream, &d.cursors[track]
	pending := s.chunks[track].listFrom(s.epoch, cursor.session, cursor.frame)
	// The end of a part brings chunks before their notices, which would release them one by one.
	if length := s.placement.getGroupLength(); length > 0 && track.IsVideo() {
		if count := slices.IndexFunc(pending, func(held heldChunk) bool { return !held.isReleased() }); count == 0 || count > 0 && !isCompleteGroup(&pending[0], &pending[count-1], length) {
			return
		}
	}
	for position := range pending {
		held := &pending[position]
		if held.session != cursor.session || held.first > cursor.frame || !d.mayRelease(held) {
			return
		}
		if held.end <= cursor.frame {
			continue // It overlaps the previous chunk.
		}
		chunk, err := held.chunk.TrimBefore(cursor.frame)
		if err != nil {
			s.hub.reportInvalid(s.channel, err)
			return
		}
		cursor.frame = chunk.EndFrame()
		if s.meter.measureChunk(chunk); chunk.IsEnding {
			d.endingAge = max(d.endingAge, s.now.Sub(chunk.CaptureTime))
		}
		d.subscription.sink.PutChunk(chunk)
	}
}

// mayRelease reports whether viewers may have a chunk from the newest origin that the node knows of.
func (d *delivery) mayRelease(held *heldChunk) bool {
	record, generation := d.stream.route.record, media.GenerationOf(held.chunk.Index)
	hasAccess := record != nil && !record.Deleted && held.chunk.AccessVersion <= record.AccessVersion && generation <= record.Generation
	return held.isReleased() && hasAccess && d.lastEntry.AllowsChunk(held.chunk)
}

// announceEnding tells the Sink how much older the first frame of entry is now than the ending chunks were.
// The increase never falls during one announcement, since the last chunks can be as late as their part.
func (d *delivery) announceEnding(entry *media.IndexEntry) {
	if d.endingAge == 0 {
		d.announcedIncrease = 0
		return
	}
	d.announcedIncrease, d.endingAge = max(d.announcedIncrease, d.stream.now.Sub(entry.CaptureTime)-d.endingAge), 0
	if d.announcedIncrease > 0 {
		d.subscription.sink.AnnounceDelay(d.announcedIncrease)
	}
}
