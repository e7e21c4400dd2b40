package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	// audioTolerance is the largest hole in audio that is taken for rounding.
	audioTolerance = 2 * time.Millisecond
	// audioFrameSamples is the length of an AAC frame.
	audioFrameSamples = 1024
	// settleTime is how far samples trail the newest span, so that the spans of
	// the other lane have been reported.
	settleTime = time.Second
	// minRateSession is the shortest session that has a rate of rendition switches.
	minRateSession = 10 * time.Second
)

// span is a stretch in which the host's own media played. Filler has no span.
type span struct {
	interval
	// capture and lastCapture are the capture times at from and at to.
	capture, lastCapture time.Duration
	track                media.Track
	// isAfterSkip is true if playout jumped between the previous span and this one.
	isAfterSkip bool
}

func (s span) findCapture(at time.Duration) time.Duration {
	return s.capture + time.Duration(float64(at-s.from)*float64(s.lastCapture-s.capture)/float64(s.to-s.from))
}

// playout is the state of the P4 checks and the delay samples of one session.
type playout struct {
	// spans are those that later samples still need.
	spans [laneCount][]span
	// last is the newest span of each lane. Before the first one, only its end is
	// set, to the time from which the lane is expected to play.
	last       [laneCount]span
	hasStarted [laneCount]bool
	// firstFrameAt is when video started.
	firstFrameAt time.Duration
	// nextSample is the start of the first sample that has not been taken.
	nextSample   time.Duration
	switchCount  int
	maxAlignment time.Duration
	// isOld and isMisaligned make one episode count as one violation.
	isOld, isMisaligned bool
}

func (p *playout) start(joined time.Duration) {
	p.nextSample = joined + maxJoinTime
	p.last[laneAudio].to, p.last[laneVideo].to = p.nextSample, joined
}

func (s *session) getFrameInterval() time.Duration {
	return time.Duration(math.Ceil(float64(time.Second) / s.channel.Group.FrameRate))
}

func (s *session) addPlayed(event *history.Event) {
	part := s.sequence.findPart(event.Track, event.Index)
	isReceived := part != nil
	if track := &s.frames.tracks[event.Track]; track.hasChunks {
		// The index of a chunk is only a lower bound, so the timeline identifies what played.
		for position := event.MediaStart; position < event.MediaEnd; {
			run := track.findRun(event.Index, position, event.MediaEnd)
			if run == nil {
				break
			}
			s.addSpan(event, max(position, run.mediaStart), min(event.MediaEnd, run.mediaEnd), run.captureOffset)
			position, isReceived = run.mediaEnd, true
		}
	} else if part.hasFrames() {
		s.addSpan(event, max(event.MediaStart, part.mediaStart), min(event.MediaEnd, part.mediaEnd), part.captureOffset)
	}
	if !isReceived {
		s.checker.report(RuleSkip, s.locate(event, event.Time), "the viewer played part %s/%d, which it did not receive", event.Track, event.Index)
		return
	}
	s.takeSamples(event.Time - settleTime)
}

// addSpan records that the host's frames from mediaStart to mediaEnd played during event.
func (s *session) addSpan(event *history.Event, mediaStart, mediaEnd, captureOffset time.Duration) {
	p := &s.playout
	if mediaEnd-mediaStart <= timelineTolerance {
		return
	}
	rate := float64(event.End-event.Time) / float64(event.MediaEnd-event.MediaStart)
	played := span{
		interval: interval{
			event.Time + time.Duration(rate*float64(mediaStart-event.MediaStart)),
			event.End - time.Duration(rate*float64(event.MediaEnd-mediaEnd)),
		},
		capture: mediaStart + captureOffset, lastCapture: mediaEnd + captureOffset, track: event.Track,
	}
	if played.from >= played.to {
		return
	}
	lane := getLane(event.Track)
	played.isAfterSkip = p.hasStarted[lane] && s.isSkip(lane, p.last[lane], played)
	if lane == laneAudio {
		s.checkAudio(event, played)
	} else {
		s.checkVideo(event, played)
	}
	p.spans[lane], p.last[lane], p.hasStarted[lane] = append(p.spans[lane], played), played, true
}

// getHoleTolerance returns how much of a sample lane may leave unplayed.
func (s *session) getHoleTolerance(lane int) time.Duration {
	if lane == laneAudio {
		return audioTolerance
	}
	return s.getFrameInterval()
}

