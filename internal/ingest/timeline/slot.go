package timeline

import (
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// maxVideoFramesPerSlot is less than the ticks in minCutDuration, so that every frame has a duration.
const maxVideoFramesPerSlot = 256

// maxVideoBytesPerSlot exceeds what a host within the bitrate limit sends in a part's time, and fits one message of a link.
const maxVideoBytesPerSlot = 24 << 20

// frameRange is the host's frames in one slot.
type frameRange struct {
	first uint64
	count int
	// skippedMask has bit i set if audio frame first+i is left out of the part.
	skippedMask uint64
	// isRepeat marks a video slot that shows the frame before first again. repeat is its access unit, or nil until that frame arrives.
	isRepeat bool
	repeat   []byte
	// digest is the result of computePartDigest at the cut.
	digest uint32
}

func (r frameRange) end() uint64 { return r.first + uint64(r.count) }

// slot is one track of one entry, until it is acknowledged. If the entry names
// its frames, any origin builds the same part from them. Otherwise the slot is
// late: it stays open for frames from first on that fall in its time range.
type slot struct {
	track                  media.Track
	index                  uint64
	startTicks, endTicks   int64
	timescale, initVersion uint32
	// offset maps the frames' decode times to the timeline.
	offset time.Duration
	// capturedAt is the capture time of decode time 0 under offset.
	capturedAt time.Time
	// discontinuityIndex is 0 while offset is the session's. Otherwise it is the first entry after
	// the discontinuity that ended the mapping, and brokenAt is the capture time of that discontinuity.
	discontinuityIndex uint64
	brokenAt           time.Time
	// shiftEndIndex is the index after the entry that states the shift of a late slot's frames.
	shiftEndIndex uint64
	// changedAt is when the slot was created, or saved.
	changedAt time.Time
	frameRange
	isLate, isOpen bool
	// isUndeclared marks a slot whose entry lacks its track.
	isUndeclared bool
	// limit is the first frame of the next slot that is not late.
	limit  uint64
	frames []*frame
	// lateBytes is the least payload size of a late slot. Its limit maxLateBytes is
	// the size of the part if an earlier origin has saved one, which cannot hold more.
	lateBytes, maxLateBytes int
	prefix                  videoEncoder
	// hash is that of the payload, once it is built or saved.
	hash uint64
}

func newSlot(entry *media.IndexEntry, trackEntry media.TrackEntry, offset time.Duration, now time.Time) *slot {
	return &slot{
		track: trackEntry.Track, index: entry.Index, offset: offset, changedAt: now, limit: math.MaxUint64, maxLateBytes: maxVideoBytesPerSlot,
		timescale: trackEntry.Timescale, initVersion: trackEntry.InitVersion, capturedAt: entry.CaptureTime.Add(offset - entry.Start),
		startTicks: trackEntry.StartTicks, endTicks: trackEntry.StartTicks + trackEntry.DurationTicks,
	}
}

// findSavedTrack returns the track whose save notice covers s.
func (s *slot) findSavedTrack() media.Track {
	if s.track == media.TrackAudio && !s.isLate {
		return media.TrackIndex
	}
	return s.track
}

// isComplete reports whether s has all its frames, with their data.
func (s *slot) isComplete() bool {
	return !s.isOpen && (!s.isRepeat || s.repeat != nil) && len(s.frames) >= s.count && !slices.ContainsFunc(s.frames, func(source *frame) bool { return source.Data == nil })
}

// addSlot registers the track's newest slot.
func (i *input) addSlot(added *slot) {
	added.isLate = added.count == 0 && !added.isRepeat
	added.isOpen = added.isLate
	if !added.isLate {
		i.slots = slices.DeleteFunc(i.slots, func(earlier *slot) bool {
			earlier.limit = min(earlier.limit, added.first)
			return earlier.isOpen && earlier.first >= earlier.limit
		})
	}
	if added.findSavedTrack() != media.TrackIndex {
		i.slots = append(i.slots, added)
	}
}

// closeSlotsBefore ends the wait for late frames in the slots before index.
func (i *input) closeSlotsBefore(index uint64) {
	i.slots = slices.DeleteFunc(i.slots, func(earlier *slot) bool {
		if !earlier.isOpen || earlier.index >= index {
			return false
		}
		earlier.isOpen = false
		return earlier.count == 0
	})
}

// findSlotAfter returns the index of the first open audio slot that starts after added, or otherwise nextIndex.
func (i *input) findSlotAfter(added *frame, nextIndex uint64) uint64 {
	for _, candidate := range i.slots {
		if i.track == media.TrackAudio && candidate.isOpen && candidate.startTicks > added.audioTicks {
			return candidate.index
		}
	}
	return nextIndex
}

// mayTakeFrame reports whether s is open for the number of added, in the mapping with discontinuityIndex.
func (s *slot) mayTakeFrame(added *frame, discontinuityIndex uint64) bool {
	return s.isOpen && s.discontinuityIndex == discontinuityIndex && added.Number >= s.first && added.Number < s.limit
}

// measureMinSize returns the fewest bytes that added takes in the payload of s.
func (s *slot) measureMinSize(added *frame) int {
	return len(media.Frame{DecodeTime: s.startTicks}.AppendTo(make([]byte, 0, 16))) + added.Size
}

// findOpenSlot returns the open slot with discontinuityIndex that takes added, or nil.
func (i *input) findOpenSlot(added *frame, discontinuityIndex uint64) *slot {
	for _, candidate := range i.slots {
		switch {
		case !candidate.mayTakeFrame(added, discontinuityIndex):
		case candidate.count > 0 && (added.Number != candidate.end() || i.track.IsVideo() && !added.follows(candidate.frames[candidate.count-1])):
		case i.track == media.TrackAudio:
			if added.audioTicks >= candidate.startTicks && added.audioTicks < candidate.endTicks && candidate.count < maxAudioFramesPerSlot {
				return candidate
			}
		case toVideoTicks(added.DecodeTime+candidate.offset+timestampTolerance) < candidate.endTicks && candidate.count < maxVideoFramesPerSlot &&
			candidate.lateBytes+candidate.measureMinSize(added) <= candidate.maxLateBytes:
			return candidate
		}
	}
	return nil
}

// assignFrame puts a new frame into an open slot, or after the end of the timeline.
func (c *Cutter) assignFrame(input *input, added *frame) {
	if input.track == media.TrackAudio {
		ticks := media.DurationToTicks(added.DecodeTime+c.session.offset, added.format.description.Timescale)
		input.aligner.resumeAtSlot(added, ticks, input.slots, 0)
		input.aligner.alignFrame(added, ticks)
	}
	if len(input.pending) == 0 {
		if target := input.findOpenSlot(added, 0); target != nil && !c.canStartNextPart(target, added) {
			input.nextUnassigned = added.Number + 1
			c.addLateFrame(input, target, added)
			return
		}
		// Audio from before an open slot does not end that slot's wait.
		input.closeSlotsBefore(input.findSlotAfter(added, c.nextIndex))
		c.saveCompleteSlots(input)
	}
	if input.track == media.TrackAudio && len(input.pending) == 0 && added.audioTicks < c.audioStart && !added.isSkipped {
		// Rounding after a failover can put a frame one position before its part.
		if added.isSkipped = added.audioTicks < c.audioStart-media.AudioFrameSamples; !added.isSkipped {
			added.audioTicks, input.aligner.nextTicks = c.audioStart, c.audioStart+media.AudioFrameSamples
			input.aligner.smoothedError -= media.AudioFrameSamples
		}
	}
	if added.isSkipped && len(input.pending) == 0 {
		input.nextUnassigned = added.Number + 1
		c.discardFrame(input, added)
		return
	}
	input.pending = append(input.pending, added)
}

// canStartNextPart reports whether added is a keyframe that narrowly missed
// the latest entry. In the next part it spares viewers a keyframe interval of slate.
func (c *Cutter) canStartNextPart(target *slot, added *frame) bool {
	if !added.Track.IsVideo() || !added.Keyframe || target.count > 0 || target.index != c.last.Index {
		return false
	}
	_, isSaved := c.options.Log.FindSaved(target.track, target.index)
	return !isSaved
}

func (c *Cutter) addLateFrame(input *input, target *slot, added *frame) {
	if target.count == 0 {
		target.first = added.Number
	}
	target.frames, added.slot = append(target.frames, added), target
	c.recordShift(input, added)
	target.count++
	target.lateBytes += target.measureMinSize(added)
	input.closeSlotsBefore(target.index)
	target.isOpen = added.Number+1 < target.limit
	c.saveCompleteSlots(input)
}

// refillSlot takes a frame that the host resent and that an earlier origin put into an entry.
func (c *Cutter) refillSlot(input *input, added *frame) {
	for _, candidate := range input.slots {
		if !candidate.isLate && added.Number >= candidate.first && added.Number < candidate.end() {
			c.restoreBacklogShift(input, added, candidate)
			if candidate.frames, added.slot = append(candidate.frames, added), candidate; candidate.isComplete() {
				c.saveCompleteSlots(input)
			}
			return
		}
	}
	if c.addResentFrame(input, added) {
		return
	}
	isCovered := func(known *slot) bool {
		return known.track == added.Track && added.Number >= known.first && added.Number < known.end()
	}
	if slices.ContainsFunc(c.session.savedSlots, isCovered) {
		c.session.releaseFrames(input, added)
		return
	}
	c.discardFrame(input, added)
}

func (c *Cutter) discardFrame(input *input, discarded *frame) {
	c.session.releaseFrames(input, discarded)
	c.acknowledge(publish.Acknowledgement{Track: input.track, FirstFrame: discarded.Number, FrameCount: 1})
}

// discardNewFrame is discardFrame for a frame that no part has. The pictures that depend on it could not be decoded, so they are discarded too.
func (c *Cutter) discardNewFrame(input *input, discarded *frame) {
	input.lacksReference = input.track.IsVideo() && !c.isInAbandonedEntry(discarded)
	c.discardFrame(input, discarded)
}

// saveCompleteSlots appends each slot of the track that has all its frames.
func (c *Cutter) saveCompleteSlots(input *input) {
	for _, target := range input.slots {
		if input.track.IsVideo() && target.count > 0 && target.isComplete() {
			input.takeLastPicture(target)
		}
	}
	input.slots = slices.DeleteFunc(input.slots, func(target *slot) bool {
		if !target.isComplete() || c.awaitsShiftChange(target) {
			return false
		}
		if target.contradictsDigest() {
			c.session.releaseFrames(input, target.frames...)
			c.acknowledge(publish.Acknowledgement{Track: target.track, FirstFrame: target.first, FrameCount: target.count})
			return true
		}
		var payload []byte
		switch {
		case target.hasOtherFormat():
			payload = encodeMixedAudio(target)
		case target.track == media.TrackAudio:
			payload = encodeAudio(target)
		case target.isRepeat:
			payload = encodeRepeat(target)
		default:
			payload = encodeVideo(target)
		}
		c.session.releaseFrames(input, target.frames...)
		target.frames, target.prefix = nil, videoEncoder{}
		if target.isLate {
			target.hash = media.HashPayload(payload)
			if notice, isSaved := c.options.Log.FindSaved(target.track, target.index); isSaved {
				c.completeSlot(target, notice)
				return true
			}
		}
		c.session.unsavedSlots = append(c.session.unsavedSlots, target)
		c.options.Log.Append(media.Part{PartKey: media.PartKey{Channel: c.options.Channel, Track: target.track, Index: target.index}, Payload: payload})
		return true
	})
}

// settleSlot completes the slot that notice covers.
func (c *Cutter) settleSlot(notice media.SaveNotice) {
	isNamed := func(candidate *slot) bool {
		return candidate.index == notice.Index && candidate.findSavedTrack() == notice.Track
	}
	session := c.session
	if index := slices.IndexFunc(session.unsavedSlots, isNamed); index >= 0 {
		c.completeSlot(session.unsavedSlots[index], notice)
		session.unsavedSlots = slices.Delete(session.unsavedSlots, index, index+1)
	} else if input := session.inputs[notice.Track]; input != nil {
		// An earlier origin's part was saved before the host resent its frames.
		if index := slices.IndexFunc(input.slots, isNamed); index >= 0 && !input.slots[index].isLate {
			session.releaseFrames(input, input.slots[index].frames...)
			c.completeSlot(input.slots[index], notice)
			input.slots = slices.Delete(input.slots, index, index+1)
		}
	}
}

// completeSlot acknowledges a saved slot. A late slot may hold an earlier
// origin's choice of frames, so it counts only if its content is the same.
func (c *Cutter) completeSlot(target *slot, notice media.SaveNotice) {
	if target.isLate && target.hash != notice.Hash {
		c.acknowledge(publish.Acknowledgement{Track: target.track, FirstFrame: target.first, FrameCount: target.count})
		return
	}
	if notice.Track != media.TrackIndex {
		target.hash = notice.Hash
	}
	target.frames, target.changedAt = nil, c.tickedAt
	c.session.savedSlots = append(c.session.savedSlots, target)
	c.acknowledgeSlot(target)
}

// acknowledgeSlot reports each run of saved or skipped frames of a saved slot.
func (c *Cutter) acknowledgeSlot(saved *slot) {
	for start, end := 0, 0; start < saved.count; start = end {
		isSkipped := saved.skippedMask>>start&1 != 0
		for end < saved.count && saved.skippedMask>>end&1 != 0 == isSkipped {
			end++
		}
		acknowledgement := publish.Acknowledgement{Track: saved.track, FirstFrame: saved.first + uint64(start), FrameCount: end - start}
		if !isSkipped {
			acknowledgement.Saved, acknowledgement.PartIndex, acknowledgement.Hash = true, saved.index, saved.hash
		}
		c.acknowledge(acknowledgement)
	}
}

func (c *Cutter) acknowledge(acknowledgement publish.Acknowledgement) {
	if !c.session.isReplaced {
		c.options.Acknowledge(acknowledgement)
	}
}

func (c *Cutter) expireSlots(now time.Time) {
	session := c.session
	isExpired := func(candidate *slot) bool { return now.Sub(candidate.changedAt) > slotLifetime }
	for _, input := range session.inputs {
		for input != nil && len(input.slots) > 0 && isExpired(input.slots[0]) {
			if oldest := input.slots[0]; oldest.isOpen {
				input.closeSlotsBefore(oldest.index + 1)
				c.saveCompleteSlots(input)
			} else {
				session.releaseFrames(input, oldest.frames...)
				input.slots = input.slots[1:]
			}
		}
	}
	for len(session.unsavedSlots) > 0 && isExpired(session.unsavedSlots[0]) {
		session.unsavedSlots = session.unsavedSlots[1:]
	}
	// A host that has been silent since may not have received these acknowledgements.
	for len(session.savedSlots) > 0 && c.heardAt.Sub(session.savedSlots[0].changedAt) > acknowledgementLifetime {
		session.savedSlots = session.savedSlots[1:]
	}
}
