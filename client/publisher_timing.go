package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/tracklag"
)

const (
	// A writer is emptying a queue while its write offset falls by minCatchUpStep in each catchUpTimeout.
	minCatchUpStep = 50 * time.Millisecond
	catchUpTimeout = 100 * time.Millisecond
	// After maxBurstHold, such frames are sent as if the writer will catch up completely.
	maxBurstHold = 200 * time.Millisecond
)

// timingEstimator sets the times of the frames that have no CaptureTime. A frame that is written much later than
// its decode time implies was queued, or follows a pause of the timestamps. Only the track's next frames show
// which, so it stays in the backlog without being sent until then. A write offset is writtenAt minus the decode time.
type timingEstimator struct {
	lags   lagEstimator
	pacing pacingEstimator
	tracks [media.TrackCount]trackTiming
}

// trackTiming describes the held frames at the end of a trackQueue.
type trackTiming struct {
	// decodeTime and offset belong to the latest frame, if hasFrames is true.
	hasFrames          bool
	decodeTime, offset time.Duration
	// A burst follows a stall, and its last burstCount frames are not dated yet. The write offset was
	// baseOffset before it, and last fell by minCatchUpStep at caughtUpAt, to burstOffset.
	isInBurst                           bool
	burstStartedAt                      time.Duration
	burstCount                          int
	baseOffset, burstOffset, caughtUpAt time.Duration
	// The other held frames wait for pauses. usualLag is the lag before them.
	pauses   tracklag.PauseDetector
	usualLag time.Duration
	// wasTimely is false for a track that has always been late, and so has had no pause.
	wasTimely bool
	// minLag is the held frames' smallest lag.
	minLag time.Duration
	// shift is added to each decode time, and is the sum of the pauses of the track's timestamps.
	shift time.Duration
}

// addFrame appends frame to frames, and reports whether its track has or had held frames.
func (t *timingEstimator) addFrame(frames *backlog, frame queuedFrame) (needsFlush bool) {
	timing, queue := &t.tracks[frame.Track], &frames.tracks[frame.Track]
	t.pacing.addFrame(frame)
	frame.DecodeTime += timing.shift
	offset, initialCount := frame.writtenAt-frame.DecodeTime, queue.heldCount
	mayHold := frame.CaptureTime.IsZero() && timing.hasFrames && frame.DecodeTime >= timing.decodeTime
	if !mayHold {
		t.releaseTrack(frames, frame.Track)
	}
	if !timing.isInBurst {
		timing.burstStartedAt = frame.writtenAt
		if timing.baseOffset = offset; mayHold && offset-timing.offset > minOffsetStep {
			timing.baseOffset = timing.offset
		}
	}
	if !timing.isInBurst || offset <= timing.burstOffset-minCatchUpStep {
		timing.burstOffset, timing.caughtUpAt = offset, frame.writtenAt
	}
	timing.hasFrames, timing.isInBurst, timing.decodeTime, timing.offset = true, true, frame.DecodeTime, offset
	frames.add(frame)
	queue.heldCount++
	if timing.burstCount++; offset < timing.baseOffset+minCatchUpStep {
		t.endBurst(frames, frame.Track)
	} else if frame.writtenAt-timing.burstStartedAt >= maxBurstHold {
		t.dateBurstFrames(frames, frame.Track, timing.baseOffset)
	}
	return queue.heldCount+initialCount > 0 || timing.isInBurst || frames.pacedUntil < frames.pacingEnd
}

// endBurst dates the frames after a stall as if each had been written with the offset of the last one.
func (t *timingEstimator) endBurst(frames *backlog, track Track) {
	timing := &t.tracks[track]
	timing.isInBurst = false
	t.dateBurstFrames(frames, track, max(timing.offset, timing.baseOffset))
}

