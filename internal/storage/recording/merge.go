package recording

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// blockSize is the number of entries for each element of trackSummary.minKeys.
const blockSize = 64

// maxKey is after every frame.
var maxKey = frameKey{era: math.MaxInt}

// trackSummary is the part of an indexSummary that concerns one track.
type trackSummary struct {
	index *indexSummary
	// config has Data once prepare has found the track's first configuration.
	config media.TrackConfig
	// minKeys has the first frame that each block of entries names. After prepare, it also covers the later blocks.
	minKeys    []frameKey
	entryCount int
	// firstRange is the range with the first frame, and declaredVersion the InitVersion of the track's first entry in the selection.
	firstRange      *frameRange
	declaredVersion uint32
	// eventVersion is the InitVersion in the first entry with an event of the range. That entry can follow a time without any.
	eventVersion uint32
	// leadingRanges has the video that starts at or before Range.From, and startKey its last keyframe.
	leadingRanges []*frameRange
	startKey      *frameKey
	// lastRun has the last frames that start before Range.To, and followingRun the first ones after them.
	lastRun, followingRun *Run
	// earliestRun has the first frames from scanFrom on. If those follow Range.From, precedingRun has the last ones before them, or is nil.
	earliestRun, precedingRun *Run
	// latestRun has the last frames of the scan.
	latestRun *Run
	// hasHostFrames is true if the scan has frames that are not derived.
	hasHostFrames bool
}

func (t *trackSummary) addRecord(record *media.IndexRecord) error {
	summary, entry := t.index, &record.Entry
	if t.entryCount++; t.entryCount%blockSize == 1 {
		t.minKeys = append(t.minKeys, maxKey)
	}
	trackEntry, _ := entry.FindTrack(t.config.Track)
	if t.declaredVersion == 0 && summary.overlapsRange(entry.CaptureTime, getEndTime(entry)) {
		t.declaredVersion = trackEntry.InitVersion
	}
	if t.eventVersion == 0 && summary.hasEvent && summary.events.lastIndex == entry.Index {
		t.eventVersion = trackEntry.InitVersion
	}
	runs, err := ListRuns(record)
	t.addBoundaryRuns(runs)
	t.hasHostFrames = t.hasHostFrames || slices.ContainsFunc(runs, func(run Run) bool { return run.Track == t.config.Track && !run.isDerived() })
	for _, named := range summary.selectRanges(runs, t.config.Track) {
		minKey := &t.minKeys[len(t.minKeys)-1]
		*minKey, summary.lastIndex = slices.MinFunc([]frameKey{*minKey, named.key}, compareKeys), entry.Index
		if !named.getCaptureTime(named.LastDecodeTime).Before(summary.selection.From) {
			if summary.hasMedia = true; t.firstRange == nil || compareKeys(named.key, t.firstRange.key) < 0 {
				t.firstRange = named
			}
		}
		if named.Track.IsVideo() && !named.getCaptureTime(named.FirstDecodeTime).After(summary.selection.From) {
			t.leadingRanges = append(t.leadingRanges, named)
		}
	}
	return err
}

// prepare completes minKeys, and finds the start of the file and the track's configuration.
func (t *trackSummary) prepare(ctx context.Context) error {
	for block := len(t.minKeys) - 2; block >= 0; block-- {
		t.minKeys[block] = slices.MinFunc(t.minKeys[block:block+2], compareKeys)
	}
	if err := t.findPrecedingRun(ctx); err != nil {
		return err
	}
	if err := t.findStartKeyframe(ctx); err != nil {
		return err
	}
	config, err := t.findFirstConfig(ctx)
	config.Track = t.config.Track
	t.config = config
	return err
}

