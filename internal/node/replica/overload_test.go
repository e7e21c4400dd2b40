package replica

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
)

// blockingObserver waits for its mutex at each part.
type blockingObserver struct{ sync.RWMutex }

func (*blockingObserver) GetChunkDemand(string) media.TrackSet { return 0 }
func (*blockingObserver) OnChunk(*media.Chunk)                 {}
func (*blockingObserver) OnChunksSaved(*media.ChunkNotice)     {}
func (*blockingObserver) OnSaved(media.SaveNotice)             {}

func (o *blockingObserver) OnPart(media.Part, uint64) {
	o.RLock()
	defer o.RUnlock()
}

// waitForLag waits until the node called name and a peer both know that its lag is over a second.
func (f *fixture) waitForLag(name, peer string) {
	f.Helper()
	f.waitUntil(func() bool {
		return f.cluster.Node(name).Transport.GetLag() > time.Second && f.cluster.Node(peer).Transport.Peer(name).PeerLag > time.Second
	})
}

func TestBlockedObserverShowsAsLagAndDelaysNoSaveNotice(t *testing.T) {
	observer := &blockingObserver{}
	f := newFixtureWithServices(t, func(*config.Node) {}, func(service *Service) { service.Observe(observer) }, "a", "b", "c")
	origin := f.acquire("a")
	observer.Lock()
	defer observer.Unlock()
	f.publish(origin, 3)
	f.waitForLag("a", "b")
}

func TestHeldMutexShowsAsLagAndBlocksNoCallOfARunningShow(t *testing.T) {
	f := newFixture(t, func(*config.Node) {}, "a", "b", "c")
	origin, service := f.acquire("a"), f.services["a"]
	entry := buildEntry(origin, origin.NextIndex())
	service.lock()
	defer service.unlock()
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		origin.Append(entry)
		origin.SetReachable([]string{"b"})
		service.TakeOver(testChannel)
		service.TakeOverBehindQueue(testChannel)
		assert.Zero(t, origin.TakeBacklogCredit(1000))
		assert.False(t, origin.IsSlotLost(media.TrackVideo0, entry.Index))
	}()
	select {
	case <-returned:
	case <-time.After(testTimeout):
		require.FailNow(t, "a call waits for the service's mutex")
	}
	f.waitForLag("a", "b")
}

func TestCallRunsOnceAfterTheActionsSubmittedBeforeIt(t *testing.T) {
	f := newFixture(t, func(*config.Node) {}, "a", "b", "c")
	// No goroutine of a stopped service runs the queue.
	f.cluster.Stop("a")
	shard := f.services["a"].findShard(testChannel)
	var callers sync.WaitGroup
	for range 50 {
		callers.Go(func() {
			count := 0
			for expected := 2; expected <= 400; expected += 2 {
				shard.submit(action{run: func() { count++ }})
				shard.call(func() { count++ })
				assert.Equal(t, expected, count)
			}
		})
	}
	callers.Wait()
}

func TestFullEventQueueDropsChunksFirstAndEntriesLast(t *testing.T) {
	queue := eventQueue{wake: make(chan struct{}, 1), droppedEvents: prometheus.NewCounter(prometheus.CounterOpts{})}
	payload := make([]byte, 100<<10)
	const roundCount = 10_000
	for round := range uint64(roundCount) {
		queue.add([]event{
			{kind: eventChunk, epoch: round, chunk: &media.Chunk{Payload: payload}},
			{kind: eventPart, epoch: round, payload: payload, notice: media.SaveNotice{PartKey: media.PartKey{Track: media.TrackVideo0}}},
			{kind: eventPart, epoch: round, payload: payload},
		})
	}
	var lastChunk, lastVideo, lastEntry uint64
	batch := queue.takeBatch(nil)
	for _, queued := range batch {
		switch {
		case queued.kind == eventChunk:
			lastChunk = queued.epoch
		case queued.notice.Track.IsVideo():
			lastVideo = queued.epoch
		default:
			lastEntry = queued.epoch
		}
	}
	require.Less(t, lastChunk, lastVideo)
	require.Less(t, lastVideo, lastEntry)
	require.LessOrEqual(t, (len(batch)-1)*len(payload), maxEventQueueBytes)
	queue.add(batch[:1])
	require.Len(t, queue.takeBatch(nil), 1, "an emptied queue takes chunks again")
}

func TestOverloadedOriginNeedsBatchedFrames(t *testing.T) {
	f := newFixture(t, func(*config.Node) {}, "a", "b", "c")
	origin := f.acquire("a")
	require.False(t, origin.NeedsBatchedFrames())
	for _, name := range []string{"b", "c", "a"} {
		f.slowNodes.Store(name, true)
	}
	f.waitUntil(origin.NeedsBatchedFrames)
}
