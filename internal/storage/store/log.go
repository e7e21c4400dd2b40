package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	maxSegmentBytes = 256 << 20
	// noSpaceRetryInterval separates attempts to write to a file system that is full.
	noSpaceRetryInterval = 100 * time.Millisecond
	// blockSize is the number of consecutive slots of a track whose locations are allocated together.
	blockSize = 256
)

// storedPart describes the last part of a slot.
type storedPart struct {
	location
	payloadSize uint32
	hash        uint64
}

type locationBlock struct {
	parts      [blockSize]storedPart
	newestTime int64
	// lastSegment is the number of the last segment whose blockKeys have the block.
	lastSegment uint32
}

// logSettings is what distinguishes the logs.
type logSettings struct {
	name string
	// queueLimit bounds the payload bytes that wait for a flush.
	queueLimit int
	// commitInterval is the least time between the starts of two commits.
	commitInterval time.Duration
	// segmentDuration replaces Options.SegmentDuration, unless it is 0.
	segmentDuration time.Duration
	// isDirect makes writes bypass the page cache where the file system allows it.
	isDirect bool
	// isOrdered makes the log flush every write in order of arrival.
	isOrdered bool
	// isTransient is for a log whose writes expire within seconds. It has no tables, and overwrites its expired files.
	isTransient bool
}

// partLog is a sequence of segments with one writer.
type partLog struct {
	store *Store
	logSettings
	wake chan struct{}

	queueMutex sync.Mutex // guards the fields below
	queue      writeQueue
	// lastSequence is the highest of any chunk that has been queued or stored.
	lastSequence int64

	mutex    sync.Mutex // guards the fields below
	segments map[uint32]*segment
	// blocks is keyed by the first slot of each block.
	blocks map[media.PartKey]*locationBlock
	// spares are expired segments whose files the next ones take, oldest first.
	spares []*segment

	fileMutex  sync.Mutex // guards the fields below, and is held across file operations
	active     *activeSegment
	lastNumber uint32
}

func newPartLog(store *Store, settings logSettings) *partLog {
	return &partLog{
		store: store, logSettings: settings, wake: make(chan struct{}, 1),
		queue: writeQueue{deferred: map[media.PartKey]*deferredSlot{}}, segments: map[uint32]*segment{}, blocks: map[media.PartKey]*locationBlock{},
	}
}

// replay passes every stored write to restore, oldest first.
func (l *partLog) replay(restore func(replication.Write)) error {
	segments, err := listSegments(l.store.options.Directory, l.name)
	if err != nil {
		return err
	}
	for _, stored := range segments {
		l.segments[stored.number], l.lastNumber = stored, stored.number
		l.store.usedBytes.Add(stored.size)
		table, damagedBytes, err := stored.loadTable()
		if err == nil {
			err = visitTable(table, stored.number, func(row *frame) {
				l.addFrame(stored, &row.Write, row.location)
				restore(row.Write)
			})
		}
		if err != nil {
			return fmt.Errorf("%s: %w", stored.path+segmentSuffix, err)
		}
		// A reused file ends with the frames of its earlier segment.
		if damagedBytes > 0 && !l.isTransient {
			l.store.options.Logger.Warn("skipped torn or corrupt frames", "file", stored.path+segmentSuffix, "bytes", damagedBytes)
		}
	}
	return nil
}

func splitBlockKey(key media.PartKey) (media.PartKey, uint64) {
	offset := key.Index % blockSize
	key.Index -= offset
	return key, offset
}

func (l *partLog) addFrame(target *segment, write *replication.Write, at location) {
	target.includeTime(write.Time)
	if write.Kind != replication.WritePart {
		return
	}
	key, offset := splitBlockKey(write.Stream.Key(write.Slot))
	block := l.blocks[key]
	if block == nil {
		block = &locationBlock{}
		l.blocks[key] = block
	}
	if block.lastSegment != target.number {
		block.lastSegment, target.blockKeys = target.number, append(target.blockKeys, key)
	}
	block.parts[offset], block.newestTime = storedPart{at, uint32(write.Size), write.Hash}, max(block.newestTime, write.Time)
}

