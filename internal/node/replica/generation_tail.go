package replica

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
)

// ReadTail returns the last count consecutive saved records of set, a generation
// of channel, oldest first. It returns fewer if older ones cannot be read.
func (r *Reader) ReadTail(ctx context.Context, channel *cluster.Channel, set *cluster.ReplicaSet, count uint64) ([]*media.IndexRecord, error) {
	span, err := r.findRange(ctx, channel, set, time.Time{})
	if err != nil || span.First >= span.Next {
		return nil, err
	}
	stored := make([]tailRecord, min(count, span.Next-span.First))
	r.readGap(ctx, media.PartKey{Channel: channel.ID, Index: span.Next - uint64(len(stored))}, stored)
	var tail []*media.IndexRecord
	followsGap := false
	for _, candidate := range stored {
		record, err := media.DecodeIndexRecord(candidate.payload)
		switch {
		case err != nil && !candidate.isAbsent:
			return nil, ErrUnknown
		case err != nil:
			followsGap = true
		case followsGap:
			tail, followsGap = []*media.IndexRecord{record}, false
		default:
			tail = append(tail, record)
		}
	}
	return tail, nil
}
