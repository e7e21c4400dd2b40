package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// The chunk log has streamed frames until their parts are saved. A write's Record.Time is its sequence.
var chunkSettings = logSettings{
	name: "chunks", queueLimit: 32 << 20, commitInterval: 4 * time.Millisecond, segmentDuration: 2 * time.Second, isDirect: true, isOrdered: true, isTransient: true,
}

// maxChunkDelay is the wait of a live write in any log from which the disk has no time for chunks. They only shorten the delay, so parts go first.
const maxChunkDelay = 100 * time.Millisecond

// isTooSlowForChunks reports whether a live write of any log has waited maxChunkDelay.
func (s *Store) isTooSlowForChunks() bool {
	return slices.ContainsFunc([]*partLog{s.indexLog, s.mediaLog, s.chunkLog}, func(log *partLog) bool {
		return log.getLiveDelay() > maxChunkDelay
	})
}

// EnqueueChunk queues a write of kind replication.WriteChunk without blocking, and returns its sequence, which is above
// all in the log. It returns 0 if the disk has no room for the write. The caller heeds Health.TooSlowForChunks.
func (s *Store) EnqueueChunk(encoded []byte) (sequence uint64) {
	// The slot keeps the write from being taken for an entry. The log's writer computes the hash.
	write := replication.Write{Kind: replication.WriteChunk, Record: replication.Record{Slot: replication.Slot{Track: media.TrackVideo0}, Size: len(encoded), Payload: encoded}}
	if !s.hasVideoRoom() || !s.chunkLog.enqueue(&write, PriorityLowestRendition) {
		return 0
	}
	return uint64(write.Time)
}

// GetNextChunkSequence returns a sequence that no later result of EnqueueChunk is below.
func (s *Store) GetNextChunkSequence() uint64 {
	s.chunkLog.queueMutex.Lock()
	defer s.chunkLog.queueMutex.Unlock()
	return uint64(s.chunkLog.lastSequence + 1)
}

// ReplayChunks passes each intact write in the chunk log to restore, oldest first. Call it before Run.
func (s *Store) ReplayChunks(restore func(sequence uint64, encoded []byte) error) error {
	segments, err := listSegments(s.options.Directory, s.chunkLog.name)
	if err != nil {
		return err
	}
	for _, stored := range segments {
		content, err := readFromDisk(stored.path + segmentSuffix)
		if err != nil {
			return err
		}
		table, _ := scanSegment(content, stored.salt)
		var restoreErr error
		err = visitTable(table, stored.number, func(row *frame) {
			if end := row.offset + row.size; restoreErr == nil {
				restoreErr = restore(uint64(row.Time), content[end-uint32(row.Size):end:end])
			}
		})
		if err != nil || restoreErr != nil {
			return fmt.Errorf("%s: %w", stored.path+segmentSuffix, cmp.Or(err, restoreErr))
		}
	}
	return nil
}

// ExpireChunks deletes the segments of the chunk log whose sequences are all below firstNeeded.
func (s *Store) ExpireChunks(firstNeeded uint64) error { return s.chunkLog.expire(int64(firstNeeded)) }
