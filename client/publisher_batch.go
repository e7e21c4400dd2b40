package client

import (
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// flushDelay gathers the renditions' frames of one instant into one write.
	flushDelay = time.Millisecond
	// maxPingDeferral is the longest interval between video frames at which a ping waits for the next one.
	maxPingDeferral = 80 * time.Millisecond
)

// batcher decides when written frames are sent. An origin spends most of its
// ingest time on reads, not on bytes, and has no use for an audio frame until
// it cuts. Audio therefore goes with the next video frame's header, unless a
// cut is likely to be waiting for it. So do the periodic pings.
type batcher struct {
	isScheduled bool
	// tracks are the renditions with a frame in the scheduled flush.
	tracks media.TrackSet
	// videoWrittenAt is zero until the first video frame.
	videoWrittenAt, keyframeTime time.Duration
	// videoInterval is the time between the first video frames of the last two flushes that had any.
	videoInterval time.Duration
	// isPaced is true if their decode times were about as far apart. videoTime is the later one.
	isPaced   bool
	videoTime time.Duration
}

// addFrame reports whether frame needs a flush. audioDuration is that of one audio frame.
func (b *batcher) addFrame(frame *queuedFrame, audioDuration time.Duration) bool {
	if frame.Track.IsVideo() {
		if b.tracks == 0 {
			step := frame.DecodeTime - b.videoTime
			b.videoInterval, b.videoTime = frame.writtenAt-b.videoWrittenAt, frame.DecodeTime
			b.isPaced = (b.videoInterval - step).Abs() < step/4
		}
		if b.tracks, b.videoWrittenAt = b.tracks.With(frame.Track), frame.writtenAt; frame.Keyframe {
			b.keyframeTime = frame.DecodeTime
		}
	} else if !timing.CompletesPart(frame.DecodeTime-b.keyframeTime, audioDuration) && b.videoWrittenAt > 0 && frame.writtenAt-b.videoWrittenAt < timing.MaxAudioDeferral {
		return false
	}
	return true
}

// isInstantComplete reports whether the scheduled flush has all that its writer has for now, so that it need not wait for flushDelay.
// That is so if the writer keeps real time, and has written either none of renditions or all of them.
func (b *batcher) isInstantComplete(renditions media.TrackSet) bool {
	return b.isPaced && (b.tracks == 0 || b.tracks == renditions)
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

// requestFlush sends the written frames at once if no further one is expected, and otherwise after getFlushDelay.
func (p *Publisher) requestFlush() {
	var renditions media.TrackSet
	for track, config := range p.intake.configs {
		if Track(track).IsVideo() && config != nil && len(config.Data) > 0 {
			renditions = renditions.With(Track(track))
		}
	}
	switch delay := p.getFlushDelay(); {
	case delay == flushDelay && p.batcher.isInstantComplete(renditions):
		if p.batcher.isScheduled {
			p.flushTimer.Stop()
		}
		p.sendFrames()
	case !p.batcher.isScheduled:
		p.batcher.isScheduled = true
		p.flushTimer.Reset(delay)
	}
}

// flushFrames runs on flushTimer.
func (p *Publisher) flushFrames() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sendFrames()
}

func (p *Publisher) sendFrames() {
	if link := p.active; link != nil {
		if link.isPingDue && p.batcher.tracks != 0 {
			link.queuePings(time.Now(), p.startTime, videoPingInterval)
		}
		link.wake(publish.LaneControl)
	}
	p.batcher.isScheduled, p.batcher.tracks = false, 0
}

// deferPing reports whether the periodic ping of link can wait for the next flush with video, and leaves it to that.
func (p *Publisher) deferPing(link *nodeLink, now time.Time) bool {
	link.isPingDue = !link.isPingDue && link == p.active && link.sendInterval == 0 && p.batcher.expectsVideo(now.Sub(p.startTime))
	return link.isPingDue
}