// isSkip reports whether playout jumps by more than a frame from previous to next.
// Media that is left out during a pause is no skip if the pause itself makes a
// sample infinite, wherever the boundary between two samples falls.
func (s *session) isSkip(lane int, previous, next span) bool {
	jump, pause := next.capture-previous.lastCapture, next.from-previous.to
	if jump > 0 && pause > 2*s.getHoleTolerance(lane) {
		jump = max(jump-pause, 0)
	}
	return jump.Abs() > s.getFrameInterval()
}

func (s *session) checkAudio(event *history.Event, played span) {
	p := &s.playout
	s.checkCount[promiseAudio]++
	s.checkSilence(event, played.from)
	if lost := played.capture - p.last[laneAudio].lastCapture; p.hasStarted[laneAudio] && lost > s.getFrameInterval() {
		s.update(played.from, func(tally *Tally) { tally.Counts[countLostAudioMilliseconds] += lost.Milliseconds() })
	}
	age := max(played.from-played.capture, played.to-played.lastCapture)
	isOld := age > maxAudioAge && !s.path.noAudio.overlaps(played.capture, played.to)
	if isOld && !p.isOld {
		s.checker.report(RuleAudioAge, s.locate(event, played.from), "audio part %d plays at age %s", event.Index, round(age))
	}
	p.isOld = isOld
}

// checkSilence checks the time from the end of the last audio until a time.
func (s *session) checkSilence(event *history.Event, until time.Duration) {
	p := &s.playout
	from := p.last[laneAudio].to
	silence := s.path.noAudio.with(s.admission.refused...).findLongestOutside(from, until)
	if silence <= audioTolerance {
		return
	}
	s.measure(from, measureAudioGap, toMilliseconds(silence))
	if silence > maxAudioGap {
		s.checker.report(RuleSilence, s.locate(event, from), "no audio played for %s, of which %s had a path (audio had started: %t)",
			round(until-from), round(silence), p.hasStarted[laneAudio])
	}
}

func (s *session) checkVideo(event *history.Event, played span) {
	p := &s.playout
	if !p.hasStarted[laneVideo] {
		if played.from < s.joined+maxJoinTime {
			p.nextSample = played.from
		}
		p.firstFrameAt = played.from
		s.measureFirstFrame(played.from, toMilliseconds(played.from-s.joined))
	} else if played.track != p.last[laneVideo].track {
		p.switchCount++
	}
	s.checkVideoReturn(event, played.from)
	// An audio part ends up to one audio frame after the cut. Where a publisher is
	// replaced, that frame of the old one plays beside the new one's video.
	var minOverlap time.Duration
	if s.hasHostEvent(scenario.HostDuplicate, played.capture) {
		minOverlap = audioFrameSamples * time.Second / time.Duration(s.channel.Group.AudioSampleRate)
	}
	index := slices.IndexFunc(p.spans[laneAudio], func(audio span) bool { return min(audio.to, played.to)-max(audio.from, played.from) > minOverlap })
	if index < 0 {
		return
	}
	at := max(played.from, p.spans[laneAudio][index].from)
	offset := played.findCapture(at) - p.spans[laneAudio][index].findCapture(at)
	p.maxAlignment = max(p.maxAlignment, offset.Abs())
	isMisaligned := offset.Abs() > s.getFrameInterval()
	if isMisaligned && !p.isMisaligned {
		s.checker.report(RuleAlignment, s.locate(event, at), "part %s/%d plays video that was captured %s after the audio beside it",
			event.Track, event.Index, round(offset))
	}
	p.isMisaligned = isMisaligned
}

func (s *session) measureFirstFrame(until time.Duration, milliseconds int64) {
	if !s.path.noVideo.overlaps(s.joined-pathGrace, until) {
		s.measure(s.joined, measureFirstFrame, milliseconds)
	}
}

// checkVideoReturn checks the time from the end of the last video until a time.
func (s *session) checkVideoReturn(event *history.Event, until time.Duration) {
	p := &s.playout
	from := p.last[laneVideo].to
	absence := s.path.noVideo.with(s.admission.refused...).findLongestOutside(from, until)
	if p.hasStarted[laneVideo] && absence > s.getFrameInterval() {
		s.measure(until, measureVideoReturn, toMilliseconds(absence))
	}
	if absence > s.channel.Group.KeyframeInterval+maxVideoReturn {
		s.checker.report(RuleVideoReturn, s.locate(event, from), "no video played for %s, of which %s had a path (video had started: %t)",
			round(until-from), round(absence), p.hasStarted[laneVideo])
	}
}

