package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// After a jump in a backlog, an origin shifts decode times by an amount that depends on the frames before the jump.
// Its successor does not receive those. An entry therefore states each change of a track's
// shift, and the late parts that depend on the change are appended only once that entry is saved.

const (
	// maxShiftChanges limits the changes in one entry.
	maxShiftChanges = 4 * media.TrackCount
	// shiftChangeLength is the number of values that encode a shiftChange.
	shiftChangeLength = 5
)

// shiftChange gives the frames of track a shift, from the frame firstNumber on.
type shiftChange struct {
	track       media.Track
	firstNumber uint64
	// captureOffset is that frame's after the shift, and offset is that of its slot.
	shift, captureOffset, offset time.Duration
}

func encodeShiftChanges(changes []shiftChange) (values []int64) {
	for _, change := range changes {
		values = append(values, int64(change.track), int64(change.firstNumber), change.shift.Microseconds(), change.captureOffset.Microseconds(), change.offset.Microseconds())
	}
	return values
}

func decodeShiftChanges(values []int64) (changes []shiftChange) {
	for fields := range slices.Chunk(values, shiftChangeLength) {
		if len(fields) == shiftChangeLength && uint64(fields[0]) < uint64(media.TrackCount) {
			changes = append(changes, shiftChange{
				track: media.Track(fields[0]), firstNumber: uint64(fields[1]), shift: time.Duration(fields[2]) * time.Microsecond,
				captureOffset: time.Duration(fields[3]) * time.Microsecond, offset: time.Duration(fields[4]) * time.Microsecond,
			})
		}
	}
	return changes
}

// recordShift takes each frame of input as it gets its slot.
func (c *Cutter) recordShift(input *input, placed *frame) {
	if placed.recordedShift != nil && placed.recordedShift.shift == placed.shift {
		input.lastChange = *placed.recordedShift
	}
	if placed.shift != input.lastChange.shift && placed.Number >= input.lastChange.firstNumber && c.session.addShiftChange(input, placed) {
		// Without the entry, a new origin needs the last frames before the jump, so they stay unacknowledged too.
		if input.shiftEndIndex = c.nextIndex + 1; input.lastSlot != nil && input.lastSlot.isLate {
			input.lastSlot.shiftEndIndex = input.shiftEndIndex
		}
	}
	if input.lastSlot = placed.slot; placed.slot.isLate {
		placed.slot.shiftEndIndex = input.shiftEndIndex
	}
}

// recordCaptureOffsets is for a hold entry whose capture time is not the host's, as after a burst.
// A new origin would take that difference for a jump.
func (s *session) recordCaptureOffsets() {
	for input := range s.listInputs() {
		if latest := input.latest; latest != nil && latest.slot != nil &&
			(latest.slot.offset != input.lastChange.offset || (latest.CaptureOffset-input.lastChange.captureOffset).Abs() > maxCaptureError) {
			s.addShiftChange(input, latest)
		}
	}
}

// addShiftChange reports whether the next entry will state the shift of placed.
func (s *session) addShiftChange(input *input, placed *frame) bool {
	if placed.slot.discontinuityIndex == adoptedDiscontinuityIndex || len(s.shiftChanges) == maxShiftChanges {
		return false
	}
	input.lastChange = shiftChange{input.track, placed.Number, placed.shift, placed.CaptureOffset, placed.slot.offset}
	s.shiftChanges = append(s.shiftChanges, input.lastChange)
	return true
}

// awaitsShiftChange reports whether target depends on a shiftChange that is not saved yet, and will be.
func (c *Cutter) awaitsShiftChange(target *slot) bool {
	return target.shiftEndIndex > c.nextIndex-uint64(len(c.unsaved)) && c.IsLive() && !c.session.isReplaced
}

// findRecordedShift returns the change of an earlier origin that applies to added, or nil.
func (i *input) findRecordedShift(added *frame) *shiftChange {
	for len(i.recoveredShifts) > 1 && i.recoveredShifts[1].firstNumber <= added.Number {
		i.recoveredShifts = i.recoveredShifts[1:]
	}
	if len(i.recoveredShifts) == 0 || added.Number < i.recoveredShifts[0].firstNumber {
		return nil
	}
	change := &i.recoveredShifts[0]
	if added.Number >= i.nextUnassigned && (added.CaptureOffset-change.shift-change.captureOffset).Abs() > maxCaptureJitter {
		i.recoveredShifts = nil // The timestamps have jumped again.
		return nil
	}
	return change
}

// findShiftFor returns what an earlier origin added to the decode time of f, in the mapping with offset.
func (f *frame) findShiftFor(offset time.Duration) (shift time.Duration, found bool) {
	if f.recordedShift == nil || f.recordedShift.offset != offset {
		return 0, false
	}
	return f.recordedShift.shift, true
}
