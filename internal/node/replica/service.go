// Package replica runs the replication state machine on a regional node, and
// reads saved parts from any node.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
	"github.com/sobel-market/livedge/internal/storage/streaming"
	"github.com/sobel-market/livedge/internal/system/periodic"
	"github.com/sobel-market/livedge/internal/system/threads"
)

const (
	tickInterval = 25 * time.Millisecond
	// expiryInterval is how often retention is applied and free space is measured.
	expiryInterval = time.Second
	// segmentsPerRetention bounds how far deletion lags behind retention.
	segmentsPerRetention = 10
)

// Registry is the part of the registry client that a Service uses.
type Registry interface {
	// GetRevision copies every change committed before the call to the node's directory.
	GetRevision(ctx context.Context) (int64, error)
	// UpdateChannel applies change to the current record by compare-and-swap.
	UpdateChannel(ctx context.Context, id string, change func(*cluster.Channel) error) (*cluster.Channel, error)
}

// Observer receives the live parts of every channel that this node replicates.
// The calls for one channel come from one goroutine, and must not block. An observer that falls far behind misses chunks first, and entries last.
type Observer interface {
	// GetChunkDemand returns the tracks of channel that the observer needs as chunks. It is called after each entry and audio chunk.
	GetChunkDemand(channel string) media.TrackSet
	// OnChunk reports a chunk that may not be saved. On the origin, it precedes the OnPart
	// of its frames. A follower may miss chunks, or report them twice or out of order.
	OnChunk(chunk *media.Chunk)
	// OnChunksSaved reports that streamed frames are saved. A follower may not have reported them all.
	OnChunksSaved(notice *media.ChunkNotice)
	// OnPart reports a part that this node holds and that may not be saved.
	OnPart(part media.Part, epoch uint64)
	// OnSaved reports a saved part, after its OnPart if there is one. A follower
	// may miss parts, or report them twice or out of order.
	OnSaved(notice media.SaveNotice)
}

// Service is the replica on a regional node.
type Service struct {
	env        *service.Environment
	registry   Registry
	store      *store.Store
	metrics    *metrics
	startedAt  time.Time
	onOrigin   func(*Origin)
	observers  []Observer
	visitor    entryVisitor
	saveFrames FrameSaver
	// getExpiryHold is the argument of SetExpiryHold, or nil.
	getExpiryHold func() (from time.Time, isHeld bool)
	// getLag returns the event-loop lag of any node, also of this one.
	getLag func(name string) time.Duration
	// getPeer and getDiskHealth return the state of a link and of the store.
	getPeer       func(name string) transport.PeerStatus
	getDiskHealth func() store.Health
	// readCPUTime and readBusyTime return the fields of replication.NodeState, and busyTime is the last result of measureBusyTime.
	readCPUTime, readBusyTime func() time.Duration
	busyTime                  time.Duration
	quota                     quotaReader
	// videoCutoff has the bits of the machine's Cutoff, which every host's connection reads.
	videoCutoff atomic.Uint64
	// batchedShare has the bits of the machine's GetBatchedShare.
	batchedShare atomic.Uint64
	// isHandoverDue is true while the node is leaving. Every show reads it.
	isHandoverDue atomic.Bool
	background    *backgroundSender
	ranges        *rangeSender
	shards        []*shard
	// needsParallelism is true while the shards together have more work than a link's or a log's goroutine should take on.
	needsParallelism atomic.Bool
	// exclusiveMeter measures the time between lock and unlock.
	exclusiveMeter queueMeter
	// baselineChannels is true for the channels that listed this node when hasBaseline was set.
	baselineChannels atomic.Pointer[map[string]bool]

	// mutex guards the fields below. To write them, use lock and unlock. The lock of any shard allows reads,
	// and those calls of machine that name one stream of that shard.
	mutex   sync.RWMutex
	machine *replication.Machine
	// isChannelRepaired is the argument of SetRepairCheck.
	isChannelRepaired func(channel string) bool
	// channels has the last applied record of each channel that lists this node or has a stream here.
	// otherChannels has the rest of those that are not deleted.
	channels      map[string]*cluster.Channel
	otherChannels map[string]appliedVersion
	// members is the membership whose regional nodes the machine has.
	members *cluster.Members
	// hasBaseline reports that channels has every stream that existed when the process started.
	hasBaseline bool
	// unlistedStreams has those results of findUnlistedStreams that may still need this node.
	unlistedStreams map[replication.StreamID]bool
	// streamCount is the number of streams in which this node has a replica index, and
	// sharedStreamCounts the number that it shares with each of its peers.
	streamCount        int
	sharedStreamCounts map[string]int
	silences           map[string]silence
	// senders has the nodes from which this process has had a replication message.
	senders    map[string]bool
	isStopping bool
	// wasDiskSlow is Health.TooSlowForChunks at the last tick, and refusesChunks is true if it was so at the one before too.
	wasDiskSlow, refusesChunks bool
	// leavingSince is when the node was first seen to be leaving, or zero.
	leavingSince time.Time
	// cutoff is the time, in Unix milliseconds, before which parts have expired. A peer's hold can lower it.
	cutoff int64
	holds  expiryHolds
	// isExpiryHeld reports that holds.own keeps parts beyond their retention.
	isExpiryHeld bool
}

