// Package replay builds the files of a show's replay from its catalog and its saved parts. The archive has the same files.
//
// Each file is a pure function of its input, so any node can build it again.
package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
)

// Slot is the result of replica.Reader.ReadPart.
type Slot struct {
	Payload []byte
	Err     error
}

// ReadSlots returns the Slot of each of keys.
type ReadSlots func(ctx context.Context, keys []media.PartKey) []Slot

// Input is the saved content of one segment, in memory.
type Input struct {
	channel string
	plan    *catalog.SegmentPlan
	slots   map[media.PartKey]Slot
	// runs has the frames that overlap the segment.
	runs []recording.Run
	// ownRecords has the readable ones of plan.Entries.
	ownRecords []*media.IndexRecord
	// sourceOnlyKeys has the slots that only the source file takes: derived renditions, and the late parts of an earlier release.
	sourceOnlyKeys []media.PartKey
	// writtenFrames has the address, in slots, of each picture that BuildSegment has written.
	writtenFrames map[*byte]bool
	// blanks has the filler of each pause of the plan, or nil if that cannot be encoded.
	blanks map[blankKey][]byte
	// hasLostEntries is true if an entry that names frames of the segment cannot be read.
	hasLostEntries bool
}

// LoadRendition reads what BuildSegment needs for rendition. For media.TrackIndex, it reads only what ListEvents needs.
func LoadRendition(ctx context.Context, read ReadSlots, channel string, plan *catalog.SegmentPlan, rendition media.Track) (*Input, error) {
	return load(ctx, read, channel, plan, func(run *recording.Run, overlaps bool) bool {
		return overlaps && rendition != media.TrackIndex && (run.Track == plan.SelectTrack(run.Session, rendition) || run.Track == media.TrackAudio)
	})
}

// LoadAll reads what every file of the segment needs.
func LoadAll(ctx context.Context, read ReadSlots, channel string, plan *catalog.SegmentPlan) (*Input, error) {
	return load(ctx, read, channel, plan, func(run *recording.Run, overlaps bool) bool {
		return overlaps || containsIndex(plan.Entries, run.Record.Entry.Index)
	})
}

func containsIndex(spans []catalog.Span, index uint64) bool {
	return slices.ContainsFunc(spans, func(span catalog.Span) bool { return span.First <= index && index < span.Next })
}

func load(ctx context.Context, read ReadSlots, channel string, plan *catalog.SegmentPlan, isNeeded func(run *recording.Run, overlaps bool) bool) (*Input, error) {
	input := &Input{channel: channel, plan: plan, slots: map[media.PartKey]Slot{}, writtenFrames: map[*byte]bool{}, blanks: map[blankKey][]byte{}}
	var entryKeys, partKeys []media.PartKey
	for _, span := range slices.Concat(plan.Entries, plan.Sources) {
		for index := span.First; index < span.Next; index++ {
			entryKeys = input.addKey(entryKeys, media.PartKey{Channel: channel, Index: index})
		}
	}
	if err := input.readSlots(ctx, read, entryKeys); err != nil {
		return nil, err
	}
	addSourceOnlyKey := func(run *recording.Run, key media.PartKey) {
		if isNeeded(run, false) {
			partKeys, input.sourceOnlyKeys = input.addKey(partKeys, key), append(input.sourceOnlyKeys, key)
		}
	}
	for _, key := range entryKeys {
		record, err := media.DecodeIndexRecord(input.slots[key].Payload)
		if err != nil {
			input.hasLostEntries = true
			continue
		} else if containsIndex(plan.Entries, key.Index) {
			input.ownRecords = append(input.ownRecords, record)
		}
		for _, track := range legacy.ListUnnamedTracks(record) {
			addSourceOnlyKey(&recording.Run{Record: record}, media.PartKey{Channel: channel, Track: track, Index: key.Index})
		}
		runs, _ := recording.ListRuns(record) // The catalog has also taken such a record for one without frames.
		for _, run := range runs {
			if catalog.IsDerived(&run) {
				addSourceOnlyKey(&run, run.GetSlot(channel))
				continue
			}
			period := plan.Periods.Find(&run)
			limit := plan.Limits.Get(run.Session)
			overlaps := period >= 0 && run.LastDecodeTime >= limit.First && run.FirstDecodeTime < limit.End &&
				plan.Periods.GetPosition(period, run.LastDecodeTime) >= plan.Start && plan.Periods.GetPosition(period, run.FirstDecodeTime) < plan.End
			if overlaps {
				input.runs = append(input.runs, run)
			}
			if isNeeded(&run, overlaps) {
				partKeys = input.addKey(partKeys, run.GetSlot(channel))
			}
		}
	}
	if err := input.readSlots(ctx, read, partKeys); err != nil {
		return nil, err
	}
	return input, input.loadBlanks(ctx, read, func(track media.Track) bool {
		return isNeeded(&recording.Run{BacklogRange: media.BacklogRange{Track: track}}, true)
	})
}

func (i *Input) addKey(keys []media.PartKey, key media.PartKey) []media.PartKey {
	if _, isKnown := i.slots[key]; isKnown {
		return keys
	}
	i.slots[key] = Slot{}
	return append(keys, key)
}

// readSlots fails if the state of a slot is unknown.
func (i *Input) readSlots(ctx context.Context, read ReadSlots, keys []media.PartKey) error {
	for position, slot := range read(ctx, keys) {
		if slot.Err != nil && !errors.Is(slot.Err, replica.ErrAbsent) {
			return fmt.Errorf("read part %s: %w", keys[position], slot.Err)
		}
		i.slots[keys[position]] = slot
	}
	return nil
}

// ReadPart returns a slot that was loaded. An expired one is absent.
func (i *Input) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	if slot := i.slots[key]; slot.Payload != nil {
		return slot.Payload, slot.Err
	}
	return nil, replica.ErrAbsent
}

// CountMissingSlots returns the number of loaded slots of the host's tracks that are empty.
func (i *Input) CountMissingSlots() (count int) {
	for key, slot := range i.slots {
		if slot.Payload == nil && !slices.Contains(i.sourceOnlyKeys, key) {
			count++
		}
	}
	return count
}
