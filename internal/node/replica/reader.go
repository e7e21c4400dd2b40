package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// readTimeout is how long a slot is asked for, within the 10 s that a read may take. For a
	// backlog record, which can have megabytes, it limits the time without progress.
	readTimeout = 9 * time.Second
	// rangeTimeout is how long a scan waits for the replicas' ranges.
	rangeTimeout      = 3 * time.Second
	readRetryInterval = 200 * time.Millisecond
	// refreshTimeout bounds the wait for the registry, without which reads go on.
	refreshTimeout = time.Second
	// hedgeDelay is how long the nearest replica has before the others are asked.
	hedgeDelay = 400 * time.Millisecond
	// stalledHedgeDelay replaces it after each sign of progress in the download of a backlog record.
	stalledHedgeDelay = readTimeout / 2
	// confirmationDelay is how long the other replicas have to confirm a provisional answer.
	confirmationDelay = hedgeDelay
	// captureTimeSlack covers entries that were created before their stated capture time.
	captureTimeSlack = 10 * time.Second
	// maxCaptureReordering is how far capture times can move back outside indexRange.ClockSteps.
	maxCaptureReordering = 2 * time.Second
)

var (
	// ErrAbsent reports a slot that is not saved, is past retention or has lost every copy.
	ErrAbsent = errors.New("part is not saved")
	// ErrRemoved is the ErrAbsent of a slot that is past retention or of a deleted channel, and so may have been saved.
	ErrRemoved = fmt.Errorf("%w: its index has expired or was deleted", ErrAbsent)
	// ErrLost is the ErrAbsent of a slot that may have been saved, and of which no node has a copy.
	ErrLost = fmt.Errorf("%w any more, or never was: the replicas have lost its history", ErrAbsent)
	// ErrUnsaved is the ErrLost of a slot in which a seal has left a late part unsaved. Its
	// frames are the host's, but another origin may have saved a different selection of them in the slot.
	ErrUnsaved = fmt.Errorf("%w, and have only a tentative part", ErrLost)
	// ErrUnknown reports a slot whose state the reachable replicas cannot determine.
	ErrUnknown = errors.New("too few replicas can answer")
)

// Reader reads saved parts from any surviving replica.
type Reader struct {
	env      *service.Environment
	registry Registry
	// retentions has a time.Duration for each node that has answered a rangeRequest.
	retentions sync.Map
}

// NewReader returns a Reader that works on a node of any role.
func NewReader(env *service.Environment) *Reader {
	return &Reader{env: env, registry: registry.NewClient(env)}
}

// refreshDirectory reports whether the node's directory now has every generation
// that existed before the call.
func (r *Reader) refreshDirectory(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, err := r.registry.GetRevision(ctx)
	return err == nil
}

// findReplicaSet returns the set that stores key. Only the registry can say that
// a generation after the directory's does not exist.
func (r *Reader) findReplicaSet(ctx context.Context, key media.PartKey) (*cluster.ReplicaSet, error) {
	generation := media.GenerationOf(key.Index)
	channel, found := r.env.Directory.FindChannel(key.Channel)
	if !found || channel.Generation < generation {
		if !r.refreshDirectory(ctx) {
			return nil, ErrUnknown
		}
		channel, _ = r.env.Directory.FindChannel(key.Channel)
	}
	for _, set := range listReplicaSets(channel) {
		if set.Generation == generation {
			return &set, nil
		}
	}
	if channel == nil || generation <= channel.Generation {
		return nil, ErrRemoved
	}
	return nil, ErrAbsent
}

// ReadAudio returns the audio part of the entry at key.Index, ErrAbsent or ErrUnknown.
func (r *Reader) ReadAudio(ctx context.Context, key media.PartKey) ([]byte, error) {
	payload, err := r.ReadPart(ctx, media.PartKey{Channel: key.Channel, Index: key.Index})
	if err != nil {
		return nil, err
	}
	if record, err := media.DecodeIndexRecord(payload); err != nil {
		return nil, err
	} else if len(record.Audio) > 0 {
		return record.Audio, nil
	}
	// Releases up to 65ef63e saved late audio as a part of its own.
	if payload, err = r.ReadPart(ctx, key); media.IsBacklogRecord(payload) {
		return nil, fmt.Errorf("read %s: %w", key, ErrAbsent)
	}
	return payload, err
}

// ReadPart returns the payload of a saved slot, ErrAbsent or ErrUnknown.
// With ErrUnsaved, it also returns the payload, which must not be served under key.
func (r *Reader) ReadPart(ctx context.Context, key media.PartKey) ([]byte, error) {
	payloads, err := r.readSlots(ctx, key, 1)
	if len(payloads) == 0 {
		return nil, err
	}
	return payloads[0], err
}

// readSlots returns the payloads of 1 to count consecutive slots from key on.
func (r *Reader) readSlots(ctx context.Context, key media.PartKey, count uint64) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(readTimeout, cancel)
	defer timeout.Stop()
	request := readRequest{body: append(binary.AppendUvarint(key.AppendTo(nil), count), extendedReadMarker)}
	if _, slot := replication.SplitKey(key); slot.IsBacklog() {
		request.onProgress = func() { timeout.Reset(readTimeout) }
	}
	for {
		var payloads [][]byte
		set, err := r.findReplicaSet(ctx, key)
		if err == nil {
			payloads, err = r.askReplicas(ctx, set, request)
		}
		if err == nil {
			return payloads, nil
		} else if errors.Is(err, ErrAbsent) || ctx.Err() != nil {
			return payloads, fmt.Errorf("read %s: %w", key, err)
		}
		select {
		case <-time.After(readRetryInterval):
		case <-ctx.Done():
		}
	}
}

