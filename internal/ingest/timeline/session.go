package timeline

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// mappingState says how a session's decode times relate to the timeline.
type mappingState uint8

const (
	// stateUnmapped: the session has no offset. Capture times decide which frames are late.
	stateUnmapped mappingState = iota
	// stateAnchored: the session has a new offset, and the next entry starts a discontinuity with it.
	stateAnchored
	// stateMapped: the latest entry has the session's offset.
	stateMapped
)

// session is one host's continuous sequence of frames, across connections and origins.
type session struct {
	id     uint64
	inputs [media.TrackCount]*input
	// legacyHost is nil if the host has protocol version 2.
	legacyHost *legacyHost
	// isReplaced suppresses acknowledgements, which would reach the next session's host.
	isReplaced bool
	// isRestored marks the state of Cutter.RestoreFrames and of a ReplacedHost, which is never live.
	isRestored bool
	// isAdopted marks the session of Cutter.AdoptEndedSession, until its host returns.
	isAdopted bool
	// finish is the host's Finish, until it sends another live frame.
	finish *publish.Finish
	// firstUnacknowledged is that of the latest Start.
	firstUnacknowledged [media.TrackCount]uint64

	state mappingState
	// offset maps decode times to positions on the timeline.
	offset time.Duration
	// discontinuity is the highest number that has started an entry.
	discontinuity uint32
	// recoveredDiscontinuity is the highest number that earlier origins have received.
	recoveredDiscontinuity uint32
	// lead is the largest decode time, and captureOffset belongs to the latest
	// frame with that discontinuity. Both are valid if hasFrames is true.
	hasFrames           bool
	lead, captureOffset time.Duration
	// minDelay is the shortest time from the capture of the lead to its arrival.
	minDelay time.Duration
	// burstAt is when captureOffset last fell by minBurstStep.
	burstAt time.Time
	// receivedUntil is the latest capture time of the frames that this origin has received.
	receivedUntil time.Time
	pingedAt      time.Time

	// startedAt and cutDuration bound how fast the session may advance the timeline.
	startedAt   time.Time
	cutDuration time.Duration
	limiter     bitrateLimiter
	// heldBytes is the data of the held frames, and backlogBytes that of the late frames that are not saved.
	heldBytes, backlogBytes int
	audioBacklog            audioBacklogDetector
	// unsaved has the ranges that wait for a save notice.
	unsaved   map[slot][]*frameRange
	expiredAt time.Time
	// refilledParts are the parts of earlier origins' entries that this origin has appended, until they are saved.
	refilledParts []*videoPart
}

// frame is a host's frame from its arrival until it is encoded.
type frame struct {
	publish.Frame
	input *input
	// format is nil while only the data of a video frame has arrived.
	format    *format
	arrivedAt time.Time
	// part is nil unless an entry names the frame in a video part.
	part        *videoPart
	isLate      bool
	isDiscarded bool
}

// input is the state of one track of a session.
type input struct {
	session *session
	track   media.Track
	// format applies to the next live frame. It is nil until the host declares the track, and after it removes it.
	format *format
	// backlogFormat is that of the latest frame with IsBacklog.
	backlogFormat *format

	// nextHeader is the number after the last live frame that this origin has received, and latest is that frame.
	nextHeader uint64
	latest     publish.Frame
	// nextRecovered is the number after the frames that earlier origins have received.
	nextRecovered uint64
	// nextInPart is the number after the last frame in a part.
	nextInPart uint64
	// nextStreamed is the lowest number that a further chunk can have.
	nextStreamed uint64
	// nextData is the number after the newest frame whose data has arrived.
	nextData uint64
	// pending is the frames after the end of the timeline.
	pending       []*frame
	forcedCutScan forcedCutScan
	// ranges is the unsaved frames that entries name, in the order of their numbers, and saved the others. All end by namedEnd.
	ranges   []*frameRange
	saved    savedRanges
	namedEnd uint64

	starvedAt   time.Time
	repeater    repeater
	lateLimiter bitrateLimiter
	trackMeter
	// held has the frames that are not yet encoded.
	held frameTable
}

func newSession(id uint64, now time.Time) *session {
	return &session{id: id, startedAt: now, expiredAt: now, minDelay: math.MaxInt64, unsaved: map[slot][]*frameRange{}}
}

// listInputs iterates over the tracks that are declared or have pending frames, in ascending order.
func (s *session) listInputs() iter.Seq[*input] {
	return func(yield func(*input) bool) {
		for _, input := range s.inputs {
			if input != nil && (input.format != nil || len(input.pending) > 0) && !yield(input) {
				return
			}
		}
	}
}

func (s *session) getInput(track media.Track) *input {
	if s.inputs[track] == nil {
		s.inputs[track] = &input{session: s, track: track}
	}
	return s.inputs[track]
}

func (s *session) hasPendingFrames() bool {
	return slices.ContainsFunc(s.inputs[:], func(input *input) bool { return input != nil && len(input.pending) > 0 })
}

// dropIncompleteFrames removes the pending video that a replaced host will never complete.
func (s *session) dropIncompleteFrames() {
	for input := range s.listInputs() {
		if index := slices.IndexFunc(input.pending, func(frame *frame) bool { return frame.Data == nil }); index >= 0 {
			input.pending = input.pending[:index]
		}
	}
}

func (s *session) findLeadCaptureTime() time.Time {
	return media.GetSessionStart(s.id).Add(s.lead + s.captureOffset)
}

// findFirstPending returns the pending frame with the earliest decode time, or nil.
func (s *session) findFirstPending() (first *frame) {
	for input := range s.listInputs() {
		if len(input.pending) > 0 && (first == nil || input.pending[0].DecodeTime < first.DecodeTime) {
			first = input.pending[0]
		}
	}
	return first
}

// measureFrame takes each live frame that can belong to the session's mapping.
func (s *session) measureFrame(added *frame, now time.Time) {
	if !s.hasFrames || added.DecodeTime > s.lead {
		s.lead = added.DecodeTime
	}
	if s.state == stateUnmapped || added.Discontinuity == s.discontinuity {
		if s.hasFrames && s.captureOffset-added.CaptureOffset > minBurstStep {
			s.burstAt = now
		}
		s.captureOffset = added.CaptureOffset
	}
	s.hasFrames = true
	added.input.addFrame(added, s.lead)
}

// releaseFrame forgets the held frame with number, if there is one.
func (i *input) releaseFrame(number uint64) {
	if released := i.held.remove(number); released != nil {
		released.releaseData()
	}
}

func (f *frame) releaseData() {
	f.input.session.heldBytes -= len(f.Data)
	publish.RecycleFrameData(f.Data)
	f.Data = nil
}

func (f *frame) findCaptureTime() time.Time {
	return media.GetSessionStart(f.input.session.id).Add(f.DecodeTime + f.CaptureOffset)
}

// findPosition requires that the session has an offset.
func (f *frame) findPosition() time.Duration { return f.DecodeTime + f.input.session.offset }

// follows reports whether f can come directly after previous in one part or backlog run.
func (f *frame) follows(previous *frame) bool {
	return f.input == previous.input && f.Number == previous.Number+1 && f.Discontinuity == previous.Discontinuity && f.format.isSame(previous.format)
}
