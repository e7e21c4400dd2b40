package transport

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/transport/congestion"
)

// flight tracks the bytes of a control, video or bulk connection until the peer acknowledges them.
type flight struct {
	writtenBytes, acknowledgedBytes int64
	// writes are the unacknowledged writes, oldest first.
	writes []write
	// messages are the unacknowledged messages that have an OnDrop, oldest first.
	messages []flightMessage
	// audio are the unacknowledged Audio messages that another connection may repeat, oldest first.
	audio []flightAudio
	// advancedAt is the last pong that reported any arrival, even of part of a TLS record.
	advancedAt time.Duration
	// writtenAt is the time of the last write.
	writtenAt time.Duration
	progress  congestion.Progress
}

type write struct {
	end       int64
	writtenAt time.Duration
}

type flightMessage struct {
	end    int64
	onDrop func()
}

type flightAudio struct {
	end  int64
	item item
}

func (f *flight) countUnacknowledged() int64 { return f.writtenBytes - f.acknowledgedBytes }

// skip accounts for size bytes that need no acknowledgement.
func (f *flight) skip(size int) {
	f.writtenBytes += int64(size)
	f.acknowledgedBytes += int64(size)
}

func (f *flight) addWrite(size int, now time.Duration) {
	f.writtenBytes += int64(size)
	f.writtenAt = now
	f.writes = append(f.writes, write{f.writtenBytes, now})
}

// acknowledge applies the peer's count of received bytes and returns its increase.
func (f *flight) acknowledge(receivedBytes int64, now time.Duration) int64 {
	f.advancedAt = now
	increase := min(receivedBytes, f.writtenBytes) - f.acknowledgedBytes
	if increase <= 0 {
		return 0
	}
	f.acknowledgedBytes += increase
	f.writes = slices.DeleteFunc(f.writes, func(w write) bool { return w.end <= f.acknowledgedBytes })
	f.messages = slices.DeleteFunc(f.messages, func(m flightMessage) bool { return m.end <= f.acknowledgedBytes })
	f.audio = slices.DeleteFunc(f.audio, func(a flightAudio) bool { return a.end <= f.acknowledgedBytes })
	return increase
}

// measureLag returns how long before instant the oldest unacknowledged byte was written.
func (f *flight) measureLag(instant time.Duration) time.Duration {
	if len(f.writes) == 0 {
		return 0
	}
	return max(instant-f.writes[0].writtenAt, 0)
}

// countBacklog returns the unacknowledged bytes that were written before instant.
func (f *flight) countBacklog(instant time.Duration) int64 {
	for _, past := range slices.Backward(f.writes) {
		if past.writtenAt < instant {
			return past.end - f.acknowledgedBytes
		}
	}
	return 0
}
