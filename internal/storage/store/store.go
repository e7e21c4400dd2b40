// Package store keeps a node's records in two append-only logs with checksums
// and group commit. Entries, which carry the audio, have their own log, flush
// and reserved space, so they never wait for video. A third log has chunks for a few seconds.
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// Video stops at videoPercent of the capacity and entries at entryPercent.
	// The rest is for marks and promises, which are never refused.
	videoPercent = 90
	entryPercent = 99
)

// A flush costs far more CPU than a record, so a busy log waits to make its
// commits larger. Video is rarely read, and allocating page cache for it took
// over a quarter of a regional node's CPU. See journal/part-log.md.
var (
	indexSettings = logSettings{name: "index", queueLimit: 32 << 20, commitInterval: 10 * time.Millisecond, isOrdered: true}
	mediaSettings = logSettings{name: "media", queueLimit: 256 << 20, commitInterval: 10 * time.Millisecond, isDirect: true}
)

// ErrLost reports a part that the store does not have or that fails its checksum.
var ErrLost = errors.New("part is missing or damaged")

// Options configures a Store.
type Options struct {
	Directory string
	// MaxBytes limits the logs. Zero means the space in the file system.
	MaxBytes int64
	// Retention is how long AdvanceCutoff keeps a record.
	Retention time.Duration
	// SegmentDuration is how long a segment takes writes, and so how far deletion may lag.
	SegmentDuration time.Duration
	Logger          *slog.Logger
	// ObserveFlush receives the duration of each group commit of the "index", "media" or "chunks" log.
	ObserveFlush func(log string, duration time.Duration)
}

// Store is a node's part log. Its methods are safe for concurrent use.
type Store struct {
	options                      Options
	lockFile                     *os.File
	indexLog, mediaLog, chunkLog *partLog
	guard                        *retentionGuard
	agesSavedAt                  time.Time
	// usedBytes includes the queued payloads.
	usedBytes, capacityBytes atomic.Int64
	fault                    atomic.Pointer[Fault]
	isScrubbed               atomic.Bool

	faultMutex sync.Mutex // guards busyUntil
	// busyUntil is when a disk with Fault.WriteBytesPerSecond is idle again.
	busyUntil time.Time
}

// Open opens or creates the store and passes every stored write to restore,
// without its payload. It skips torn and corrupt frames.
func Open(options Options, restore func(replication.Write)) (*Store, error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	if err := flushPath(filepath.Dir(options.Directory)); err != nil {
		return nil, err
	}
	lockFile, err := os.Open(options.Directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lockFile.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another process may be using: %w", options.Directory, err), lockFile.Close())
	}
	s := &Store{options: options, lockFile: lockFile}
	s.fault.Store(&Fault{})
	s.indexLog, s.mediaLog, s.chunkLog = newPartLog(s, indexSettings), newPartLog(s, mediaSettings), newPartLog(s, chunkSettings)
	if err = errors.Join(os.RemoveAll(filepath.Join(options.Directory, compactionFileName)), s.indexLog.replay(restore), s.mediaLog.replay(restore),
		s.chunkLog.replay(func(write replication.Write) { s.chunkLog.lastSequence = max(s.chunkLog.lastSequence, write.Time) }), s.measureCapacity()); err == nil {
		var newestTime int64
		for _, stored := range s.indexLog.segments {
			newestTime = max(newestTime, stored.newestTime)
		}
		s.loadAges()
		s.guard, err = loadRetentionGuard(options.Directory, options.Retention, newestTime)
	}
	if err != nil {
		return nil, errors.Join(err, lockFile.Close())
	}
	return s, nil
}

func (s *Store) selectLog(track media.Track) *partLog {
	if track == media.TrackIndex {
		return s.indexLog
	}
	return s.mediaLog
}

// Run writes the queues until ctx ends or the disk fails, and then closes the
// store. It calls onFlushed, from one goroutine per log, with each group of
// writes that is on disk. onFlushed must not retain the slice.
func (s *Store) Run(ctx context.Context, onFlushed func([]replication.Write)) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, log := range []*partLog{s.indexLog, s.mediaLog, s.chunkLog} {
		group.Go(func() error { return errors.Join(log.run(ctx, onFlushed), log.close()) })
	}
	err := group.Wait()
	if saveErr := s.guard.save(true); saveErr != nil {
		s.options.Logger.Warn("parts will be kept for longer after the next start", "error", saveErr)
	}
	return errors.Join(err, s.lockFile.Close())
}

