package streaming

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// ending keeps chunks going for media.ChunkEndingTime after their capacity was last ample. A sudden
// change to whole parts would stall viewers, whose buffers hold less than a part.
type ending struct {
	deadline time.Duration
	// isAnnounced is true if chunks carry media.Chunk.IsEnding.
	isAnnounced bool
}

// update takes the present capacity, and reports whether chunks continue.
func (e *ending) update(now time.Duration, capacity replication.StreamingCapacity) (isStreaming bool) {
	if e.isAnnounced = capacity != replication.CapacityAmple; !e.isAnnounced {
		e.deadline = now + media.ChunkEndingTime
	} else if capacity == replication.CapacityExhausted {
		e.deadline = 0
	}
	return now < e.deadline
}

// hasCapacity reports whether this node handles the chunks of s.
func (m *Machine) hasCapacity(s *stream) bool {
	return s.ending.update(m.now, m.replication.GetStreamingCapacity(s.id.Channel))
}

// markChunk returns chunk, or a copy that announces its end if isEnding is set.
func markChunk(chunk *media.SourceChunk, isEnding bool) *media.SourceChunk {
	if isEnding {
		chunk = new(*chunk)
		chunk.IsEnding = true
	}
	return chunk
}