func (r *Reader) isSilent(name string) bool {
	return name != r.env.Self.Name && r.env.Transport.Peer(name).Silent
}

// listHolders returns the nodes that may hold parts of set, nearest first and silent ones last.
func (r *Reader) listHolders(set *cluster.ReplicaSet) []string {
	members := r.env.Directory.Members()
	getCost := func(name string) time.Duration {
		node, found := members.FindNode(name)
		if !found || r.isSilent(name) {
			return math.MaxInt64
		}
		return members.RoundTrip(r.env.Self.Region, node.Region)
	}
	holders := set.ListHolders()
	slices.SortStableFunc(holders, func(a, b string) int { return cmp.Compare(getCost(a), getCost(b)) })
	return holders
}

// readAnswer is a decoded response of readMethod. That of a failed call has only the name of its node.
type readAnswer struct {
	name     string
	state    replication.SlotState
	version  uint64
	payloads [][]byte
}

// readRequest is a request of readMethod. With onProgress, a large response is downloaded in chunks.
type readRequest struct {
	body       []byte
	onProgress func()
}

func (r *Reader) askReplica(ctx context.Context, name string, request readRequest) readAnswer {
	var response []byte
	var err error
	if request.onProgress != nil {
		response, err = transport.DownloadBytes(ctx, r.env.Transport, name, readMethod, request.body, request.onProgress)
	} else {
		response, err = transport.CallBytes(ctx, r.env.Transport, name, readMethod, request.body)
	}
	reader := wire.NewReader(response)
	answer := readAnswer{name: name, state: replication.SlotState(reader.ReadUint8()), version: reader.ReadUvarint()}
	for reader.Len() > 0 {
		answer.payloads = append(answer.payloads, reader.ReadBytes())
	}
	if err != nil || reader.Err() != nil {
		return readAnswer{name: name}
	}
	return answer
}

// askReplicas asks the nearest replica, and the others if it is slow or lacks the slot.
func (r *Reader) askReplicas(ctx context.Context, set *cluster.ReplicaSet, request readRequest) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders, firstHedge := r.listHolders(set), time.NewTimer(hedgeDelay)
	defer firstHedge.Stop()
	if onProgress := request.onProgress; onProgress != nil {
		request.onProgress = func() {
			onProgress()
			firstHedge.Reset(stalledHedgeDelay)
		}
	}
	answers, askedCount := make(chan readAnswer, len(holders)), 0
	askUpTo := func(count int) {
		for ; askedCount < count; askedCount++ {
			go func(name string) { answers <- r.askReplica(ctx, name, request) }(holders[askedCount])
		}
	}
	askUpTo(min(1, len(holders)))
	hedge := firstHedge.C
	absentCounts, lostCounts, isLost := map[uint64]int{}, map[uint64]int{}, false
	expiredCounts, isRemoved := map[uint64]int{}, false
	var unsaved, provisional [][]byte
	isUnproven, isLostOrExpired, isWithheld := false, false, false
	for pending := slices.Clone(holders); len(pending) > 0; askUpTo(len(holders)) {
		select {
		case <-hedge:
			if provisional != nil {
				return reportProvisional(ctx, provisional), nil
			} else if isRemoved && r.hasLongerRetention(pending, holders) {
				hedge = time.After(readRetryInterval)
			} else if isRemoved {
				return nil, ErrRemoved
			}
		case answer := <-answers:
			if ctx.Err() != nil && isRemoved {
				return nil, ErrUnknown
			}
			pending = slices.DeleteFunc(pending, func(name string) bool { return name == answer.name })
			if answer.state == slotUnsaved {
				unsaved, answer.state = answer.payloads, replication.SlotLost
			} else if answer.state == slotProvisional && provisional == nil {
				// The mark of any other replica confirms the slots.
				provisional, hedge = answer.payloads, time.After(confirmationDelay)
			} else if answer.state == slotProvisional {
				return answer.payloads[:min(len(answer.payloads), len(provisional))], nil
			} else if len(answer.payloads) > 0 {
				return answer.payloads, nil
			}
			if isWithheld = isWithheld || answer.state == replication.SlotSaved; provisional != nil || isWithheld {
				continue
			}
			switch answer.state {
			case replication.SlotAbsent, slotUnproven:
				absentCounts[answer.version]++
				isUnproven = isUnproven || answer.state == slotUnproven
			case slotExpired:
				expiredCounts[answer.version]++
			case replication.SlotLost:
				lostCounts[answer.version]++
			}
			// A replica that never accepted the slot rules out more than one that has lost it.
			isLost = isLost || lostCounts[answer.version]+absentCounts[answer.version] == 2
			isLostOrExpired = isLostOrExpired || lostCounts[answer.version]+expiredCounts[answer.version] == 2
			if absentCounts[answer.version] == 2 && isUnproven {
				return nil, ErrLost
			} else if absentCounts[answer.version] == 2 {
				return nil, ErrAbsent
			} else if expiredCounts[answer.version] == 2 && !r.hasLongerRetention(pending, holders) {
				return nil, ErrRemoved
			} else if absentCounts[answer.version]+expiredCounts[answer.version] == 2 {
				// One replica's retention does not decide, so the last replica has hedgeDelay more to answer.
				isRemoved, hedge = true, time.After(hedgeDelay)
			}
		}
	}
	if provisional != nil {
		return reportProvisional(ctx, provisional), nil
	} else if isRemoved {
		return nil, ErrRemoved
	} else if isWithheld {
		return nil, ErrUnknown
	}
	// A replica that has lost the slot does not know whether another has got it back since.
	if isLost && unsaved != nil {
		return unsaved, ErrUnsaved
	} else if isLost {
		return nil, ErrLost
	} else if isLostOrExpired {
		return nil, ErrRemoved
	}
	return nil, ErrUnknown
}
