// Package timing decides the times of a host's frames. It performs no I/O.
//
// An Estimator derives capture times from arrival times. A Sequencer then fixes
// each frame's decode time and discontinuity number, which no later stage changes.
package timing

import (
	"bytes"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// maxStep is the largest step of a track's timestamps against its capture times that is no discontinuity.
	maxStep = 100 * time.Millisecond
	// minFrameInterval separates frames whose timestamps do not rise. It exceeds one tick of every timescale.
	minFrameInterval = 100 * time.Microsecond
	// jumpMargin is the least gap at a timestamp jump. It leaves room for the other tracks' last frames before the jump.
	jumpMargin = 50 * time.Millisecond
	// maxJumpGap limits the gap at a jump, so that a wrong capture clock cannot overflow the decode times.
	maxJumpGap = time.Hour
	// maxInterleaveLag is how far apart two tracks without a lag are.
	maxInterleaveLag = 200 * time.Millisecond
	// maxMappingCount is the number of latest mappings that a track can join.
	maxMappingCount = 64
)

// Sequencer maps a host's timestamps, which may jump, to one media clock for the
// whole session. The zero value is ready to use. For the frames that it returns:
//
//   - Decode times rise strictly on each track. They equal the host's until its
//     first jump, and across a jump they advance by the elapsed capture time.
//   - Discontinuity numbers never fall on a track. The number rises when the
//     timestamps jump, the capture offset steps by more than publish.MaxContinuousStep,
//     the audio configuration changes, or a track is removed.
//   - Within one number, audio frames are a whole number of frame durations apart.
type Sequencer struct {
	tracks [media.TrackCount]sequencedTrack
	grid   audioGrid
	// mappings are in the order of their creation.
	mappings []*mapping
	// newest is the first mapping with the largest discontinuity number, or nil before the first frame.
	newest *mapping
	// lead is the largest decode time.
	lead time.Duration
}

// mapping converts timestamps to decode times. Tracks that share one keep the host's alignment.
type mapping struct {
	discontinuity uint32
	// shift is the decode time minus the timestamp.
	shift time.Duration
	// offset is the capture time minus the timestamp of the latest frame.
	offset time.Duration
	// startsAt is the capture time from which a track gets this discontinuity number without a jump of its own.
	startsAt time.Duration
}

type sequencedTrack struct {
	// mapping is nil until the first frame. timestamp, offset and decodeTime belong to the latest frame.
	mapping                       *mapping
	timestamp, offset, decodeTime time.Duration
	// interval is the distance of its timestamp from the one before, or 0 after a change of mapping.
	interval time.Duration
	// minDiscontinuity is the least number of the next frame.
	minDiscontinuity uint32
	// hasOutlier is true if the latest frame's capture time was ignored.
	hasOutlier bool
}

// Configure takes each configuration before the frames to which it applies. One without Data removes its track.
func (s *Sequencer) Configure(config media.TrackConfig) {
	audio := &s.tracks[media.TrackAudio]
	isNewAudio := config.Track == media.TrackAudio && !bytes.Equal(config.Data, s.grid.config)
	if isNewAudio {
		s.grid.configure(config)
	}
	switch {
	case s.newest == nil:
	case len(config.Data) == 0:
		for index := range s.tracks {
			s.tracks[index].minDiscontinuity = s.newest.discontinuity + 1
		}
	case isNewAudio && audio.mapping != nil:
		audio.minDiscontinuity = max(audio.minDiscontinuity, audio.mapping.discontinuity+1)
	case isNewAudio:
		audio.minDiscontinuity = s.newest.discontinuity + 1
	}
}

