package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// tailLength is the number of records, about 30 s, that Origin.Tail normally returns.
	tailLength = 150
	// Without the newest minTailLength records, about 5 s, the cutter would cut the host's resent frames
	// a second time. Without an older one, some are saved twice, so audio waits only olderRecordTimeout for it.
	minTailLength      = 25
	olderRecordTimeout = 600 * time.Millisecond
)

// tailRecord is the payload of a record, or the reason why there is none.
type tailRecord struct {
	payload  []byte
	isAbsent bool
}

// Tail returns consecutive saved records that end with the last one, oldest first: the hold entries of up to 5 minutes,
// and the 30 s before, in which a host may have missed acknowledgements. It ends early at a record that cannot be
// read in time. After retention only the last is left. It is empty in a new generation.
func (o *Origin) Tail() []*media.IndexRecord {
	status := o.service.getStatus(o.stream)
	last, err := media.DecodeIndexRecord(status.Top.Payload)
	if err != nil {
		return nil
	}
	end := status.Top.Index
	findFirst := func(length int) uint64 {
		return min(end, max(end, status.FirstIndex+uint64(length-1))-uint64(length-1))
	}
	records := []*media.IndexRecord{last}
	for _, stored := range slices.Backward(o.readTailRecords(findFirst(tailLength+replication.ResendWindow), findFirst(tailLength), end)) {
		record, err := media.DecodeIndexRecord(stored.payload)
		if err != nil {
			break
		}
		records = append(records, record)
	}
	slices.Reverse(records)
	return records
}

// readTailRecords returns the records from index first to before end. It goes back further, as far as
// lowest, until tailLength records precede the first hold entry.
func (o *Origin) readTailRecords(lowest, first, end uint64) []tailRecord {
	deadline := time.Now().Add(olderRecordTimeout)
	records := o.readRecords(first, end, minTailLength, olderRecordTimeout)
	for first > lowest {
		position := slices.IndexFunc(records[:min(len(records), tailLength)], isHoldEntry)
		if position < 0 {
			break
		}
		first, end = first-min(uint64(tailLength-position), first-lowest), first
		records = append(o.readRecords(first, end, 0, time.Until(deadline)), records...)
	}
	return records
}

func isHoldEntry(stored tailRecord) bool {
	record, err := media.DecodeIndexRecord(stored.payload)
	return err == nil && record.Entry.Hold
}

// readRecords returns the records from index first to before end. It reads the newest pageSize that this replica
// lacks from the others: it may be under repair, or a link may have dropped them. timeout limits all but the last requiredCount.
func (o *Origin) readRecords(first, end uint64, requiredCount int, timeout time.Duration) []tailRecord {
	records := make([]tailRecord, end-first)
	getKey := func(position int) media.PartKey {
		return o.stream.Key(replication.Slot{Index: first + uint64(position)})
	}
	isSaved := make([]bool, len(records))
	o.shard.call(func() {
		for position := range isSaved {
			isSaved[position] = o.service.machine.GetSlotState(replication.SplitKey(getKey(position))) == replication.SlotSaved
		}
	})
	for position := range records {
		if isSaved[position] {
			stored, _ := o.service.readStore(getKey(position)) // A record that is not readable here is a gap.
			records[position].payload = stored.Payload
		}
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
