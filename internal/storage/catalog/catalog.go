// Package catalog divides a channel's log into shows, and each show into the segments of its replay.
//
// A Catalog is a fold over the index records: any node that continues from any copy gets the same
// shows and segments. It does no I/O and has no media. Its JSON encoding is a stored format.
package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

const (
	// Version is that of the stored format.
	Version = 1
	// closeDelay is the time after its last entry at which a show can get no more frames.
	closeDelay = media.BacklogReach + time.Minute
	// maxUnarchivedShows bounds the shows that are listed without any media.
	maxUnarchivedShows = 1000
)

// Catalog has the shows of one channel.
type Catalog struct {
	Version int `json:"version"`
	Position
	// IsPartial is true if shows may be missing, because the catalog was started after the log's first entries had expired.
	IsPartial bool `json:"partial,omitempty"`
	// HasArchivedShows is true once the catalog has taken the shows of the archive, in the cluster with ClusterID. A restore changes that ID.
	HasArchivedShows bool   `json:"has_archived_shows,omitempty"`
	ClusterID        uint64 `json:"cluster_id,omitempty"`
	// BacklogDelay is that of the last record.
	BacklogDelay time.Duration `json:"backlog_delay,omitempty"`
	// Shows is in the order of the log.
	Shows []*Show `json:"shows,omitempty"`
	// RecentEvents has the entries with events of the last recording.EventIDLifetime, in the order of the log.
	RecentEvents []EntryEvents `json:"recent_events,omitempty"`
	// Takeovers has the sessions of the last takeoverLifetime and the one before them, in the order of the log.
	Takeovers []Takeover `json:"takeovers,omitempty"`
}

// Position orders the copies of a catalog.
type Position struct {
	// NextIndex follows the last record that was added.
	NextIndex uint64 `json:"next_index"`
	// CheckpointCount rises with each copy that is saved.
	CheckpointCount uint64 `json:"checkpoint_count"`
}

// Compare returns a positive number if p is later than other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.NextIndex, other.NextIndex), cmp.Compare(p.CheckpointCount, other.CheckpointCount))
}

// Show is the entries from the start of a host's broadcast until the next one.
type Show struct {
	ID string `json:"id"`
	// Span has the show's entries, and those with late frames after its end.
	Span
	// Start and End are the capture times of the first frame and of the end of the last one.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// LastIndexTime is the capture time at which the last entry of Span ends.
	LastIndexTime time.Time `json:"last_index_time"`
	// ClusterID is that of the cluster that wrote that entry.
	ClusterID uint64 `json:"cluster_id,omitempty"`
	// HasEnded is true after the entry that ends the show, or once no host can continue it.
	HasEnded bool     `json:"has_ended,omitempty"`
	Audience Audience `json:"audience,omitzero"`
	// Revision rises with each change of what the archive must have. The archive has all of ArchivedRevision,
	// and the webhook has reported NotifiedRevision.
	Revision         uint64 `json:"revision"`
	ArchivedRevision uint64 `json:"archived_revision,omitempty"`
	NotifiedRevision uint64 `json:"notified_revision,omitempty"`
	// GapCount counts the gaps in the archived segments.
	GapCount int `json:"gap_count,omitempty"`
	// VerificationCount is for NeedsVerification.
	VerificationCount int `json:"verification_count,omitempty"`
	// Timeline is nil once the show is closed: it is then only in the archive, or has expired.
	Timeline *Timeline `json:"timeline,omitempty"`
}

// Span is the indexes from First to before Next.
type Span struct {
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
}

// Rules decide whether a generation continues the show that the one before it did not end.
type Rules struct {
	ReconnectWindow time.Duration
	// EndedAt is when an operator last ended the channel.
	EndedAt time.Time
	// isOfLatestShow is true for a record from the files of that show.
	isOfLatestShow bool
}

// New returns the catalog of a channel that was created in generation.
func New(generation uint32) *Catalog {
	return &Catalog{Version: Version, Position: Position{NextIndex: media.FirstIndex(generation)}}
}

// Validate checks a decoded catalog.
func (c *Catalog) Validate() error {
	if c.Version != Version {
		return fmt.Errorf("the show catalog has version %d, and this release reads version %d", c.Version, Version)
	}
	return nil
}

// FindShow returns the show with id, or nil.
func (c *Catalog) FindShow(id string) *Show {
	for _, show := range slices.Backward(c.Shows) {
		if show.ID == id {
			return show
		}
	}
	return nil
}

