// Package shows keeps the catalog of each channel's shows on its replicas, serves replays from it, and fills the archive.
//
// The channel's cataloger, which is its first replica that is not silent, follows the saved log and
// copies the catalog to the other two. Nothing here is on the path of live media.
package shows

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/storage/archive"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/system/bytecache"
	"github.com/sobel-market/livedge/internal/system/periodic"
	"github.com/sobel-market/livedge/internal/system/threads"
)

const (
	// Each channel has a step every stepInterval, in one of phaseCount phases, so that the work comes in small bursts.
	stepInterval = 2 * time.Second
	phaseCount   = 4
	// unlistedLifetime is how long a node keeps the catalog of a channel that no longer lists it.
	unlistedLifetime = 10 * time.Minute
	maxSpareBuffers  = 8
	cacheBytes       = 96 << 20

	// The limits of a node's concurrent work. A build uses the CPU, and the others mostly wait.
	maxSteps      = 64
	maxUploads    = 32
	maxReplays    = 16
	maxBuilds     = 2
	maxFileWrites = 2

	// A build waits for up to maxYieldDuration while the node's goroutines run more than maxLag late.
	maxLag           = 20 * time.Millisecond
	maxYieldDuration = 3 * time.Second
)

// Log is the part of replica.Service that has this node's copy.
type Log interface {
	GetLogStatus(channel string) replica.LogStatus
	ReadLocal(key media.PartKey) []byte
	ReadDeleted(key media.PartKey) (payload []byte, epoch uint64)
	GetDeletedHash(key media.PartKey) uint64
	ExportDeleted(buffer []byte, key media.PartKey) []byte
	ImportDeleted(ctx context.Context, channel string, exported []byte) error
	SetDeletedRepairCount(countChannels func() int)
	ListStoredStreams() []replication.StreamID
	GetExpiryCutoff() time.Time
	Observe(replica.Observer)
	SetExpiryHold(getHold func() (from time.Time, isHeld bool))
}

// Service runs on a regional node.
type Service struct {
	dependencies
	env      *environment
	metrics  *metrics
	cache    *bytecache.Cache[any]
	audience *AudienceRelay

	steps, uploads, replays, builds, thumbnails, fileWrites semaphore
	// spareBuffers has the memory of segments that are in the archive. New memory costs more than the rest of a build.
	spareBuffers chan []byte
	// warnings limits the log of a failing archive.
	warnings rate.Sometimes
	// hasListedChannels is true once channels has those of the disk.
	hasListedChannels atomic.Bool
	// isSynced is true if the node would have a copy of any catalog that it replicates. See syncedMarkName.
	isSynced atomic.Bool
	// hasFetchedCopies is true once the node has the catalogs of the peers that it reaches.
	hasFetchedCopies atomic.Bool
	// isArchiveUsed is true once the cluster is known to have written to the archive. hasOtherArchive is true if it had another one at the last start.
	isArchiveUsed   atomic.Bool
	hasOtherArchive bool
	// peerSettings has the *storageSettings of each node that has answered, by its name.
	peerSettings sync.Map
	startedAt    time.Time
	// storedStreams has those of the disk at the start, if the node has an archive. Only discoverChannels uses it.
	storedStreams []replication.StreamID

	mutex    sync.Mutex // guards the fields below
	channels map[channelKey]*channel
	// latestChannels has those of channels by their ID.
	latestChannels map[string]*channel
}

// channelKey tells a channel from a deleted one with its ID.
type channelKey struct {
	ID              string `json:"channel"`
	FirstGeneration uint32 `json:"first_generation"`
}

func newChannelKey(record *cluster.Channel) channelKey {
	return channelKey{record.ID, record.GetFirstGeneration()}
}

// semaphore has one element for each holder.
type semaphore chan struct{}

