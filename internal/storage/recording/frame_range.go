package recording

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// frameKey identifies and orders the frames of a track.
type frameKey struct {
	// era is from indexSummary.eras.
	era     int
	session uint64
	// phase is from indexSummary.findPhase.
	phase  int
	number uint64
}

func compareKeys(a, b frameKey) int {
	return cmp.Or(cmp.Compare(a.era, b.era), cmp.Compare(a.session, b.session), cmp.Compare(a.phase, b.phase), cmp.Compare(a.number, b.number))
}

// Run is consecutive frames of one track that an entry names, in a part or in a backlog record.
type Run struct {
	media.BacklogRange
	Record    *media.IndexRecord
	IsBacklog bool
	// state is nil for an entry of an earlier release.
	state *media.OriginState
}

// ListRuns returns the frames that record names. It omits the late frames of an earlier release, which has no names for them.
func ListRuns(record *media.IndexRecord) (runs []Run, _ error) {
	if legacy.IsLegacy(record) {
		for track := media.TrackAudio; int(track) < media.TrackCount; track++ {
			if frames := legacy.DescribePart(record, track); frames.Count > 0 {
				frames.Discontinuity = uint32(record.Entry.DiscontinuitySequence)
				runs = append(runs, Run{BacklogRange: frames, Record: record})
			}
		}
		return runs, nil
	}
	state, err := record.DecodeOriginState()
	if err != nil {
		return nil, err
	}
	for _, part := range state.Parts {
		if trackEntry, _ := record.Entry.FindTrack(part.Track); len(part.DecodeTimes) > 0 {
			runs = append(runs, Run{Record: record, state: state, BacklogRange: media.BacklogRange{
				Session: state.Session, Track: part.Track, First: part.First, Count: len(part.DecodeTimes), Discontinuity: state.Discontinuity,
				FirstDecodeTime: part.DecodeTimes[0], LastDecodeTime: part.DecodeTimes[len(part.DecodeTimes)-1],
				CaptureOffset: part.CaptureOffset, InitVersion: trackEntry.InitVersion,
			}})
		}
	}
	for _, frames := range state.Backlog {
		runs = append(runs, Run{BacklogRange: frames, Record: record, IsBacklog: true, state: state})
	}
	return runs, nil
}

func (r *Run) getCaptureTime(decodeTime time.Duration) time.Time {
	return media.GetSessionStart(r.Session).Add(decodeTime + r.CaptureOffset)
}

// isDerived reports whether a transcoder has made the frames. A backlog record has only the host's.
func (r *Run) isDerived() bool {
	trackEntry, _ := r.Record.Entry.FindTrack(r.Track)
	return trackEntry.IsDerived && !r.IsBacklog
}

// GetStartTime returns the capture time of the first frame.
func (r *Run) GetStartTime() time.Time { return r.getCaptureTime(r.FirstDecodeTime) }

// GetSlot returns the key of the slot that has the frames, which for on-time audio is that of the record.
func (r *Run) GetSlot(channel string) media.PartKey {
	key := media.PartKey{Channel: channel, Track: r.Track, Index: r.Record.Entry.Index}
	if r.IsBacklog {
		key.Track = media.GetBacklogTrack(r.Track)
	} else if r.Track == media.TrackAudio {
		key.Track = media.TrackIndex
	}
	return key
}

// Read returns the frames, or none if their slot is empty. config is that of InitVersion, if it is known.
func (r *Run) Read(ctx context.Context, store source.PartReader, channel string, config media.TrackConfig) (frames []media.SourceFrame, run *source.Run, err error) {
	entry, key := &r.Record.Entry, r.GetSlot(channel)
	run = &source.Run{Session: r.Session, Config: config, Entry: entry, IsBacklog: r.IsBacklog, IsLegacy: r.state == nil}
	if key.Track == media.TrackIndex && len(r.Record.Audio) == 0 {
		return nil, run, nil
	} else if key.Track == media.TrackIndex {
		run.Part = source.Part{Payload: r.Record.Audio, IsSaved: true}
	} else if run.Part, err = source.ReadPart(ctx, store, key); err != nil || run.Part.Payload == nil {
		return nil, run, err
	}
	switch trackEntry, _ := entry.FindTrack(r.Track); {
	case r.IsBacklog:
		frames, run.Config, err = findBacklogRun(run.Part.Payload, r.BacklogRange)
	case run.IsLegacy:
		frames, err = legacy.RestoreFrames(r.Record, r.Track, run)
	default:
		frames, err = r.state.RestoreFrames(trackEntry, run.Part.Payload)
	}
	if err != nil {
		return nil, run, fmt.Errorf("decode part %s: %w", key, err)
	}
	return frames, run, nil
}

// frameRange is a Run in the order of an export.
type frameRange struct {
	Run
	key frameKey
}

// EstimateSize implements source.LargeRequest.
func (r *frameRange) EstimateSize() int {
	if r.IsBacklog {
		return media.FullBacklogRecordBytes
	}
	return 0
}

// findStart returns the capture time of the first frame, which for a part is that of any track of its entry. A range thus ends with a whole entry.
func (r *frameRange) findStart() time.Time {
	start := r.GetStartTime()
	if r.state == nil || r.IsBacklog {
		return start
	}
	for _, part := range r.state.Parts {
		if len(part.DecodeTimes) > 0 {
			start = getEarlier(start, media.GetSessionStart(r.Session).Add(part.DecodeTimes[0]+part.CaptureOffset))
		}
	}
	return start
}

// selectRanges returns the runs of track, except those outside the scanned capture times.
func (s *indexSummary) selectRanges(runs []Run, track media.Track) (ranges []*frameRange) {
	for _, run := range runs {
		if run.Track != track || run.Count == 0 {
			continue
		}
		added := &frameRange{Run: run}
		if added.getCaptureTime(run.LastDecodeTime).Before(s.scanFrom) || !s.isBeforeEnd(added.findStart()) {
			continue
		}
		if _, isKnown := s.eras[run.Session]; !isKnown {
			s.eras[run.Session] = s.era
		}
		added.key = frameKey{s.eras[run.Session], run.Session, s.findPhase(&run), run.First}
		ranges = append(ranges, added)
	}
	return ranges
}

// findPhase returns how often the track has changed between the host's frames and derived ones, which have the numbers of another
// track, before run. A backlog record has only the host's, which can be from before or after the derived frames of its entry's time.
func (s *indexSummary) findPhase(run *Run) int {
	starts := s.phaseStarts[run.Track]
	phase := sort.Search(len(starts), func(position int) bool { return starts[position].index > run.Record.Entry.Index })
	if !run.IsBacklog {
		return phase
	}
	for ; phase > 0; phase-- {
		if start := starts[phase-1]; start.session < run.Session || start.session == run.Session && !start.captureTime.After(run.GetStartTime()) {
			break
		}
	}
	return phase + phase%2
}

// loadedRange is a frameRange that has been read. frames is empty if its slot is.
type loadedRange struct {
	*frameRange
	run    *source.Run
	frames []media.SourceFrame
}

// readRange is a read function for source.ReadAhead.
func (s *indexSummary) readRange(ctx context.Context, named *frameRange) (_ loadedRange, size int, err error) {
	frames, run, err := named.Read(ctx, s.store, s.selection.Channel, s.configsByVersion[named.InitVersion])
	return loadedRange{named, run, frames}, len(run.Part.Payload), err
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