// New opens the part log. With a nil registry, replica sets and generations never change.
func New(env *service.Environment, registry Registry) (*Service, error) {
	return newService(env, registry, chooseShardCount(threads.GetLimit()))
}

func newService(env *service.Environment, registry Registry, shardCount int) (*Service, error) {
	s := &Service{
		env: env, registry: registry, startedAt: time.Now(), onOrigin: func(*Origin) {}, isChannelRepaired: func(string) bool { return true },
		channels: map[string]*cluster.Channel{}, sharedStreamCounts: map[string]int{}, silences: map[string]silence{},
		senders: map[string]bool{}, otherChannels: map[string]appliedVersion{}, holds: expiryHolds{peers: map[string]peerHold{}},
	}
	s.getLag = func(name string) time.Duration { return env.Transport.Peer(name).PeerLag }
	s.readCPUTime, s.readBusyTime = threads.ReadCPUTime, s.measureBusyTime
	s.videoCutoff.Store(math.Float64bits(float64(replication.NoCutoff)))
	s.background = newBackgroundSender(s)
	s.metrics, s.machine = newMetrics(s), replication.NewMachine(env.Self.Name, rand.Uint64(), (*effects)(s))
	for range shardCount {
		s.shards = append(s.shards, newShard(s))
	}
	s.ranges = newRangeSender(s)
	s.machine.SetRangeSender(s.ranges)
	var err error
	s.store, err = store.Open(store.Options{
		Directory: filepath.Join(env.Config.DataDirectory, "parts"), MaxBytes: env.Config.MaxDiskBytes, Retention: env.Config.Retention,
		SegmentDuration: env.Config.Retention / segmentsPerRetention, Logger: env.Logger, ObserveFlush: s.metrics.observeFlush,
	}, s.machine.Restore)
	if err != nil {
		return nil, fmt.Errorf("open the part log: %w", err)
	}
	if err := s.store.ReplayChunks(s.restoreChunk); err != nil {
		return nil, fmt.Errorf("read the chunk log: %w", err)
	}
	s.getPeer, s.getDiskHealth = env.Transport.Peer, s.store.GetHealth
	s.machine.FinishRestore(func(key media.PartKey) []byte {
		record, _ := s.store.Read(key)
		return record.Payload
	})
	if err := env.Metrics.Register(s.metrics); err != nil {
		return nil, err
	}
	if registry == nil {
		s.setBaseline()
	}
	env.Ready("replica", s.checkReady)
	if env.Config.Testing.FaultInjection {
		env.Admin.HandleFunc("POST /debug/faults/disk", s.handleDiskFault)
	}
	env.Admin.HandleFunc("GET /debug/origins", s.handleOrigins)
	env.Admin.HandleFunc("GET /debug/origin-starts", s.handleOriginStarts)
	s.serveReads()
	transport.ServeBytes(env.Transport, precedingSegmentMethod, s.handlePrecedingSegment)
	s.serveSilenceChecks()
	s.serveRetentionChecks()
	env.Transport.SetQueueDelaySource(s.measureQueueDelay)
	env.Transport.Handle(replication.LinkKind, s.handleMessages)
	env.Transport.Handle(streaming.LinkKind, s.handleStreamingMessage)
	return s, nil
}

// OnOrigin sets the function that is called, on a new goroutine, with every new
// Origin: on first use, failover and handover. Call it before Run.
func (s *Service) OnOrigin(callback func(*Origin)) { s.onOrigin = callback }

// SetRepairCheck makes a channel's streams count as repairing while isRepaired, which must not call s, returns false.
func (s *Service) SetRepairCheck(isRepaired func(channel string) bool) {
	s.lock()
	defer s.unlock()
	s.isChannelRepaired = isRepaired
}

// Observe adds observer. Call it before Run.
func (s *Service) Observe(observer Observer) { s.observers = append(s.observers, observer) }

