package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// scrubReadBytes bounds the read that a live write can queue behind, unless one part is larger.
	scrubReadBytes = 1 << 20
	// After each read, the scrub pauses for this multiple of the read's duration. It
	// therefore uses a quarter of the time in its first pass, and 1% in later ones.
	firstScrubPauseFactor = 3
	laterScrubPauseFactor = 99
	// toleratedWriteDelay is the wait of a live write beyond which the pause grows.
	toleratedWriteDelay = 50 * time.Millisecond
	// maxScrubPause lets a pass end on a disk that is always behind.
	maxScrubPause     = time.Second
	scrubPassInterval = 30 * time.Second
)

// Scrub reads every stored part from the disk, in repeated passes until ctx ends. It calls onSuspect with each
// part that it cannot verify. Only Read decides whether that part is damaged, since it may have moved or expired.
func (s *Store) Scrub(ctx context.Context, onSuspect func(media.PartKey)) {
	pass := scrubber{store: s, onSuspect: onSuspect, pauseFactor: firstScrubPauseFactor}
	for ctx.Err() == nil {
		// The first pass must not grow with the segments of this process.
		indexNumbers, mediaNumbers := s.indexLog.listSegmentNumbers(), s.mediaLog.listSegmentNumbers()
		pass.verifySegments(ctx, s.indexLog, indexNumbers)
		pass.verifySegments(ctx, s.mediaLog, mediaNumbers)
		if ctx.Err() == nil {
			s.isScrubbed.Store(true)
		}
		pass.pauseFactor, pass.buffer = laterScrubPauseFactor, nil
		waitForDuration(ctx, scrubPassInterval)
	}
}

// IsScrubbed reports whether Scrub has verified or reported every part of the earlier processes.
func (s *Store) IsScrubbed() bool { return s.isScrubbed.Load() }

func waitForDuration(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

type scrubber struct {
	store       *Store
	onSuspect   func(media.PartKey)
	pauseFactor time.Duration
	buffer      []byte
}

type locatedPart struct {
	key media.PartKey
	location
}

func (l location) getEnd() int64 { return int64(l.offset) + int64(l.size) }

func (l *partLog) listSegmentNumbers() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Sorted(maps.Keys(l.segments))
}

// findSegment returns nil if the segment has expired.
func (l *partLog) findSegment(number uint32) (source *segment, blockKeys []media.PartKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if source = l.segments[number]; source != nil {
		blockKeys = source.blockKeys
	}
	return source, blockKeys
}

// listParts returns the parts of blockKeys that Read takes from the segment with number, by offset.
// It does not use the segment's table, which may be damaged too.
func (l *partLog) listParts(number uint32, blockKeys []media.PartKey) (parts []locatedPart) {
	for _, key := range blockKeys {
		var block locationBlock
		l.mutex.Lock()
		if current := l.blocks[key]; current != nil {
			block = *current
		}
		l.mutex.Unlock()
		for _, part := range &block.parts {
			if part.segment == number {
				parts = append(parts, locatedPart{key, part.location})
			}
			key.Index++
		}
	}
	slices.SortFunc(parts, func(a, b locatedPart) int { return cmp.Compare(a.offset, b.offset) })
	return parts
}

// verifySegments starts with the newest of numbers, since the oldest may expire first.
func (s *scrubber) verifySegments(ctx context.Context, log *partLog, numbers []uint32) {
	for _, number := range slices.Backward(numbers) {
		source, blockKeys := log.findSegment(number)
		if source == nil || ctx.Err() != nil {
			continue
		}
		for parts := log.listParts(number, blockKeys); len(parts) > 0 && ctx.Err() == nil; {
			if current, _ := log.findSegment(number); current == nil {
				break
			}
			startedAt, count := time.Now(), 1
			for count < len(parts) && parts[count].getEnd()-int64(parts[0].offset) <= scrubReadBytes {
				count++
			}
			s.verifyParts(source, parts[:count])
			parts = parts[count:]
			waitForDuration(ctx, s.getPause(time.Since(startedAt)))
		}
	}
}

func (s *scrubber) getPause(readDuration time.Duration) time.Duration {
	writeDelay := max(s.store.indexLog.getLiveDelay(), s.store.mediaLog.getLiveDelay())
	pause := s.pauseFactor * (readDuration + max(writeDelay-toleratedWriteDelay, 0))
	return min(pause, maxScrubPause)
}

func (l *partLog) getLiveDelay() time.Duration {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	return l.queue.getLiveDelay(time.Now())
}

func (s *scrubber) verifyParts(source *segment, parts []locatedPart) {
	start := int64(parts[0].offset) / directAlignment * directAlignment
	content, isEvicted := s.readUncached(source, start, parts[len(parts)-1].getEnd()), false
	for _, part := range parts {
		if end := part.getEnd() - start; end <= int64(len(content)) {
			if _, err := decodePart(content[end-int64(part.size):end], source.salt, part.key); err == nil {
				continue
			}
		}
		if file, err := source.openReader(); err == nil && !isEvicted {
			// Read must not find an intact copy in the page cache.
			isEvicted = evictCache(file) == nil
		}
		s.onSuspect(part.key)
	}
}

// readUncached returns what it can read of source from start, a multiple of directAlignment, to at least end.
func (s *scrubber) readUncached(source *segment, start, end int64) []byte {
	file, err := os.Open(source.path + segmentSuffix)
	if err != nil {
		return nil
	}
	defer file.Close()
	size := int(end-start+directAlignment-1) / directAlignment * directAlignment
	if size > cap(s.buffer) {
		s.buffer = allocateAligned(max(size, scrubReadBytes+2*directAlignment))
	}
	_ = setDirect(file, true) // Without direct I/O, the read uses the page cache.
	count, err := file.ReadAt(s.buffer[:size], start)
	if errors.Is(err, unix.EINVAL) && setDirect(file, false) == nil {
		// The device needs a larger alignment, or the file ends inside a block.
		remainder, _ := file.ReadAt(s.buffer[count:size], start+int64(count))
		count += remainder
	}
	return s.buffer[:count]
}
