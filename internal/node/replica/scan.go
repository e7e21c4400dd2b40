package replica

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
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
			openEnds, _ := ctx.Value(openEndsKey{}).(*[]uint32)
			request := newRangeRequest(channel, &set, from)
			request.needsOldestEntries = openEnds == nil
			span, err := r.findOpenRange(ctx, channel, &set, request, func(answers []*indexRange) bool {
				return hasEntryAfter(answers, to) || openEnds != nil && position+1 < len(sets) && len(answers) > 1
			})
			if err != nil {
				yield(nil, err)
				return
			} else if span.isOpen && !hasEntryAfter([]*indexRange{&span}, to) {
				*openEnds = append(*openEnds, set.Generation)
			}
			for record, err := range r.scanRange(ctx, channelID, span, 0, to) {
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

// scanRange iterates over at least the records of span from minIndex on that start before to.
func (r *Reader) scanRange(ctx context.Context, channelID string, span indexRange, minIndex uint64, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		for key := (media.PartKey{Channel: channelID, Index: max(span.First, minIndex)}); key.Index < span.Next; {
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

// findRange returns a range with every saved entry from the time from on. It needs
// the answers of two replicas of one version that know their history, or of all replicas.
func (r *Reader) findRange(ctx context.Context, channel *cluster.Channel, set *cluster.ReplicaSet, from time.Time) (indexRange, error) {
	return r.findOpenRange(ctx, channel, set, newRangeRequest(channel, set, from), needsQuorum)
}

func newRangeRequest(channel *cluster.Channel, set *cluster.ReplicaSet, from time.Time) rangeRequest {
	return rangeRequest{Channel: channel.ID, Generation: set.Generation, UnixMilliseconds: from.Add(-captureTimeSlack).UnixMilli()}
}

// rangeCondition reports whether answers suffice without a quorum.
type rangeCondition func(answers []*indexRange) bool

func needsQuorum([]*indexRange) bool { return false }

// findOpenRange is findRange, but returns a range with an open end if the answers only meet isSufficient.
func (r *Reader) findOpenRange(ctx context.Context, channel *cluster.Channel, set *cluster.ReplicaSet, request rangeRequest, isSufficient rangeCondition) (indexRange, error) {
	holders := r.listHolders(set)
	answers := r.fetchRangesOfOneVersion(ctx, holders, request, isSufficient)
	union, hasEveryAnswer := indexRange{First: math.MaxUint64}, len(answers) == len(holders)
	for _, answer := range answers {
		// A later version shows that holders is outdated, and an earlier one that the replica does not know its replica index yet.
		hasEveryAnswer = hasEveryAnswer && answer.Version == getConfig(set).Version && !answer.Searching
		if answer.First < answer.Next {
			union.First, union.Next = min(union.First, answer.First), max(union.Next, answer.Next)
		}
		if union.logEnd = max(union.logEnd, answer.Next); answer.TopCaptureTime.After(union.TopCaptureTime) {
			union.TopCaptureTime = answer.TopCaptureTime
		}
		union.ClockSteps = append(union.ClockSteps, answer.ClockSteps...)
		union.LatestGeneration = max(union.LatestGeneration, answer.LatestGeneration)
	}
	isUnionComplete := hasEveryAnswer || hasQuorum(answers, func(answer *indexRange) bool { return answer.Repaired })
	union.isOpen = !isUnionComplete && !hasQuorum(answers, (*indexRange).knowsHistory)
	if union.isOpen && !isSufficient(answers) || union.LatestGeneration > channel.Generation {
		return union, fmt.Errorf("find the entries of channel %s in generation %d: %w", channel.ID, set.Generation, ErrUnknown)
	} else if union.isOpen {
		union.First, union.Next = min(union.First, findFirstUnproven(answers, set.Generation)), union.logEnd
	} else if !isUnionComplete {
		union.First = min(union.First, findFirstUncopied(answers))
	}
	return union, nil
}

func (r *indexRange) knowsHistory() bool { return r.Repaired || r.CaughtUp }

// hasQuorum reports whether two answers of one version match.
func hasQuorum(answers []*indexRange, matches func(*indexRange) bool) bool {
	counts := map[uint64]int{}
	for _, answer := range answers {
		if matches(answer) {
			counts[answer.Version]++
		}
		if counts[answer.Version] == 2 {
			return true
		}
	}
	return false
}

// findFirstUncopied returns the first entry that an unrepaired replica lacks and that may be in the requested range, or math.MaxUint64.
func findFirstUncopied(answers []*indexRange) uint64 {
	first := uint64(math.MaxUint64)
	for _, unrepaired := range answers {
		if unrepaired.Repaired || !unrepaired.CaughtUp {
			continue
		}
		index := unrepaired.FirstMissing
		for _, answer := range answers {
			if index = max(index, answer.OlderEnd); answer.Retention >= unrepaired.Retention {
				index = max(index, answer.ExpiredEnd)
			}
		}
		first = min(first, index)
	}
	return first
}

// fetchRangesOfOneVersion repeats fetchRanges for up to rangeTimeout while a change of the set has reached only some of the replicas that a quorum needs.
func (r *Reader) fetchRangesOfOneVersion(ctx context.Context, holders []string, request rangeRequest, isSufficient rangeCondition) []*indexRange {
	for deadline := time.Now().Add(rangeTimeout); ; time.Sleep(readRetryInterval) {
		answers := r.fetchRanges(ctx, holders, request, isSufficient)
		informed := slices.DeleteFunc(slices.Clone(answers), func(answer *indexRange) bool { return !answer.knowsHistory() })
		if len(informed) < 2 || hasQuorum(informed, (*indexRange).knowsHistory) || time.Now().After(deadline) {
			return answers
		}
	}
}

// fetchRanges returns the answers of holders. Once it has a quorum, it waits hedgeDelay for the others, or rangeTimeout if they may retain more.
// It waits for no silent node once it has a quorum, or the answers meet isSufficient.
func (r *Reader) fetchRanges(ctx context.Context, holders []string, request rangeRequest, isSufficient rangeCondition) (answers []*indexRange) {
	ctx, cancel := context.WithTimeout(ctx, rangeTimeout)
	defer cancel()
	type result struct {
		name   string
		answer *indexRange
	}
	results, awaited := make(chan result, len(holders)), slices.Clone(holders)
	for _, name := range holders {
		go func() {
			answer, _ := transport.Call[rangeRequest, *indexRange](ctx, r.env.Transport, name, rangeMethod, request)
			results <- result{name, answer}
		}()
	}
	isAwaited := func(name string) bool {
		return !r.isSilent(name) || !hasQuorum(answers, (*indexRange).knowsHistory) && !isSufficient(answers)
	}
	var hedge <-chan time.Time
	for slices.ContainsFunc(awaited, isAwaited) {
		if hedge == nil && hasQuorum(answers, (*indexRange).knowsHistory) && (!request.needsOldestEntries || !r.mayOmitExpiredEntries(request, answers)) {
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
			return answers
		case <-time.After(readRetryInterval):
		case received := <-results:
			if awaited = slices.DeleteFunc(awaited, func(name string) bool { return name == received.name }); received.answer != nil {
				answers = append(answers, received.answer)
				r.retentions.Store(received.name, received.answer.Retention)
			}
		}
	}
	return answers
}