// Enqueue queues write without blocking. It returns false for a part that the disk
// has no room for or is too slow for, and for a background part while it is behind.
// Entries and promises are flushed in order, and other writes in order within a slot.
func (s *Store) Enqueue(write replication.Write, priority Priority) bool {
	if write.Kind == replication.WritePart && (!s.hasRoom(write.Slot) || priority >= PriorityBackground && s.GetHealth().BacklogBytes > 0) {
		return false
	}
	// Only a new entry starts a hold. An old copy would stop all deletion for one retention.
	if write.Kind == replication.WritePart && write.IsEntry() && !write.IsCopy && write.Epoch == write.Term {
		s.guard.observe(write.Time)
	}
	return s.selectLog(write.Track).enqueue(&write, priority)
}

func (s *Store) hasRoom(slot replication.Slot) bool {
	if slot.HasVideo() {
		return s.hasVideoRoom()
	}
	return s.usedBytes.Load() < s.capacityBytes.Load()/100*entryPercent
}

func (s *Store) hasVideoRoom() bool {
	return s.usedBytes.Load() < s.capacityBytes.Load()/100*videoPercent && !s.fault.Load().Full
}

// Read returns the last part that was flushed for key, with its payload. Epoch
// and Saved do not reflect later marks.
func (s *Store) Read(key media.PartKey) (replication.Record, error) {
	return s.selectLog(key.Track).read(key)
}

// Describe returns the size and hash of the part that Read would return, without I/O.
func (s *Store) Describe(key media.PartKey) (size int, hash uint64, found bool) {
	part, source := s.selectLog(key.Track).find(key)
	return int(part.payloadSize), part.hash, source != nil
}

// AdvanceCutoff returns the time, in Unix milliseconds, before which records have
// expired: Options.Retention before clusterTime, as far as the time in which this
// store has been open justifies that. It does no I/O.
func (s *Store) AdvanceCutoff(clusterTime time.Time) int64 { return s.guard.advance(clusterTime) }

// Expire deletes the segments whose records were all created before cutoff, a
// result of AdvanceCutoff, and measures the free space. Call it about once a second.
func (s *Store) Expire(cutoff int64) error {
	return errors.Join(s.indexLog.expire(cutoff), s.mediaLog.expire(cutoff), s.guard.save(false), s.compact(cutoff), s.measureCapacity())
}

// compact frees the parts that have outlasted cutoff by a SegmentDuration, while space is short and the disk keeps up.
func (s *Store) compact(cutoff int64) error {
	for startedAt := time.Now(); time.Since(startedAt) < compactionTimeLimit; {
		health, overdueTime := s.GetHealth(), cutoff-s.options.SegmentDuration.Milliseconds()
		if health.UsedBytes < health.CapacityBytes/100*compactionPercent || health.BacklogBytes > 0 {
			return nil
		}
		log, source := s.mediaLog, s.mediaLog.findMixedSegment(overdueTime)
		if source == nil {
			log, source = s.indexLog, s.indexLog.findMixedSegment(overdueTime)
		}
		if source == nil {
			return nil
		}
		if err := log.compact(source, cutoff); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) measureCapacity() error {
	var usage unix.Statfs_t
	if err := unix.Statfs(s.options.Directory, &usage); err != nil {
		return fmt.Errorf("measure the free space in %s: %w", s.options.Directory, err)
	}
	capacity := s.usedBytes.Load() + int64(usage.Bavail*uint64(usage.Bsize))
	if s.options.MaxBytes > 0 {
		capacity = min(capacity, s.options.MaxBytes)
	}
	s.capacityBytes.Store(capacity)
	return nil
}

// Health describes the disk.
type Health struct {
	UsedBytes, CapacityBytes int64
	// Full reports that video is refused for lack of space.
	Full bool
	// IndexLag is the age of the oldest entry that is not flushed, and MediaLag
	// that of the oldest write with PriorityLowestRendition.
	IndexLag, MediaLag time.Duration
	// BacklogBytes is what is queued while the disk is behind: any write has waited for 700 ms. Otherwise it is 0.
	BacklogBytes int
	// TooSlowForChunks reports that chunks would delay parts.
	TooSlowForChunks bool
}

// GetHealth returns the current state of the disk.
func (s *Store) GetHealth() Health {
	indexLag, indexBacklog := s.indexLog.getDelays()
	mediaLag, mediaBacklog := s.mediaLog.getDelays()
	return Health{
		UsedBytes: s.usedBytes.Load(), CapacityBytes: s.capacityBytes.Load(), Full: !s.hasVideoRoom(),
		IndexLag: indexLag, MediaLag: mediaLag, BacklogBytes: indexBacklog + mediaBacklog, TooSlowForChunks: s.isTooSlowForChunks(),
	}
}
