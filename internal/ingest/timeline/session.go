package timeline

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// maxClockStep is the change between a host's media clock and its capture
	// clock that counts as a discontinuity in its timestamps.
	maxClockStep = 1500 * time.Millisecond
	// MaxContinuousStep is the largest change of a host's capture offset that is no discontinuity.
	MaxContinuousStep = maxClockStep
	// maxBackwardStep is the decrease in a track's decode time that counts as a discontinuity.
	maxBackwardStep = 100 * time.Millisecond
	// maxCaptureOverlap is how far capture times may move back at a discontinuity.
	maxCaptureOverlap = time.Second

	// maxPendingFrames limits a track's frames that are in no entry, and those without a header.
	maxPendingFrames = 1 << 15
	// maxHeldFrames limits a session's video frames that are in no part, to what the slots of one track can hold.
	maxHeldFrames = maxVideoFramesPerSlot * int(slotLifetime/targetPartDuration)
	maxHeldBytes  = 96 << 20
)

// session is one host's continuous sequence of frames, across connections and origins.
type session struct {
	id     uint64
	inputs [media.TrackCount]*input
	// isAnchored is true if offset maps decode times to timeline positions.
	isAnchored bool
	offset     time.Duration
	// adoptsSlots is true until the session's first mapping, unless its first frame is recent.
	adoptsSlots, hasReceivedFrame bool
	// isReplaced suppresses acknowledgements, which would reach the next session's host.
	isReplaced bool
	// isDiscontinuous is true from anchoring until the next entry.
	isDiscontinuous bool
	// audioFormat is the format of the audio since anchoring.
	audioFormat *format
	// lead is the largest decode time, and captureOffset belongs to the latest
	// frame. Both are valid if hasFrames is true.
	hasFrames           bool
	lead, captureOffset time.Duration
	// backlogShift is what deferDiscontinuity last added to a decode time.
	backlogShift time.Duration
	// shiftChanges wait for the next entry.
	shiftChanges         []shiftChange
	pendingDiscontinuity pendingDiscontinuity
	// mappingEnd is the host's latest capture time before the latest discontinuity, or zero.
	mappingEnd time.Time
	// overlapsTimeline is true while the entries since that discontinuity have later capture times than the host's.
	overlapsTimeline bool
	// isOffsetRecovered is true while captureOffset comes from an entry, and not from a frame.
	isOffsetRecovered bool
	// hasOutlier is true if the latest frame's capture offset was ignored.
	hasOutlier bool
	// minDelay is the shortest time from the capture of the lead to its arrival.
	minDelay time.Duration
	// burstAt is when captureOffset last fell by minBurstStep.
	burstAt time.Time
	// startedAt and cutDuration bound how fast the session may advance the timeline.
	startedAt   time.Time
	cutDuration time.Duration
	heldBytes   int
	limiter     bitrateLimiter
	// unsavedSlots wait for a save notice. savedSlots are kept to repeat their acknowledgements.
	unsavedSlots []*slot
	savedSlots   []*slot
}

// frame is a host's frame from its arrival until it is encoded into a part.
type frame struct {
	publish.Frame
	// format is nil while only the data of a video frame has arrived.
	format    *format
	arrivedAt time.Time
	// digest is of the header as the host sent it.
	digest uint64
	// slot is nil until the frame is in an entry.
	slot *slot
	// audioTicks is an audio frame's position. isSkipped marks one that has none.
	audioTicks int64
	isSkipped  bool
	// followsAcknowledgedFrame is true if an earlier origin of this generation has acknowledged the previous frame.
	followsAcknowledgedFrame bool
	// hasOtherFormat marks late audio whose format is not that of its slot's entry.
	hasOtherFormat bool
	// shift has been added to the host's decode time, to continue a mapping after a jump.
	shift time.Duration
	// recordedShift is nil unless an earlier origin has stated a shift for the frame.
	recordedShift *shiftChange
}

