package replay

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/mpegts"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// A stored file is replaced only by a superset of it. These comparisons use nothing but the content, so they hold for any writer.

// StoredSegment is the files of a segment in the archive.
type StoredSegment struct {
	// Source is nil if the file is absent, and Streams omits the absent renditions.
	Source  *SourceFile
	Streams map[media.Track][]byte
}

// Difference is the result of Input.Compare.
type Difference struct {
	// LacksEntries is true if the stored source file has entries that the input lacks, and LacksContent if they have frames or events.
	LacksEntries, LacksContent bool
	// LacksFrames is true if a stored stream has frames that the input lacks.
	LacksFrames bool
	// MovesFrames is true if a stored stream has frames of the input that now belong to the next segment.
	MovesFrames bool
	// AddsContent is true if a stored file lacks frames or events of the input.
	AddsContent bool
}

// Compare compares an Input from LoadAll, and the results of its BuildSegment, with stored.
func (i *Input) Compare(streams map[media.Track][]byte, stored StoredSegment) (difference Difference) {
	if stored.Source != nil {
		for _, record := range stored.Source.ListRecords() {
			index := record.Entry.Index
			own := i.slots[media.PartKey{Channel: i.channel, Index: index}].Payload
			if !containsIndex(i.plan.Entries, index) || media.HashPayload(own) != stored.Source.slots[sourceKey{media.TrackIndex, index}].hash {
				difference.LacksEntries, difference.LacksContent = true, difference.LacksContent || catalog.HasContent(record)
			}
		}
		for key, slot := range i.listOwnSlots() {
			if storedSlot, isStored := stored.Source.slots[sourceKey{key.Track, key.Index}]; key.Track != media.TrackIndex {
				difference.AddsContent = difference.AddsContent || !isStored
			} else if record, err := media.DecodeIndexRecord(slot.Payload); err == nil && storedSlot.hash != media.HashPayload(slot.Payload) {
				difference.AddsContent = difference.AddsContent || catalog.HasContent(record)
			}
		}
	}
	payloads := slices.Collect(maps.Values(i.slots))
	for rendition, stream := range stored.Streams {
		storedFrames, ownFrames := indexHostFrames(stream), indexHostFrames(streams[rendition])
		for hash, frame := range storedFrames {
			if ownFrames[hash] != nil {
				continue
			} else if !slices.ContainsFunc(payloads, func(slot Slot) bool { return bytes.Contains(slot.Payload, frame) }) {
				difference.LacksFrames = true
				break
			}
			difference.MovesFrames = true
		}
		for hash := range ownFrames {
			difference.AddsContent = difference.AddsContent || storedFrames[hash] == nil
		}
	}
	return difference
}

// getFillerHashes returns the hashes of the NAL units of every slate, and of the frames of every silence.
var getFillerHashes = sync.OnceValue(func() map[uint64]bool {
	hashes := map[uint64]bool{}
	for variant := range uint8(16) {
		hashes[xxhash.Sum64(bitstream.EncodeSilence(variant))] = true
		frames, _ := media.DecodeFrames(nil, filler.SlatePayload(&media.IndexEntry{Index: uint64(variant), Duration: catalog.MaxSegmentDuration}, media.TrackSlate)) // The payload is valid.
		for _, frame := range frames {
			for unit := range bitstream.NALUnits(frame.Data) {
				hashes[xxhash.Sum64(unit)] = true
			}
		}
	}
	return hashes
})

// indexHostFrames returns the NAL units and the audio frames of a result of BuildSegment by their hashes, without filler.
func indexHostFrames(stream []byte) map[uint64][]byte {
	frames := IndexNALUnits(stream)
	// A blank picture has parameter sets too.
	maps.DeleteFunc(frames, func(_ uint64, unit []byte) bool {
		return bitstream.IsParameterSet(unit) || bitstream.IsRepeatSlice(unit)
	})
	for _, frame := range mpegts.ListAudioFrames(stream) {
		frames[xxhash.Sum64(frame)] = frame
	}
	maps.DeleteFunc(frames, func(hash uint64, _ []byte) bool { return getFillerHashes()[hash] })
	return frames
}

// Extent is how much of a show its top playlist and its description list. The zero value is that of absent files.
type Extent struct {
	// firstNumber and nextNumber bound the segments, of which the last has lastDuration seconds.
	firstNumber, nextNumber int
	lastDuration            float64
	// eventCounts is by segment number.
	eventCounts map[int]int
	hasEnded    bool
}

// ReadExtent takes the files that Listing builds. An absent or damaged one lists nothing.
func ReadExtent(playlist, description []byte) (extent Extent) {
	for line := range strings.Lines(string(playlist)) {
		line = strings.TrimSpace(line)
		if duration, found := strings.CutPrefix(line, "#EXTINF:"); found {
			extent.lastDuration, _ = strconv.ParseFloat(strings.TrimSuffix(duration, ","), 64)
		} else if file, isValid := ParseName(line); isValid {
			if extent.nextNumber == 0 {
				extent.firstNumber = file.Number
			}
			extent.nextNumber = file.Number + 1
		}
	}
	var decoded Description
	_ = json.Unmarshal(description, &decoded)
	extent.eventCounts = map[int]int{}
	for _, file := range decoded.EventFiles {
		parsed, _ := ParseName(file.Name)
		extent.eventCounts[parsed.Number] = file.Count
	}
	extent.hasEnded = decoded.HasEnded && bytes.Contains(playlist, []byte("#EXT-X-ENDLIST"))
	return extent
}

// Covers reports whether the listing has every segment and event of stored.
func (l Listing) Covers(stored Extent) bool {
	timeline := l.Show.Timeline
	if stored.nextNumber == 0 {
		return true
	} else if stored.firstNumber < timeline.FirstNumber || stored.nextNumber > timeline.FirstNumber+l.SegmentCount {
		return false
	}
	for number, count := range stored.eventCounts {
		// A later segment has the replaced events.
		if segment := timeline.FindSegment(number); segment == nil || segment.EventCount+len(segment.ReplacedEvents) < count {
			return false
		}
	}
	// If a segment follows the last stored one, it has the frames that a cut has taken from that.
	return timeline.FindSegment(stored.nextNumber) != nil || l.getDuration(l.SegmentCount-1).Seconds() > stored.lastDuration-durationPrecision
}

// durationPrecision is that of a playlist, in seconds.
const durationPrecision = 1e-5

// FindUnlisted returns the number of the listing's first segment that stored lacks, or of which it lacks events.
func (l Listing) FindUnlisted(stored Extent) (number int, found bool) {
	for index, segment := range l.getSegments() {
		if number := l.Show.Timeline.FirstNumber + index; number < stored.firstNumber || number >= stored.nextNumber || segment.EventCount > stored.eventCounts[number] {
			return number, true
		}
	}
	return 0, false
}

// IsTruncatedIn reports whether stored has only the start of the listing, which must be that of a complete show.
func (l Listing) IsTruncatedIn(stored Extent) bool {
	_, hasUnlisted := l.FindUnlisted(stored)
	return stored.nextNumber != 0 && l.Covers(stored) && (hasUnlisted || !stored.hasEnded || l.getDuration(l.SegmentCount-1).Seconds() > stored.lastDuration+durationPrecision)
}
