package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/replication"
	"github.com/sobel-market/livedge/internal/transport"
	"github.com/sobel-market/livedge/internal/wire"
)

const (
	// readTimeout bounds a read. Undecided slots are asked for again during readRetryPeriod.
	readTimeout       = 8 * time.Second
	readRetryPeriod   = 3 * time.Second
	readRetryInterval = 200 * time.Millisecond
	// hedgeDelay is how long the nearest replica has before the others are asked.
	hedgeDelay = 400 * time.Millisecond
	// captureTimeSlack covers entries that were created before their stated capture time.
	captureTimeSlack = 10 * time.Second
)

var (
	// ErrAbsent reports a slot that is not saved or is past retention.
	ErrAbsent = errors.New("part is not saved")
	// ErrUnknown reports a slot whose state the reachable replicas cannot determine.
	ErrUnknown = errors.New("too few replicas can answer")
)

// Reader reads saved parts from any surviving replica.
type Reader struct{ env *service.Environment }

// NewReader returns a Reader that works on a node of any role.
func NewReader(env *service.Environment) *Reader { return &Reader{env: env} }

// ReadPart returns the payload of a saved slot, ErrAbsent or ErrUnknown. For
// TrackAudio, it returns the audio of the index record if that has any.
func (r *Reader) ReadPart(ctx context.Context, key media.PartKey) ([]byte, error) {
	if key.Track == media.TrackAudio {
		payload, err := r.ReadPart(ctx, media.PartKey{Channel: key.Channel, Index: key.Index})
		if err != nil {
			return nil, err
		}
		if record, err := media.DecodeIndexRecord(payload); err != nil {
			return nil, err
		} else if len(record.Audio) > 0 {
			return record.Audio, nil
		}
	}
	payloads, err := r.readSlots(ctx, key, 1)
	if err != nil {
		return nil, err
	}
	return payloads[0], nil
}

// readSlots returns the payloads of 1 to count consecutive slots from key on.
func (r *Reader) readSlots(ctx context.Context, key media.PartKey, count uint64) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request := binary.AppendUvarint(key.AppendTo(nil), count)
	for startedAt := time.Now(); ; {
		channel, _ := r.env.Directory.FindChannel(key.Channel)
		sets := listReplicaSets(channel)
		position := slices.IndexFunc(sets, func(set cluster.ReplicaSet) bool { return set.Generation == media.GenerationOf(key.Index) })
		payloads, err := [][]byte(nil), ErrAbsent
		if position >= 0 {
			payloads, err = r.askReplicas(ctx, &sets[position], request)
		}
		if err == nil {
			return payloads, nil
		} else if errors.Is(err, ErrAbsent) || time.Since(startedAt) > readRetryPeriod || ctx.Err() != nil {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
		select {
		case <-time.After(readRetryInterval):
		case <-ctx.Done():
		}
	}
}

// listHolders returns the nodes that may hold parts of set, nearest first and silent ones last.
func (r *Reader) listHolders(set *cluster.ReplicaSet) []string {
	members := r.env.Directory.Members()
	getCost := func(name string) time.Duration {
		node, found := members.FindNode(name)
		if !found || name != r.env.Self.Name && r.env.Transport.Peer(name).Silent {
			return math.MaxInt64
		}
		return members.RoundTrip(r.env.Self.Region, node.Region)
	}
	holders := slices.Compact(slices.Sorted(slices.Values(slices.Concat(set.Replicas, set.ProposedReplicas))))
	slices.SortStableFunc(holders, func(a, b string) int { return cmp.Compare(getCost(a), getCost(b)) })
	return holders
}

// readAnswer is a decoded response of readMethod. The zero value stands for a failed call.
type readAnswer struct {
	state    replication.SlotState
	version  uint64
	payloads [][]byte
}

func (r *Reader) askReplica(ctx context.Context, name string, request []byte) readAnswer {
	response, err := transport.CallBytes(ctx, r.env.Transport, name, readMethod, request)
	reader := wire.NewReader(response)
	answer := readAnswer{state: replication.SlotState(reader.ReadUint8()), version: reader.ReadUvarint()}
	for reader.Len() > 0 {
		answer.payloads = append(answer.payloads, reader.ReadBytes())
	}
	if err != nil || reader.Err() != nil {
		return readAnswer{}
	}
	return answer
}