// input is the state of one track of a session.
type input struct {
	// configHash is of the last configuration as the host sent it.
	configHash uint64

	track media.Track
	// format applies to the next frame. It is nil until the host sends a configuration.
	format *format
	// isRemoved is true if the host has no further frames for the track, which ends at the next discontinuity.
	isRemoved bool
	// isNew is true from the track's addition to a running timeline until its first frame is taken.
	isNew bool
	// lacksReference is true if the latest picture is in no part.
	lacksReference bool
	// nextHeader is the number after the last header received, and
	// nextUnassigned the number after the last frame that has a slot.
	nextHeader, nextUnassigned uint64
	// pending is the frames after the end of the timeline.
	pending []*frame
	// slots is the slots that still lack frames or data, in index order.
	slots []*slot
	// latest is the track's last frame of the current mapping, or nil.
	latest *frame
	// brokenAt is the capture time of the latest discontinuity until the track has passed it, and then zero.
	brokenAt time.Time
	// held has the video frames that are not yet encoded, by number.
	held map[uint64]*frame
	// headerless has the numbers of the held frames whose header has not arrived.
	headerless map[uint64]struct{}
	// nextData is the number after the newest frame whose data has arrived.
	nextData  uint64
	starvedAt time.Time
	prefix    videoEncoder
	aligner   audioAligner
	refill    refillState
	// lastChange is the latest one. shiftEndIndex is the index after the entry that last changed the shift.
	lastChange    shiftChange
	shiftEndIndex uint64
	// lastSlot is that of the latest frame that recordShift took, or nil.
	lastSlot *slot
	// recoveredShifts are the changes of earlier origins that the resent frames have not passed.
	recoveredShifts []shiftChange

	// lastDecodeTime is valid if hasFrames is true.
	hasFrames      bool
	lastDecodeTime time.Duration
	// frameInterval is the mean of the last regularCount intervals, which were about equal.
	frameInterval time.Duration
	regularCount  int
	// deltaFrameSize is a moving average of the sizes of frames other than keyframes.
	deltaFrameSize                   int
	lag                              lagMeter
	repeater                         repeater
	lastKeyframeAt, keyframeInterval time.Duration
	// recentBits and recentSeconds are decaying sums over the track's parts.
	recentBits, recentSeconds float64
}

// listInputs iterates over the tracks that have a configuration, in ascending order.
func (s *session) listInputs() iter.Seq[*input] {
	return func(yield func(*input) bool) {
		for _, input := range s.inputs {
			if input != nil && input.format != nil && !yield(input) {
				return
			}
		}
	}
}

func (s *session) getInput(track media.Track) *input {
	if s.inputs[track] == nil {
		s.inputs[track] = &input{track: track, held: map[uint64]*frame{}, headerless: map[uint64]struct{}{}}
	}
	return s.inputs[track]
}

func (s *session) hasPendingFrames() bool {
	return slices.ContainsFunc(s.inputs[:], func(input *input) bool { return input != nil && len(input.pending) > 0 })
}

func (s *session) countHeldFrames() (count int) {
	for input := range s.listInputs() {
		count += len(input.held)
	}
	return count
}

// dropIncompleteFrames removes the pending video that a replaced host will never complete.
func (s *session) dropIncompleteFrames() {
	for input := range s.listInputs() {
		if index := slices.IndexFunc(input.pending, func(frame *frame) bool { return frame.Data == nil }); index >= 0 {
			input.pending = input.pending[:index]
		}
	}
}

// Configure declares a track of the current session or changes its configuration. One without Data removes the track.
func (c *Cutter) Configure(config media.TrackConfig) error {
	input := c.session.getInput(config.Track)
	if input.isRemoved = len(config.Data) == 0; input.isRemoved {
		if c.closeStartedSlot(input); len(input.pending) == 0 && (!c.session.isAnchored || c.layout[config.Track] == nil && !c.session.isDiscontinuous) {
			input.format = nil
		}
		return nil
	}
	build := newFormat
	if saved := c.layout[config.Track]; saved != nil && bytes.Equal(saved.config.Data, config.Data) {
		build = parseFormat
	}
	format, err := build(config)
	if err == nil {
		input.isNew = input.isNew || input.format == nil && c.session.isAnchored && !c.session.isDiscontinuous && c.layout[config.Track] == nil
		input.format, input.configHash = format, media.HashPayload(config.Data)
	}
	return err
}

