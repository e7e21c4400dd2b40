package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// tailLength is the number of records, about 30 s, that Origin.Tail normally returns.
	tailLength = 150
	// Without the newest minTailLength records, about 5 s, the cutter would cut the host's resent frames
	// a second time. Without an older one, some are saved later, so audio waits only olderRecordTimeout for it.
	minTailLength      = 25
	olderRecordTimeout = 600 * time.Millisecond
)

// tailRecord is the payload of a record, or the reason why there is none.
type tailRecord struct {
	payload  []byte
	isAbsent bool
}

// Tail returns consecutive saved records that end with the last one, oldest
// first: up to 5 minutes whose media a host may yet resend, and the 30 s
// before. After retention only the last is left. It is empty in a new generation.
func (o *Origin) Tail() []*media.IndexRecord {
	status := o.service.getStatus(o.stream)
	last, err := media.DecodeIndexRecord(status.Top.Payload)
	if err != nil {
		return nil
	}
	length := tailLength
	o.withLock(func(s *Service) {
		length += s.machine.MeasureUnsavedTail(o.stream, stage.ListRenditions(&last.Entry))
	})
	end := status.Top.Index
	findFirst := func(length int) uint64 {
		return min(end, max(end, status.FirstIndex+uint64(length-1))-uint64(length-1))
	}
	records, isTruncated := []*media.IndexRecord{last}, false
	for _, stored := range slices.Backward(o.readTailRecords(findFirst(tailLength+replication.ResendWindow), findFirst(length), end)) {
		record, err := media.DecodeIndexRecord(stored.payload)
		if err != nil {
			isTruncated = stored.payload == nil && !stored.isAbsent
			break
		}
		records = append(records, record)
	}
	slices.Reverse(records)
	o.withLock(func(s *Service) {
		if o.truncatedTail = nil; isTruncated {
			o.truncatedTail = records
			s.machine.RequestResend(o.stream)
		}
	})
	return records
}

// IsTailTruncated reports that Tail could not read some older records in time. The host must
// then keep the frames that are not saved: it sends them to a later Origin, which has those records.
func (o *Origin) IsTailTruncated() (isTruncated bool) {
	o.withLock(func(*Service) { isTruncated = o.truncatedTail != nil })
	return isTruncated
}

// mayHoldOlderFrames reports whether slot is an open one of a truncated tail. A
// cutter would fill it with the frames that belong to the records before the tail.
func (o *Origin) mayHoldOlderFrames(slot replication.Slot) bool {
	if o.truncatedTail == nil {
		return false
	}
	position := slot.Index - o.truncatedTail[0].Entry.Index
	if position >= uint64(len(o.truncatedTail)) {
		return false
	}
	track, _ := o.truncatedTail[position].Entry.FindTrack(slot.Track)
	return !track.Present
}

// readTailRecords returns the records from index first to before end. It goes back further, as far as
// lowest, until tailLength records precede the first open slot, which may be of any track.
func (o *Origin) readTailRecords(lowest, first, end uint64) []tailRecord {
	deadline := time.Now().Add(olderRecordTimeout)
	records := o.readRecords(first, end, minTailLength, olderRecordTimeout)
	for first > lowest {
		position := slices.IndexFunc(records[:min(len(records), tailLength)], o.hasOpenSlot)
		if position < 0 {
			break
		}
		first, end = first-min(uint64(tailLength-position), first-lowest), first
		records = append(o.readRecords(first, end, 0, time.Until(deadline)), records...)
	}
	return records
}

// hasOpenSlot reports whether stored was cut without the media of a track, and that media is not saved yet.
func (o *Origin) hasOpenSlot(stored tailRecord) bool {
	record, err := media.DecodeIndexRecord(stored.payload)
	return err == nil && slices.ContainsFunc(record.Entry.Tracks, func(track media.TrackEntry) bool {
		return !track.Present && !o.IsSaved(track.Track, record.Entry.Index)
	})
}

// readRecords returns the records from index first to before end. It reads the newest pageSize that this replica
// lacks from the others: it may be under repair, or a link may have dropped them. timeout limits all but the last requiredCount.
func (o *Origin) readRecords(first, end uint64, requiredCount int, timeout time.Duration) []tailRecord {
	records := make([]tailRecord, end-first)
	getKey := func(position int) media.PartKey {
		return o.stream.Key(replication.Slot{Index: first + uint64(position)})
	}
	for position := range records {
		records[position].payload = o.service.readSaved(getKey(position)).Payload
	}
	olderContext, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var group sync.WaitGroup
	for gapEnd, missingCount := len(records), 0; gapEnd > 0 && missingCount < pageSize; {
		ctx, lowest := olderContext, max(0, gapEnd-pageSize+missingCount)
		if gapEnd > len(records)-requiredCount {
			ctx, lowest = context.Background(), max(lowest, len(records)-requiredCount)
		}
		gapStart := gapEnd
		for gapStart > lowest && records[gapStart-1].payload == nil {
			gapStart--
		}
		if gap := records[gapStart:gapEnd]; len(gap) > 0 {
			group.Go(func() { NewReader(o.service.env).readGap(ctx, getKey(gapStart), gap) })
		}
		missingCount += gapEnd - gapStart
		gapEnd = min(gapStart, gapEnd-1)
	}
	group.Wait()
	return records
}

// readGap fills gap with the consecutive records from key on, as far as ctx allows.
func (r *Reader) readGap(ctx context.Context, key media.PartKey, gap []tailRecord) {
	for len(gap) > 0 {
		payloads, err := r.readSlots(ctx, key, uint64(len(gap)))
		if gap[0].isAbsent = errors.Is(err, ErrAbsent); err != nil && !gap[0].isAbsent {
			return
		}
		for position, payload := range payloads[:min(len(payloads), len(gap))] {
			gap[position].payload = payload
		}
		count := min(max(len(payloads), 1), len(gap))
		gap, key.Index = gap[count:], key.Index+uint64(count)
	}
}