func (s *session) finishPlayout(event *history.Event) {
	p, length := &s.playout, event.Time-s.joined
	s.takeSamples(event.Time)
	s.checkSilence(event, event.Time)
	s.checkVideoReturn(event, event.Time)
	if !p.hasStarted[laneVideo] && length > maxJoinTime {
		s.measureFirstFrame(event.Time, Infinite)
	}
	s.update(event.Time-1, func(tally *Tally) {
		if p.hasStarted[laneVideo] {
			tally.Histograms[measureAlignment].Add(toMilliseconds(p.maxAlignment))
		}
		if length >= minRateSession {
			tally.Histograms[measureSwitchRate].Add(int64(math.Ceil(float64(p.switchCount) / length.Minutes())))
		}
	})
}

// coverage is what one lane played during a sample.
type coverage struct {
	played, maxDelay time.Duration
	hasSkip          bool
	// kilobits sums the nominal bitrate of the played video over time.
	kilobits float64
}

// cover returns what lane played during sample, and drops the spans that end in it.
func (s *session) cover(lane int, sample interval) (covered coverage) {
	spans := &s.playout.spans[lane]
	for _, played := range *spans {
		from, to := max(played.from, sample.from), min(played.to, sample.to)
		if from >= to {
			continue
		}
		covered.played += to - from
		covered.maxDelay = max(covered.maxDelay, from-played.findCapture(from), to-played.findCapture(to))
		covered.hasSkip = covered.hasSkip || played.isAfterSkip && played.from >= sample.from
		if lane == laneVideo {
			covered.kilobits += (to - from).Seconds() * s.channel.Group.GetVideoKbps(played.track)
		}
	}
	*spans = slices.DeleteFunc(*spans, func(played span) bool { return played.to <= sample.to })
	return covered
}

// isWaitingForAdmission reports whether sample follows a refusal by a full site and precedes the first frame.
func (s *session) isWaitingForAdmission(sample interval) bool {
	return s.admission.refused.overlaps(sample.from, sample.to) && (!s.playout.hasStarted[laneVideo] || sample.from < s.playout.firstFrameAt)
}

// takeSamples takes every sample that ends by until.
func (s *session) takeSamples(until time.Duration) {
	p, group := &s.playout, s.channel.Group
	for ; p.nextSample+sampleLength <= until; p.nextSample += sampleLength {
		sample := interval{p.nextSample, p.nextSample + sampleLength}
		audio, video := s.cover(laneAudio, sample), s.cover(laneVideo, sample)
		delay, defect := int64(Infinite), counterCount
		switch {
		case s.path.noVideo.overlaps(sample.from-pathGrace, sample.to):
			defect = countExcludedSamples
		case sampleLength-video.played > s.getHoleTolerance(laneVideo) && s.isWaitingForAdmission(sample):
			defect = countRefusedSamples
		case sampleLength-audio.played > s.getHoleTolerance(laneAudio):
			defect = countHoldSamples
		case sampleLength-video.played > s.getHoleTolerance(laneVideo):
			defect = countAudioOnlySamples
		case audio.hasSkip || video.hasSkip:
			defect = countSkipSamples
		default:
			delay = toMilliseconds(max(audio.maxDelay, video.maxDelay))
		}
		isHealthy := defect != countRefusedSamples && !s.path.unhealthy.overlaps(sample.from, sample.to)
		feasibleKbps := group.GetKbps(max(s.path.findBestRendition(sample.from), s.bestSelectable))
		deliveredKbps := (video.kilobits + audio.played.Seconds()*group.AudioKbps) / sampleLength.Seconds()
		addSample := func(tally *Tally) {
			tally.Counts[countSamples]++
			if defect != counterCount {
				tally.Counts[defect]++
			}
			if sampleLength-video.played > s.getHoleTolerance(laneVideo) {
				tally.Counts[countPicturelessSamples]++
			}
			if defect == countExcludedSamples {
				return
			}
			if delay > cmp.Or(group.Budget, delayBudget).Milliseconds() {
				tally.Counts[countLateSamples]++
			}
			if tally.Histograms[measureDelay].Add(delay); defect == countRefusedSamples {
				return
			}
			tally.Counts[countFeasibleKbps] += int64(math.Round(feasibleKbps))
			tally.Counts[countDeliveredKbps] += int64(math.Round(min(deliveredKbps, feasibleKbps)))
			if isHealthy {
				tally.Histograms[measureHealthyDelay].Add(delay)
			}
		}
		s.update(sample.from, addSample)
		series := s.getSeries(sample.from)
		series.Lock()
		addSample(&series.Tally)
		series.Unlock()
	}
}
