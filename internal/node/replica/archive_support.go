package replica

import (
	"context"
	"iter"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxHeldDiskPercent is the disk use up to which parts wait for the archive. The rest is left for live media.
const maxHeldDiskPercent = 85

// SetExpiryHold keeps the parts from the result of getHold on, for as long as the disk has room. Call it before Run.
func (s *Service) SetExpiryHold(getHold func() (from time.Time, isHeld bool)) {
	s.getExpiryHold = getHold
}

// limitCutoff returns the cutoff that the expiry hold allows in place of cutoff. Only expire calls it.
func (s *Service) limitCutoff(cutoff int64) (limited int64, isHeld bool) {
	if s.getExpiryHold == nil {
		return cutoff, false
	}
	from, isHeld := s.getExpiryHold()
	// A scan omits what the next step removes, and an entry can precede its capture time.
	limited = max(from.Add(-s.getExpiryStep()-captureTimeSlack).UnixMilli(), s.cutoff)
	if health := s.store.GetHealth(); health.Full || health.UsedBytes > health.CapacityBytes/100*maxHeldDiskPercent {
		// The oldest parts go first, one step at a time.
		limited = max(limited, s.cutoff+max((cutoff-s.cutoff)/segmentsPerRetention, s.getExpiryStep().Milliseconds()))
	}
	if !isHeld || limited >= cutoff {
		return cutoff, false
	}
	return limited, true
}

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
