package store

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// channelGroupCount divides each priority by a hash of the channel, so that the
	// same channels keep a rendition on every replica.
	channelGroupCount = 4
	classCount        = int(PriorityBackground) * channelGroupCount
	// shedWindow is the time over which spare throughput is measured.
	shedWindow = time.Second
	// A class returns only if reserveShare of the throughput is still spare with it.
	reserveShare = 0.15
)

// getClass returns the class of a live part, from 0 to classCount.
func getClass(priority Priority, channel string) int {
	return int(priority)*channelGroupCount + int(xxhash.Sum64String(channel)%channelGroupCount)
}

// shedder sends whole classes of live parts to the backlog while the disk cannot keep
// up with them. A rendition that is on time now and then would make viewers switch to
// it and lose their video.
type shedder struct {
	// shedCount is the number of classes, from the last, that are shed.
	shedCount int

	// The fields below cover the time since windowStart.
	windowStart  time.Time
	offeredBytes [classCount]int
	// spareBytes is the part of writtenBytes that came from the backlog.
	writtenBytes, spareBytes int
	hasOverflowed            bool
}

// offer counts a part of class, and reports whether that class is live.
func (s *shedder) offer(class, size int) (isLive bool) {
	s.offeredBytes[class] += size
	return class < classCount-s.shedCount
}

// shed records that a part of class has waited for too long.
func (s *shedder) shed(class int) {
	s.shedCount, s.hasOverflowed = max(s.shedCount, classCount-class), true
}

// observeBatch records a batch, and restores the classes that the backlog's share of the disk has room for.
func (s *shedder) observeBatch(size, backlogSize int, isQueueEmpty bool, now time.Time) {
	s.writtenBytes, s.spareBytes = s.writtenBytes+size, s.spareBytes+backlogSize
	if isQueueEmpty {
		s.shedCount = 0
	}
	if now.Sub(s.windowStart) < shedWindow {
		return
	}
	for spare := s.spareBytes - int(reserveShare*float64(s.writtenBytes)); s.shedCount > 0 && !s.hasOverflowed; s.shedCount-- {
		if spare -= s.offeredBytes[classCount-s.shedCount]; spare < 0 {
			break
		}
	}
	*s = shedder{shedCount: s.shedCount, windowStart: now}
}