// GetLatest returns the last show, or nil.
func (c *Catalog) GetLatest() *Show {
	if len(c.Shows) == 0 {
		return nil
	}
	return c.Shows[len(c.Shows)-1]
}

// AddRecord takes the next saved record of the log, and ignores an earlier one.
// After an error, the record counts as one without frames.
func (c *Catalog) AddRecord(record *media.IndexRecord, rules Rules) error {
	entry := &record.Entry
	if entry.Index < c.NextIndex {
		return nil
	}
	c.NextIndex, c.BacklogDelay = entry.Index+1, entry.BacklogDelay
	c.addTakeover(record)
	runs, err := ListRuns(record)
	runs = slices.DeleteFunc(runs, func(run recording.Run) bool { return c.isOfRestoredShow(&run) || c.isBeyondReach(&run) })
	for index := range runs {
		c.addReplacedSession(&runs[index])
	}
	show := c.GetLatest()
	isOpen := show != nil && show.Timeline != nil
	continues := isOpen && show.Timeline.isContinuedBy(record, rules)
	// Late frames of an earlier show start none.
	if first := slices.IndexFunc(runs, func(run recording.Run) bool { return !c.isLate(&run) }); first >= 0 && rules.isOfLatestShow {
		continues = true
	} else if first >= 0 && !continues && isOpen && show.Timeline.awaitsKeyframe(entry, runs[first:]) {
		show.MarkEnded()
	} else if first >= 0 && !continues {
		if show != nil {
			show.MarkEnded()
		}
		start, keyframe := &runs[first], findKeyframeRun(entry, runs[first:])
		if isOpen && keyframe != nil && show.Timeline.isResumedBy(keyframe) {
			start = keyframe
		}
		show, continues = newShow(entry, start), true
		c.Shows = append(c.Shows, show)
		c.divideSession(start, start == keyframe)
	} else if !isOpen {
		return err
	}
	timeline := show.Timeline
	if timeline.addConfigs(entry); show.Next != entry.Index {
		timeline.Skips = append(timeline.Skips, Span{show.Next, entry.Index})
	}
	for index := range runs {
		c.addRun(&runs[index])
	}
	timeline.addEntry(entry, continues)
	c.addEvents(entry)
	show.ClusterID = record.FindClusterID()
	if show.Next, show.LastIndexTime = c.NextIndex, entry.CaptureTime.Add(entry.Duration).UTC(); continues {
		timeline.Session, timeline.Generation = record.FindSession(), media.GenerationOf(entry.Index)
		timeline.LastEntryTime, timeline.HasEndEntry, show.HasEnded = entry.CaptureTime.UTC(), entry.EndOfShow, entry.EndOfShow
		timeline.IsHeld, timeline.IsAdopted = entry.Hold, timeline.IsAdopted && rules.isOfLatestShow
	}
	show.updateTimes()
	return err
}

// ListRuns returns the frames that record names, in the order of their sessions and times. Derived renditions are left out.
func ListRuns(record *media.IndexRecord) ([]recording.Run, error) {
	runs, err := recording.ListRuns(record)
	runs = slices.DeleteFunc(runs, func(run recording.Run) bool { return IsDerived(&run) })
	slices.SortStableFunc(runs, func(a, b recording.Run) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Discontinuity, b.Discontinuity), cmp.Compare(a.FirstDecodeTime, b.FirstDecodeTime))
	})
	return runs, err
}

// IsDerived reports whether a transcoder has made run. A replay has only the host's renditions.
func IsDerived(run *recording.Run) bool {
	return !run.IsBacklog && !isKept(&run.Record.Entry, run.Track)
}

func isKept(entry *media.IndexEntry, track media.Track) bool {
	trackEntry, _ := entry.FindTrack(track)
	return !trackEntry.IsDerived
}

func formatShowID(start time.Time, index uint64) string {
	return fmt.Sprintf("%s-%d", start.UTC().Format("20060102T150405Z"), index)
}

func newShow(entry *media.IndexEntry, first *recording.Run) *Show {
	return &Show{
		ID: formatShowID(entry.CaptureTime, entry.Index), Span: Span{entry.Index, entry.Index},
		Timeline: newTimeline(entry.Index, first.GetStartTime()),
	}
}