// AddFrame takes an audio frame or a video frame's header of the current
// session, and writes the entries that it completes. It ignores duplicates.
func (c *Cutter) AddFrame(header publish.Frame, now time.Time) error {
	c.observeTime(now)
	session := c.session
	input := session.getInput(header.Track)
	switch {
	case header.Number < input.nextHeader:
		return nil
	case input.format == nil || input.isRemoved:
		return fmt.Errorf("frame %d of track %s precedes the track's configuration", header.Number, header.Track)
	case header.Size == 0:
		return fmt.Errorf("frame %d of track %s is empty", header.Number, header.Track)
	case input.held[header.Number] != nil && len(input.held[header.Number].Data) != header.Size:
		return newSizeError(header, input.held[header.Number].Data)
	case len(input.pending) > maxPendingFrames:
		return fmt.Errorf("track %s has more than %d frames that are not in a part", header.Track, maxPendingFrames)
	case session.countHeldFrames() > maxHeldFrames:
		return fmt.Errorf("more than %d video frames wait for their data", maxHeldFrames)
	}
	// A capture time in the future is an error of the host's clock estimate.
	header.CaptureOffset = min(header.CaptureOffset, now.Sub(time.UnixMicro(int64(session.id)))-header.DecodeTime)
	followsGap := header.Number > input.nextHeader
	added := session.registerFrame(input, header, now)
	added.followsAcknowledgedFrame = followsGap && !session.findCaptureTime(added).Before(c.resumedAt)
	c.heardAt, added.recordedShift = now, input.findRecordedShift(added)
	if added.Number < input.nextUnassigned {
		c.refillSlot(input, added)
		return nil
	}
	return c.receiveFrame(input, added, now)
}

// placeFrame puts added into a slot or after the end of the timeline, or discards it.
func (c *Cutter) placeFrame(input *input, added *frame, isDiscontinuity bool, now time.Time) error {
	session := c.session
	if session.cutDuration > slotLifetime+2*now.Sub(session.startedAt) {
		return fmt.Errorf("%s of media in %s is faster than real time", session.cutDuration, now.Sub(session.startedAt))
	}
	if isDiscontinuity {
		c.endMapping(input, added, now)
	}
	if session.hasFrames && session.lead-added.DecodeTime > slotLifetime {
		// As a session's earliest frame, it would need entries for all the time up to the other tracks.
		c.discardNewFrame(input, added)
		return nil
	}
	if c.precedesNewTrack(input, added) {
		c.discardNewFrame(input, added)
		return nil
	}
	if !session.isAnchored && len(input.pending) == 0 && c.precedesTimeline(added, now) {
		if !session.followsMapping(added) && (!session.adoptsSlots || !input.hasAdoptedFrames()) {
			c.pauseHolds(now)
			c.discardNewFrame(input, added)
			return nil
		}
		session.overlapsTimeline = true
	}
	if err := session.limiter.addFrame(added.Size, session.findAdvance(added)); err != nil {
		return err
	}
	if session.hasOtherAudioFormat(added) && !c.addOtherFormatFrame(input, added) {
		c.discardNewFrame(input, added)
		return nil
	}
	if session.hasFrames && session.captureOffset-added.CaptureOffset > minBurstStep {
		session.burstAt = now
	}
	session.measureFrame(input, added)
	if !session.isAnchored {
		if input.pending = append(input.pending, added); c.canAnchor() {
			c.anchorSession()
		}
	} else if !added.hasOtherFormat {
		c.assignFrame(input, added)
	}
	switch {
	case !session.isAnchored || c.isInFirstBurst(now):
		c.pauseHolds(now)
	case session.lead+session.offset > c.findHead()-maxLiveLateness:
		c.progressAt, c.progressPosition = now, session.lead+session.offset+c.measureBacklog(now.Sub(session.findLeadCaptureTime()))
		for next, isReady := c.planCut(false, 0); isReady; next, isReady = c.planCut(false, 0) {
			c.writeEntry(next, now)
		}
		c.extendPrefix(input)
	}
	return nil
}

// AddVideoData takes the data of a video frame of the current session, before
// or after its header. It takes ownership of data, and recycles it.
func (c *Cutter) AddVideoData(track media.Track, number uint64, data []byte) error {
	input := c.session.getInput(track)
	held := input.held[number]
	switch {
	case held == nil && number < input.nextHeader, held != nil && held.Data != nil:
		return nil
	case len(data) == 0:
		return fmt.Errorf("frame %d of track %s is empty", number, track)
	case held != nil && held.Size != len(data):
		return newSizeError(held.Frame, data)
	case c.session.heldBytes+len(data) > maxHeldBytes || len(input.headerless) > maxPendingFrames:
		return fmt.Errorf("video that is not in a part exceeds %d bytes or %d frames", maxHeldBytes, maxPendingFrames)
	case held == nil:
		held = &frame{}
		input.held[number], input.headerless[number] = held, struct{}{}
	}
	held.Data = data
	c.session.heldBytes += len(data)
	input.nextData = max(input.nextData, number+1)
	if held.slot != nil && held.slot.isComplete() {
		c.saveCompleteSlots(input)
	}
	if held.format != nil {
		c.extendPrefix(input)
	}
	return nil
}

