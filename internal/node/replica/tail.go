package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/replication"
	"github.com/sobel-market/livedge/internal/stage"
)

const (
	// tailLength is the number of records, about 30 s, that Origin.Tail normally returns.
	tailLength = 150
	// maxTailLength, about 5 minutes, is as far back as a host resends.
	maxTailLength = 1500
	// Up to tailLength missing records are read from other replicas. Without the newest
	// minTailLength, about 5 s, the cutter would cut the host's resent frames a second
	// time. An older one only costs resent video, so audio waits olderRecordTimeout for it.
	minTailLength      = 25
	olderRecordTimeout = 600 * time.Millisecond
)

// Tail returns consecutive saved records that end with the last one, oldest
// first: 30 s of them, or up to 5 minutes to include the video that a host may yet
// resend. After retention only the last is left. It is empty in a new generation.
func (o *Origin) Tail() []*media.IndexRecord {
	top := o.service.getStatus(o.stream).Top
	last, err := media.DecodeIndexRecord(top.Payload)
	if err != nil {
		return nil
	}
	length := tailLength
	o.withLock(func(s *Service) {
		length = max(length, s.machine.MeasureUnsavedTail(o.stream, stage.ListRenditions(&last.Entry), maxTailLength))
	})
	records := []*media.IndexRecord{last}
	for _, payload := range o.readRecordsBefore(top.Index, min(uint64(length-1), top.Index-media.FirstIndex(o.stream.Generation))) {
		record, err := media.DecodeIndexRecord(payload)
		if err != nil {
			break // A record that is past retention or unreachable ends the tail.
		}
		records = append(records, record)
	}
	slices.Reverse(records)
	return records
}

// readRecordsBefore returns up to count payloads of the records before index, newest
// first. A replica lacks some while it is repaired, and after a congested link has dropped them.
func (o *Origin) readRecordsBefore(index, count uint64) [][]byte {
	ctx, cancel := context.WithTimeout(context.Background(), olderRecordTimeout)
	defer cancel()
	payloads, reader := make([][]byte, count), NewReader(o.service.env)
	var group sync.WaitGroup
	for offset, missingCount := uint64(0), 0; offset < count && missingCount < tailLength; offset++ {
		key := o.stream.Key(replication.Slot{Index: index - 1 - offset})
		if payloads[offset] = o.service.readSaved(key).Payload; payloads[offset] != nil {
			continue
		}
		if o.service.isExpired(key) {
			break
		}
		missingCount++
		readContext, payload := ctx, &payloads[offset]
		if offset < minTailLength {
			readContext = context.Background()
		}
		group.Go(func() { *payload, _ = reader.ReadPart(readContext, key) })
	}
	group.Wait()
	return payloads
}

func (s *Service) isExpired(key media.PartKey) bool {
	stream, slot := replication.SplitKey(key)
	return slot.Index < s.getStatus(stream).FirstIndex
}
