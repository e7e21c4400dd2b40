package timeline

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// Viewers may have got frames that only replicas' chunk logs still have. Those go into backlog
// records under a session state of their own, so the host, if it is alive, can resend them as usual.

// FrameState is how far an origin is from saving frames. The values are transmitted.
type FrameState uint8

const (
	// FramesMissing means that the origin lacks a frame.
	FramesMissing FrameState = iota
	// FramesUnsaved means that it has all frames, and has not saved one of them yet.
	FramesUnsaved
	// FramesSettled means that each frame is saved, or is too old for any reader to find it.
	FramesSettled
)

// FindFrameState returns the state of frames of a session's track.
func (c *Cutter) FindFrameState(sessionID uint64, track media.Track, frames media.FrameRange) FrameState {
	state := FramesSettled
	for number := frames.First; number < frames.End && state != FramesMissing; number++ {
		state = min(state, c.findFrameState(sessionID, track, number))
	}
	return state
}

func (c *Cutter) findFrameState(sessionID uint64, track media.Track, number uint64) FrameState {
	state := c.restored[sessionID].findFrameState(track, number)
	if c.Session() == sessionID {
		return max(state, c.session.findFrameState(track, number))
	}
	return state
}

// findFrameState accepts nil for s. A frame that waits for another one of its part counts as missing, because that may never arrive.
func (s *session) findFrameState(track media.Track, number uint64) FrameState {
	if s == nil || s.inputs[track] == nil {
		return FramesMissing
	}
	named, held := s.inputs[track].findRange(number), s.inputs[track].held.find(number)
	switch {
	case named != nil && named.isSaved, s.isRestored && held != nil && held.isDiscarded:
		return FramesSettled
	case named != nil && named.part == nil, held != nil && held.Data != nil && held.isLate:
		return FramesUnsaved
	}
	return FramesMissing
}

// AdoptEndedSession lets a generation that no host has reached take restored frames. sessionID is the last session
// of the earlier generations, whose show must be over: the entries that carry the frames end a show, and start none.
func (c *Cutter) AdoptEndedSession(sessionID uint64, now time.Time) {
	if c.session == nil {
		c.session, c.resumedAt = newSession(sessionID, now), now
		c.session.isAdopted, c.session.finish = true, &publish.Finish{EndShow: true}
	}
}

// LongOutage is the age of the latest entry from which the next one can be too late for the frames around it.
const LongOutage = resendWindow

// RestoreAfterOutage saves runs, which precede a LongOutage, in entries that continue the capture times from before it. Call it
// before any other entry is written. In a generation without entries, those end the show of previousSession, as for AdoptEndedSession.
func (c *Cutter) RestoreAfterOutage(runs []media.BacklogRun, previousSession uint64, now time.Time) (err error) {
	c.AdoptEndedSession(previousSession, now)
	wasAdopted := c.session.isAdopted
	c.session.isAdopted = true
	defer func() { c.session.isAdopted = wasAdopted }()
	for _, run := range runs {
		err = errors.Join(err, c.RestoreRecentFrames(run, now))
	}
	for c.backlog.hasFrames() {
		c.writeCarrier(now)
	}
	return err
}

// RestoreFrames queues the missing frames of run for a backlog record. It does nothing before the generation has a session, or
// while the backlog is full. A record that is beyond media.BacklogReach is found only by the readers whose range also has its entry.
func (c *Cutter) RestoreFrames(run media.BacklogRun, now time.Time) error {
	return c.restoreRun(run, now, func(added *frame) {
		added.isLate = true
		c.queueLateFrame(added)
	})
}

// RestoreRecentFrames is RestoreFrames, but discards the frames for which a record would be beyond that reach.
func (c *Cutter) RestoreRecentFrames(run media.BacklogRun, now time.Time) error {
	return c.restoreRun(run, now, c.markLate)
}

func (c *Cutter) restoreRun(run media.BacklogRun, now time.Time, queueFrame func(*frame)) error {
	if c.observeTime(now); c.session == nil || c.IsBacklogFull() {
		return nil
	}
	restored := c.requireRestored(run.Session, now)
	input, err := restored.getInput(run.Config.Track), error(nil)
	if input.backlogFormat, err = reuseFormat(run.Config, input.backlogFormat); err != nil {
		return err
	}
	for _, source := range run.Frames {
		if len(source.Data) == 0 || c.findFrameState(run.Session, input.track, source.Number) != FramesMissing {
			continue
		}
		added := &frame{input: input, format: input.backlogFormat, arrivedAt: now, Frame: publish.Frame{
			Track: input.track, Number: source.Number, Discontinuity: source.Discontinuity, Keyframe: source.Keyframe,
			DecodeTime: source.DecodeTime, CompositionOffset: source.CompositionOffset, Size: len(source.Data),
			CaptureOffset: source.CaptureTime.Sub(media.GetSessionStart(run.Session)) - source.DecodeTime,
			// The Cutter recycles the data of its frames.
			Data: bytes.Clone(source.Data),
		}}
		input.held.put(added)
		restored.heldBytes += added.Size
		queueFrame(added)
	}
	return nil
}

// requireRestored returns the state for the frames of sessionID that do not come from the current host, and postpones its expiry.
func (c *Cutter) requireRestored(sessionID uint64, now time.Time) *session {
	restored := c.restored[sessionID]
	if restored == nil {
		restored = newSession(sessionID, now)
		restored.isRestored, c.restored[sessionID] = true, restored
	}
	restored.startedAt = now
	return restored
}

// expireRestored forgets the sessions of RestoreFrames whose frames no replica keeps any longer, and whose slots are saved.
func (c *Cutter) expireRestored(now time.Time) {
	maps.DeleteFunc(c.restored, func(_ uint64, restored *session) bool {
		return now.Sub(restored.startedAt) > resendWindow && len(slices.Collect(c.listAppendedRanges(restored))) == 0
	})
}
