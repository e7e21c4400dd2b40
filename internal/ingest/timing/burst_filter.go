package timing

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// minOffsetStep is the growth of a track's write offset that is a stall or a pause, and not jitter.
	minOffsetStep = time.Second
	// A writer is emptying a queue while its write offset falls by minCatchUpStep in each catchUpTimeout.
	minCatchUpStep = 50 * time.Millisecond
	catchUpTimeout = 100 * time.Millisecond
	// After maxBurstHold, such frames are released as if the writer will catch up completely.
	maxBurstHold = 200 * time.Millisecond
)

// burstFilter removes a writer's own queueing from the arrival times. A frame that is written much later than its timestamp implies
// was queued, or follows a pause. Only the track's next frames show which. A write offset is ArrivedAt minus the timestamp.
type burstFilter struct {
	pacing pacingEstimator
	tracks [media.TrackCount]trackBurst
}

type trackBurst struct {
	// timestamp and offset belong to the latest frame, if hasFrames is true.
	hasFrames         bool
	timestamp, offset time.Duration
	// A burst follows a stall. The write offset was baseOffset before it, and last fell by minCatchUpStep at caughtUpAt, to burstOffset.
	isInBurst                                      bool
	startedAt, baseOffset, burstOffset, caughtUpAt time.Duration
	held                                           []Times
}

func (f *burstFilter) addFrame(frame Times, tracks *trackSet) {
	burst, offset := &f.tracks[frame.Track], frame.ArrivedAt-frame.DecodeTime
	f.pacing.addFrame(frame)
	isInOrder := burst.hasFrames && frame.DecodeTime >= burst.timestamp
	if !isInOrder {
		f.endBurst(burst, tracks)
	}
	if !burst.isInBurst {
		if burst.startedAt, burst.baseOffset = frame.ArrivedAt, offset; isInOrder && offset-burst.offset > minOffsetStep {
			burst.baseOffset = burst.offset
		}
	}
	if !burst.isInBurst || offset <= burst.burstOffset-minCatchUpStep {
		burst.burstOffset, burst.caughtUpAt = offset, frame.ArrivedAt
	}
	burst.hasFrames, burst.isInBurst, burst.timestamp, burst.offset = true, true, frame.DecodeTime, offset
	if burst.held = append(burst.held, frame); offset < burst.baseOffset+minCatchUpStep {
		f.endBurst(burst, tracks)
	} else if frame.ArrivedAt-burst.startedAt >= maxBurstHold {
		f.release(burst, burst.baseOffset, tracks)
	}
}

func (f *burstFilter) advance(now time.Duration, tracks *trackSet) {
	for index := range f.tracks {
		if burst := &f.tracks[index]; now-burst.caughtUpAt >= catchUpTimeout {
			f.endBurst(burst, tracks)
		}
	}
}

// endBurst releases the frames after a stall as if each had been written with the offset of the last one.
func (f *burstFilter) endBurst(burst *trackBurst, tracks *trackSet) {
	burst.isInBurst = false
	f.release(burst, max(burst.offset, burst.baseOffset), tracks)
}

// release passes the held frames on as if each had been written with offset.
func (f *burstFilter) release(burst *trackBurst, offset time.Duration, tracks *trackSet) {
	for _, frame := range burst.held {
		frame.ArrivedAt, frame.pacingDelay = min(frame.ArrivedAt, frame.DecodeTime+offset), f.pacing.delay
		frame.dueAt = max(frame.dueAt, frame.ArrivedAt+frame.pacingDelay)
		tracks.addFrame(frame)
	}
	burst.held = burst.held[:0]
}