// Stamp returns frame with its final DecodeTime, CaptureOffset and Discontinuity. It takes each track's frames in
// decode order. isSurplus is true for an audio frame that has no position, because the audio device's clock is fast.
func (s *Sequencer) Stamp(frame publish.Frame) (stamped publish.Frame, isSurplus bool) {
	track := &s.tracks[frame.Track]
	timestamp := frame.DecodeTime.Truncate(time.Microsecond)
	offset := track.filterOffset(timestamp, frame.CaptureOffset.Truncate(time.Microsecond))
	if s.newest == nil {
		s.lead = timestamp
		s.addMapping(mapping{offset: offset, startsAt: timestamp + offset})
	}
	if frame.Keyframe && frame.Track.IsVideo() && s.precedesNewAudio(track, timestamp) {
		track.minDiscontinuity = s.tracks[media.TrackAudio].minDiscontinuity
	}
	selected := s.selectMapping(track, timestamp, offset)
	decodeTime := timestamp + selected.shift
	if track.mapping != nil {
		decodeTime = max(decodeTime, track.decodeTime+minFrameInterval)
	}
	if frame.Track == media.TrackAudio && s.grid.sampleRate > 0 {
		if track.mapping == nil || selected.discontinuity != track.mapping.discontinuity {
			s.grid.restart(decodeTime)
		}
		decodeTime, isSurplus = s.grid.placeFrame(timestamp + selected.shift)
	}
	if track.interval = 0; selected == track.mapping {
		track.interval = timestamp - track.timestamp
	}
	if track.mapping, track.timestamp, track.offset = selected, timestamp, offset; !isSurplus {
		track.decodeTime, s.lead = decodeTime, max(s.lead, decodeTime)
	}
	if (offset - selected.offset).Abs() <= publish.MaxContinuousStep {
		selected.offset = offset
	}

	frame.DecodeTime, frame.CaptureOffset, frame.Discontinuity = decodeTime, selected.offset-selected.shift, selected.discontinuity
	return frame, isSurplus
}

// filterOffset ignores a capture time that has stepped back, until the track's next frame confirms the step.
func (t *sequencedTrack) filterOffset(timestamp, offset time.Duration) time.Duration {
	hasStepped := t.mapping != nil && t.offset-offset > publish.MaxContinuousStep && (timestamp-t.timestamp).Abs() < publish.MaxContinuousStep/2
	if t.hasOutlier = hasStepped && !t.hasOutlier; t.hasOutlier {
		return t.offset
	}
	return offset
}

// precedesNewAudio reports whether a keyframe of video starts a new audio format, as when an encoder restarts.
func (s *Sequencer) precedesNewAudio(video *sequencedTrack, timestamp time.Duration) bool {
	audio := &s.tracks[media.TrackAudio]
	if video.mapping == nil || audio.minDiscontinuity <= video.mapping.discontinuity {
		return false
	}
	return audio.mapping == nil || (timestamp+video.mapping.shift-audio.decodeTime).Abs() < maxInterleaveLag
}

// isContinuous reports whether a frame follows the track's previous one without a jump.
func (t *sequencedTrack) isContinuous(timestamp, offset time.Duration) bool {
	hasSteppedBack := timestamp < t.timestamp-maxStep || timestamp < t.timestamp && offset > t.offset+maxStep
	// In a burst the capture times do not advance, so a gap there is no jump.
	advance, fall := timestamp-t.timestamp, t.offset-offset
	hasSteppedAhead := t.interval > 0 && min(advance-t.interval, fall) > maxStep && advance-fall >= t.interval/2
	return t.mapping == nil || !hasSteppedBack && !hasSteppedAhead && min((offset-t.offset).Abs(), (offset-t.mapping.offset).Abs()) <= publish.MaxContinuousStep
}

