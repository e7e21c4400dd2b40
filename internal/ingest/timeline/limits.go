package timeline

import (
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// maxBitrate limits the sum of a host's tracks, in bit/s of media time.
	maxBitrate = 150_000_000
	// maxBurstBytes is how far a host may exceed maxBitrate: by one second of it.
	maxBurstBytes = maxBitrate / 8
	// maxFramesPerPart is less than the ticks in minCutDuration, so that every video frame has a duration.
	maxFramesPerPart = 256
	// maxSlotBytes exceeds what a host within maxBitrate sends in a second, and fits one message of a link.
	maxSlotBytes = 24 << 20
	// maxPendingFrames limits a track's frames after the end of the timeline.
	maxPendingFrames = 1 << 15
	// maxHeldFrames limits a session's frames that are not encoded, to what the parts of one track can name.
	maxHeldFrames = maxFramesPerPart * int(resendWindow/targetPartDuration)
	maxHeldBytes  = 96 << 20
	// maxIncompleteBytes limits the data of a session's video parts that wait for further frames.
	maxIncompleteBytes = maxHeldBytes / 3
)

// checkOrder checks what a host of protocol version 2 promises about a track's next live frame.
func (i *input) checkOrder(header publish.Frame) error {
	switch {
	case i.nextHeader == 0:
	case header.DecodeTime <= i.latest.DecodeTime:
		return fmt.Errorf("decode time %s of frame %d of track %s must exceed %s", header.DecodeTime, header.Number, header.Track, i.latest.DecodeTime)
	case header.Discontinuity < i.latest.Discontinuity:
		return fmt.Errorf("discontinuity %d of frame %d of track %s must be at least %d", header.Discontinuity, header.Number, header.Track, i.latest.Discontinuity)
	}
	return nil
}

// checkHeader takes a frame, and what has arrived of it before, or nil.
func (s *session) checkHeader(header publish.Frame, known *frame) error {
	switch {
	case header.Size == 0:
		return fmt.Errorf("frame %d of track %s is empty", header.Number, header.Track)
	case known != nil && known.Data != nil && len(known.Data) != header.Size:
		return newSizeError(header, known.Data)
	case len(s.inputs[header.Track].pending) > maxPendingFrames:
		return fmt.Errorf("track %s has more than %d frames that are not in a part", header.Track, maxPendingFrames)
	}
	return s.checkMemory(len(header.Data))
}

// checkData takes the data of a video frame, and its header, or nil.
func (s *session) checkData(track media.Track, number uint64, data []byte, header *frame) error {
	if len(data) == 0 {
		return fmt.Errorf("frame %d of track %s is empty", number, track)
	} else if header != nil && header.Size != len(data) {
		return newSizeError(header.Frame, data)
	}
	return s.checkMemory(len(data))
}

func newSizeError(header publish.Frame, data []byte) error {
	return fmt.Errorf("frame %d of track %s has %d bytes, but its header declares %d", header.Number, header.Track, len(data), header.Size)
}

func (s *session) checkMemory(addedBytes int) error {
	frameCount := 0
	for _, input := range s.inputs {
		if input != nil {
			frameCount += input.held.count
		}
	}
	if s.heldBytes+addedBytes > maxHeldBytes || frameCount > maxHeldFrames {
		return fmt.Errorf("the frames that are not in a part exceed %d bytes or %d frames", maxHeldBytes, maxHeldFrames)
	}
	return nil
}

// checkRate takes each live frame before measureFrame. A late one has the limiter of its track.
func (s *session) checkRate(added *frame, isLate bool, now time.Time) error {
	switch elapsed := now.Sub(s.startedAt); {
	case s.cutDuration > resendWindow+2*elapsed:
		return fmt.Errorf("%s of media in %s is faster than real time", s.cutDuration, elapsed)
	case isLate:
		return nil
	case s.hasFrames:
		return s.limiter.addFrame(added.Size, max(added.DecodeTime-s.lead, 0))
	}
	return s.limiter.addFrame(added.Size, 0)
}

// bitrateLimiter is a leaky bucket in media time, so a backlog may arrive at any speed.
type bitrateLimiter struct {
	excessBytes float64
	// decodeTime and arrivedAt are those of the latest frame of addLateFrame.
	decodeTime time.Duration
	arrivedAt  time.Time
}

// addLateFrame takes the late frames of one track, in any order.
func (l *bitrateLimiter) addLateFrame(added *frame) error {
	elapsed := max((added.DecodeTime - l.decodeTime).Abs(), added.arrivedAt.Sub(l.arrivedAt))
	l.decodeTime, l.arrivedAt = added.DecodeTime, added.arrivedAt
	return l.addFrame(added.Size, elapsed)
}

// addFrame takes a frame of size bytes that advances the media time by elapsed.
func (l *bitrateLimiter) addFrame(size int, elapsed time.Duration) error {
	if l.excessBytes = max(l.excessBytes-elapsed.Seconds()*maxBitrate/8, 0) + float64(size); l.excessBytes > maxBurstBytes {
		return fmt.Errorf("the bitrate of all tracks together exceeds the limit of %d Mbit/s", maxBitrate/1_000_000)
	}
	return nil
}
