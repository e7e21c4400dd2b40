package timing

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// MaxTrackLag is the longest constant lag of one track behind another that an origin absorbs as delay.
	MaxTrackLag = 3 * time.Second
	// AdvanceInterval is how often a waiting Estimator needs the time.
	AdvanceInterval = catchUpTimeout / 4
)

// Times are those of one frame. ArrivedAt and CapturedAt are on one monotonic clock.
type Times struct {
	Track media.Track
	// DecodeTime is the host's timestamp on input, and the repaired time on output.
	DecodeTime time.Duration
	// Duration is that of an audio frame's samples, and 0 for video.
	Duration time.Duration
	// ArrivedAt is later on output if the frame is paced.
	ArrivedAt time.Duration
	// CapturedAt is an input if HasCaptureTime is true, and then no time of the frame changes.
	CapturedAt     time.Duration
	HasCaptureTime bool
	// IsIrregular is true if the track's intervals say nothing about DecodeTime.
	IsIrregular bool
	// IsWithheld is true if ArrivedAt says nothing about the track's delay.
	IsWithheld bool
	// IsRepaired is set if the timestamp was wrong.
	IsRepaired bool
	// isAhead is true if DecodeTime may be too late, and so is no evidence for other frames.
	isAhead bool
	// dueAt is when the caller gets the frame, and pacingDelay is added to its capture time.
	dueAt, pacingDelay time.Duration
}

// Frame is a frame in an Estimator, which does not read Payload.
type Frame[T any] struct {
	Times
	Payload T
}

// Estimator gives frames continuous, aligned decode times and capture times, from their timestamps
// and arrival times. Each track's frames pass these stages in order, and any stage may hold them:
//
//  1. A startFilter, behind an uplink, corrects first timestamps. A burstFilter, in the writer's process, removes its queueing.
//  2. A trackClock replaces wrong timestamps, and follows a step once it has lasted.
//  3. A lateQueue moves a track that has resumed from its old timestamp.
//  4. The captureClock maps decode times to capture times.
//
// The zero value is for a writer in the same process.
type Estimator[T any] struct {
	// HasUplink is true if a network lies between the encoder and the arrival times. Set it before the first frame.
	HasUplink bool
	// HasFinalDecodeTimes skips stages 1 to 3, for a source that corrects its own times. Set it before the first frame.
	HasFinalDecodeTimes bool
	start               startFilter
	bursts              burstFilter
	tracks              trackSet
	payloads            [media.TrackCount][]T
}

// AddFrame takes each frame in the order of arrival.
func (e *Estimator[T]) AddFrame(frame Frame[T]) {
	e.payloads[frame.Track] = append(e.payloads[frame.Track], frame.Payload)
	switch frame.dueAt, e.tracks.capture.hasUplink = frame.ArrivedAt, e.HasUplink; {
	case frame.HasCaptureTime:
		target := &e.tracks.all[frame.Track]
		if len(target.ready)+1 < len(e.payloads[frame.Track]) {
			e.Flush()
		}
		target.ready = append(target.ready, frame.Times)
	case e.HasFinalDecodeTimes:
		e.tracks.addFinalFrame(frame.Times)
	case e.HasUplink:
		e.start.addFrame(frame.Times, &e.tracks)
	default:
		e.bursts.addFrame(frame.Times, &e.tracks)
	}
}

// ObserveUplink takes the evidence that came with each packet, before the packet's frames.
func (e *Estimator[T]) ObserveUplink(uplink Uplink, now time.Duration) {
	e.tracks.capture.delays.addEvidence(uplink, e.tracks.capture.lead, now)
}

// TakePingRequest reports whether the caller should send a ping, unless one is unanswered. Uplink carries the result.
func (e *Estimator[T]) TakePingRequest() (needsPing bool) {
	pings := &e.tracks.capture.delays.pings
	needsPing, pings.needsPing = pings.needsPing, false
	return needsPing
}

// TakeFrame removes the earliest frame whose times are final, if it is due at now.
func (e *Estimator[T]) TakeFrame(now time.Duration) (frame Frame[T], found bool) {
	var earliest *track
	for index := range e.tracks.all {
		if candidate := &e.tracks.all[index]; len(candidate.ready) > 0 && candidate.ready[0].dueAt <= now &&
			(earliest == nil || candidate.ready[0].dueAt < earliest.ready[0].dueAt) {
			earliest = candidate
		}
	}
	if earliest == nil {
		return frame, false
	}
	frame.Times = popFirst(&earliest.ready)
	frame.ArrivedAt, frame.Payload = frame.dueAt, popFirst(&e.payloads[frame.Track])
	return frame, true
}

// popFirst keeps the capacity of a queue that becomes empty.
func popFirst[T any](queue *[]T) (first T) {
	if first, (*queue)[0] = (*queue)[0], first; len(*queue) == 1 {
		*queue = (*queue)[:0]
	} else {
		*queue = (*queue)[1:]
	}
	return first
}

// HasFrames reports whether the caller has yet to take a frame of track.
func (e *Estimator[T]) HasFrames(track media.Track) bool { return len(e.payloads[track]) > 0 }

// IsWaiting reports whether the caller must call Advance within AdvanceInterval.
func (e *Estimator[T]) IsWaiting() bool {
	for track := range e.payloads {
		if e.HasFrames(media.Track(track)) || e.bursts.tracks[track].isInBurst {
			return true
		}
	}
	return false
}

// Advance ends the waits for frames that have not come by now.
func (e *Estimator[T]) Advance(now time.Duration) {
	e.start.advance(now, &e.tracks)
	e.bursts.advance(now, &e.tracks)
	e.tracks.advance(now)
}

// Flush makes the times of all frames final, for a host that has stopped. Paced frames stay paced.
func (e *Estimator[T]) Flush() { e.Advance(1 << 62) }
