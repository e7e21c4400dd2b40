package client

import (
	"time"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// flushDelay gathers the renditions' frames of one instant into one write.
	flushDelay = time.Millisecond
	// cutInterval is the usual distance of the origin's cuts from a keyframe and from each other.
	cutInterval = 200 * time.Millisecond
	// cutTolerance covers frame rates such as 29.97, whose cuts drift from cutInterval by 1 ms a second.
	cutTolerance = 3 * time.Millisecond
	// maxAudioDeferral is the longest time after a video frame in which audio waits for the next one.
	maxAudioDeferral = 70 * time.Millisecond
	// maxPingDeferral is the longest interval between video frames at which a ping waits for the next one.
	maxPingDeferral = 80 * time.Millisecond
)

// batcher decides when written frames are sent. An origin spends most of its
// ingest time on reads, not on bytes, and has no use for an audio frame until
// it cuts. Audio therefore goes with the next video frame's header, unless a
// cut is likely to be waiting for it. So do the periodic pings.
type batcher struct {
	// hasVideo is true if the scheduled flush has a video frame.
	isScheduled, hasVideo bool
	// videoWrittenAt is zero until the first video frame.
	videoWrittenAt, keyframeTime time.Duration
	// videoInterval is the time between the first video frames of the last two flushes that had any.
	videoInterval time.Duration
}

// addFrame reports whether the caller must schedule a flush. audioDuration is that of one audio frame.
func (b *batcher) addFrame(frame *queuedFrame, audioDuration time.Duration) bool {
	if frame.Track.IsVideo() {
		if !b.hasVideo {
			b.hasVideo, b.videoInterval = true, frame.writtenAt-b.videoWrittenAt
		}
		if b.videoWrittenAt = frame.writtenAt; frame.Keyframe {
			b.keyframeTime = frame.DecodeTime
		}
	} else if !b.completesPart(frame.DecodeTime, audioDuration) && b.videoWrittenAt > 0 && frame.writtenAt-b.videoWrittenAt < maxAudioDeferral {
		return false
	}
	wasScheduled := b.isScheduled
	b.isScheduled = true
	return !wasScheduled
}

// completesPart reports whether the audio frame at decodeTime may be the last of a part. That is the frame whose end is nearest to the cut.
func (b *batcher) completesPart(decodeTime, audioDuration time.Duration) bool {
	untilCut := cutInterval - (decodeTime-b.keyframeTime)%cutInterval
	return decodeTime < b.keyframeTime || (untilCut-audioDuration).Abs() <= audioDuration/2+cutTolerance
}

// expectsVideo reports whether a video frame is likely to be written within maxPingDeferral of now.
func (b *batcher) expectsVideo(now time.Duration) bool {
	return b.videoWrittenAt > 0 && max(b.videoInterval, now-b.videoWrittenAt) < maxPingDeferral
}

// getFlushDelay returns the time for which written frames gather before they are sent.
func (p *Publisher) getFlushDelay() time.Duration {
	if p.active == nil {
		return flushDelay
	}
	return max(flushDelay, p.active.sendInterval)
}

// flushFrames runs on flushTimer.
func (p *Publisher) flushFrames() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if link := p.active; link != nil {
		if link.isPingDue && p.batcher.hasVideo {
			link.queuePings(time.Now(), p.startTime, videoPingInterval)
		}
		link.wake(publish.LaneControl)
	}
	p.batcher.isScheduled, p.batcher.hasVideo = false, false
}

// deferPing reports whether the periodic ping of link can wait for the next flush with video, and leaves it to that.
func (p *Publisher) deferPing(link *nodeLink, now time.Time) bool {
	link.isPingDue = !link.isPingDue && link == p.active && link.sendInterval == 0 && p.batcher.expectsVideo(now.Sub(p.startTime))
	return link.isPingDue
}
