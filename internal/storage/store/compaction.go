package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// compactionPercent is the share of the capacity from which segments are compacted.
	compactionPercent = 75
	// compactionTimeLimit is how long one call of Expire starts compactions.
	compactionTimeLimit = 500 * time.Millisecond
	// compactionFileName is the file in which a segment is rewritten.
	compactionFileName = "compaction.tmp"
)

// findMixedSegment returns the sealed segment with the oldest part, if that is from before limit. Repair
// writes old parts among live ones, which would keep them for up to another retention.
func (l *partLog) findMixedSegment(limit int64) (oldest *segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, candidate := range l.segments {
		if !candidate.isActive.Load() && candidate.oldestTime != 0 && candidate.oldestTime < limit {
			oldest, limit = candidate, candidate.oldestTime
		}
	}
	return oldest
}

// compact replaces source with a segment of the same name that lacks the frames from before cutoff.
func (l *partLog) compact(source *segment, cutoff int64) error {
	path := filepath.Join(l.store.options.Directory, compactionFileName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(path)
	target := &activeSegment{
		segment: &segment{path: source.path, number: source.number, salt: source.salt, sealedAt: source.sealedAt}, file: file, table: encodeFileHeader(tableMagic),
	}
	moves, err := copyFrames(source, target, cutoff)
	if err = errors.Join(err, file.Close()); err == nil {
		err = source.replaceFile(path)
	}
	if err != nil {
		return fmt.Errorf("compact %s: %w", source.path+segmentSuffix, err)
	}

	l.mutex.Lock()
	for _, move := range moves {
		key, offset := splitBlockKey(move.Stream.Key(move.Slot))
		if block := l.blocks[key]; block != nil && block.parts[offset].location == move.location {
			block.parts[offset].location = move.destination
		}
	}
	target.size, target.blockKeys, l.segments[source.number] = target.writtenSize, source.blockKeys, target.segment
	l.mutex.Unlock()
	l.store.usedBytes.Add(target.size - source.size)
	source.closeReader()
	// The new table must not reach the disk before the rename.
	if err := flushPath(l.store.options.Directory); err != nil {
		return err
	}
	target.writeTable(target.table)
	return nil
}

// frameMove is a frame of a compacted segment. Its destination is zero if it was dropped.
type frameMove struct {
	frame
	destination location
}

// copyFrames writes and flushes the frames of source from cutoff on. A damaged payload keeps its hash, and stays damaged.
func copyFrames(source *segment, target *activeSegment, cutoff int64) (moves []frameMove, err error) {
	table, _, err := source.loadTable()
	if err == nil {
		err = visitTable(table, source.number, func(row *frame) { moves = append(moves, frameMove{frame: *row}) })
	}
	if err != nil {
		return nil, err
	}
	var buffers commitBuffers
	for index, move := range moves {
		if move.Time < cutoff {
			continue
		}
		content, err := source.read(move.location)
		if err != nil {
			return nil, err
		}
		move.Payload = content[len(content)-getPayloadSize(&move.Write):]
		buffers.encode([]replication.Write{move.Write}, target)
		moves[index].destination = buffers.locations[0]
		target.includeTime(move.Time)
		// One large flush would delay those of live parts.
		if err = target.write(buffers.content); err == nil && target.writtenSize >= target.flushedSize+maxBatchBytes {
			target.flushedSize, err = target.writtenSize, flushData(target.file)
		}
		if err != nil {
			return nil, err
		}
	}
	return moves, flushData(target.file)
}

// replaceFile renames the file at path to the segment's. Reads of s continue in the previous file.
func (s *segment) replaceFile(path string) error {
	if _, err := s.openReader(); err != nil {
		return err
	}
	// The previous table must be gone before the rename reaches the disk.
	if err := errors.Join(os.RemoveAll(s.path+tableSuffix), flushPath(filepath.Dir(path))); err != nil {
		return err
	}
	return os.Rename(path, s.path+segmentSuffix)
}
