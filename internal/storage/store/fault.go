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
	// WriteBytesPerSecond caps the throughput of all logs together.
	WriteBytesPerSecond int64 `json:"write_bytes_per_second,omitempty"`
	// Full refuses video, as a disk does that has only its reserve left.
	Full bool `json:"full,omitempty"`
	// PowerLoss stops the store before its next flush. The queues are lost, and
	// the writes of that flush are torn in the middle.
	PowerLoss bool `json:"power_loss,omitempty"`
}

// SetFault replaces the current fault.
func (s *Store) SetFault(fault Fault) { s.fault.Store(&fault) }

// reserveTransfer returns when a disk with the fault's throughput, which serves
// commits in order, has written size more bytes.
func (s *Store) reserveTransfer(size int64) time.Time {
	now, bytesPerSecond := time.Now(), s.fault.Load().WriteBytesPerSecond
	if bytesPerSecond <= 0 {
		return now
	}
	s.faultMutex.Lock()
	defer s.faultMutex.Unlock()
	s.busyUntil = now.Add(max(s.busyUntil.Sub(now), 0) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond))
	return s.busyUntil
}

// applyFlushFault runs between the write and the flush of target.
func (s *Store) applyFlushFault(ctx context.Context, target *activeSegment) error {
	const pollInterval = 5 * time.Millisecond
	transferredAt := s.reserveTransfer(target.writtenSize - target.flushedSize)
	for ctx.Err() == nil {
		fault := s.fault.Load()
		if fault.PowerLoss {
			err := target.file.Truncate((target.flushedSize + target.writtenSize) / 2)
			<-ctx.Done()
			return errors.Join(err, ctx.Err())
		}
		remaining := time.Until(transferredAt) + time.Duration(fault.FlushDelayMilliseconds)*time.Millisecond
		if remaining <= 0 {
			return nil
		}
		time.Sleep(min(remaining, pollInterval))
	}
	return ctx.Err()
}
