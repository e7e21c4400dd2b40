package client

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// maxBatchSize is the size at which a sender stops adding messages to one write.
	maxBatchSize = 32 << 10
	// maxLiveLag is how far a rendition may fall behind before its newest
	// keyframe is sent ahead of the older frames.
	maxLiveLag = 2 * time.Second
)

// controlSender sends audio frames and the headers of video frames, in the
// order in which they were written, except for the headers that it defers.
type controlSender struct {
	// generation is that of the origin.
	generation uint32
	// isDeferring is true while old headers are unsent.
	isDeferring bool
	pacer       resendPacer
	next        [media.TrackCount]uint64
	sentConfigs [media.TrackCount]*TrackConfig
	sentFinish  *publish.Finish
}

// appendMessages appends unsent frames to buffer.
func (s *controlSender) appendMessages(buffer []byte, frames *backlog, finish *publish.Finish) []byte {
	for len(buffer) < maxBatchSize {
		var oldest, deferred *queuedFrame
		for track := range frames.tracks {
			queue := &frames.tracks[track]
			frame, number := queue.findUnacknowledged(s.next[track])
			s.next[track] = number
			config := queue.config
			if frame != nil {
				config = frame.config
			}
			if frame != nil {
				candidate := &oldest
				if s.canDefer(frame, frames) {
					candidate = &deferred
				}
				if *candidate == nil || frame.order < (*candidate).order {
					*candidate = frame
				}
			}
			if config != s.sentConfigs[track] {
				s.sentConfigs[track] = config
				buffer = publish.Append(buffer, publish.Config(*config))
			}
		}
		if s.isDeferring = deferred != nil; s.isDeferring && !s.pacer.isFull() {
			oldest = deferred
		} else if s.isDeferring && (oldest == nil || !s.mayOvertake(oldest, frames)) {
			break
		}
		if oldest == nil {
			if finish != nil && finish != s.sentFinish && frames.heldBytes == 0 {
				s.sentFinish = finish
				buffer = publish.Append(buffer, *finish)
			}
			break
		}
		initialSize := len(buffer)
		if buffer = publish.Append(buffer, oldest.buildHeader(s.next[oldest.Track])); oldest == deferred {
			s.pacer.usedBytes += len(buffer) - initialSize
		}
		s.next[oldest.Track]++
	}
	return buffer
}

// videoSender sends the data of video frames: live frames before older ones,
// and lower renditions before higher ones.
type videoSender struct {
	// stream is unique to each Start of the publisher.
	stream uint64
	// nextLive and nextOld are cursors. Frames before nextLive that are still
	// unsent were skipped, and nextOld finds them.
	nextLive, nextOld [media.TrackCount]uint64
	// partial holds each track's frame in progress, with Data cut to what is unsent.
	partial [media.TrackCount]publish.Fragment
}

// appendMessages appends fragments until buffer has at least limit bytes or nothing is unsent.
func (s *videoSender) appendMessages(buffer []byte, frames *backlog, now time.Duration, limit int) []byte {
	for len(buffer) < limit {
		partial := s.selectFrame(frames, now)
		if partial == nil {
			break
		}
		fragment := *partial
		fragment.Data = partial.Data[:min(len(partial.Data), publish.MaxFragmentSize, max(limit, minVideoWindow/2))]
		buffer = publish.Append(buffer, fragment)
		partial.Data, partial.Offset = partial.Data[len(fragment.Data):], partial.Offset+len(fragment.Data)
	}
	return buffer
}

func (s *videoSender) selectFrame(frames *backlog, now time.Duration) *publish.Fragment {
	for _, cursors := range [...]*[media.TrackCount]uint64{&s.nextLive, &s.nextOld} {
		for track := media.Track(media.TrackCount - 1); track.IsVideo(); track-- {
			partial, queue := &s.partial[track], &frames.tracks[track]
			if len(partial.Data) > 0 {
				return partial
			}
			frame, number := s.findUnsent(queue, cursors[track])
			if cursors == &s.nextLive && frame != nil && now-frame.writtenAt > maxLiveLag && queue.lastKeyframe > number {
				frame, number = s.findUnsent(queue, queue.lastKeyframe)
			}
			if cursors[track] = number; frame != nil {
				frame.sentInStream = s.stream
				*partial = publish.Fragment{Track: track, Number: number, Size: len(frame.Data), Data: frame.Data}
				return partial
			}
		}
	}
	return nil
}

func (s *videoSender) findUnsent(queue *trackQueue, from uint64) (*queuedFrame, uint64) {
	frame, number := queue.findUnacknowledged(from)
	for frame != nil && frame.sentInStream == s.stream {
		frame, number = queue.findUnacknowledged(number + 1)
	}
	return frame, number
}
