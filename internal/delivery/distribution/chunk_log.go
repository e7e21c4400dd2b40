package distribution

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// chunkLifetime removes a chunk that no saved part has replaced. It exceeds the time for which a link repairs a message.
const chunkLifetime = 3 * time.Second

// frameSpan is the frames of one track, origin and session from first to before end.
type frameSpan struct{ epoch, session, first, end uint64 }

func getFrameSpan(chunk *media.Chunk) frameSpan {
	return frameSpan{chunk.Epoch, chunk.Session, chunk.FirstFrame, chunk.EndFrame()}
}

// compareStart orders spans by their first frames.
func (s frameSpan) compareStart(other frameSpan) int {
	return cmp.Or(cmp.Compare(s.epoch, other.epoch), cmp.Compare(s.session, other.session), cmp.Compare(s.first, other.first))
}

// countShared returns the number of frames that are in both s and other.
func (s frameSpan) countShared(other frameSpan) uint64 {
	first, end := max(s.first, other.first), min(s.end, other.end)
	if s.epoch != other.epoch || s.session != other.session || first >= end {
		return 0
	}
	return end - first
}

// heldChunk is an element of a chunkLog. It fills one cache line, and a search of the log does not load chunk.
type heldChunk struct {
	frameSpan
	chunk *media.Chunk
	// receivedAt is in Unix nanoseconds.
	receivedAt int64
	// recipients has the chunkFeed.bit of each subscriber that was sent the chunk.
	recipients uint64
	// replacedCount is the number of frames that are in saved parts.
	replacedCount uint32
	// isSaved is set once a notice covers the frames. isImmediate is that of chunk.
	isSaved, isImmediate bool
}

// isReleased reports whether the channel's release policy lets viewers have the chunk.
func (c *heldChunk) isReleased() bool { return c.isImmediate || c.isSaved }

func (c *heldChunk) getAge(now time.Time) time.Duration {
	return time.Duration(now.UnixNano() - c.receivedAt)
}

// partFrames names the frames of a part, which are the end of its payload in stage.FormSaved and stage.FormExtracted.
type partFrames struct {
	epoch, session uint64
	// TrackEntry has the fields that media.RebuildPayload reads.
	media.TrackEntry
	// size and hash are those of the encoded frames.
	size int
	hash uint64
}

func (p *partFrames) getSpan() frameSpan {
	return frameSpan{p.epoch, p.session, p.FirstFrame, p.EndFrame()}
}

// chunkLog has the chunks of one track until their parts are saved. A slice or a
// pointer that its methods return is valid until a chunk is added or removed.
type chunkLog struct {
	// chunks is ordered by compareStart.
	chunks []heldChunk
	// newestPart has the frames of the highest index that the node has forwarded, newestIndex. It is zero before the first.
	newestPart  frameSpan
	newestIndex uint64
}

// search returns the position of the first chunk that does not start before span, and whether it starts there.
func (l *chunkLog) search(span frameSpan) (position int, found bool) {
	position = len(l.chunks)
	// Nearly all searches end at one of the newest chunks.
	for position > 0 && l.chunks[position-1].compareStart(span) >= 0 {
		position--
	}
	return position, position < len(l.chunks) && l.chunks[position].compareStart(span) == 0
}

// add returns the log's element for chunk, and whether it is new.
func (l *chunkLog) add(chunk *media.Chunk, now time.Time) (held *heldChunk, isNew bool) {
	span := getFrameSpan(chunk)
	position, found := l.search(span)
	if !found {
		l.chunks = slices.Insert(l.chunks, position, heldChunk{frameSpan: span, chunk: chunk, receivedAt: now.UnixNano(), isImmediate: chunk.IsImmediate})
	}
	return &l.chunks[position], !found
}

func (l *chunkLog) removeExpired(now time.Time) {
	l.chunks = slices.DeleteFunc(l.chunks, func(held heldChunk) bool { return held.getAge(now) > chunkLifetime })
}

// removePart takes a part that has just been saved, and removes the chunks whose frames are all in saved parts.
func (l *chunkLog) removePart(part frameSpan) {
	for position := range l.chunks {
		l.chunks[position].replacedCount += uint32(l.chunks[position].countShared(part))
	}
	l.chunks = slices.DeleteFunc(l.chunks, func(held heldChunk) bool { return uint64(held.replacedCount) >= held.end-held.first })
}

func (l *chunkLog) observePart(index uint64, part frameSpan) {
	if index >= l.newestIndex {
		l.newestPart, l.newestIndex = part, index
	}
}

// listOpen returns the chunks from the origin of epoch that end after the newest part.
func (l *chunkLog) listOpen(epoch uint64) []heldChunk {
	if part := l.newestPart; part.epoch == epoch {
		return l.listFrom(epoch, part.session, part.end)
	}
	return l.listFrom(epoch, 0, 0)
}

// listFrom returns the chunks that have frame of session or follow it. epoch must be the highest.
func (l *chunkLog) listFrom(epoch, session, frame uint64) []heldChunk {
	position := len(l.chunks)
	for ; position > 0; position-- {
		if held := &l.chunks[position-1]; cmp.Or(cmp.Compare(held.epoch, epoch), cmp.Compare(held.session, session), cmp.Compare(held.end, frame)) <= 0 {
			break
		}
	}
	return l.chunks[position:]
}

// listWithin returns the chunks whose frames are all in span.
func (l *chunkLog) listWithin(span frameSpan) []heldChunk {
	start, _ := l.search(span)
	end := start
	for end < len(l.chunks) && l.chunks[end].countShared(span) == l.chunks[end].end-l.chunks[end].first {
		end++
	}
	return l.chunks[start:end]
}

// findPart returns the chunks that have the frames of part, or nil if one is missing.
func (l *chunkLog) findPart(part frameSpan) []heldChunk {
	start := slices.IndexFunc(l.chunks, func(held heldChunk) bool { return held.countShared(part) > 0 })
	if start < 0 {
		return nil
	}
	next := part.first
	for count, held := range l.chunks[start:] {
		if held.countShared(part) == 0 || held.first > next {
			break
		}
		if next = held.end; next >= part.end {
			return l.chunks[start : start+count+1]
		}
	}
	return nil
}

// getFrameTrack returns the track whose frames the parts of track have.
func getFrameTrack(track media.Track) media.Track { return max(track, media.TrackAudio) }

// getPartTrack is the inverse of getFrameTrack.
func getPartTrack(track media.Track) media.Track {
	if track == media.TrackAudio {
		return media.TrackIndex
	}
	return track
}
