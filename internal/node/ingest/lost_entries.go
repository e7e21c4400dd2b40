package ingest

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// logReader is implemented by replica.Reader.
type logReader interface {
	ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error]
	ReadTail(ctx context.Context, channel *cluster.Channel, set *cluster.ReplicaSet, count uint64) ([]*media.IndexRecord, error)
	ReadPart(ctx context.Context, key media.PartKey) ([]byte, error)
}

// followsLostEntries reports whether entries just before next were saved, and have no copy any more.
// previous precedes next in a scan, or is nil if next is the first record.
func (s *Service) followsLostEntries(ctx context.Context, channel string, previous, next *media.IndexRecord) (bool, error) {
	switch entry := &next.Entry; {
	case startsGeneration(entry) && entry.CutDelay >= replica.MinOverflowDelay:
		return false, nil // The host has discarded the missing frames before an origin could save them.
	case previous == nil && startsGeneration(entry):
		return s.isEarlierGenerationLost(ctx, channel, next)
	case previous == nil:
		return s.isPreviousEntryLost(ctx, channel, next)
	}
	return replica.FollowsLoss(previous, next), nil
}

// isEarlierGenerationLost is followsLostEntries for a record that starts both a scan and a generation.
func (s *Service) isEarlierGenerationLost(ctx context.Context, channel string, first *media.IndexRecord) (bool, error) {
	if first.Entry.Index == 0 || !replica.SkipsFrames(nil, first) {
		return false, nil
	}
	record, generation := s.env.Directory.GetChannelRecord(channel), media.GenerationOf(first.Entry.Index)
	for _, set := range slices.Backward(record.EarlierSets) {
		if set.Generation >= generation {
			continue
		}
		if tail, err := s.reader.ReadTail(ctx, &record, &set, 1); err != nil {
			return false, err
		} else if len(tail) > 0 {
			return replica.FollowsLoss(tail[0], first), nil
		}
	}
	return record.LastDeletion == nil || record.LastDeletion.Generation != generation-1, nil
}

// isPreviousEntryLost is followsLostEntries for a record that starts a scan within a generation.
func (s *Service) isPreviousEntryLost(ctx context.Context, channel string, first *media.IndexRecord) (bool, error) {
	// A scan usually starts at the limit of its range or of a short retention, or with a session.
	if s.env.Transport.Now().Sub(first.Entry.CaptureTime) > eventIDLifetime || s.archive.isInUse() || !replica.SkipsFrames(nil, first) {
		return false, nil
	}
	_, err := s.reader.ReadPart(ctx, media.PartKey{Channel: channel, Index: first.Entry.Index - 1})
	if errors.Is(err, replica.ErrAbsent) {
		return errors.Is(err, replica.ErrLost), nil
	}
	return false, err
}
