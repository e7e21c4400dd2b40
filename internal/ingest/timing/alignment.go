package timing

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Tracks with equal shifts have the alignment of their timestamps, which is the encoder's. A
// difference is right only after a step of one track alone, so each function here looks for a reason to end it.

const (
	// minShiftMove is the least difference of two shifts that is worth a gap.
	minShiftMove = 5 * time.Millisecond
	// alignmentWindow is the period over which the lag between two tracks is measured.
	alignmentWindow = time.Second
	// minLagChange is the change of that lag that makes it the usual one.
	minLagChange = 300 * time.Millisecond
)

// moveTrack makes the further frames of moved later by distance, and the frames that it still holds.
func (s *trackSet) moveTrack(moved *track, distance time.Duration) {
	moved.clock.shift += distance
	moved.clock.moveTo(moved.clock.recent[0] + distance)
	for index := range moved.late.held {
		moved.late.held[index].DecodeTime += distance
		moved.latest = moved.late.held[index].DecodeTime
	}
	s.alignment.minDelays[moved.id] -= distance
}

// raiseShift gives all tracks with the shift from the shift to. They get a gap, because moving the other tracks back would lose frames.
func (s *trackSet) raiseShift(from, to time.Duration) {
	for _, moved := range s.started {
		if moved.clock.shift == from {
			s.moveTrack(moved, to-from)
		}
	}
}

// shareShift follows a step of source. If another track has made about the same step, both get one shift.
func (s *trackSet) shareShift(source *track, step time.Duration) {
	for _, other := range s.started {
		switch difference := (other.clock.shift - source.clock.shift).Abs(); {
		case other == source || difference > min(step.Abs()/2, maxArrivalJitter):
			continue
		case difference < minShiftMove:
			source.clock.shift = other.clock.shift
		default:
			s.raiseShift(min(source.clock.shift, other.clock.shift), max(source.clock.shift, other.clock.shift))
		}
		return
	}
}

// revertStep takes a timestamp of source that moves ahead for the end of an earlier step back, unless it is evidently a gap.
func (s *trackSet) revertStep(source *track, frame Times, limit gapLimit) {
	advance := source.clock.convertTimestamp(frame.DecodeTime) - source.clock.predictTime()
	for _, other := range s.started {
		difference := source.clock.shift - other.clock.shift
		isJitter := max(advance, difference) <= maxUnsupportedGap && advance > minShiftMove
		if difference > 0 && (isJitter || advance > maxDriftError && limit.support < advance/2) {
			source.clock.shift -= min(advance, difference)
			return
		}
	}
}

// alignmentMonitor compares the arrivals of the tracks. Lags rarely change, so if two tracks would
// have their usual lag with equal shifts, and have not with the present ones, the difference is wrong.
type alignmentMonitor struct {
	windowEnd time.Duration
	// minDelays has the smallest ArrivedAt minus DecodeTime of this window, for each track in active.
	minDelays [media.TrackCount]time.Duration
	active    media.TrackSet
	pairs     [media.TrackCount][media.TrackCount]trackPair
}

// trackPair describes how much later one track arrives than another.
type trackPair struct {
	usualLag time.Duration
	// isMeasured is false while usualLag is assumed to be 0. wasSuspect is true if the previous window showed a wrong difference.
	isMeasured, wasSuspect bool
}

func (m *alignmentMonitor) addFrame(frame Times) {
	if delay := frame.ArrivedAt - frame.DecodeTime; !m.active.Contains(frame.Track) || delay < m.minDelays[frame.Track] {
		m.minDelays[frame.Track], m.active = delay, m.active.With(frame.Track)
	}
}

// checkAlignment ends the monitor's window if it is complete at now.
func (s *trackSet) checkAlignment(now time.Duration) {
	monitor := &s.alignment
	if now < monitor.windowEnd {
		return
	}
	for first := range monitor.active.All() {
		for second := range monitor.active.Without(first).All() {
			pair, lag := &monitor.pairs[first][second], monitor.minDelays[first]-monitor.minDelays[second]
			difference := s.all[first].clock.shift - s.all[second].clock.shift
			isSuspect := (lag + difference - pair.usualLag).Abs() < difference/2
			if isSuspect && pair.wasSuspect {
				s.raiseShift(s.all[second].clock.shift, s.all[first].clock.shift)
			} else if difference == 0 && (!pair.isMeasured || (lag-pair.usualLag).Abs() > minLagChange) {
				pair.usualLag, pair.isMeasured = lag, true
			}
			pair.wasSuspect = isSuspect
		}
	}
	monitor.windowEnd, monitor.active = now+alignmentWindow, 0
}