func newSizeError(header publish.Frame, data []byte) error {
	return fmt.Errorf("frame %d of track %s has %d bytes, but its header declares %d", header.Number, header.Track, len(data), header.Size)
}

// registerFrame joins header with video data that arrived before it.
func (s *session) registerFrame(input *input, header publish.Frame, now time.Time) *frame {
	if header.Number > input.nextHeader {
		for number := range input.headerless {
			if number < header.Number {
				s.heldBytes -= len(input.held[number].Data)
				delete(input.held, number)
				delete(input.headerless, number)
			}
		}
		input.nextData = max(input.nextData, header.Number)
	}
	input.nextHeader = header.Number + 1
	added := &frame{Frame: header, format: input.format, arrivedAt: now, digest: computeFrameDigest(header, input.configHash)}
	if header.Track.IsVideo() {
		if early := input.held[header.Number]; early != nil {
			added.Data = early.Data
			delete(input.headerless, header.Number)
		}
		input.held[header.Number] = added
	}
	return added
}

func (s *session) releaseFrames(input *input, frames ...*frame) {
	for _, released := range frames {
		if input.held[released.Number] != nil {
			s.heldBytes -= len(released.Data)
			delete(input.held, released.Number)
			publish.RecycleFrameData(released.Data)
			released.Data = nil
		}
	}
}

// ignoreCaptureOutlier gives added the session's capture offset if its capture time has
// stepped back and its decode time has not moved. The next frame may confirm the step as a discontinuity.
func (s *session) ignoreCaptureOutlier(input *input, added *frame) {
	if shift, found := added.findShiftFor(s.offset); found && s.isAnchored && (shift != 0 || s.isOffsetRecovered) {
		s.overlapsTimeline = s.overlapsTimeline || shift == 0 && s.captureOffset-added.CaptureOffset > maxCaptureJitter
		s.captureOffset, s.backlogShift, s.isOffsetRecovered = added.CaptureOffset-shift, shift, false
		return
	}
	advance := added.DecodeTime - s.findNextDecodeTime(input)
	if s.isOffsetRecovered && (advance.Abs() < maxClockStep/2 || s.continuesBurst(input, added, input.findFirstOpenSlot())) {
		// The capture times of entries advance even if those of a burst do not, so the host's offset may be lower.
		s.captureOffset = min(s.captureOffset, added.CaptureOffset)
	} else if s.isOffsetRecovered && input.findFirstOpenSlot() != nil && (added.CaptureOffset-s.captureOffset).Abs() > maxClockStep &&
		s.captureOffset-(added.CaptureOffset+advance) > maxClockStep {
		// For the same reason, the capture time of a jump after a burst precedes the open slots. It continues at the first.
		s.captureOffset = added.CaptureOffset + advance
	}
	s.isOffsetRecovered = false
	hasStepped := s.hasFrames && s.captureOffset-added.CaptureOffset > maxClockStep && advance < maxClockStep/2
	if s.hasOutlier = hasStepped && !s.hasOutlier; s.hasOutlier {
		added.CaptureOffset = s.captureOffset
	}
}

// findNextDecodeTime returns about where input continues: at its first open slot, or at the lead.
func (s *session) findNextDecodeTime(input *input) time.Duration {
	if first := input.findFirstOpenSlot(); first != nil {
		return first.findDecodeTime()
	}
	return s.lead
}

