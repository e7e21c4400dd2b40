package replica

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/transport"
)

// ScanIndex iterates over the saved records that overlap the capture times
// [from, to), through every generation. A zero time is no limit.
func (r *Reader) ScanIndex(ctx context.Context, channelID string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		// Without the registry, the replicas' own directories reveal a later generation.
		r.refreshDirectory(ctx)
		channel, _ := r.env.Directory.FindChannel(channelID)
		sets := listReplicaSets(channel)
		for position, set := range sets {
			if position+1 < len(sets) && sets[position+1].CreatedAt.Add(generationOverlap).Before(from) {
				continue
			}
			for record, err := range r.scanGeneration(ctx, channel, &set, from, to) {
				if err != nil {
					yield(nil, err)
					return
				}
				entry := &record.Entry
				if (to.IsZero() || entry.CaptureTime.Before(to)) && entry.CaptureTime.Add(entry.Duration).After(from) && !yield(record, nil) {
					return
				}
			}
		}
	}
}

// scanGeneration iterates over at least the records of set that overlap [from, to).
func (r *Reader) scanGeneration(ctx context.Context, channel *cluster.Channel, set *cluster.ReplicaSet, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		span, err := r.findRange(ctx, channel, set, from)
		if err != nil {
			yield(nil, err)
			return
		}
		for key := (media.PartKey{Channel: channel.ID, Index: span.First}); key.Index < span.Next; {
			payloads, err := r.readSlots(ctx, key, span.Next-key.Index)
			if errors.Is(err, ErrRemoved) {
				key.Index = r.findFirstRetained(ctx, key, span.Next)
			} else if errors.Is(err, ErrAbsent) {
				key.Index++
			} else if err != nil {
				yield(nil, err)
				return
			}
			for _, payload := range payloads {
				record, err := media.DecodeIndexRecord(payload)
				if !yield(record, err) || err != nil {
					return
				}
				if key.Index++; !to.IsZero() && record.Entry.CaptureTime.Sub(to) >= maxCaptureReordering {
					if resumed := span.findClockStep(key.Index); resumed > key.Index {
						key.Index = resumed
						break
					}
				}
			}
		}
	}
}

// findClockStep returns the first index from index on that is in ClockSteps, or Next.
func (r *indexRange) findClockStep(index uint64) uint64 {
	found := r.Next
	for _, step := range r.ClockSteps {
		if index < step.Next {
			found = min(found, max(step.First, index))
		}
	}
	return found
}

// findFirstRetained returns the first index after that of removed, and at most end, that is not known to be removed.
func (r *Reader) findFirstRetained(ctx context.Context, removed media.PartKey, end uint64) uint64 {
	isRetained := func(offset int) bool {
		_, err := r.readSlots(ctx, media.PartKey{Channel: removed.Channel, Index: removed.Index + 1 + uint64(offset)}, 1)
		return !errors.Is(err, ErrRemoved)
	}
	return removed.Index + 1 + uint64(sort.Search(int(end-removed.Index-1), isRetained))
}

// findRange returns the union of the replicas' ranges. It covers every saved entry
// if two repaired replicas of one version have answered, or all replicas have.
func (r *Reader) findRange(ctx context.Context, channel *cluster.Channel, set *cluster.ReplicaSet, from time.Time) (indexRange, error) {
	ctx, cancel := context.WithTimeout(ctx, rangeTimeout)
	defer cancel()
	request := rangeRequest{Channel: channel.ID, Generation: set.Generation, UnixMilliseconds: from.Add(-captureTimeSlack).UnixMilli()}
	holders := r.listHolders(set)
	answers := make(chan *indexRange, len(holders))
	for _, name := range holders {
		go func() {
			answer, _ := transport.Call[rangeRequest, *indexRange](ctx, r.env.Transport, name, rangeMethod, request)
			answers <- answer
		}()
	}
	union, repairedCounts := indexRange{First: math.MaxUint64}, map[uint64]int{}
	hasQuorum, hasEveryAnswer := false, true
	for range holders {
		answer := <-answers
		// A later version shows that holders is outdated, and an earlier one that the replica does not know its seat yet.
		if hasEveryAnswer = hasEveryAnswer && answer != nil && answer.Version == getConfig(set).Version && !answer.Searching; answer == nil {
			continue
		}
		if answer.First < answer.Next {
			union.First, union.Next = min(union.First, answer.First), max(union.Next, answer.Next)
		}
		if answer.Repaired {
			repairedCounts[answer.Version]++
		}
		union.ClockSteps = append(union.ClockSteps, answer.ClockSteps...)
		union.LatestGeneration = max(union.LatestGeneration, answer.LatestGeneration)
		hasQuorum = hasQuorum || repairedCounts[answer.Version] >= 2
	}
	if !hasQuorum && !hasEveryAnswer || union.LatestGeneration > channel.Generation {
		return union, fmt.Errorf("find the entries of channel %s in generation %d: %w", channel.ID, set.Generation, ErrUnknown)
	}
	return union, nil
}
