package replica

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/streaming"
)

const (
	// The actions and the events of coresPerShard cores' channels each take about a third of a core.
	coresPerShard = 2
	// maxShardCount limits the number of control messages, which each shard batches by itself.
	maxShardCount = 16
)

// shard runs the work of the channels that hash to it, in parallel with the other shards.
type shard struct {
	service    *Service
	queue      actionQueue
	eventQueue eventQueue
	// demands has the tracks of each channel that an observer needs as chunks, if any. Only dispatchEvents uses it.
	demands map[string]media.TrackSet

	// The fields below, and the shard's streams in Service.machine, require the shard's lock. That is mutex
	// together with a read lock of Service.mutex, as in submit and call, or else Service.mutex alone.
	mutex     sync.Mutex
	streaming *streaming.Machine
	origins   map[string]*Origin
	// voterRevisions has the newest revision of each channel's record that a vote for this node has named.
	voterRevisions map[string]int64
	// waiters has a channel to close at the next status change of each channel.
	waiters map[string]chan struct{}
	pendingEffects
}

// chooseShardCount returns the number of shards for a process that may use threadCount threads at once.
func chooseShardCount(threadCount int) int {
	return min(max(threadCount/coresPerShard, 1), maxShardCount)
}

func newShard(service *Service) *shard {
	s := &shard{
		service: service, queue: actionQueue{wake: make(chan struct{}, 1)},
		eventQueue: eventQueue{wake: make(chan struct{}, 1), droppedEvents: service.metrics.droppedEvents}, demands: map[string]media.TrackSet{},
		origins: map[string]*Origin{}, voterRevisions: map[string]int64{}, waiters: map[string]chan struct{}{},
		pendingEffects: pendingEffects{outbox: replication.NewOutbox(service.env.Transport)},
	}
	s.streaming = streaming.NewMachine(service.machine, (*streamingEffects)(s))
	return s
}

func (s *Service) findShardIndex(channel string) int {
	if len(s.shards) == 1 {
		return 0
	}
	return int(xxhash.Sum64String(channel) % uint64(len(s.shards)))
}

func (s *Service) findShard(channel string) *shard { return s.shards[s.findShardIndex(channel)] }

// call runs action under the lock of the shard of channel, and waits for it.
func (s *Service) call(channel string, action func()) { s.findShard(channel).call(action) }

// findLocalOrigin returns nil unless this node is the channel's origin. It requires the lock of the channel's shard.
func (s *Service) findLocalOrigin(channel string) *Origin {
	return s.findShard(channel).origins[channel]
}

// listOrigins requires s.mutex.
func (s *Service) listOrigins() (origins []*Origin) {
	for _, shard := range s.shards {
		for _, origin := range shard.origins {
			origins = append(origins, origin)
		}
	}
	return origins
}