// isDiscontinuity reports whether added cannot continue the session's mapping to the timeline.
func (c *Cutter) isDiscontinuity(input *input, added *frame) bool {
	session := c.session
	if session.hasOtherAudioFormat(added) || input.track == media.TrackAudio && len(input.pending) > 0 && !added.format.isSame(input.pending[0].format) {
		return true
	}
	if audio := session.inputs[media.TrackAudio]; session.isAnchored && added.Keyframe && audio != nil && audio.format != nil && !audio.format.isSame(session.audioFormat) &&
		(session.audioFormat == nil || audio.lag.latest < minReportedLag && session.lead-added.DecodeTime < minReportedLag) {
		// An encoder that restarts with another audio format may send its keyframe first. If either track lags, the audio makes the discontinuity itself.
		return true
	}
	if audio := session.inputs[media.TrackAudio]; session.isAnchored && session.audioFormat == nil && audio != nil && audio.format != nil &&
		!session.isDiscontinuous && c.last.Hold && added.DecodeTime+session.offset >= c.findHead()-timestampTolerance {
		// Only hold entries have a slot for audio that they do not declare.
		return true
	}
	if session.isAnchored && !c.IsLive() && !session.hasPendingFrames() && added.DecodeTime+session.offset > c.findHead()+maxLiveLateness {
		// A new show does not start with filler for the time since the last one.
		return true
	}
	if input.latest != nil && added.Discontinuity != input.latest.Discontinuity {
		for other := range session.listInputs() {
			if other.isRemoved {
				return true
			}
		}
	}
	return session.isTimestampDiscontinuity(input, added)
}

func (s *session) isTimestampDiscontinuity(input *input, added *frame) bool {
	if shift, found := added.findShiftFor(s.offset); found && s.isAnchored && shift != 0 {
		return added.shift != shift
	}
	if previous := input.refill.previous; previous != nil && previous.Number+1 == added.Number && s.isAnchored &&
		previous.slot != nil && previous.slot.offset == s.offset && added.DecodeTime < previous.DecodeTime-maxBackwardStep {
		return true
	}
	if s.backlogShift != 0 && added.shift == 0 && (added.CaptureOffset-s.captureOffset-s.backlogShift).Abs() < maxEdgeMismatch {
		return true // Another track has shown this jump, which may be shorter than the frame interval.
	}
	// A recovered lastDecodeTime is only the end of an entry, which late frames precede without any jump.
	mayStepBack := input.hasFrames && (input.latest != nil || added.CaptureOffset-s.captureOffset > maxBackwardStep)
	return s.hasFrames && ((added.CaptureOffset-s.captureOffset).Abs() > maxClockStep ||
		added.DecodeTime-s.lead > 2*slotLifetime ||
		mayStepBack && added.DecodeTime < input.lastDecodeTime-maxBackwardStep)
}

// precedesTimeline reports whether added was captured during entries that
// another session or mapping wrote. Those have no slot for it.
func (c *Cutter) precedesTimeline(added *frame, now time.Time) bool {
	if c.isInAbandonedEntry(added) {
		return true
	}
	if c.last == nil || c.last.CaptureTime.Sub(now) > maxCaptureOverlap/2 {
		return false // An entry from the future was written under a wrong clock.
	}
	return c.session.findCaptureTime(added).Before(c.last.CaptureTime.Add(c.last.Duration - maxCaptureOverlap - timestampTolerance))
}

func (c *Cutter) isInAbandonedEntry(added *frame) bool {
	earlier := c.abandonedSession
	return earlier != nil && earlier.id == c.session.id && added.Number < earlier.getInput(added.Track).nextUnassigned
}

// followsMapping reports whether the host captured added after the session's frames from before the latest
// discontinuity, apart from the lag of its track. Their entries can have later capture times, which advance even during a burst.
func (s *session) followsMapping(added *frame) bool {
	return !s.mappingEnd.IsZero() && s.mappingEnd.Sub(s.findCaptureTime(added)) <= MaxTrackLag
}

// findMappingEnd returns the latest capture time of the frames of the current mapping, or that of next if this origin has received none.
func (s *session) findMappingEnd(next *frame) (end time.Time) {
	for input := range s.listInputs() {
		if input.latest != nil && s.findCaptureTime(input.latest).After(end) {
			end = s.findCaptureTime(input.latest)
		}
	}
	if end.IsZero() {
		return s.findCaptureTime(next)
	}
	return end
}

func (s *session) findCaptureTime(source *frame) time.Time {
	return time.UnixMicro(int64(s.id)).Add(source.DecodeTime + source.CaptureOffset)
}

func (s *session) findLeadCaptureTime() time.Time {
	return time.UnixMicro(int64(s.id)).Add(s.lead + s.captureOffset)
}