// find returns the part of key and its segment, which is nil if there is none.
func (l *partLog) find(key media.PartKey) (part storedPart, source *segment) {
	blockKey, offset := splitBlockKey(key)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if block := l.blocks[blockKey]; block != nil {
		part = block.parts[offset]
	}
	return part, l.segments[part.segment]
}

func (l *partLog) read(key media.PartKey) (replication.Record, error) {
	at, source := l.find(key)
	if source == nil {
		return replication.Record{}, fmt.Errorf("read %s: %w", key, ErrLost)
	}
	content, err := source.read(at.location)
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, os.ErrClosed) {
		return replication.Record{}, fmt.Errorf("read %s: %w", key, err)
	}
	var record replication.Record
	if err == nil {
		record, err = decodePart(content, source.salt, key)
	}
	if err != nil {
		return replication.Record{}, fmt.Errorf("read %s at offset %d of %s: %w: %w", key, at.offset, source.path+segmentSuffix, ErrLost, err)
	}
	return record, nil
}

// decodePart is decodeFrame for the frame that must have the part of key.
func decodePart(content []byte, salt uint32, key media.PartKey) (replication.Record, error) {
	write, _, err := decodeFrame(content, salt)
	if err == nil && write.Stream.Key(write.Slot) != key {
		err = errChecksum
	}
	return write.Record, err
}

// enqueue reports whether the queue had room for write, and gives a chunk its sequence. Each lower priority may fill
// a tenth less of it, so a backlog does not crowd out what the disk can keep up with.
func (l *partLog) enqueue(write *replication.Write, priority Priority) bool {
	size := getPayloadSize(write)
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if size > 0 && l.queue.unflushedBytes >= l.queueLimit-int(priority)*l.queueLimit/10 {
		return false
	}
	if l.isOrdered {
		priority = PriorityLowestRendition
	}
	if write.Kind == replication.WriteChunk {
		l.lastSequence++
		write.Time = l.lastSequence
	}
	l.queue.push(write, priority, time.Now())
	l.store.usedBytes.Add(int64(size))
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return true
}

// getDelays returns the results of writeQueue.getLag and writeQueue.getBacklogBytes.
func (l *partLog) getDelays() (lag time.Duration, backlogBytes int) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	now := time.Now()
	return l.queue.getLag(now), l.queue.getBacklogBytes(now)
}

// run commits the queue in groups until ctx ends or the disk fails.
func (l *partLog) run(ctx context.Context, onFlushed func([]replication.Write)) error {
	var batch []replication.Write
	var buffers commitBuffers
	var nextCommitAt time.Time
	sizer := commitSizer{limit: maxBatchBytes}
	for ctx.Err() == nil {
		time.Sleep(time.Until(nextCommitAt))
		clear(batch)
		startedAt, urgentCount := time.Now(), 0
		l.queueMutex.Lock()
		batch, urgentCount = l.queue.takeBatch(batch[:0], sizer.getLimit(), startedAt)
		isQueueTaken := len(l.queue.deferred) == 0
		l.queueMutex.Unlock()
		if len(batch) == 0 {
			select {
			case <-l.wake:
			case <-ctx.Done():
			}
			continue
		}
		if isQueueTaken {
			nextCommitAt = startedAt.Add(l.commitInterval)
		}
		chunkLag, _ := l.store.chunkLog.getDelays()
		if err := l.commit(ctx, batch, urgentCount, &buffers); err == nil {
			if laterChunkLag, _ := l.store.chunkLog.getDelays(); l != l.store.chunkLog && max(chunkLag, laterChunkLag) > 0 {
				sizer.observeShared(sumPayloadSizes(batch), time.Since(startedAt))
			} else {
				sizer.observe(sumPayloadSizes(batch), time.Since(startedAt))
			}
			onFlushed(batch)
		} else if !errors.Is(err, context.Canceled) {
			return fmt.Errorf("write the %s log in %s: %w", l.name, l.store.options.Directory, err)
		}
	}
	return nil
}