// Run serves until ctx ends or the disk fails.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.store.Run(ctx, s.handleFlush) })
	for _, loop := range []func(context.Context){
		func(ctx context.Context) { s.env.Directory.Watch(ctx, s.applyUpdate) },
		func(ctx context.Context) { periodic.Run(ctx, tickInterval, s.tick) },
		func(ctx context.Context) { periodic.Run(ctx, expiryInterval, func() { s.expire(ctx) }) },
		func(ctx context.Context) { periodic.Run(ctx, expiryInterval, func() { s.fetchPeerHolds(ctx) }) },
		func(ctx context.Context) {
			periodic.Run(ctx, max(expiryInterval, s.env.Config.Retention/segmentsPerRetention), s.renewPromises)
		},
		func(ctx context.Context) { periodic.Run(ctx, uncommittedInterval, s.resolveUncommitted) },
		func(ctx context.Context) {
			periodic.Run(ctx, generationExpiryInterval, func() { s.dropExpiredGenerations(ctx) })
		},
		func(ctx context.Context) {
			periodic.Run(ctx, maintenanceInterval, func() { s.releaseUnlistedStreams(ctx) })
		},
		s.background.run, s.ranges.run, s.maintainReplicaSets, s.followPeerCutoffs, s.scrubStore, s.saveOverdueFrames,
	} {
		group.Go(func() error { loop(ctx); return nil })
	}
	for _, shard := range s.shards {
		group.Go(func() error { shard.serveActions(ctx); return nil })
		group.Go(func() error { shard.dispatchEvents(ctx); return nil })
	}
	err := group.Wait()
	s.lock()
	defer s.unlock()
	for _, origin := range s.listOrigins() {
		s.closeOrigin(origin)
	}
	return err
}

func (s *Service) tick() {
	s.tickMachine()
	for _, shard := range s.shards {
		// A shard with a full queue must not delay the node's reaction to it.
		if next := (action{run: shard.tickStreaming}); !shard.tryRun(next) {
			shard.enqueue(next)
		}
	}
}

func (s *Service) tickMachine() {
	s.lock()
	defer s.unlock()
	health, cpuTime, busyTime := s.getDiskHealth(), s.readCPUTime(), s.readBusyTime()
	self, _ := s.env.Directory.Members().FindNode(s.env.Self.Name)
	s.updatePeers()
	// After a pause of the process, the queues look old for one tick.
	s.refusesChunks, s.wasDiskSlow = health.TooSlowForChunks && s.wasDiskSlow, health.TooSlowForChunks
	s.machine.SetNode(replication.NodeState{
		Leaving: s.isLeaving(), DelaysHandovers: s.updateHandoverDelay(), DiskFull: health.Full, DiskBehind: health.BacklogBytes > 0,
		RefusesChunks: s.refusesChunks, EntryLag: health.IndexLag, VideoLag: health.MediaLag, Lag: s.getLag(s.env.Self.Name),
		Starvation: s.env.Transport.GetStarvation(), CPUTime: cpuTime, BusyTime: busyTime, Cores: cmp.Or(self.Capacity.CPUCores, float64(threads.GetLimit())),
		Quota: s.quota.readCores(time.Now()),
	})
	s.machine.Tick(time.Since(s.startedAt))
	s.background.limiter.SetLimit(rate.Limit(s.machine.GetTransferRate()))
	s.ranges.limiter.SetLimit(rate.Limit(s.machine.GetRepairRate()))
	s.videoCutoff.Store(math.Float64bits(float64(s.machine.GetCutoff())))
	s.batchedShare.Store(math.Float64bits(float64(s.machine.GetBatchedShare())))
}

func (s *Service) expire(ctx context.Context) {
	if s.visitEntries(ctx); ctx.Err() != nil {
		return
	}
	clusterTime, retention := s.env.Transport.Now(), s.env.Config.Retention
	retentionCutoff, ownHold := s.store.AdvanceCutoff(clusterTime), s.readOwnHold()
	s.lock()
	cutoff := s.applyHolds(retentionCutoff, ownHold)
	if cutoff < retentionCutoff {
		// No part expires by its age either.
		retention = math.MaxInt64 / 2
	}
	s.machine.Expire(cutoff)
	s.machine.ExpireByAge(time.Since(s.startedAt), retention, s.getExpiryStep())
	s.unlock()
	if err := errors.Join(s.store.ExpireChunks(s.findFirstNeededChunk()), s.store.Expire(cutoff), s.store.ExpireByAge(clusterTime, retention+s.getExpiryStep(), s.expireWrite)); err != nil {
		s.env.Logger.Error("retention failed", "error", err)
	}
}

func (s *Service) expireWrite(write replication.Write) {
	s.call(write.Stream.Channel, func() { s.machine.ExpireWrite(write) })
}