func (s *session) resetAnchor() {
	s.isAnchored, s.hasFrames, s.backlogShift = false, false, 0
	for input := range s.listInputs() {
		if input.hasFrames, input.regularCount, input.latest = false, 0, nil; input.isRemoved {
			input.format = nil
		}
	}
}

// findAdvance returns how far added moves the session's largest decode time.
func (s *session) findAdvance(added *frame) time.Duration {
	if !s.hasFrames {
		return 0
	}
	return max(added.DecodeTime-s.lead, 0)
}

func (s *session) measureFrame(input *input, added *frame) {
	if !s.hasFrames || added.DecodeTime > s.lead {
		s.lead = added.DecodeTime
	}
	if input.format == nil {
		// The track was removed while added waited for a discontinuity. It ends at the next one.
		input.format = added.format
	}
	if input.latest == nil {
		input.lastDecodeTime = min(input.lastDecodeTime, added.DecodeTime)
	}
	s.hasFrames, s.captureOffset, input.isNew, input.latest = true, added.CaptureOffset, false, added
	if !input.hasFrames {
		input.hasFrames, input.lastDecodeTime, input.lastKeyframeAt = true, added.DecodeTime, added.DecodeTime
	}
	input.lag.addFrame(s.lead, added.DecodeTime, input.lastDecodeTime)
	input.repeater.isReordered = input.repeater.isReordered || added.CompositionOffset != 0
	if !added.Keyframe {
		input.deltaFrameSize += (added.Size - input.deltaFrameSize) / 4
	}
	interval := added.DecodeTime - input.lastDecodeTime
	if interval <= 0 {
		return
	}
	if (interval - input.frameInterval).Abs() > timestampTolerance {
		input.regularCount = 0
	}
	input.regularCount = min(input.regularCount+1, 32)
	input.frameInterval += (interval - input.frameInterval) / time.Duration(input.regularCount)
	input.lastDecodeTime = added.DecodeTime
	input.repeater.addInterval(interval)
	if sinceKeyframe := added.DecodeTime - input.lastKeyframeAt; input.track.IsVideo() && added.Keyframe {
		input.keyframeInterval, input.lastKeyframeAt = sinceKeyframe, added.DecodeTime
	} else if input.track.IsVideo() {
		input.keyframeInterval = max(input.keyframeInterval, sinceKeyframe)
	}
}

func (s *session) findFirstDecodeTime() time.Duration {
	first := s.lead
	for input := range s.listInputs() {
		if len(input.pending) > 0 {
			first = min(first, input.pending[0].DecodeTime)
		}
	}
	return first
}

// anchorSession maps the earliest pending frame to the end of the timeline,
// or up to one audio frame later, so that the audio continues sample-exactly.
func (c *Cutter) anchorSession() {
	session, head := c.session, c.findHead()
	session.isAnchored, session.isDiscontinuous, session.audioFormat = true, true, nil
	session.offset = (head - session.findFirstDecodeTime()).Round(time.Microsecond)
	audio := session.inputs[media.TrackAudio]
	if audio == nil || audio.format == nil {
		return
	}
	frames := audio.pending
	if session.audioFormat, audio.pending = audio.format, nil; len(frames) > 0 {
		session.audioFormat = frames[0].format
	}
	sampleRate := session.audioFormat.description.Timescale
	if previous := c.layout[media.TrackAudio]; previous == nil || previous.description.Timescale != sampleRate {
		c.audioStart = media.DurationToTicks(head, sampleRate)
	}
	audio.aligner = audioAligner{nextTicks: c.audioStart}
	if len(frames) > 0 {
		ticks := media.DurationToTicks(frames[0].DecodeTime+session.offset, sampleRate)
		frameCount := max(0, ticks-c.audioStart+media.AudioFrameSamples*9/10) / media.AudioFrameSamples
		position := media.TicksToDuration(c.audioStart+frameCount*media.AudioFrameSamples, sampleRate)
		session.offset = (position - frames[0].DecodeTime).Round(time.Microsecond)
	}
	for _, pending := range frames {
		c.assignFrame(audio, pending)
	}
}

func (i *input) measureBitrate() int {
	if i.recentSeconds == 0 {
		return 0
	}
	return int(i.recentBits / i.recentSeconds)
}