// findStartKeyframe moves the start of the export back to the last saved keyframe at or before Range.From.
// If B-frames delay that keyframe beyond Range.From, the picture at that time needs the previous one, if there is any.
func (t *trackSummary) findStartKeyframe(ctx context.Context) error {
	ranges, summary := t.leadingRanges, t.index
	if t.leadingRanges = nil; summary.formats.HasLegacy {
		// The index does not name the late frames of an earlier release, so they are read from the start of the scan.
		startTime := summary.startTime
		summary.startTime = summary.scanFrom
		start, err := legacy.FindStart(t.mergeFrames(ctx), summary.selection.From)
		if summary.startTime = startTime; start.Keyframe != nil && t.config.Track.IsVideo() {
			summary.startTime = start.Keyframe.CaptureTime
		}
		summary.hasMedia = summary.hasMedia || start.HasLaterFrames
		return err
	}
	// Where two hosts overlap, the range starts with the first one.
	ranges = slices.DeleteFunc(ranges, func(leading *frameRange) bool {
		return t.firstRange != nil && leading.Session != t.firstRange.Session && compareKeys(leading.key, t.firstRange.key) > 0
	})
	slices.SortStableFunc(ranges, func(a, b *frameRange) int { return compareKeys(b.key, a.key) })
	for loaded, err := range source.ReadAhead(ctx, source.ListRequests(ranges), summary.readRange) {
		if errors.Is(err, source.ErrRemoved) {
			break
		} else if err != nil {
			return err
		}
		for _, frame := range slices.Backward(loaded.frames) {
			if !frame.Keyframe || frame.CaptureTime.After(summary.selection.From) {
				continue
			}
			t.firstRange, t.startKey, summary.startTime = loaded.frameRange, &frameKey{loaded.key.era, loaded.Session, loaded.key.phase, frame.Number}, frame.CaptureTime
			if !frame.CaptureTime.Add(frame.CompositionOffset).After(summary.selection.From) {
				return nil
			}
		}
	}
	return nil
}

// findFirstConfig reads frames only if no entry states the configuration, as for a track that is all backlog.
func (t *trackSummary) findFirstConfig(ctx context.Context) (media.TrackConfig, error) {
	if t.firstRange != nil && !t.index.formats.HasLegacy {
		if config, isKnown := t.index.configsByVersion[t.firstRange.InitVersion]; isKnown {
			return config, nil
		}
	}
	if t.firstRange != nil || t.index.formats.HasLegacy {
		for frame, err := range t.mergeFrames(ctx) {
			if err != nil {
				return media.TrackConfig{}, err
			} else if frame.Config.Data != nil {
				return frame.Config, nil
			}
		}
	}
	if t.declaredVersion == 0 && t.followingRun != nil && t.index.isInsideOutage() {
		return t.index.configsByVersion[t.followingRun.InitVersion], nil
	} else if t.declaredVersion == 0 && !t.index.hasMedia {
		return t.index.configsByVersion[t.eventVersion], nil
	}
	return t.index.configsByVersion[t.declaredVersion], nil
}

