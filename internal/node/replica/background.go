package replica

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// maxBackgroundMessages bounds the queue for one peer. The machine repeats lost messages.
	maxBackgroundMessages = 2048
	// maxQueuedBulkBytes keeps a link's queue short for reads and calls, which share it.
	maxQueuedBulkBytes = 1 << 20
	// backgroundBurst is the number of parts that may be read without a pause.
	backgroundBurst = 32
)

type backgroundMessage struct {
	replication.Message
	deadline time.Time
}

// backgroundSender reads the payloads of backlog and of single copies from the store, as fast
// as the machine's transfer rate and the spare capacity of each link allow.
type backgroundSender struct {
	service *Service
	limiter *rate.Limiter
	wake    chan struct{}

	mutex  sync.Mutex // guards queues
	queues map[string][]backgroundMessage
}

func newBackgroundSender(service *Service) *backgroundSender {
	return &backgroundSender{
		service: service, limiter: rate.NewLimiter(rate.Inf, backgroundBurst), wake: make(chan struct{}, 1), queues: map[string][]backgroundMessage{},
	}
}

func (b *backgroundSender) enqueue(to string, message replication.Message) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[to]
	position := len(queue)
	if message.HasAudioBacklog() {
		position = sort.Search(position, func(index int) bool { return !queue[index].HasAudioBacklog() })
	}
	if position < maxBackgroundMessages {
		b.queues[to] = slices.Insert(queue, position, backgroundMessage{message, message.GetDeadline(b.service.env.Transport.Now())})
	}
	notify(b.wake)
}

// takeMessages removes the first message for each peer whose link has room. Audio does not wait for that.
func (b *backgroundSender) takeMessages() map[string]backgroundMessage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken, links := map[string]backgroundMessage{}, b.service.env.Transport
	for to, queue := range b.queues {
		for len(queue) > 0 && links.Now().After(queue[0].deadline) {
			queue = queue[1:]
		}
		if len(queue) > 0 && (queue[0].HasAudioBacklog() || links.Peer(to).QueuedBulkBytes < maxQueuedBulkBytes+b.service.ranges.getQueueAllowance(to)) {
			taken[to], queue = queue[0], queue[1:]
		}
		if b.queues[to] = queue; len(queue) == 0 {
			delete(b.queues, to)
		}
	}
	return taken
}

func (b *backgroundSender) run(ctx context.Context) {
	for ctx.Err() == nil {
		taken := b.takeMessages()
		for to, message := range taken {
			stored, err := b.service.readStore(message.Stream.Key(message.Records[0].Slot))
			if err == nil && message.Complete(stored) {
				b.service.env.Transport.Send(to, message.Encode(message.deadline))
				b.service.metrics.backgroundBytes.Add(float64(stored.Size))
			}
			_ = b.limiter.WaitN(ctx, min(int(message.GetWeight()), backgroundBurst)) // It fails only when ctx ends.
		}
		if len(taken) == 0 {
			select {
			case <-b.wake:
			case <-time.After(tickInterval):
			case <-ctx.Done():
			}
		}
	}
}