// listShowsOf returns the open shows that have frames of session, newest first.
func (c *Catalog) listShowsOf(session uint64) (shows []*Show) {
	for _, show := range slices.Backward(c.Shows) {
		if show.Timeline == nil {
			break
		} else if _, found := show.Timeline.Periods.findEnd(session); found {
			shows = append(shows, show)
		}
	}
	return shows
}

// isLate reports whether run is late frames of an open show.
func (c *Catalog) isLate(run *recording.Run) bool {
	if !run.IsBacklog {
		return false
	}
	shows := c.listShowsOf(run.Session)
	return len(shows) > 0 && run.GetStartTime().Sub(shows[0].End) <= media.BacklogReach
}

// isBeyondReach reports whether run is late frames that are too old for a replay, in an entry that the latest show takes to the archive.
func (c *Catalog) isBeyondReach(run *recording.Run) bool {
	entry, latest := &run.Record.Entry, c.GetLatest()
	return run.IsBacklog && latest != nil && latest.Timeline != nil && entry.CaptureTime.Sub(run.GetStartTime()) > closeDelay+entry.BacklogDelay
}

// divideSession gives the latest show the session of run, which has none of its frames yet. If an earlier show has the session too, it is divided at one decode time.
func (c *Catalog) divideSession(run *recording.Run, isKeyframe bool) {
	latest := c.GetLatest()
	if shows := c.listShowsOf(run.Session); len(shows) > 0 {
		previous := shows[0].Timeline
		boundary, _ := previous.Periods.findEnd(run.Session)
		// If the host was cut off, what it captured meanwhile continues that show. The other tracks can start before run.
		if isKeyframe && previous.isResumedBy(run) {
			boundary = max(boundary, run.FirstDecodeTime)
		} else if previous.wasCutOff() {
			boundary = max(boundary, run.FirstDecodeTime-settleDuration)
		}
		previous.Limits.set(run.Session, previous.Limits.Get(run.Session).First, boundary)
		latest.Timeline.Limits.set(run.Session, boundary, math.MaxInt64)
	}
	latest.Timeline.requirePeriod(run)
}

// findKeyframeRun returns the on-time one of runs that starts with the keyframe of v0 in entry, or nil.
func findKeyframeRun(entry *media.IndexEntry, runs []recording.Run) *recording.Run {
	top, _ := entry.FindTrack(media.TrackVideo0)
	if position := slices.IndexFunc(runs, func(run recording.Run) bool { return run.Track == media.TrackVideo0 && !run.IsBacklog }); position >= 0 && top.Keyframe {
		return &runs[position]
	}
	return nil
}

func (t *Timeline) wasCutOff() bool { return t.IsHeld || !t.HasEndEntry }

// isResumedBy reports whether run is of the show's last host, which was cut off, and can still send what it has captured meanwhile.
func (t *Timeline) isResumedBy(run *recording.Run) bool {
	return t.RuleVersion >= 1 && t.wasCutOff() && t.Periods[len(t.Periods)-1].Session == run.Session && run.GetStartTime().Sub(t.EndTime) <= media.BacklogReach
}

// awaitsKeyframe reports whether runs, which would start the next show, go to this one, because their pictures depend on a keyframe of its time.
func (t *Timeline) awaitsKeyframe(entry *media.IndexEntry, runs []recording.Run) bool {
	if _, hasVideo := t.Formats[media.TrackVideo0]; !hasVideo || !t.isResumedBy(&runs[0]) || findKeyframeRun(entry, runs) != nil {
		return false
	}
	if t.ReturnTime.IsZero() {
		t.ReturnTime = entry.CaptureTime.UTC()
	}
	return entry.CaptureTime.Sub(t.ReturnTime) < MaxSegmentDuration
}

// addRun gives each frame of run to one show.
func (c *Catalog) addRun(run *recording.Run) {
	latest, shows := c.GetLatest(), c.listShowsOf(run.Session)
	if !slices.Contains(shows, latest) && !c.isLate(run) {
		c.divideSession(run, false)
		shows = append(shows, latest)
	}
	for _, show := range shows {
		clipped, limit := *run, show.Timeline.Limits.Get(run.Session)
		clipped.FirstDecodeTime, clipped.LastDecodeTime = max(run.FirstDecodeTime, limit.First), min(run.LastDecodeTime, limit.End-1)
		if clipped.FirstDecodeTime <= clipped.LastDecodeTime {
			show.Timeline.addRun(&clipped, show == latest)
			show.updateTimes()
		}
	}
}

