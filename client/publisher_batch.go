package client

import "time"

const (
	// flushDelay gathers the renditions' frames of one instant into one write.
	flushDelay = time.Millisecond
	// cutInterval is the usual distance of the origin's cuts from a keyframe and from each other.
	cutInterval = 200 * time.Millisecond
	// urgentAudioSpan is the time before a cut in which the audio frame that completes the part starts.
	urgentAudioSpan = 36 * time.Millisecond
	// maxAudioDeferral is the longest time after a video frame in which audio waits for the next one.
	maxAudioDeferral = 70 * time.Millisecond
)

// batcher decides when written frames are sent. An origin spends most of its
// ingest time on reads, not on bytes, and has no use for an audio frame until
// it cuts. Audio therefore goes with the next video frame's header, unless a
// cut is likely to be waiting for it.
type batcher struct {
	isScheduled bool
	// videoWrittenAt is zero until the first video frame.
	videoWrittenAt, keyframeTime time.Duration
}

// addFrame reports whether the caller must schedule a flush.
func (b *batcher) addFrame(frame queuedFrame) bool {
	if frame.Track.IsVideo() {
		if b.videoWrittenAt = frame.writtenAt; frame.Keyframe {
			b.keyframeTime = frame.DecodeTime
		}
	} else if sinceCut := (frame.DecodeTime - b.keyframeTime) % cutInterval; sinceCut >= 0 && sinceCut < cutInterval-urgentAudioSpan &&
		b.videoWrittenAt > 0 && frame.writtenAt-b.videoWrittenAt < maxAudioDeferral {
		return false
	}
	return b.scheduleFlush()
}

// scheduleFlush reports whether no flush was scheduled yet.
func (b *batcher) scheduleFlush() bool {
	wasScheduled := b.isScheduled
	b.isScheduled = true
	return !wasScheduled
}

// getFlushDelay returns the time for which written frames gather before they are sent.
func (p *Publisher) getFlushDelay() time.Duration {
	if p.active == nil {
		return flushDelay
	}
	return max(flushDelay, p.active.sendInterval)
}
