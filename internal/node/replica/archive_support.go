package replica

import (
	"context"
	"iter"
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

// ReadDeleted returns what the disk still has of a slot of a deleted channel, or nil. It may not have been saved.
func (s *Service) ReadDeleted(key media.PartKey) (payload []byte, epoch uint64) {
	record, _ := s.store.Read(key)
	return record.Payload, record.Epoch
}

// ScanFrom iterates over the saved records from index on, in every generation of channel's record in the directory.
func (r *Reader) ScanFrom(ctx context.Context, channelID string, index uint64) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		channel, _ := r.env.Directory.FindChannel(channelID)
		for _, set := range listReplicaSets(channel) {
			if set.Generation < media.GenerationOf(index) {
				continue
			}
			for record, err := range r.scanGeneration(ctx, channel, &set, index, time.Time{}, time.Time{}) {
				if !yield(record, err) || err != nil {
					return
				}
			}
		}
	}
}
