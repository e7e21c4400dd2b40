package timeline

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// videoPart is a video part that an entry names, until it is encoded. Every origin builds the same payload for it.
type videoPart struct {
	frameRange
	named      media.PartFrames
	trackEntry media.TrackEntry
	// offset is that of the entry.
	offset time.Duration
	// frames has nil for each frame whose header has not arrived. It is nil once the frames are recycled.
	frames []*frame
	// isStreamed is true if the frames directly continue the previous part, so that chunks may have them.
	isStreamed bool
	// blankFormat is the format of a blank repeat, and nil for any other part.
	blankFormat *format
	// isInherited is true if an earlier origin wrote the entry. payload is then kept until the part is saved.
	isInherited bool
	payload     []byte
}

// addVideoPart registers the part of the entry at index, which has count frames of the host.
func (i *input) addVideoPart(index uint64, trackEntry media.TrackEntry, named media.PartFrames, count int, now time.Time) *videoPart {
	part := &videoPart{
		frameRange: frameRange{input: i, slot: slot{i.track, index}, first: named.First, count: count, changedAt: now},
		named:      named, trackEntry: trackEntry, offset: i.session.offset,
	}
	if part.part = part; !named.IsRepeat {
		i.addRange(&part.frameRange)
	} else if named.Repeat == nil {
		i.repeater.waitingParts = append(i.repeater.waitingParts, part)
	}
	return part
}

// fillPart takes a frame that the host resent and that an earlier origin named.
func (c *Cutter) fillPart(part *videoPart, added *frame) {
	index := added.Number - part.first
	if len(part.named.DecodeTimes) > 0 {
		added.DecodeTime = part.named.DecodeTimes[index]
	}
	part.frames[index], added.part = added, part
	c.saveIfComplete(part)
}

// saveIfComplete appends part if it has all its frames, with their data.
func (c *Cutter) saveIfComplete(part *videoPart) {
	switch {
	case part.named.IsRepeat:
		if part.named.Repeat != nil {
			c.appendSlot(part.slot.track, part.slot.index, encodeRepeat(part))
		}
	case part.frames == nil, slices.ContainsFunc(part.frames, func(source *frame) bool { return source == nil || source.Data == nil }):
	case part.named.Digest != 0 && (computeDigest(part.frames) != part.named.Digest || slices.ContainsFunc(part.frames, (*frame).isCorrupt)):
		c.abandonPart(part) // The frames are not those that the entry names.
	default:
		payload := encodeVideo(part)
		c.appendSlot(part.slot.track, part.slot.index, payload)
		c.takePictures(part)
		part.changedAt, part.ageAtAppend = c.tickedAt, c.tickedAt.Sub(part.changedAt)
		if part.release(); !part.isInherited {
			recycleFrames(part.frames)
			part.frames = nil
		} else if c.options.IsSlotLost != nil {
			part.payload, c.session.refilledParts = payload, append(c.session.refilledParts, part)
		}
	}
}

// rescueLostParts moves the frames of each refilled part into the backlog if overlapping faults have closed its slot.
func (c *Cutter) rescueLostParts() {
	session := c.session
	session.refilledParts = slices.DeleteFunc(session.refilledParts, func(part *videoPart) bool {
		if session.unsaved[part.slot] != nil && c.options.IsSlotLost(part.slot.track, part.slot.index) {
			stored, _ := media.DecodeFrames(nil, part.payload) // encodeVideo has written it.
			for index, source := range part.frames {
				source.Data, source.Size, source.Checksum = bytes.Clone(stored[index].Data), len(stored[index].Data), 0
				part.input.held.put(source)
				session.heldBytes += source.Size
			}
			c.abandonPart(part)
		}
		if session.unsaved[part.slot] == nil {
			part.payload, part.frames = nil, nil
		}
		return part.payload == nil
	})
}

// abandonStalledParts gives up each inherited part of which the host has resent only some frames for expiryInterval. The
// host has discarded the others, or an earlier origin has acknowledged them in a backlog record that this one has not seen saved.
func (c *Cutter) abandonStalledParts(now time.Time) {
	var stalled []*videoPart
	for _, ranges := range c.session.unsaved {
		if part := ranges[0].part; part != nil && part.isInherited && slices.Contains(part.frames, nil) &&
			slices.ContainsFunc(part.frames, func(source *frame) bool { return source != nil && now.Sub(source.arrivedAt) >= expiryInterval }) {
			stalled = append(stalled, part)
		}
	}
	slices.SortFunc(stalled, compareParts)
	for _, part := range stalled {
		c.abandonPart(part)
	}
}

// limitIncompleteParts moves the frames of the oldest incomplete parts into the backlog while the session holds more than
// maxIncompleteBytes. A host on a slow uplink skips to a keyframe inside a part, and may never send the rest.
func (c *Cutter) limitIncompleteParts() {
	hasExcess := func() bool { return c.session.heldBytes-c.backlog.queuedBytes > maxIncompleteBytes }
	if !hasExcess() {
		return
	}
	var started []*videoPart
	for _, ranges := range c.session.unsaved {
		// The newest frame's part is the one that the host is sending.
		if part := ranges[0].part; part != nil && part.end() < part.input.nextData &&
			slices.ContainsFunc(part.frames, func(source *frame) bool { return source != nil && source.Data != nil }) {
			started = append(started, part)
		}
	}
	slices.SortFunc(started, compareParts)
	for ; len(started) > 0 && hasExcess(); started = started[1:] {
		c.abandonPart(started[0])
	}
}

func compareParts(a, b *videoPart) int {
	return cmp.Or(cmp.Compare(a.slot.index, b.slot.index), cmp.Compare(a.slot.track, b.slot.track))
}

// abandonPart leaves the slot of part empty, and makes its frames late.
func (c *Cutter) abandonPart(part *videoPart) {
	part.input.removeRange(&part.frameRange)
	delete(c.session.unsaved, part.slot)
	for _, source := range part.frames {
		if source != nil {
			source.part = nil
			c.markLate(source)
		}
	}
}

func (f *frame) isCorrupt() bool { return f.Checksum != 0 && media.HashPayload(f.Data) != f.Checksum }

// computeDigest covers all that the host contributes to a video part. It returns 0 unless each frame has a checksum.
func computeDigest(frames []*frame) uint32 {
	digests := make([]byte, 0, 128)
	for _, source := range frames {
		if source.Checksum == 0 {
			return 0
		}
		fields := wire.AppendBool(make([]byte, 0, 40), source.Keyframe)
		for _, value := range [...]uint64{source.Checksum, source.format.dataHash, uint64(source.DecodeTime), uint64(source.CompositionOffset)} {
			fields = binary.BigEndian.AppendUint64(fields, value)
		}
		digests = binary.BigEndian.AppendUint64(digests, media.HashPayload(fields)|1)
	}
	return uint32(media.HashPayload(digests)) | 1
}

// IsPartDetermined reports whether every origin builds the same payload for the slot of track at record, or none, whatever a host sends.
func IsPartDetermined(record *media.IndexRecord, track media.Track) bool {
	state, _, err := readState(record)
	switch {
	case err != nil:
		return false
	case !track.IsVideo():
		return slices.ContainsFunc(state.Backlog, func(frames media.BacklogRange) bool { return media.GetBacklogTrack(frames.Track) == track })
	}
	named := state.FindPart(track)
	return named != nil && (named.Digest != 0 || named.Repeat != nil)
}