func (s *Show) updateTimes() {
	if s.Revision++; s.Start.IsZero() || s.Timeline.Segments[0].Time.Before(s.Start) {
		s.Start = s.Timeline.Segments[0].Time
	}
	s.End = s.Timeline.findLatestCaptureTime()
}

// MarkEnded ends a show that no entry has ended. A later entry can still continue it.
func (s *Show) MarkEnded() {
	if !s.HasEnded {
		s.HasEnded = true
		s.Revision++
	}
}

// IsArchived reports whether the show has ended and the archive has all of it.
func (s *Show) IsArchived() bool { return s.HasEnded && s.ArchivedRevision == s.Revision }

// IsSettled reports whether the show is archived, the webhook has reported that, and no search for its parts is left.
func (s *Show) IsSettled() bool {
	awaitsParts := s.Timeline != nil && slices.ContainsFunc(s.Timeline.Segments, func(segment Segment) bool { return segment.MissingCount > 0 })
	return s.IsArchived() && s.NotifiedRevision == s.Revision && !awaitsParts
}

// MarkArchived records that the archive with plan.StoreID has the files of plan, which lack missingCount slots. The show must be open.
func (s *Show) MarkArchived(plan *SegmentPlan, missingCount int, gaps []recording.Gap) {
	segment := s.Timeline.FindSegment(plan.Number)
	if segment == nil {
		return
	}
	if segment.IsArchived() {
		// The files have changed without a new entry.
		s.Revision++
	}
	segment.ArchivedRevision, segment.StoreID, segment.MissingCount, segment.Gaps = plan.Revision, plan.StoreID, missingCount, gaps
}

// CloseArchived drops the timelines that the archive has and that can no longer change.
func (c *Catalog) CloseArchived(now time.Time) (hasChanged bool) {
	for _, show := range c.Shows {
		if show.Timeline != nil && show.IsSettled() && now.Sub(show.Timeline.LastWriteTime) > closeDelay+c.BacklogDelay {
			show.Timeline, hasChanged = nil, true
		}
	}
	c.forgetEventsOfClosedShows()
	return hasChanged
}

// Expire drops the segments that start before cutoff. It is for a cluster without an archive.
func (c *Catalog) Expire(cutoff time.Time) (hasChanged bool) {
	for _, show := range c.Shows {
		timeline := show.Timeline
		if timeline == nil {
			continue
		}
		timeline.dropSegmentsBefore(cutoff)
		if show.HasEnded && timeline.Segments[0].Time.Before(cutoff) && cutoff.Sub(timeline.LastWriteTime) > closeDelay+c.BacklogDelay {
			show.Timeline, hasChanged = nil, true
		}
	}
	c.forgetEventsOfClosedShows()
	if len(c.Shows) > maxUnarchivedShows && c.Shows[0].Timeline == nil && !c.Shows[0].IsArchived() {
		c.Shows, hasChanged = c.Shows[1:], true
	}
	return hasChanged
}

// FindEarliestSegment returns the least capture time of a segment that matches.
func (c *Catalog) FindEarliestSegment(matches func(*Segment) bool) (earliest time.Time, found bool) {
	for _, show := range c.Shows {
		if show.Timeline == nil {
			continue
		}
		for index := range show.Timeline.Segments {
			if segment := &show.Timeline.Segments[index]; matches(segment) && (!found || segment.Time.Before(earliest)) {
				earliest, found = segment.Time, true
			}
		}
	}
	return earliest, found
}

// Merge returns the later of two copies of a catalog, with the earlier shows, the uploads and the more complete figures of the other. It reuses both.
func Merge(own, other *Catalog) *Catalog {
	if other.Compare(own.Position) > 0 {
		own, other = other, own
	}
	ownShows := map[string]*Show{}
	for _, show := range own.Shows {
		ownShows[show.ID] = show
	}
	var earlier []*Show
	for _, show := range other.Shows {
		if known := ownShows[show.ID]; known != nil {
			known.Audience.Merge(show.Audience)
			known.mergeProgress(show)
		} else if own.IsPartial && (len(own.Shows) == 0 || show.Next <= own.Shows[0].First) {
			show.MarkEnded()
			earlier = append(earlier, show)
		}
	}
	own.Shows, own.IsPartial = append(earlier, own.Shows...), own.IsPartial && other.IsPartial
	return own
}
