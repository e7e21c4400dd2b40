package timeline

import (
	"fmt"
	"time"
)

const (
	// maxBitrate limits the sum of a host's tracks, in bit/s of media time.
	maxBitrate = 150_000_000
	// maxBurstBytes is how far a host may exceed maxBitrate: by one second of it.
	maxBurstBytes = maxBitrate / 8
)

// bitrateLimiter is a leaky bucket in media time, so a backlog may arrive at any speed.
type bitrateLimiter struct {
	excessBytes float64
	// latePosition is the largest position of addLateFrame.
	latePosition time.Duration
}

// addLateFrame takes a frame of size bytes at position on the timeline, which is not in the session's current mapping.
func (l *bitrateLimiter) addLateFrame(size int, position time.Duration) error {
	elapsed := max(position-l.latePosition, 0)
	l.latePosition += elapsed
	return l.addFrame(size, elapsed)
}

// addFrame takes a frame of size bytes that advances the session's media time by elapsed.
func (l *bitrateLimiter) addFrame(size int, elapsed time.Duration) error {
	if l.excessBytes = max(l.excessBytes-elapsed.Seconds()*maxBitrate/8, 0) + float64(size); l.excessBytes > maxBurstBytes {
		return fmt.Errorf("the bitrate of all tracks together exceeds the limit of %d Mbit/s", maxBitrate/1_000_000)
	}
	return nil
}
