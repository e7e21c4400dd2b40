package client

import (
	"iter"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// maxCreditRequest is the size at which a request for credit covers no further frame.
const maxCreditRequest = 2 << 20

// creditState limits the backlog to what the origin has granted.
type creditState struct {
	// isResumed is true once the origin has acknowledged what was saved before the Start.
	isResumed bool
	// creditBytes are granted and unused, and requestedBytes are not granted yet.
	creditBytes, requestedBytes int
}

func (s *sender) addCredit(credit publish.Credit) {
	s.creditBytes, s.requestedBytes = s.creditBytes+credit.Bytes, max(s.requestedBytes-credit.Bytes, 0)
	s.renditionCount = credit.RenditionCount
}

// awaitsOrigin reports whether the origin, and not the uplink, delays the unacknowledged frames: it withholds credit, or has them all.
// An origin without a session resumes a replaced host only once the show has ended.
func (s *sender) awaitsOrigin(frames *backlog) bool {
	for range s.listBacklog(frames) {
		return s.requestedBytes > 0 || s.isReplaced && !s.isResumed
	}
	return true
}

// updateCreditDelay takes the time that the backlog has waited for the origin since the last call. The delay ends with the frames that have waited.
func (b *backlog) updateCreditDelay(wait, now time.Duration) {
	var oldestAge time.Duration
	for track := range b.tracks {
		if frame, _ := b.tracks[track].findUnacknowledged(0); frame != nil {
			oldestAge = max(oldestAge, now-frame.writtenAt)
		}
	}
	b.creditDelay = min(b.creditDelay+wait, oldestAge, media.MaxBacklogDelay)
}

// listBacklog iterates over the frames that wait for credit: audio, and then the renditions from the lowest up, each oldest first.
func (s *sender) listBacklog(frames *backlog) iter.Seq2[*queuedFrame, uint64] {
	return func(yield func(*queuedFrame, uint64) bool) {
		for step := range media.MaxRenditions + 1 {
			track := TrackAudio
			if step > 0 {
				track = VideoTrack(media.MaxRenditions - step)
			}
			cursors, queue := &s.tracks[track], &frames.tracks[track]
			cursors.nextBacklog = max(cursors.nextBacklog, queue.first)
			for number := cursors.nextBacklog; number < cursors.nextData; number++ {
				if frame := &queue.frames[number-queue.first]; frame.Data != nil && frame.sentInStream != s.stream {
					if !yield(frame, number) {
						return
					}
				} else if number == cursors.nextBacklog {
					cursors.nextBacklog++
				}
			}
		}
	}
}

// selectBacklogFrame returns the next frame of the backlog if there is credit for it.
func (s *sender) selectBacklogFrame(frames *backlog) (*queuedFrame, uint64) {
	if s.creditBytes > 0 || s.isInOrder {
		for frame, number := range s.listBacklog(frames) {
			return frame, number
		}
		s.creditBytes = 0
	}
	return nil, 0
}

// appendBacklogAudio appends one audio frame of the backlog if there is credit for it.
// One follows each fragment, since live video may fill the uplink for longer than maxBacklogAge.
func (s *sender) appendBacklogAudio(buffer []byte, frames *backlog) []byte {
	if s.creditBytes > 0 && !s.isInOrder {
		for frame, number := range s.listBacklog(frames) {
			if frame.Track.IsVideo() {
				break
			}
			return s.startBacklogFrame(buffer, frame, number)
		}
	}
	return buffer
}

// startBacklogFrame appends the header of frame, or all of an audio frame.
func (s *sender) startBacklogFrame(buffer []byte, frame *queuedFrame, number uint64) []byte {
	if frame.sentInStream = s.stream; frame.Track.IsVideo() {
		s.startData(frame, number)
	}
	if s.isInOrder {
		return buffer
	}
	s.creditBytes -= publish.GetBacklogCost(len(frame.Data))
	header := frame.buildHeader(number)
	header.IsBacklog = true
	return publish.Append(s.tracks[frame.Track].appendConfig(buffer, publish.LaneVideo, frame.config), header)
}

// planCreditRequest returns the credit to ask for, or 0. A request follows when the previous one is granted and used.
func (s *sender) planCreditRequest(frames *backlog) int {
	if !s.isResumed || s.requestedBytes > 0 || s.creditBytes > 0 {
		return 0
	}
	for frame := range s.listBacklog(frames) {
		if s.requestedBytes += publish.GetBacklogCost(len(frame.Data)); s.requestedBytes >= maxCreditRequest {
			break
		}
	}
	s.creditBytes = 0
	return s.requestedBytes
}
