package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
)

const (
	// maxQueuedRanges bounds the requests that wait for a goroutine. A peer repeats a request that is dropped.
	maxQueuedRanges = 1024
	// rangeReaderCount is the number of ranges for one peer that are read, or wait for its link, at a time.
	rangeReaderCount = 4
	// rangeBurst is the cost that may be read without a pause.
	rangeBurst = 2 << 20
	// A range waits for room on its link, which it checks every linkPollInterval, for up to maxLinkWait.
	// So backlog goes first, and cannot stop a repair.
	linkPollInterval, maxLinkWait = 4 * time.Millisecond, time.Second
)

type rangeRead struct {
	replication.RangeAnswer
	to       string
	refs     []store.PartRef
	cost     int
	deadline time.Time
}

// rangePeer is the state of the ranges for one peer.
type rangePeer struct {
	readers *semaphore.Weighted
	// sendMutex is held from the check of the link's queue until the range is in it.
	sendMutex sync.Mutex
	// queueAllowance is the most bytes that ranges take in the link's queue. It is 0 once requestCount is.
	queueAllowance, requestCount atomic.Int64
}

// rangeSender implements replication.RangeSender.
type rangeSender struct {
	service  *Service
	limiter  *rate.Limiter
	requests chan rangeRead
	// peers has a *rangePeer for each name, and readers has values of *store.PartReader.
	peers   sync.Map
	readers sync.Pool
}

func newRangeSender(service *Service) *rangeSender {
	return &rangeSender{
		service: service, limiter: rate.NewLimiter(rate.Inf, rangeBurst), requests: make(chan rangeRead, maxQueuedRanges),
		readers: sync.Pool{New: func() any { return &store.PartReader{} }},
	}
}

// SendRange locates the parts at once, since a slot that is found damaged later may get a tentative record.
func (r *rangeSender) SendRange(to string, answer replication.RangeAnswer) {
	request := rangeRead{RangeAnswer: answer, to: to, deadline: answer.GetDeadline(r.service.env.Transport.Now())}
	for _, slot := range answer.Slots {
		if ref, found := r.service.store.Locate(answer.Stream.Key(slot)); found {
			request.refs = append(request.refs, ref)
			if request.cost += replication.WeighRange(1, ref.Size); request.cost >= answer.MaxBytes {
				break
			}
		}
	}
	select {
	case r.requests <- request:
	default:
	}
}

func (r *rangeSender) getPeer(name string) *rangePeer {
	state, found := r.peers.Load(name)
	if !found {
		state, _ = r.peers.LoadOrStore(name, &rangePeer{readers: semaphore.NewWeighted(rangeReaderCount)})
	}
	return state.(*rangePeer)
}

// getQueueAllowance returns the bytes in the queue of the link to name that may be ranges.
func (r *rangeSender) getQueueAllowance(name string) int {
	return int(r.getPeer(name).queueAllowance.Load())
}

func (r *rangeSender) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for {
		select {
		case request := <-r.requests:
			group.Go(func() { r.serveRange(ctx, &request) })
		case <-ctx.Done():
			return
		}
	}
}

func (r *rangeSender) serveRange(ctx context.Context, request *rangeRead) {
	service, target := r.service, r.getPeer(request.to)
	ctx, cancel := context.WithTimeout(ctx, request.deadline.Sub(service.env.Transport.Now()))
	defer cancel()
	target.requestCount.Add(1)
	defer func() {
		if target.requestCount.Add(-1) == 0 {
			target.queueAllowance.Store(0)
		}
	}()
	if target.readers.Acquire(ctx, 1) != nil {
		return
	}
	defer target.readers.Release(1)
	if r.limiter.WaitN(ctx, min(request.cost, rangeBurst)) != nil {
		return
	}
	reader := r.readers.Get().(*store.PartReader)
	records, suspects := reader.Read(request.refs)
	message := request.Encode(records, request.deadline)
	r.readers.Put(reader)
	for _, key := range suspects {
		_, _ = service.readStore(key) // It starts the repair of a damaged part.
	}
	service.findShard(request.Stream.Channel).submit(action{run: func() { service.machine.OnRangeRead(request.cost) }})

	target.sendMutex.Lock()
	defer target.sendMutex.Unlock()
	// The size of a range follows the peer's throughput, and so the queue lasts until the next check.
	queueLimit := max(2*request.MaxBytes, maxQueuedBulkBytes/2)
	target.queueAllowance.Store(int64(queueLimit + request.MaxBytes - maxQueuedBulkBytes/2))
	for limit := time.Now().Add(maxLinkWait); service.env.Transport.Peer(request.to).QueuedBulkBytes >= queueLimit && time.Now().Before(limit) && ctx.Err() == nil; {
		time.Sleep(linkPollInterval)
	}
	service.env.Transport.Send(request.to, message)
	service.metrics.backgroundBytes.Add(float64(len(message.Header) + len(message.Payload)))
}