// askReplicas asks the nearest replica, and the others if it is slow or lacks the slot.
func (r *Reader) askReplicas(ctx context.Context, set *cluster.ReplicaSet, request []byte) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := r.listHolders(set)
	answers, askedCount := make(chan readAnswer, len(holders)), 0
	askUpTo := func(count int) {
		for ; askedCount < count; askedCount++ {
			go func(name string) { answers <- r.askReplica(ctx, name, request) }(holders[askedCount])
		}
	}
	askUpTo(min(1, len(holders)))
	hedge := time.After(hedgeDelay)
	absentCounts := map[uint64]int{}
	for answeredCount := 0; answeredCount < len(holders); askUpTo(len(holders)) {
		select {
		case <-hedge:
		case answer := <-answers:
			answeredCount++
			if len(answer.payloads) > 0 {
				return answer.payloads, nil
			}
			if answer.state == replication.SlotAbsent {
				absentCounts[answer.version]++
			}
			if absentCounts[answer.version] == 2 {
				return nil, ErrAbsent
			}
		}
	}
	return nil, ErrUnknown
}

// ScanIndex iterates over the saved records that overlap the capture times
// [from, to), through every generation. A zero time is no limit.
func (r *Reader) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		record, _ := r.env.Directory.FindChannel(channel)
		sets := listReplicaSets(record)
		for position, set := range sets {
			if position+1 < len(sets) && sets[position+1].CreatedAt.Add(generationOverlap).Before(from) {
				continue
			}
			for record, err := range r.scanGeneration(ctx, channel, &set, from) {
				if err != nil {
					yield(nil, err)
					return
				}
				if !to.IsZero() && !record.Entry.CaptureTime.Before(to) {
					break
				}
				if record.Entry.CaptureTime.Add(record.Entry.Duration).After(from) && !yield(record, nil) {
					return
				}
			}
		}
	}
}

func (r *Reader) scanGeneration(ctx context.Context, channel string, set *cluster.ReplicaSet, from time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		span, err := r.findRange(ctx, channel, set, from)
		if err != nil {
			yield(nil, err)
			return
		}
		for key := (media.PartKey{Channel: channel, Index: span.First}); key.Index < span.Next; {
			payloads, err := r.readSlots(ctx, key, span.Next-key.Index)
			if errors.Is(err, ErrAbsent) {
				key.Index++ // Retention has just removed it.
			} else if err != nil {
				yield(nil, err)
				return
			}
			for _, payload := range payloads {
				if !yield(media.DecodeIndexRecord(payload)) {
					return
				}
				key.Index++
			}
		}
	}
}

// findRange returns the union of the replicas' ranges. Two answers cover every saved entry.
func (r *Reader) findRange(ctx context.Context, channel string, set *cluster.ReplicaSet, from time.Time) (indexRange, error) {
	ctx, cancel := context.WithTimeout(ctx, readRetryPeriod)
	defer cancel()
	request := rangeRequest{Channel: channel, Generation: set.Generation, UnixMilliseconds: from.Add(-captureTimeSlack).UnixMilli()}
	holders := r.listHolders(set)
	answers := make(chan *indexRange, len(holders))
	for _, name := range holders {
		go func() {
			answer, _ := transport.Call[rangeRequest, *indexRange](ctx, r.env.Transport, name, rangeMethod, request)
			answers <- answer
		}()
	}
	union, answerCount := indexRange{First: math.MaxUint64}, 0
	for range holders {
		if answer := <-answers; answer != nil {
			if answerCount++; answer.First < answer.Next {
				union = indexRange{First: min(union.First, answer.First), Next: max(union.Next, answer.Next)}
			}
		}
	}
	if answerCount < 2 {
		return union, fmt.Errorf("find the entries of channel %s in generation %d: %w", channel, set.Generation, ErrUnknown)
	}
	return union, nil
}
