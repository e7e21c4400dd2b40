package store

import (
	"context"
	"errors"
	"time"
)

// Fault is a disk fault for tests. The zero value is a healthy disk.
type Fault struct {
	// FlushDelayMilliseconds is added to every flush.
	FlushDelayMilliseconds int `json:"flush_delay_ms,omitempty"`
	// Full refuses video, as a disk does that has only its reserve left.
	Full bool `json:"full,omitempty"`
	// PowerLoss stops the store before its next flush. The queues are lost, and
	// the writes of that flush are torn in the middle.
	PowerLoss bool `json:"power_loss,omitempty"`
}

// SetFault replaces the current fault.
func (s *Store) SetFault(fault Fault) { s.fault.Store(&fault) }

// applyFlushFault runs between the write and the flush of target.
func (s *Store) applyFlushFault(ctx context.Context, target *activeSegment) error {
	const pollInterval = 5 * time.Millisecond
	for waited := time.Duration(0); ctx.Err() == nil; waited += pollInterval {
		fault := s.fault.Load()
		if fault.PowerLoss {
			err := target.file.Truncate((target.flushedSize + target.writtenSize) / 2)
			<-ctx.Done()
			return errors.Join(err, ctx.Err())
		}
		if waited >= time.Duration(fault.FlushDelayMilliseconds)*time.Millisecond {
			return nil
		}
		time.Sleep(pollInterval)
	}
	return ctx.Err()
}
