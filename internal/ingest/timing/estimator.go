package timing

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
	// AdvanceInterval is how often a waiting Estimator needs the time.
	AdvanceInterval = catchUpTimeout / 4
)

// Times are those of one frame. ArrivedAt and CapturedAt are on one monotonic clock.
type Times struct {
	Track                 media.Track
	DecodeTime, ArrivedAt time.Duration
	// CapturedAt is an input if HasCaptureTime is true, and otherwise a result.
	CapturedAt     time.Duration
	HasCaptureTime bool
}

// Frame is a frame in an Estimator, which does not read Payload.
type Frame[T any] struct {
	Times
	Payload T
}

// Estimator sets the times of the frames that have no capture time. A frame that is written much later than
// its decode time implies was queued, or follows a pause of the timestamps. Only the track's next frames show
// which, so it is held until then. A write offset is ArrivedAt minus the decode time. The zero value is ready to use.
type Estimator[T any] struct {
	lags   lagEstimator
	pacing pacingEstimator
	tracks [media.TrackCount]trackTiming
	queues [media.TrackCount]trackQueue[T]
}

// trackQueue has the frames that the caller has not taken. The times of the last heldCount are not final.
type trackQueue[T any] struct {
	frames    []Frame[T]
	heldCount int
}

// TakeFrame removes the earliest frame whose times are final, if it is due at now.
func (t *Estimator[T]) TakeFrame(now time.Duration) (frame Frame[T], found bool) {
	var earliest *trackQueue[T]
	for track := range t.queues {
		if queue := &t.queues[track]; len(queue.frames) > queue.heldCount && queue.frames[0].ArrivedAt <= now &&
			(earliest == nil || queue.frames[0].ArrivedAt < earliest.frames[0].ArrivedAt) {
			earliest = queue
		}
	}
	if earliest == nil {
		return frame, false
	}
	frame, earliest.frames[0] = earliest.frames[0], Frame[T]{}
	if len(earliest.frames) == 1 {
		earliest.frames = earliest.frames[:0]
	} else {
		earliest.frames = earliest.frames[1:]
	}
	return frame, true
}

// HasFrames reports whether the caller has yet to take a frame of track.
func (t *Estimator[T]) HasFrames(track media.Track) bool { return len(t.queues[track].frames) > 0 }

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

// AddFrame takes each frame in the order of arrival.
func (t *Estimator[T]) AddFrame(frame Frame[T]) {
	timing, queue := &t.tracks[frame.Track], &t.queues[frame.Track]
	t.pacing.addFrame(frame.Times)
	frame.DecodeTime += timing.shift
	offset := frame.ArrivedAt - frame.DecodeTime
	mayHold := !frame.HasCaptureTime && timing.hasFrames && frame.DecodeTime >= timing.decodeTime
	if !mayHold {
		t.releaseTrack(frame.Track)
	}
	if !timing.isInBurst {
		timing.burstStartedAt = frame.ArrivedAt
		if timing.baseOffset = offset; mayHold && offset-timing.offset > minOffsetStep {
			timing.baseOffset = timing.offset
		}
	}
	if !timing.isInBurst || offset <= timing.burstOffset-minCatchUpStep {
		timing.burstOffset, timing.caughtUpAt = offset, frame.ArrivedAt
	}
	timing.hasFrames, timing.isInBurst, timing.decodeTime, timing.offset = true, true, frame.DecodeTime, offset
	queue.frames = append(queue.frames, frame)
	queue.heldCount++
	if timing.burstCount++; offset < timing.baseOffset+minCatchUpStep {
		t.endBurst(frame.Track)
	} else if frame.ArrivedAt-timing.burstStartedAt >= maxBurstHold {
		t.dateBurstFrames(frame.Track, timing.baseOffset)
	}
}

// endBurst dates the frames after a stall as if each had been written with the offset of the last one.
func (t *Estimator[T]) endBurst(track media.Track) {
	timing := &t.tracks[track]
	timing.isInBurst = false
	t.dateBurstFrames(track, max(timing.offset, timing.baseOffset))
}

// dateBurstFrames dates the last burstCount frames of track as if each had been written with offset.
func (t *Estimator[T]) dateBurstFrames(track media.Track, offset time.Duration) {
	timing, queue := &t.tracks[track], &t.queues[track]
	for timing.burstCount > 0 {
		frame := &queue.frames[len(queue.frames)-timing.burstCount]
		timing.burstCount--
		unqueued := frame.Times
		unqueued.ArrivedAt = min(frame.ArrivedAt, frame.DecodeTime+offset)
		if lag := t.lags.measureLag(unqueued); !frame.HasCaptureTime {
			frame.CapturedAt, frame.ArrivedAt = unqueued.ArrivedAt-lag+t.pacing.delay, max(frame.ArrivedAt, unqueued.ArrivedAt+t.pacing.delay)
			if t.detectPause(queue, frame, lag) == tracklag.Hold {
				continue
			}
		}
		queue.heldCount = timing.burstCount
	}
}

// detectPause moves the held frames of a track that has resumed from its old timestamp to the time of the other tracks.
func (t *Estimator[T]) detectPause(queue *trackQueue[T], frame *Frame[T], lag time.Duration) tracklag.Decision {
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
		queue.frames[index].CapturedAt += captureShift
	}
	timing.shift, timing.decodeTime = timing.shift+shift, timing.decodeTime+shift
	timing.offset, timing.baseOffset = timing.offset-shift, timing.baseOffset-shift
	t.lags.shiftTrack(frame.Track, shift, timing.minLag-captureShift)
	return decision
}

// releaseTrack ends every wait of the frames of track.
func (t *Estimator[T]) releaseTrack(track media.Track) {
	t.endBurst(track)
	t.tracks[track].pauses.ReleaseFrames()
	t.queues[track].heldCount = 0
}

// Flush makes the times of all frames final, for a host that has stopped writing.
func (t *Estimator[T]) Flush() {
	for track := range t.tracks {
		t.releaseTrack(media.Track(track))
	}
}

// Advance ends the waits for frames that have not come by now.
func (t *Estimator[T]) Advance(now time.Duration) {
	for track := range t.tracks {
		if timing := &t.tracks[track]; now-timing.decodeTime-timing.offset > maxTrackLag {
			t.releaseTrack(media.Track(track))
		} else if now-timing.caughtUpAt >= catchUpTimeout {
			t.endBurst(media.Track(track))
		}
	}
}

// IsWaiting reports whether the caller must call Advance within AdvanceInterval.
func (t *Estimator[T]) IsWaiting() bool {
	for track := range t.tracks {
		if t.tracks[track].isInBurst || t.HasFrames(media.Track(track)) {
			return true
		}
	}
	return false
}