func (s semaphore) run(ctx context.Context, work func() error) error {
	select {
	case s <- struct{}{}:
		defer func() { <-s }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// New loads the node's catalogs. Call it before log runs.
func New(env *service.Environment, log Log) (_ *Service, err error) {
	used := dependencies{log: log, reader: replica.NewReader(env), poster: webhook.NewPoster(env), runPeriodically: periodic.Run}
	if env.Config.Archive != "" {
		if used.archive, err = archive.Open(env.Config.Archive); err != nil {
			return nil, err
		}
	}
	return newService(newEnvironment(env), used)
}

func newService(env *environment, used dependencies) (*Service, error) {
	s := &Service{
		dependencies: used, env: env, startedAt: env.Transport.Now(), cache: bytecache.New[any](cacheBytes),
		channels: map[channelKey]*channel{}, latestChannels: map[string]*channel{},
		steps: make(semaphore, maxSteps), uploads: make(semaphore, maxUploads), replays: make(semaphore, maxReplays),
		builds: make(semaphore, maxBuilds), thumbnails: make(semaphore, max(threads.GetLimit()/4, 1)), fileWrites: make(semaphore, maxFileWrites),
		spareBuffers: make(chan []byte, maxSpareBuffers), warnings: rate.Sometimes{Interval: 30 * time.Second},
	}
	s.metrics, s.audience = newMetrics(s), &AudienceRelay{env: env}
	if s.archive != nil {
		s.log.SetExpiryHold(s.getExpiryHold)
		s.log.SetDeletedRepairCount(s.countDeletedRepairs)
		s.storedStreams = s.log.ListStoredStreams()
	}
	if err := os.MkdirAll(s.getDirectory(), 0o700); err != nil {
		return nil, fmt.Errorf("create the directory of the show catalogs: %w", err)
	}
	if err := s.loadArchiveUse(); err != nil {
		return nil, err
	}
	if err := s.loadCatalogs(); err != nil {
		return nil, err
	}
	s.isSynced.Store(s.hasSyncedMark())
	s.serveCalls()
	env.Ready("shows", s.checkReady)
	s.log.Observe(entryObserver{s})
	return s, nil
}

func (s *Service) getDirectory() string { return filepath.Join(s.env.Config.DataDirectory, "shows") }

func (s *Service) now() time.Time { return s.env.Transport.Now() }

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.env.Directory.Watch(ctx, s.applyUpdate) })
	tasks.Go(func() { s.runPeriodically(ctx, stepInterval, func() { s.forwardAudience(ctx) }) })
	tasks.Go(func() { s.discoverChannels(ctx) })
	tasks.Go(func() { s.verifyDeletedChannels(ctx) })
	if s.archive != nil {
		tasks.Go(func() { s.runPeriodically(ctx, stepInterval, func() { s.copyDeletedChannels(ctx) }) })
	}
	phase := 0
	s.runPeriodically(ctx, stepInterval/phaseCount, func() {
		if phase = (phase + 1) % phaseCount; phase == 0 {
			s.cache.RemoveExpired()
		}
		if !s.hasListedChannels.Load() || s.env.Transport.CheckClock() != nil {
			return
		}
		now := time.Now().UnixNano()
		for _, c := range s.listChannels() {
			if c.hasNewRecord.CompareAndSwap(true, false) || c.phase == phase && c.dormantUntil.Load() < now {
				c.startStep(ctx, &tasks)
			}
		}
	})
	tasks.Wait()
	return nil
}

// Drain saves and copies the catalogs that have changed, so that a stop loses no audience figures.
func (s *Service) Drain(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, c := range s.listChannels() {
		tasks.Go(func() { _ = s.steps.run(ctx, func() error { return c.saveIfChanged(ctx) }) }) // The log restores all but the figures.
	}
	tasks.Wait()
}

// requireChannel returns the state of key, and wakes it.
func (s *Service) requireChannel(key channelKey) *channel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.channels[key]
	if c == nil {
		c = newChannel(s, key, rand.IntN(phaseCount))
		if s.channels[key] = c; s.latestChannels[key.ID] == nil || s.latestChannels[key.ID].key.FirstGeneration < key.FirstGeneration {
			s.latestChannels[key.ID] = c
		}
	}
	c.wake()
	return c
}

func (s *Service) listChannels() []*channel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.channels))
}

func (s *Service) removeChannel(c *channel) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.channels, c.key); s.latestChannels[c.key.ID] == c {
		delete(s.latestChannels, c.key.ID)
	}
	_ = os.Remove(c.getPath()) // A file that stays is removed after the next start.
}

// getExpiryHold returns the earliest capture time that the archive lacks, as far as this node's disk says.
func (s *Service) getExpiryHold() (from time.Time, isHeld bool) {
	if !s.hasListedChannels.Load() {
		return time.Time{}, true
	}
	for _, c := range s.listChannels() {
		if hold := c.hold.Load(); hold != nil && (!isHeld || hold.from.Before(from)) {
			from, isHeld = hold.from, true
		}
	}
	return from, isHeld
}

// CountPendingDeletions returns the number of deleted channels whose shows this node keeps for the archive or its webhook. A drain waits for them.
func (s *Service) CountPendingDeletions() (count int) {
	for _, c := range s.listChannels() {
		if record := c.getRecord(); record.Deleted && slices.Contains(record.Replicas, s.env.Self.Name) {
			c.update(func() {
				if c.isPending() {
					count++
				}
			})
		}
	}
	return count
}

// build runs work, which uses the CPU, once live media leaves time for it.
func (s *Service) build(ctx context.Context, work func() error) error {
	return s.builds.run(ctx, func() error {
		for start := time.Now(); s.env.Transport.GetLag() > maxLag && time.Since(start) < maxYieldDuration && ctx.Err() == nil; {
			time.Sleep(5 * maxLag)
		}
		return work()
	})
}

// orderReplicas returns replicas with the silent ones last, so the first is the cataloger.
func orderReplicas(env *environment, replicas []string) []string {
	var heard, silent []string
	for _, name := range replicas {
		if name != env.Self.Name && env.Transport.Peer(name).Silent {
			silent = append(silent, name)
		} else {
			heard = append(heard, name)
		}
	}
	return append(heard, silent...)
}