// commit writes and flushes batch, and removes it from the queue. A failed flush
// is fatal: the kernel may have dropped the pages, and reports that only once.
func (l *partLog) commit(ctx context.Context, batch []replication.Write, urgentCount int, buffers *commitBuffers) error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if err := retryWhileFull(ctx, l.openSegment); err != nil {
		return err
	}
	if batch[0].IsEntry() {
		// After a power loss, an entry from a clock that was behind would expire at once without its hold.
		if err := retryWhileFull(ctx, l.store.guard.saveEarlyTimes); err != nil {
			return err
		}
	}
	target, startedAt := l.active, time.Now()
	buffers.encode(batch, target)
	if err := retryWhileFull(ctx, func() error { return target.write(buffers.content) }); err != nil {
		return err
	}
	if err := l.store.applyFlushFault(ctx, target); err != nil {
		return err
	}
	if err := flushData(target.file); err != nil {
		return err
	}
	target.flushedSize, target.flushedTableSize = target.writtenSize, len(target.table)
	l.store.options.ObserveFlush(l.name, time.Since(startedAt))

	l.mutex.Lock()
	for position := range batch {
		l.addFrame(target.segment, &batch[position], buffers.locations[position])
	}
	growth, payloadBytes := max(target.writtenSize-target.size, 0), sumPayloadSizes(batch)
	target.size += growth
	l.store.usedBytes.Add(growth - int64(payloadBytes))
	l.mutex.Unlock()

	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	l.queue.finishBatch(urgentCount, payloadBytes)
	return nil
}

// retryWhileFull repeats operation while it fails for lack of disk space or file descriptors.
func retryWhileFull(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		if !slices.ContainsFunc([]error{unix.ENOSPC, unix.EDQUOT, unix.EMFILE, unix.ENFILE}, func(target error) bool { return errors.Is(err, target) }) {
			return err
		}
		select {
		case <-time.After(noSpaceRetryInterval):
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		}
	}
}

// openSegment makes l.active a segment with room. A process never appends to
// another's segment, so a torn frame is always the end of a file.
func (l *partLog) openSegment() error {
	if err := l.sealIfDue(); err != nil || l.active != nil {
		return err
	}
	l.lastNumber++
	spare := l.takeSpare()
	created, err := createSegment(l.store.options.Directory, l.name, l.lastNumber, spare)
	if err != nil {
		if spare != nil {
			l.store.usedBytes.Add(-spare.size)
		}
		return err
	}
	l.active, created.isDirect, created.omitsTable = created, l.isDirect && setDirect(created.file, true) == nil, l.isTransient
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments[created.number] = created.segment
	return nil
}

func (l *partLog) sealIfDue() error {
	if l.active == nil || l.active.writtenSize < maxSegmentBytes && time.Since(l.active.createdAt) < cmp.Or(l.segmentDuration, l.store.options.SegmentDuration) {
		return nil
	}
	return l.seal()
}

func (l *partLog) seal() error {
	sealed := l.active
	if l.active = nil; sealed == nil {
		return nil
	}
	l.store.usedBytes.Add(min(sealed.writtenSize-sealed.size, 0))
	return sealed.seal()
}

func (l *partLog) close() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stored := range l.segments {
		stored.closeReader()
	}
	spares := l.spares
	l.spares = nil
	return errors.Join(l.seal(), l.removeSegments(spares))
}

// expire deletes the sealed segments that hold nothing from cutoff on.
func (l *partLog) expire(cutoff int64) error {
	var err error
	var expired []*segment
	// A writer that waits for space holds fileMutex, and needs the deletions to go on.
	if l.fileMutex.TryLock() {
		err = l.sealIfDue()
		l.fileMutex.Unlock()
	}
	l.mutex.Lock()
	for number, candidate := range l.segments {
		if !candidate.isActive.Load() && candidate.newestTime < cutoff {
			expired = append(expired, candidate)
			delete(l.segments, number)
		}
	}
	if len(expired) > 0 {
		maps.DeleteFunc(l.blocks, func(_ media.PartKey, block *locationBlock) bool { return block.newestTime < cutoff })
	}
	if l.isTransient {
		expired = l.keepSpares(expired)
	}
	l.mutex.Unlock()
	return errors.Join(err, l.removeSegments(expired))
}

func (l *partLog) removeSegments(segments []*segment) (err error) {
	for _, candidate := range segments {
		l.store.usedBytes.Add(-candidate.size)
		err = errors.Join(err, candidate.remove())
	}
	return err
}
