package whip

import (
	"slices"
	"time"
)

// A track that is suddenly late has one of three causes. If it has waited in a buffer, it catches up. If the path has
// become slower, the other tracks are late too. Otherwise its timestamps have paused, as a browser's audio timestamps
// do while it has no microphone. A trackClock holds the frames until their delays show the cause.

const (
	// minAudioPause exceeds the jitter between audio and video, which share one transport. Reports correct a shorter pause.
	minAudioPause = 200 * time.Millisecond
	// steadyWindow is the media time for which the delay must be steady.
	steadyWindow = 200 * time.Millisecond
	// peerTimeout is the media time for which held frames wait for a frame of another track, unless that has a lower frame rate.
	peerTimeout = 500 * time.Millisecond
	// maxHoldDuration of media, or maxHeldCount frames, end the wait on a link with more jitter. The second half then decides.
	maxHoldDuration = 2 * time.Second
	maxHeldCount    = 1024
)

func (c *trackClock) getMinPause() time.Duration {
	if c.isAudio {
		return minAudioPause
	}
	// A sender queues video behind audio.
	return maxVideoLag
}

// isSteady reports whether frames are no backlog, whose delay falls by about its media time.
func isSteady(frames []timedFrame) bool {
	minDelay, maxDelay := findDelayRange(frames)
	return maxDelay-minDelay <= (frames[len(frames)-1].mediaTime-frames[0].mediaTime)/2
}

// resolvePause reports whether the held frames can be released, and moves them if they follow a pause.
func (c *trackClock) resolvePause() bool {
	held, latest := c.frames[len(c.frames)-c.heldCount:], c.getLatestFrame()
	duration := latest.mediaTime - held[0].mediaTime
	if latest.getDelay()-c.usualDelay <= c.getMinPause() {
		return true
	}
	window, isFinal := steadyWindow, duration >= maxHoldDuration || len(held) == maxHeldCount
	if isFinal {
		window = maxHoldDuration / 2
	}
	start := slices.IndexFunc(held, func(f timedFrame) bool { return f.mediaTime > latest.mediaTime-window }) - 1
	if start < 0 || !isSteady(held[start:]) {
		return isFinal
	} else if _, isMeasured := c.measureSharedDelay(held[0].arrivedAt); !isMeasured && duration < c.findPeerTimeout() {
		return isFinal
	}
	c.skipPause(held[start:])
	return true
}

// findPeerTimeout covers the frame interval of each other track that can send a frame within maxHoldDuration.
func (c *trackClock) findPeerTimeout() time.Duration {
	timeout := peerTimeout
	for peer := range c.peerDelays {
		if peer.interval <= maxHoldDuration {
			timeout = max(timeout, peer.interval+steadyWindow)
		}
	}
	return timeout
}

// endHold decides with the frames that have arrived.
func (c *trackClock) endHold() []time.Duration {
	held := c.frames[len(c.frames)-c.heldCount:]
	if len(held) == 0 {
		return nil
	} else if isSteady(held) {
		c.skipPause(held)
	}
	return c.releaseFrames()
}

// skipPause moves the held frames by the delay that the steady ones have gained, and the other tracks have not.
func (c *trackClock) skipPause(steady []timedFrame) {
	delay, _ := findDelayRange(steady)
	pause := delay - c.usualDelay
	if shared, _ := c.measureSharedDelay(c.frames[len(c.frames)-c.heldCount].arrivedAt); shared > minAudioPause {
		pause -= shared
	}
	// A single track has no alignment to keep, and its capture times follow a pause.
	if pause > c.getMinPause() && len(c.session.tracks) > 1 {
		c.moveHeldFrames(pause)
	}
}

// measureSharedDelay returns the least delay that another track's frames from since on have gained.
func (c *trackClock) measureSharedDelay(since time.Duration) (shared time.Duration, isMeasured bool) {
	for peer, usualDelay := range c.peerDelays {
		for _, frame := range peer.frames {
			if gain := frame.getDelay() - usualDelay; frame.arrivedAt >= since && (!isMeasured || gain < shared) {
				shared, isMeasured = gain, true
			}
		}
	}
	return shared, isMeasured
}

// audioPauseDetector decides when the converter is flushed: once another track has continued without the audio. A flush
// encodes silence, so it would damage audio that a stall of the path has only delayed. Such a stall stops every track.
type audioPauseDetector struct {
	clock *trackClock
	// tickCount counts the ticks at which another track was ahead. The caller resets it at each audio packet.
	tickCount int
}

// addTick returns true once in each pause. With steady video, that is after audioIdleTickCount ticks.
// The ticks after minAudioPause also cover a stall whose video backlog is read first.
func (d *audioPauseDetector) addTick() bool {
	if !d.clock.hasNewerPeerFrame(minAudioPause) {
		return false
	}
	d.tickCount++
	return d.tickCount == audioIdleTickCount-int(minAudioPause/tickInterval)
}

// hasNewerPeerFrame reports whether another track has a frame that arrived over margin after this one's latest.
func (c *trackClock) hasNewerPeerFrame(margin time.Duration) bool {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	return len(c.frames) > 0 && slices.ContainsFunc(c.session.tracks, func(peer *trackClock) bool {
		return len(peer.frames) > 0 && peer.getLatestFrame().arrivedAt > c.getLatestFrame().arrivedAt+margin
	})
}
