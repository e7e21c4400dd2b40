package client

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// After a Start, the headers of a long video backlog would keep live audio waiting on a slow
// uplink. The origin already has entries for them, so they are sent one batch a round trip, and later frames overtake the rest.

const (
	// firstResendBatch keeps a few old frames in their order.
	firstResendBatch = 512
	minResendBatch   = 4 << 10
	// maxResendQueueDelay is how long one batch may delay audio.
	maxResendQueueDelay = 250 * time.Millisecond
	// maxTrackLag is the longest lag that an origin absorbs, with jitter.
	maxTrackLag = maxVideoLag + time.Second
)

// resendPacer limits the deferred headers in flight. The zero value allows a first batch.
type resendPacer struct {
	// batchSize is at least minResendBatch after the first batch. usedBytes of it are sent.
	batchSize, usedBytes int
	// sentAt is when the ping after the batch was sent, or zero.
	sentAt time.Time
}

func (r *resendPacer) isFull() bool { return r.usedBytes >= cmp.Or(r.batchSize, firstResendBatch) }

// handlePong allows the next batch if the ping followed the last one.
func (r *resendPacer) handlePong(pingedAt time.Time, queueDelay time.Duration) (canSend bool) {
	if r.sentAt.IsZero() || pingedAt.Before(r.sentAt) {
		return false
	}
	if queueDelay < maxResendQueueDelay/4 {
		r.batchSize *= 4
	} else if queueDelay > maxResendQueueDelay {
		r.batchSize /= 2
	}
	r.batchSize, r.usedBytes, r.sentAt = max(r.batchSize, minResendBatch), 0, time.Time{}
	return true
}

// canDefer reports whether frame is a video header for which the origin's generation has an entry.
func (s *controlSender) canDefer(frame *queuedFrame, frames *backlog) bool {
	audio := &frames.tracks[media.TrackAudio]
	return frame.Track.IsVideo() && audio.savedGeneration == s.generation && frame.writtenAt < audio.savedUntil-maxTrackLag
}

// mayOvertake reports whether frame may be sent before deferred headers. A break may not,
// because the origin takes the frames of other tracks that arrive after it for later ones.
func (s *controlSender) mayOvertake(frame *queuedFrame, frames *backlog) bool {
	return frame.discontinuity == frames.tracks[media.TrackAudio].savedDiscontinuity
}
