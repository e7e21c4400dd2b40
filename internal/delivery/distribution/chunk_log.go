package distribution

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// chunkLifetime removes a chunk that no saved part has replaced. It exceeds the time for which a link repairs a message.
const chunkLifetime = 3 * time.Second

// heldChunk is a chunk in a chunkLog.
type heldChunk struct {
	*media.Chunk
	receivedAt time.Time
	// isSaved is set once a notice covers the frames.
	isSaved bool
	// replacedCount is the number of frames that are in saved parts.
	replacedCount int
	// recipients has the chunkFeed.bit of each subscriber that was sent the chunk.
	recipients uint64
}

// isReleased reports whether the channel's release policy lets viewers have the chunk.
func (c *heldChunk) isReleased() bool { return c.IsImmediate || c.isSaved }

func compareChunks(held *heldChunk, other *media.Chunk) int {
	return cmp.Or(cmp.Compare(held.Epoch, other.Epoch), cmp.Compare(held.Session, other.Session), cmp.Compare(held.FirstFrame, other.FirstFrame))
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

func (p *partFrames) overlaps(chunk *media.Chunk) bool {
	return chunk.Epoch == p.epoch && chunk.Session == p.session && chunk.FirstFrame < p.EndFrame() && p.FirstFrame < chunk.EndFrame()
}

// chunkLog has the chunks of one track until their parts are saved.
type chunkLog struct {
	// chunks is ordered by compareChunks.
	chunks []*heldChunk
	// newestPart is that of the highest index that the node has forwarded, newestIndex. It may be nil.
	newestPart  *partFrames
	newestIndex uint64
}

// add returns the log's element for chunk, and whether it is new.
func (l *chunkLog) add(chunk *media.Chunk, now time.Time) (held *heldChunk, isNew bool) {
	position := len(l.chunks)
	if position > 0 && compareChunks(l.chunks[position-1], chunk) >= 0 {
		var found bool
		if position, found = slices.BinarySearchFunc(l.chunks, chunk, compareChunks); found {
			return l.chunks[position], false
		}
	}
	held = &heldChunk{Chunk: chunk, receivedAt: now}
	l.chunks = slices.Insert(l.chunks, position, held)
	return held, true
}

func (l *chunkLog) removeExpired(now time.Time) {
	l.chunks = slices.DeleteFunc(l.chunks, func(held *heldChunk) bool { return now.Sub(held.receivedAt) > chunkLifetime })
}

// removePart takes a part that has just been saved, and removes the chunks whose frames are all in saved parts.
func (l *chunkLog) removePart(part *partFrames) {
	l.chunks = slices.DeleteFunc(l.chunks, func(held *heldChunk) bool {
		if part.overlaps(held.Chunk) {
			held.replacedCount += int(min(held.EndFrame(), part.EndFrame()) - max(held.FirstFrame, part.FirstFrame))
		}
		return held.replacedCount >= held.FrameCount
	})
}

func (l *chunkLog) observePart(index uint64, part *partFrames) {
	if index >= l.newestIndex {
		l.newestPart, l.newestIndex = part, index
	}
}

// listOpen returns the chunks from the origin of epoch that end after the newest part. The result aliases the log.
func (l *chunkLog) listOpen(epoch uint64) []*heldChunk {
	if part := l.newestPart; part != nil && part.epoch == epoch {
		return l.listFrom(epoch, part.session, part.EndFrame())
	}
	return l.listFrom(epoch, 0, 0)
}

// listFrom returns the chunks that have frame of session or follow it. epoch must be the highest. The result aliases the log.
func (l *chunkLog) listFrom(epoch, session, frame uint64) []*heldChunk {
	position := len(l.chunks)
	for ; position > 0; position-- {
		if held := l.chunks[position-1]; cmp.Or(cmp.Compare(held.Epoch, epoch), cmp.Compare(held.Session, session), cmp.Compare(held.EndFrame(), frame)) <= 0 {
			break
		}
	}
	return l.chunks[position:]
}

// findPart returns the chunks that have the frames of part, or nil if one is missing. The result aliases the log.
func (l *chunkLog) findPart(part *partFrames) []*heldChunk {
	start := slices.IndexFunc(l.chunks, func(held *heldChunk) bool { return part.overlaps(held.Chunk) })
	if start < 0 {
		return nil
	}
	next := part.FirstFrame
	for count, held := range l.chunks[start:] {
		if !part.overlaps(held.Chunk) || held.FirstFrame > next {
			break
		}
		if next = held.EndFrame(); next >= part.EndFrame() {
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
