package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// windowMargin and retentionMargin are added to max_content_age. A new
	// subscriber gets the entries within the first, and rows stay for the second.
	windowMargin    = 500 * time.Millisecond
	retentionMargin = 1500 * time.Millisecond
	// joinMargin is how far behind the newest entry a joining viewer may play.
	joinMargin = 800 * time.Millisecond
	// outageThreshold is the pause after which viewers rejoin at the live edge,
	// so the video of the pause is no longer needed.
	outageThreshold = 2500 * time.Millisecond
	// livePartCount is how far behind the newest index a part still counts as live.
	livePartCount = 4
)

// window has the last few seconds of a stream, and releases saved rows in order.
type window struct {
	rows     rowList
	manifest stage.Manifest
	// next is the index of the first row that is not released, or 0 before the start.
	next uint64
	// newestSaved is the newest saved index record that the node knows of.
	newestSaved uint64
	// oldest is the segment start at which a new subscriber begins, or 0 if there is none.
	oldest uint64
	// releasedAt is the time of the last release, or of the creation or the last jump.
	releasedAt  time.Time
	audioConfig *media.TrackConfig
	renditions  media.TrackSet
	// heldBytes is the size of all payloads in rows.
	heldBytes int64
}

func newWindow(hub *Hub, now time.Time) window {
	return window{manifest: stage.Manifest{MaxContentAge: hub.Config.MaxContentAge}, releasedAt: now}
}

// getExpiryLimit returns the time before which a row must have been created to be evicted.
func (w *window) getExpiryLimit(now time.Time) time.Time {
	return now.Add(-w.manifest.MaxContentAge - retentionMargin)
}

// ensureRow returns the row at index, or nil if it has left the window.
func (w *window) ensureRow(index uint64, now time.Time) *row {
	position, found := w.rows.search(index)
	if !found {
		if index < w.next {
			return nil
		}
		w.rows = slices.Insert(w.rows, position, &row{index: index, createdAt: now})
	}
	return w.rows[position]
}

func (w *window) addHeldBytes(r *row, size int) {
	r.heldBytes += int64(size)
	w.heldBytes += int64(size)
}

// compactRecord frees the forms in which the index record at index has been forwarded.
func (w *window) compactRecord(index uint64, isPackagedOnly bool) {
	if r := w.rows.findRow(index); r != nil && r.entry != nil {
		part := r.slots[media.TrackIndex].part
		previousSize := part.Size()
		part.Compact(isPackagedOnly)
		w.addHeldBytes(r, part.Size()-previousSize)
	}
}

// evictRows removes the expired rows and updates oldest.
func (w *window) evictRows(now time.Time) {
	limit := w.getExpiryLimit(now)
	count := 0
	for ; count < len(w.rows) && w.rows[count].createdAt.Before(limit); count++ {
		w.heldBytes -= w.rows[count].heldBytes
	}
	if count > 0 {
		w.manifest.DropThrough(toMediaIndex(w.rows[count-1].index))
		w.rows = slices.Delete(w.rows, 0, count)
	}
	w.oldest = w.findSegmentStart(w.manifest.MaxContentAge + windowMargin)
}

// releaseNext releases row next and returns it, or returns nil if it is not saved.
func (w *window) releaseNext(now time.Time) *row {
	r := w.rows.findRow(w.next)
	if r == nil || r.getSavedEntry() == nil {
		return nil
	}
	r.entry, r.releasedAt = r.getSavedEntry(), now
	for position, config := range r.entry.Configs {
		if config.Track == media.TrackAudio {
			w.audioConfig = &r.entry.Configs[position]
		}
	}
	r.audioConfig = w.audioConfig
	w.next, w.renditions, w.releasedAt = r.index+1, stage.ListRenditions(r.entry), now
	w.manifest.Append(r.entry)
	if r.entry.PartInSegment == 0 {
		w.evictRows(now)
	}
	return r
}

// jumpTo continues the window at index, a segment start.
func (w *window) jumpTo(index uint64, now time.Time) {
	w.next, w.oldest, w.releasedAt = index, index, now
	w.manifest.DropThrough(toMediaIndex(index))
}

// isLive reports whether the part at index is still of use to a viewer at the live edge.
func (w *window) isLive(index uint64) bool { return index+livePartCount > w.newestSaved }

// isInOutage reports whether the newest released entry left its origin more
// than outageThreshold ago. The time of its release would not do, because a
// link delivers old messages when a partition ends.
func (w *window) isInOutage(now time.Time) bool {
	last := w.manifest.Last()
	return last == nil || now.Sub(getCutTime(last)) > outageThreshold
}

// getCutTime returns the time at which the origin wrote entry.
func getCutTime(entry *media.IndexEntry) time.Time {
	return entry.CaptureTime.Add(entry.Duration + entry.CutDelay)
}

// findSegmentStart returns the oldest released segment start within span of the newest entry, or 0.
func (w *window) findSegmentStart(span time.Duration) uint64 {
	if mediaIndex, found := w.manifest.FindSegmentStart(span); found {
		return fromMediaIndex(mediaIndex)
	}
	return 0
}

// getJoinIndex returns the part of track at which a joining viewer starts.
func (w *window) getJoinIndex(track media.Track) uint64 {
	if mediaIndex, found := w.manifest.FindKeyframe(track, joinMargin); found {
		return fromMediaIndex(mediaIndex)
	}
	return w.next
}

// getRange returns the parts of track that the window lacks, starting at from.
func (w *window) getRange(track media.Track, from uint64) trackRange {
	lacking := trackRange{from: from}
	if from != 0 {
		for _, r := range w.rows.getRowsFrom(from) {
			if !r.lacks(track) {
				lacking.skip |= 1 << (r.index - from)
			}
		}
	}
	return lacking
}

// isAbsent reports whether the newest entry has no media of track.
func (w *window) isAbsent(track media.Track) bool {
	last := w.manifest.Last()
	if last == nil {
		return false
	}
	trackEntry, _ := last.FindTrack(track)
	return !trackEntry.Present
}
