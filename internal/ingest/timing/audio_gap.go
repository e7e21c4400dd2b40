package timing

import "time"

const (
	// minGapFrames is the error, in frames, from which audio follows a gap without waiting for a run of errors.
	minGapFrames = 2.5
	// gapTimeout limits the wait for the frame after one that seems to end a gap.
	gapTimeout = 100 * time.Millisecond
)

// audioGap holds audio that seems to follow a gap. The next frames tell a gap from one wrong timestamp, and from an
// encoder that gives all frames of a buffer one timestamp: in those cases the error falls. A buffer arrives at once.
type audioGap struct {
	// held has the frames whose errors have fallen from firstError to lastError.
	held                  []Times
	firstError, lastError time.Duration
	// isStart is true if held starts the track, so that no error is known to be 0.
	isStart bool
	// videoLead is how far the video was ahead of the last held frame when that arrived, if hasVideoLead is true.
	videoLead    time.Duration
	hasVideoLead bool
	// deferred has at most the frame after a single held one, if its error is larger. Both can be outliers.
	deferred []Times
}

// addAudioFrame times frame by the sample count, unless it follows a gap.
func (s *trackSet) addAudioFrame(audio *track, frame Times, isFirst bool) {
	clock, gap, minGap := &audio.clock, &audio.gap, time.Duration(minGapFrames*float64(frame.Duration))
	findError := func() time.Duration {
		return clock.convertTimestamp(frame.DecodeTime) - clock.predictTime() - time.Duration(len(gap.held))*clock.interval
	}
	if len(gap.deferred) > 0 {
		s.resolveDeferredFrame(audio, (findError()-clock.interval).Abs() > clock.interval/2)
	}
	if len(gap.held) == 1 && !gap.isStart && frame.Duration == clock.interval && findError() > gap.lastError+frame.Duration/2 {
		gap.deferred = append(gap.deferred, frame)
		return
	}
	switch {
	case len(gap.held) == 0:
	case findError() > gap.lastError-frame.Duration/2 || len(gap.held) == maxBurstFrames || frame.Duration != clock.interval:
		s.confirmGap(audio)
	case findError() > minGap || gap.isStart:
		gap.lastError = findError()
		gap.held = append(gap.held, frame)
		s.measureVideoLead(audio)
		return
	default:
		s.releaseGapFrames(audio)
	}
	if frame.Duration != clock.interval {
		// A new format starts a new sample count.
		next := clock.predictTime()
		if findError().Abs() <= maxUnsupportedGap {
			next += findError()
		}
		clock.interval = frame.Duration
		clock.moveTo(next - frame.Duration)
	}
	limit := s.findGapLimit(audio, frame)
	s.revertStep(audio, frame, limit)
	size := findError()
	isGap := size > minGap+max(findMedian(clock.usualErrors), 0)
	if isFirst && s.capture.hasUplink || isGap && size < 2*limit.support && limit.allowsGap(size) && !clock.scatter.explains(size) {
		*gap = audioGap{held: append(gap.held, frame), firstError: size, lastError: size, isStart: isFirst}
		return
	}
	if pause := clock.findPause(frame, limit); pause > 0 {
		clock.moveTo(clock.recent[0] + pause)
	}
	s.placeFrame(audio, frame, clock.predictTime(), limit)
}

// resolveDeferredFrame releases the held frame, after a gap if isGap, and then adds the deferred one.
func (s *trackSet) resolveDeferredFrame(audio *track, isGap bool) {
	frame := popFirst(&audio.gap.deferred)
	if isGap {
		s.confirmGap(audio)
	} else {
		s.releaseGapFrames(audio)
	}
	s.addAudioFrame(audio, frame, false)
}

// confirmGap releases the held frames after a gap. A buffer has the timestamp of its
// last frame, unless the video that arrived with it shows that it has that of its first.
func (s *trackSet) confirmGap(audio *track) {
	gap, size := &audio.gap, audio.gap.lastError
	if !gap.hasVideoLead {
		s.measureVideoLead(audio)
	}
	if gap.videoLead > (gap.firstError-gap.lastError)/2 {
		size = gap.firstError
	}
	if audio.clock.moveTo(audio.clock.recent[0] + size); gap.isStart {
		audio.latest += min(size, 0)
	}
	s.releaseGapFrames(audio)
}

// measureVideoLead has a result only for frames with one timestamp, and once a video track has started.
func (s *trackSet) measureVideoLead(audio *track) {
	gap := &audio.gap
	last := gap.held[len(gap.held)-1]
	gap.videoLead, gap.hasVideoLead = 0, false
	for _, video := range s.started {
		if video != audio && last.DecodeTime >= gap.held[0].DecodeTime {
			gap.videoLead, gap.hasVideoLead = s.findPresentTime(video, last.ArrivedAt)-audio.clock.convertTimestamp(last.DecodeTime), true
		}
	}
}

func (s *trackSet) releaseGapFrames(audio *track) {
	for _, frame := range audio.gap.held {
		s.placeFrame(audio, frame, audio.clock.predictTime(), s.findGapLimit(audio, frame))
	}
	audio.gap.held = audio.gap.held[:0]
}
