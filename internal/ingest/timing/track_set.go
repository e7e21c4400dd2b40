package timing

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// track is the state of one track from its trackClock on.
type track struct {
	id    media.Track
	clock trackClock
	gap   audioGap
	late  lateQueue
	// latest is the decode time of the latest frame that has left clock, and othersLatest the largest of the other tracks then.
	latest, othersLatest time.Duration
	arrival              trackArrival
	// ready has the frames whose times are final.
	ready []Times
}

// trackSet passes frames through the stages that compare the tracks with each other.
type trackSet struct {
	all [media.TrackCount]track
	// started has the tracks that have had a frame.
	started   []*track
	alignment alignmentMonitor
	capture   captureClock
}

func (s *trackSet) addFrame(frame Times) {
	s.checkAlignment(frame.ArrivedAt)
	target := &s.all[frame.Track]
	isFirst := target.id != frame.Track
	if isFirst {
		s.startTrack(target, frame)
	}
	switch {
	case frame.Duration > 0:
		s.addAudioFrame(target, frame, isFirst)
	case isFirst:
		s.placeFrame(target, frame, target.clock.convertTimestamp(frame.DecodeTime), gapLimit{})
	default:
		limit := s.findGapLimit(target, frame)
		s.revertStep(target, frame, limit)
		placed := target.clock.placeVideo(&frame, limit)
		s.placeFrame(target, frame, placed, limit)
	}
}

// addFinalFrame is addFrame for a frame whose decode time only has to rise.
func (s *trackSet) addFinalFrame(frame Times) {
	target := &s.all[frame.Track]
	if target.id != frame.Track {
		s.startTrack(target, frame)
	} else {
		frame.DecodeTime = max(frame.DecodeTime, target.latest+time.Millisecond)
		target.clock.addInterval(frame.DecodeTime - target.latest)
	}
	target.latest = frame.DecodeTime
	s.finishFrame(target, frame)
}

// startTrack gives added the clock of another track. Behind an uplink, a difference beyond
// MaxTrackLag means that it has a clock of its own, and it is aligned by arrival.
func (s *trackSet) startTrack(added *track, frame Times) {
	if len(s.started) == 0 {
		s.capture.start(frame)
	}
	present := frame.ArrivedAt - s.capture.offset
	added.id, added.clock.origin = frame.Track, present-frame.DecodeTime
	for _, other := range s.started {
		if shared := other.clock.convertTimestamp(frame.DecodeTime); !s.capture.hasUplink || shared >= s.capture.lead-MaxTrackLag && shared <= present+MaxTrackLag {
			added.clock.origin, added.clock.shift = other.clock.origin, other.clock.shift
			break
		}
	}
	first := added.clock.convertTimestamp(frame.DecodeTime)
	added.clock.interval, added.clock.timestamp, added.clock.arrivedAt = frame.Duration, frame.DecodeTime-frame.Duration, frame.ArrivedAt
	added.clock.moveTo(first - frame.Duration)
	added.latest, added.othersLatest = first-time.Millisecond, s.capture.lead
	added.arrival = trackArrival{latest: first, delay: present - first}
	s.started = append(s.started, added)
}

// findPresentTime returns the time of a frame of source that arrives at now without queueing.
func (s *trackSet) findPresentTime(source *track, now time.Duration) time.Duration {
	return now - s.capture.offset - source.arrival.delay
}

func (s *trackSet) findOthersLatest(source *track) time.Duration {
	latest := source.othersLatest
	for _, other := range s.started {
		if other != source {
			latest = max(latest, other.latest)
		}
	}
	return latest
}

// findGapLimit compares with the other tracks too, because real time does not advance in a burst.
func (s *trackSet) findGapLimit(source *track, frame Times) gapLimit {
	limit := gapLimit{tolerance: maxIrregularGap}
	hasEvidence := len(s.started) > 1 || frame.ArrivedAt-source.clock.arrivedAt > source.clock.interval/4
	if hasEvidence && !frame.IsIrregular && (frame.Duration > 0 || source.clock.isRegular) {
		limit.tolerance = maxUnsupportedGap
	}
	limit.support = max(s.findPresentTime(source, frame.ArrivedAt)-source.clock.predictTime(), 0)
	for _, other := range s.started {
		if other != source {
			limit.support = max(limit.support, other.latest-source.othersLatest-max(source.clock.interval, other.clock.interval))
		}
	}
	if limit.support > maxArrivalJitter {
		// The track's lag may have ended in a real gap.
		limit.support += source.arrival.delay
	}
	return limit
}

// placeFrame gives frame the time placed, and passes it to the next stage.
func (s *trackSet) placeFrame(target *track, frame Times, placed time.Duration, limit gapLimit) {
	frame.IsRepaired = frame.IsRepaired || (target.clock.convertTimestamp(frame.DecodeTime)-placed).Abs() > frame.Duration/2
	step := target.clock.addFrame(frame, placed, limit)
	frame.isAhead = frame.isAhead || placed < target.latest
	frame.DecodeTime = max(placed, target.latest+time.Millisecond)
	target.latest, target.othersLatest = frame.DecodeTime, s.findOthersLatest(target)
	if s.addTimedFrame(target, frame); step != 0 {
		s.shareShift(target, step)
	}
}

// finishFrame takes a frame whose decode time is final.
func (s *trackSet) finishFrame(target *track, frame Times) {
	if !frame.isAhead && !frame.IsWithheld {
		s.capture.addFrame(target, frame, s.started)
		s.alignment.addFrame(frame)
	}
	frame.CapturedAt = s.capture.findCaptureTime(frame.DecodeTime) + frame.pacingDelay
	target.ready = append(target.ready, frame)
}

func (s *trackSet) advance(now time.Duration) {
	for _, source := range s.started {
		if deferred := source.gap.deferred; len(deferred) > 0 && now-source.gap.held[0].ArrivedAt > gapTimeout {
			s.resolveDeferredFrame(source, true)
		}
		if held := source.gap.held; len(held) > 0 && now-held[len(held)-1].ArrivedAt > gapTimeout {
			s.confirmGap(source)
		}
		if held := source.late.held; len(held) > 0 && now-held[len(held)-1].ArrivedAt > lateTimeout {
			s.releaseLateFrames(source)
		}
	}
}