// selectMapping returns the mapping of the track's next frame.
func (s *Sequencer) selectMapping(track *sequencedTrack, timestamp, offset time.Duration) *mapping {
	// due is the first mapping of the latest discontinuity that the frame has reached.
	due := track.mapping
	for _, candidate := range s.mappings {
		if due == nil || candidate.discontinuity > due.discontinuity && candidate.startsAt <= timestamp+offset {
			due = candidate
		}
	}
	isContinuous := track.isContinuous(timestamp, offset)
	if isContinuous && due == track.mapping && due.discontinuity >= track.minDiscontinuity {
		return due
	}
	if joined := s.findSharedMapping(track, timestamp, offset, max(due.discontinuity, track.minDiscontinuity)); joined != nil {
		return joined
	}
	if isContinuous && due.discontinuity >= track.minDiscontinuity && (offset-due.offset).Abs() > publish.MaxContinuousStep {
		// The track has a clock of its own, so only its capture times can align it.
		shift := offset - due.offset + due.shift
		if track.mapping != nil {
			shift = max(shift, track.decodeTime+minFrameInterval-timestamp)
		}
		return s.addMapping(mapping{discontinuity: due.discontinuity, shift: shift, offset: offset, startsAt: due.startsAt})
	}
	return s.startDiscontinuity(track, timestamp, offset)
}

// findSharedMapping returns the mapping of another track that has made the same jump, or nil.
func (s *Sequencer) findSharedMapping(track *sequencedTrack, timestamp, offset time.Duration, minDiscontinuity uint32) (shared *mapping) {
	maxDistance := publish.MaxContinuousStep
	if track.mapping == nil {
		// A host that dates its frames when it writes them includes the track's lag.
		maxDistance += MaxTrackLag
	}
	for _, candidate := range s.mappings {
		isRising := track.mapping == nil || candidate != track.mapping && timestamp+candidate.shift >= track.decodeTime-maxStep
		if distance := (offset - candidate.offset).Abs(); candidate.discontinuity >= minDiscontinuity && isRising && distance <= maxDistance {
			shared, maxDistance = candidate, distance-1
		}
	}
	return shared
}

// startDiscontinuity returns a mapping with a new number, for the first frame of a track after a jump or a change of format.
func (s *Sequencer) startDiscontinuity(track *sequencedTrack, timestamp, offset time.Duration) *mapping {
	added := mapping{discontinuity: s.newest.discontinuity + 1, offset: offset, startsAt: timestamp + offset}
	if track.mapping != nil && track.isContinuous(timestamp, offset) && (offset-s.newest.offset).Abs() <= publish.MaxContinuousStep {
		added.shift = max(track.mapping.shift, s.newest.shift)
		return s.addMapping(added)
	}
	if track.mapping == nil && (offset-s.newest.offset).Abs() <= publish.MaxContinuousStep {
		// A track that starts on the clock of the others keeps its alignment with them.
		added.shift = s.newest.shift
		return s.addMapping(added)
	}
	minShift := s.lead + jumpMargin - timestamp
	if track.mapping != nil && track.mapping.discontinuity == s.newest.discontinuity && track.decodeTime < s.lead-maxInterleaveLag {
		// The tracks that lead have passed this frame's capture time, so it cannot follow them.
		minShift = track.decodeTime + jumpMargin - timestamp
	}
	// captureShift advances the decode times by the elapsed capture time. A margin
	// beyond it is whole audio frames, or the origin would round the audio but not the video.
	captureShift := offset - s.newest.offset + s.newest.shift
	if minShift > captureShift {
		minShift = captureShift + s.grid.roundUp(minShift-captureShift)
	}
	maxShift := minShift + maxJumpGap
	if track.mapping != nil && timestamp > track.timestamp {
		minShift = min(minShift, track.mapping.shift)
	}
	added.shift = max(min(captureShift, maxShift), minShift)
	added.startsAt = max(added.startsAt, s.lead+s.newest.offset-s.newest.shift) + jumpMargin
	return s.addMapping(added)
}

func (s *Sequencer) addMapping(added mapping) *mapping {
	s.mappings = append(s.mappings[max(len(s.mappings)+1-maxMappingCount, 0):], &added)
	if s.newest == nil || added.discontinuity > s.newest.discontinuity {
		s.newest = &added
	}
	return &added
}