// sortRanges iterates over the track's ranges in the order of their first frames. It keeps a range
// only until no later entry names an earlier frame, so its memory follows the depth of the backlog.
func (t *trackSummary) sortRanges(ctx context.Context) iter.Seq2[*frameRange, error] {
	return func(yield func(*frameRange, error) bool) {
		var waiting []*frameRange
		release := func(limit frameKey) bool {
			for ; len(waiting) > 0 && compareKeys(waiting[0].key, limit) <= 0; waiting[0], waiting = nil, waiting[1:] {
				if !yield(waiting[0], nil) {
					return false
				}
			}
			return true
		}
		entryCount := 0
		for record, err := range t.index.scanAgain(ctx) {
			var runs []Run
			if err == nil {
				runs, err = ListRuns(record)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, named := range t.index.selectRanges(runs, t.config.Track) {
				if t.startKey == nil || compareKeys(frameKey{named.key.era, named.Session, named.key.phase, named.First + uint64(named.Count)}, *t.startKey) >= 0 {
					waiting = slices.Insert(waiting, sort.Search(len(waiting), func(position int) bool { return compareKeys(waiting[position].key, named.key) > 0 }), named)
				}
			}
			if entryCount++; entryCount < t.entryCount && !release(t.minKeys[entryCount/blockSize]) {
				return
			}
		}
		release(maxKey)
	}
}

// mergeFrames iterates over the track's saved frames from the start of the export on, once each and in order.
func (t *trackSummary) mergeFrames(ctx context.Context) iter.Seq2[*source.Frame, error] {
	frames := func(yield func(*source.Frame, error) bool) {
		// next is the frame after the last saved one, and missing the last frame of its session if that is named and not saved.
		var next frameKey
		var missing *source.Frame
		var duplicates []*source.Run
		var lastDecodeTime *time.Duration
		hasStarted, hasEnded := t.startKey != nil, false
		if hasStarted {
			next = *t.startKey
		}
		for loaded, err := range source.ReadAhead(ctx, t.sortRanges(ctx), t.index.readRange) {
			if err != nil {
				yield(nil, err)
				return
			}
			if loaded.Session != next.session || loaded.key.phase != next.phase {
				if missing != nil && !yield(missing, nil) {
					return
				}
				isFirst := next.session == 0 && t.precedingRun == nil
				if preceding := t.precedingRun; next.session == 0 && preceding != nil && preceding.Session == loaded.Session {
					next = loaded.key
					next.number = min(next.number, preceding.First+uint64(preceding.Count))
				} else if missing, lastDecodeTime, next = nil, nil, loaded.key; !isFirst {
					next.number = 0
				}
			}
			if len(loaded.frames) == 0 && t.index.isBeforeEnd(loaded.getCaptureTime(loaded.FirstDecodeTime)) {
				if last := t.describeLastFrame(loaded); last.Number >= next.number && (missing == nil || last.Number > missing.Number) {
					missing = last
				}
			}
			if count := len(loaded.frames); count > 0 && loaded.frames[count-1].Number < next.number && hasStarted && (t.startKey == nil || next != *t.startKey) {
				duplicates = append(duplicates, loaded.run)
			}
			for _, saved := range loaded.frames {
				frame := &source.Frame{SourceFrame: saved, Run: loaded.run, FollowsLoss: saved.Number > next.number}
				if saved.Number == next.number && lastDecodeTime != nil {
					frame.Interval = max(saved.DecodeTime-*lastDecodeTime, 0)
				}
				if saved.Number+1 >= next.number {
					lastDecodeTime = &frame.DecodeTime
				}
				if saved.Number < next.number {
					continue
				}
				frame.Duplicates, duplicates = duplicates, nil
				if next.number = saved.Number + 1; missing != nil && missing.Number < next.number {
					missing = nil
				}
				hasStarted = hasStarted || !saved.CaptureTime.Before(t.index.startTime)
				// After the range, only the rest of the last entry's part is exported.
				hasEnded = !t.index.isBeforeEnd(saved.CaptureTime) && (hasEnded || loaded.IsBacklog || frame.FollowsLoss)
				if hasStarted && !hasEnded && !yield(frame, nil) {
					return
				}
			}
		}
		if missing != nil && !missing.CaptureTime.Before(t.index.startTime) {
			yield(missing, nil)
		}
	}
	if !t.index.formats.HasLegacy {
		return frames
	}
	selection := Range{Channel: t.index.selection.Channel, From: t.index.startTime, To: t.index.selection.To, Rendition: t.config.Track}
	return legacy.InsertLateFrames(ctx, t.index.store, selection, t.index.configsByVersion, frames)
}

// describeLastFrame returns the marker for the last frame of an empty slot. If that frame is after
// the range, it returns the first one, because the export does not read other copies of later frames.
func (t *trackSummary) describeLastFrame(absent loadedRange) *source.Frame {
	number, decodeTime := absent.First+uint64(absent.Count)-1, absent.LastDecodeTime
	if !t.index.isBeforeEnd(absent.getCaptureTime(decodeTime)) {
		number, decodeTime = absent.First, absent.FirstDecodeTime
	}
	return &source.Frame{Run: absent.run, FollowsLoss: true, IsMissing: true, SourceFrame: media.SourceFrame{
		Number: number, Discontinuity: absent.Discontinuity, DecodeTime: decodeTime, CaptureTime: absent.getCaptureTime(decodeTime),
	}}
}
