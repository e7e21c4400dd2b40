package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
)

// A tombstone removes a channel's streams from the machine. Its slots stay in the store, for the archive.

// flushPollInterval is how often ImportDeleted checks for the flush of its records.
const flushPollInterval = 10 * time.Millisecond

// ListStoredStreams returns the streams on the disk, also those of deleted channels. Call it before Run.
func (s *Service) ListStoredStreams() []replication.StreamID {
	s.lock()
	defer s.unlock()
	return s.machine.ListStreams()
}

// GetExpiryCutoff returns the time before which this node may have removed parts.
func (s *Service) GetExpiryCutoff() time.Time {
	s.lock()
	defer s.unlock()
	return time.UnixMilli(max(s.cutoff, s.holds.evictedUntil))
}

// ReadDeleted returns what the disk still has of a slot of a deleted channel, or nil. It may not have been saved.
func (s *Service) ReadDeleted(key media.PartKey) (payload []byte, epoch uint64) {
	record, _ := s.store.Read(key)
	return record.Payload, record.Epoch
}

// GetDeletedHash returns the hash of the payload of ReadDeleted without I/O, or 0 if the disk lacks the slot.
func (s *Service) GetDeletedHash(key media.PartKey) uint64 {
	if _, hash, found := s.store.Describe(key); found {
		return hash
	}
	return 0
}

// ExportDeleted appends the record of a slot to buffer, if the disk has an intact one.
func (s *Service) ExportDeleted(buffer []byte, key media.PartKey) []byte {
	record, err := s.store.Read(key)
	if err != nil {
		return buffer
	}
	return wire.AppendBytes(record.AppendHeader(buffer), record.Payload)
}

// ImportDeleted takes results of ExportDeleted on another node. It returns once the disk has each record, or one of at least its epoch.
func (s *Service) ImportDeleted(ctx context.Context, channel string, exported []byte) error {
	hashes := map[media.PartKey]uint64{}
	for reader := wire.NewReader(exported); reader.Len() > 0; {
		record := replication.ReadRecordHeader(&reader)
		if record.Payload, record.IsCopy = reader.ReadBytes(), true; reader.Err() != nil {
			return fmt.Errorf("decode a slot of the deleted channel %s: %w", channel, reader.Err())
		}
		key := media.PartKey{Channel: channel, Track: record.Track, Index: record.Index}
		if payload, epoch := s.ReadDeleted(key); payload != nil && epoch >= record.Epoch {
			continue
		}
		stream, _ := replication.SplitKey(key)
		if !s.store.Enqueue(replication.Write{Kind: replication.WritePart, Stream: stream, Record: record}, store.PriorityBackground) {
			return fmt.Errorf("the disk is too full or too slow for %s of a deleted channel", key)
		}
		hashes[key] = record.Hash
	}
	for key, hash := range hashes {
		for s.GetDeletedHash(key) != hash {
			select {
			case <-time.After(flushPollInterval):
			case <-ctx.Done():
				return fmt.Errorf("wait for the flush of %s of a deleted channel: %w", key, ctx.Err())
			}
		}
	}
	return nil
}

// SetDeletedRepairCount adds the result of countChannels, which may call s, to the streams that count as repairing.
func (s *Service) SetDeletedRepairCount(countChannels func() int) {
	s.metrics.countDeletedRepairs.Store(&countChannels)
}
