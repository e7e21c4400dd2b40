package replica

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// ReadLocal returns the payload of a slot that this node holds and knows to be on two disks, or nil.
func (s *Service) ReadLocal(key media.PartKey) []byte {
	if isWithheld, isProvisional := s.getConfirmation(key); isWithheld || isProvisional {
		return nil
	}
	return s.readSaved(key).Payload
}

// ScanFrom calls visit with the saved records from index on, in every generation of channel's record in the directory.
// It calls onGap with the next index wherever it passes entries that have expired or are lost, also at the end of the log.
func (r *Reader) ScanFrom(ctx context.Context, channelID string, index uint64, visit func(*media.IndexRecord), onGap func(nextIndex uint64) error) error {
	skipTo := func(next uint64) error {
		if next <= index {
			return nil
		}
		index = next
		return onGap(next)
	}
	channel, _ := r.env.Directory.FindChannel(channelID)
	for _, set := range listReplicaSets(channel) {
		if set.Generation < media.GenerationOf(index) {
			continue
		}
		span, err := r.findRange(ctx, channel, &set, time.Time{})
		if err == nil {
			err = skipTo(media.FirstIndex(set.Generation))
		}
		if err != nil {
			return err
		}
		for record, err := range r.scanRange(ctx, channelID, span, index, time.Time{}) {
			if err == nil {
				err = skipTo(record.Entry.Index)
			}
			if err != nil {
				return err
			}
			visit(record)
			index++
		}
		if err := skipTo(span.logEnd); err != nil {
			return err
		}
		index = media.FirstIndex(set.Generation + 1)
	}
	return nil
}
