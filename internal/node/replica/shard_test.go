package replica

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// acquireChannels creates count channels, and returns their origins on the node called name.
func (f *fixture) acquireChannels(name string, count int) (origins []*Origin) {
	for number := range count {
		channel := fmt.Sprint("channel-", number)
		f.createChannel(channel, []string{"a", "b", "c"})
		origin, err := f.services[name].Acquire(f.withTimeout(testTimeout), channel)
		require.NoError(f, err)
		origins = append(origins, origin)
	}
	return origins
}

// saveConcurrently appends the result of buildParts on a goroutine for each origin, and waits until all parts are saved.
func (f *fixture) saveConcurrently(origins []*Origin, buildParts func(*Origin) []media.Part) {
	parts := make([][]media.Part, len(origins))
	var hosts sync.WaitGroup
	for index, origin := range origins {
		hosts.Go(func() {
			parts[index] = buildParts(origin)
			for _, part := range parts[index] {
				origin.TakeBacklogCredit(len(part.Payload))
				origin.Append(part)
			}
		})
	}
	hosts.Wait()
	for index, origin := range origins {
		for _, part := range parts[index] {
			if !origin.IsSaved(part.Track, part.Index) {
				f.waitUntil(func() bool { return origin.IsSaved(part.Track, part.Index) })
			}
			f.saved[part.PartKey] = part.Payload
		}
	}
}

// Under the race detector, this shows state that the shards share without a lock.
func TestShardsSaveRepairAndHandOverConcurrently(t *testing.T) {
	t.Parallel()
	const entryCount = 20
	f := newFixture(t, nil, "a", "b", "c")
	origins := f.acquireChannels("a", 8*testShardCount)
	buildEntries := func(origin *Origin) (parts []media.Part) {
		for index := origin.NextIndex(); len(parts) < entryCount; index++ {
			parts = append(parts, buildEntry(origin, index))
		}
		return parts
	}
	// The video of the older entries is backlog.
	buildVideos := func(origin *Origin) (parts []media.Part) {
		for index := origin.NextIndex() - entryCount; len(parts) < entryCount; index++ {
			parts = append(parts, buildVideo(origin, index))
		}
		return parts
	}
	f.saveConcurrently(origins, buildEntries)
	f.saveConcurrently(origins, buildVideos)
	f.restartOnEmptyDisk("c")
	f.saveConcurrently(origins, buildEntries)
	f.waitUntilRepaired("c")

	successors := make([]*Origin, len(origins))
	f.waitUntil(func() bool {
		var hosts sync.WaitGroup
		for _, origin := range origins {
			hosts.Go(func() { origin.HandOver("b") })
		}
		hosts.Wait()
		successor := f.services["b"]
		successor.lock()
		defer successor.unlock()
		for index, origin := range origins {
			successors[index] = successor.findLocalOrigin(origin.Channel())
		}
		return len(successor.listOrigins()) == len(origins)
	})
	f.saveConcurrently(successors, buildVideos)
	f.requireSavedPartsReadBack()
}

// channelBlocker blocks at each part of one channel, and reports the saved parts of the others.
type channelBlocker struct {
	blockingObserver
	channel string
	saved   sync.Map
}

func (o *channelBlocker) OnPart(part media.Part, epoch uint64) {
	if part.Channel == o.channel {
		o.blockingObserver.OnPart(part, epoch)
	}
}

func (o *channelBlocker) OnSaved(notice media.SaveNotice) { o.saved.Store(notice.Channel, true) }

func TestObserverThatBlocksInOneShardGetsTheEventsOfTheOthers(t *testing.T) {
	t.Parallel()
	observer := &channelBlocker{channel: testChannel}
	f := newFixtureWithServices(t, nil, func(service *Service) { service.Observe(observer) }, "a", "b", "c")
	observer.Lock()
	defer observer.Unlock()
	blocked, otherCount := f.acquire("a"), 0
	f.publish(blocked, 1)
	for _, origin := range f.acquireChannels("a", 2*testShardCount) {
		if origin.shard != blocked.shard {
			otherCount++
			f.publish(origin, 1)
			f.waitUntil(func() bool { _, found := observer.saved.Load(origin.Channel()); return found })
		}
	}
	assert.Positive(t, otherCount)
}

func TestBusyTimeIsThatOfOneStageAndNotTheSumOfTheirBursts(t *testing.T) {
	const tickCount = 400
	meters := make([]queueMeter, 4)
	var total time.Duration
	for tick := range tickCount {
		var busiest busiestStage
		// The first stage is always half busy, and each of the others is saturated in every third tick.
		busiest.add(&meters[0], tickInterval/2)
		for index := range 3 {
			busiest.add(&meters[1+index], tickInterval*time.Duration(1-min((tick+index)%3, 1)))
		}
		total += busiest.busyTime
	}
	require.InEpsilon(t, tickCount*tickInterval/2, total, 0.05)
}