// dateBurstFrames dates the last burstCount frames of track as if each had been written with offset.
func (t *timingEstimator) dateBurstFrames(frames *backlog, track Track, offset time.Duration) {
	timing, queue := &t.tracks[track], &frames.tracks[track]
	// The limits of the backlog may have removed held frames.
	timing.burstCount, queue.heldCount = min(timing.burstCount, len(queue.frames)), min(queue.heldCount, len(queue.frames))
	for timing.burstCount > 0 {
		frame := &queue.frames[len(queue.frames)-timing.burstCount]
		timing.burstCount--
		unqueued := *frame
		unqueued.writtenAt = min(frame.writtenAt, frame.DecodeTime+offset)
		if lag := t.lags.measureLag(unqueued); frame.CaptureTime.IsZero() {
			frame.capturedAt = unqueued.writtenAt - lag
			if frames.delayFrame(frame, unqueued.writtenAt, t.pacing.delay); t.detectPause(queue, frame, lag) == tracklag.Hold {
				continue
			}
		}
		queue.heldCount = timing.burstCount
	}
}

// detectPause moves the held frames of a track that has resumed from its old timestamp to the time of the other tracks.
func (t *timingEstimator) detectPause(queue *trackQueue, frame *queuedFrame, lag time.Duration) tracklag.Decision {
	timing := &t.tracks[frame.Track]
	timing.wasTimely = timing.wasTimely || lag <= tracklag.MaxLag
	isLate, isFirst := lag > tracklag.MaxLag && timing.wasTimely, queue.heldCount == timing.burstCount+1
	var missingShift time.Duration
	if isLate {
		missingShift = slices.MaxFunc(t.tracks[:], func(a, b trackTiming) int { return cmp.Compare(a.shift, b.shift) }).shift - timing.shift
	}
	if timing.minLag = min(timing.minLag, lag); isLate && isFirst {
		timing.minLag, timing.usualLag = lag, timing.pauses.FindUsualLag()
	}
	decision := timing.pauses.AddFrame(tracklag.Frame{
		MediaTime: frame.DecodeTime, Lag: lag, Delay: timing.offset,
		IsLate: isLate, IsVideo: frame.Track.IsVideo(), FollowsRealignedTrack: missingShift > 0,
	})
	shift := missingShift
	if decision == tracklag.Realign {
		shift = timing.minLag - timing.usualLag
	} else if decision != tracklag.Rejoin {
		return decision
	}
	// No frame is captured after it is written.
	captureShift := min(shift, timing.minLag)
	for index := len(queue.frames) - queue.heldCount; index < len(queue.frames); index++ {
		queue.frames[index].DecodeTime += shift
		queue.frames[index].capturedAt += captureShift
	}
	timing.shift, timing.decodeTime = timing.shift+shift, timing.decodeTime+shift
	timing.offset, timing.baseOffset = timing.offset-shift, timing.baseOffset-shift
	t.lags.shiftTrack(frame.Track, shift, timing.minLag-captureShift)
	return decision
}

// releaseTrack ends every wait of the frames of track.
func (t *timingEstimator) releaseTrack(frames *backlog, track Track) {
	t.endBurst(frames, track)
	t.tracks[track].pauses.ReleaseFrames()
	frames.tracks[track].heldCount = 0
}

// releaseAll is for a host that has stopped writing.
func (t *timingEstimator) releaseAll(frames *backlog) {
	for track := range t.tracks {
		t.releaseTrack(frames, Track(track))
	}
}

// releaseExpired ends the waits for frames that have not come, and reports whether any wait continues.
func (t *timingEstimator) releaseExpired(frames *backlog, now time.Duration) (hasHeldFrames bool) {
	for track := range t.tracks {
		if timing := &t.tracks[track]; now-timing.decodeTime-timing.offset > maxTrackLag {
			t.releaseTrack(frames, Track(track))
		} else if now-timing.caughtUpAt >= catchUpTimeout {
			t.endBurst(frames, Track(track))
		}
		hasHeldFrames = hasHeldFrames || frames.tracks[track].heldCount > 0 || t.tracks[track].isInBurst
	}
	frames.pacedUntil = now
	return hasHeldFrames || now < frames.pacingEnd
}
