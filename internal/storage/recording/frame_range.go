package recording

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// frameKey identifies and orders the frames of a track.
type frameKey struct {
	// era is from indexSummary.eras.
	era             int
	session, number uint64
}

func compareKeys(a, b frameKey) int {
	return cmp.Or(cmp.Compare(a.era, b.era), cmp.Compare(a.session, b.session), cmp.Compare(a.number, b.number))
}

// frameRange is consecutive frames of one track that an entry names, in a part or in a backlog record.
type frameRange struct {
	media.BacklogRange
	key    frameKey
	record *media.IndexRecord
	// state is nil for an entry of an earlier release.
	state     *media.OriginState
	isBacklog bool
}

func (r *frameRange) getCaptureTime(decodeTime time.Duration) time.Time {
	return media.GetSessionStart(r.Session).Add(decodeTime + r.CaptureOffset)
}

// findStart returns the capture time of the first frame, which for a part is that of any track of its entry. A range thus ends with a whole entry.
func (r *frameRange) findStart() time.Time {
	start := r.getCaptureTime(r.FirstDecodeTime)
	if r.state == nil || r.isBacklog {
		return start
	}
	for _, part := range r.state.Parts {
		if len(part.DecodeTimes) > 0 {
			start = getEarlier(start, media.GetSessionStart(r.Session).Add(part.DecodeTimes[0]+part.CaptureOffset))
		}
	}
	return start
}

// listRanges returns the frames of track that record names, except those outside the scanned capture times.
func (s *indexSummary) listRanges(record *media.IndexRecord, track media.Track) (ranges []*frameRange, _ error) {
	addRange := func(frames media.BacklogRange, state *media.OriginState, isBacklog bool) {
		added := &frameRange{BacklogRange: frames, record: record, state: state, isBacklog: isBacklog}
		if frames.Track != track || frames.Count == 0 || added.getCaptureTime(frames.LastDecodeTime).Before(s.scanFrom) || !s.isBeforeEnd(added.findStart()) {
			return
		}
		if _, isKnown := s.eras[frames.Session]; !isKnown {
			s.eras[frames.Session] = s.era
		}
		added.key = frameKey{s.eras[frames.Session], frames.Session, frames.First}
		ranges = append(ranges, added)
	}
	if legacy.IsLegacy(record) {
		addRange(legacy.DescribePart(record, track), nil, false)
		return ranges, nil
	}
	state, err := record.DecodeOriginState()
	if err != nil {
		return nil, err
	}
	if part := state.FindPart(track); part != nil && len(part.DecodeTimes) > 0 {
		trackEntry, _ := record.Entry.FindTrack(track)
		addRange(media.BacklogRange{
			Session: state.Session, Track: track, First: part.First, Count: len(part.DecodeTimes), Discontinuity: state.Discontinuity,
			FirstDecodeTime: part.DecodeTimes[0], LastDecodeTime: part.DecodeTimes[len(part.DecodeTimes)-1],
			CaptureOffset: part.CaptureOffset, InitVersion: trackEntry.InitVersion,
		}, state, false)
	}
	for _, frames := range state.Backlog {
		addRange(frames, state, true)
	}
	return ranges, nil
}

// loadedRange is a frameRange that has been read. frames is empty if its slot is.
type loadedRange struct {
	*frameRange
	run    *source.Run
	frames []media.SourceFrame
}

// readRange is a read function for source.ReadAhead.
func (s *indexSummary) readRange(ctx context.Context, named *frameRange) (_ loadedRange, size int, err error) {
	entry := &named.record.Entry
	run := &source.Run{Session: named.Session, Config: s.configsByVersion[named.InitVersion], Entry: entry, IsBacklog: named.isBacklog, IsLegacy: named.state == nil}
	loaded, key := loadedRange{frameRange: named, run: run}, media.PartKey{Channel: s.selection.Channel, Track: named.Track, Index: entry.Index}
	if named.isBacklog {
		key.Track = media.GetBacklogTrack(named.Track)
	}
	if named.Track == media.TrackAudio && !named.isBacklog {
		run.Part = source.Part{Payload: named.record.Audio, IsSaved: true}
	} else if run.Part, err = source.ReadPart(ctx, s.store, key); err != nil || run.Part.Payload == nil {
		return loaded, 0, err
	}
	switch trackEntry, _ := entry.FindTrack(named.Track); {
	case named.isBacklog:
		loaded.frames, run.Config, err = findBacklogRun(run.Part.Payload, named.BacklogRange)
	case run.IsLegacy:
		loaded.frames, err = legacy.RestoreFrames(named.record, named.Track, run)
	default:
		loaded.frames, err = named.state.RestoreFrames(trackEntry, run.Part.Payload)
	}
	if err != nil {
		return loaded, 0, fmt.Errorf("decode part %s: %w", key, err)
	}
	return loaded, len(run.Part.Payload), nil
}

func findBacklogRun(payload []byte, expected media.BacklogRange) ([]media.SourceFrame, media.TrackConfig, error) {
	record, err := media.DecodeBacklogRecord(payload)
	if err != nil {
		return nil, media.TrackConfig{}, err
	}
	position := slices.IndexFunc(record.Runs, func(run media.BacklogRun) bool { return run.Describe() == expected })
	if position < 0 {
		return nil, media.TrackConfig{}, fmt.Errorf("the record lacks %d frames of track %s from number %d on, which its entry names", expected.Count, expected.Track, expected.First)
	}
	return record.Runs[position].Frames, record.Runs[position].Config, nil
}
