package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// The changes of a catalog that come from the archive, or from another replica's uploads, and not from the log.

// AddArchived adds the closed shows that the catalog lacks, or has only the start of.
func (c *Catalog) AddArchived(archived []*Show) (hasChanged bool) {
	for _, show := range archived {
		position, found := slices.BinarySearchFunc(c.Shows, show.First, func(own *Show, first uint64) int { return cmp.Compare(own.First, first) })
		switch {
		case slices.ContainsFunc(c.Shows[max(position-1, 0):min(position+1, len(c.Shows))], show.isOfOtherLog):
			continue
		case found && c.Shows[position].Next >= show.Next:
			own := &c.Shows[position].Audience
			hasChanged = hasChanged || show.Audience.SumViewerSeconds() > own.SumViewerSeconds()
			own.Merge(show.Audience)
			continue
		case found:
			show.Audience.Merge(c.Shows[position].Audience)
			c.Shows[position] = show
		default:
			// A show that was started from the middle of this one, after its first entries had expired, is replaced.
			if position < len(c.Shows) && c.Shows[position].Next <= show.Next {
				c.Shows = slices.Delete(c.Shows, position, position+1)
			}
			c.Shows = slices.Insert(c.Shows, position, show)
		}
		if position > 0 {
			c.Shows[position-1].MarkEnded()
		}
		c.NextIndex, hasChanged = max(c.NextIndex, show.Next), true
	}
	c.divideSharedSessions()
	return hasChanged
}

// divideSharedSessions gives each frame to one show where a show from the archive has the session of another, as after a host has continued through a restore.
func (c *Catalog) divideSharedSessions() {
	lastTimelines := map[uint64]*Timeline{}
	for _, show := range c.Shows {
		if show.Timeline == nil {
			continue
		}
		for _, period := range show.Timeline.Periods {
			session, later := period.Session, show.Timeline
			if earlier := lastTimelines[session]; earlier != nil && earlier != later && earlier.Limits.Get(session).End > later.Limits.Get(session).First {
				boundary, _ := earlier.Periods.findEnd(session)
				boundary = max(boundary, later.Limits.Get(session).First)
				earlier.Limits.set(session, earlier.Limits.Get(session).First, boundary)
				later.Limits.set(session, boundary, later.Limits.Get(session).End)
			}
			lastTimelines[session] = later
		}
	}
}

// isOfRestoredShow reports whether run is late frames from the time of an earlier cluster's show that is closed, or precedes a closed one.
// A restored cluster saves the chunk log of its backup again, which that cluster had saved too.
// A run that reaches beyond the show is the backlog of a host that repeats its last unacknowledged frames.
func (c *Catalog) isOfRestoredShow(run *recording.Run) bool {
	if !run.IsBacklog {
		return false
	}
	start, isClosed := run.GetStartTime(), false
	for _, show := range slices.Backward(c.Shows) {
		if isClosed = isClosed || show.Timeline == nil; show.End.Before(start) {
			break
		} else if isClosed && !start.Before(show.Start) {
			return show.ClusterID != run.Record.FindClusterID() && !start.Add(run.LastDecodeTime-run.FirstDecodeTime).After(show.End)
		}
	}
	return false
}

// isOfOtherLog reports whether both shows have an index, but at different times, as in two clusters with one archive prefix.
func (s *Show) isOfOtherLog(other *Show) bool {
	return s.ID != other.ID && s.First < other.Next && other.First < s.Next && (s.LastIndexTime.Before(other.Start) || other.LastIndexTime.Before(s.Start))
}

// PutListed adds summary to a list of complete shows, unless the list has a longer version of it. The more complete figures stay.
func (c *Catalog) PutListed(summary *Show) {
	if listed := c.FindShow(summary.ID); listed == nil {
		c.Shows = append(c.Shows, summary)
		slices.SortStableFunc(c.Shows, func(a, b *Show) int { return cmp.Compare(a.First, b.First) })
	} else if !listed.End.After(summary.End) || listed.First == summary.First && listed.Next == summary.Next {
		audience := listed.Audience
		*listed = *summary
		listed.Audience.Merge(audience)
	}
}

// FindVersion returns the version of show in the catalog of its archived files that ends where it does, or else the last one, or nil.
func (c *Catalog) FindVersion(show *Show) *Show {
	if position := slices.IndexFunc(c.Shows, func(version *Show) bool { return version.ID == show.ID && version.Span == show.Span }); position >= 0 {
		return c.Shows[position]
	}
	return c.FindShow(show.ID)
}

// AddVersion returns the content of the catalog in the files of the open show. It keeps each version in stored that has entries
// of another log, as a restored cluster can have written. isListed is true if the playlists have show, which is then the last one.
// The figures of show become the more complete ones of its versions.
func AddVersion(stored []*Show, show *Show, isListed bool) Catalog {
	for _, version := range stored {
		show.Audience.Merge(version.Audience.Clone())
	}
	versions := slices.DeleteFunc(slices.Clone(stored), func(version *Show) bool {
		last := version.Next - 1
		return last < show.Next && !slices.ContainsFunc(show.Timeline.Skips, func(skipped Span) bool { return skipped.First <= last && last < skipped.Next })
	})
	if isListed {
		return Catalog{Version: Version, Shows: append(versions, show)}
	}
	return Catalog{Version: Version, Shows: slices.Insert(versions, 0, show)}
}

func (s *Show) clone() *Show {
	show, timeline := *s, *s.Timeline
	timeline.Periods, timeline.Segments, timeline.Skips, timeline.Tail = slices.Clone(timeline.Periods), slices.Clone(timeline.Segments), slices.Clone(timeline.Skips), slices.Clone(timeline.Tail)
	timeline.Limits, timeline.Formats, timeline.AudioConfigs = maps.Clone(timeline.Limits), maps.Clone(timeline.Formats), maps.Clone(timeline.AudioConfigs)
	timeline.LastPictures, timeline.Holes, timeline.OpenPauses = maps.Clone(timeline.LastPictures), maps.Clone(timeline.Holes), slices.Clone(timeline.OpenPauses)
	timeline.NamedRanges = slices.Clone(timeline.NamedRanges)
	for index := range timeline.Segments {
		segment := &timeline.Segments[index]
		segment.Sources, segment.ReplacedEvents = slices.Clone(segment.Sources), slices.Clone(segment.ReplacedEvents)
	}
	show.Timeline, show.Audience = &timeline, s.Audience.Clone()
	return &show
}

// StoredEntries is the records in the archived source file of the segment with Number.
type StoredEntries struct {
	Number  int
	Records []*media.IndexRecord
}

// ExtendShow adds the records of files that follow the entries of the open show, as if the log had them. files has consecutive
// segments. It returns how many of them it has taken: it stops at one whose records would belong to another segment or show.
func (c *Catalog) ExtendShow(show *Show, files []StoredEntries) (fileCount int) {
	position, limit := slices.Index(c.Shows, show), uint64(math.MaxUint64)
	if position+1 < len(c.Shows) {
		limit = c.Shows[position+1].First
	}
	extended := show.clone()
	single := &Catalog{Position: Position{NextIndex: show.Next}, Shows: []*Show{extended}}
	for fileIndex, file := range files {
		for _, record := range file.Records {
			index := record.Entry.Index
			if index >= show.Next {
				_ = single.AddRecord(record, Rules{isOfLatestShow: true}) // The writer of the file has also taken such a record for one without frames.
			}
			if index < limit && extended.Timeline.FindSegmentOfEntry(index) == file.Number {
				// Reads then ask the archive for the segment's slots, and the uploader still compares its files.
				segment := extended.Timeline.FindSegment(file.Number)
				segment.ArchivedRevision = max(segment.ArchivedRevision, 1)
			} else if index >= show.Next {
				return c.ExtendShow(show, files[:fileIndex])
			}
		}
	}
	if show.HasEnded {
		extended.MarkEnded()
	}
	*show, c.NextIndex = *extended, max(c.NextIndex, extended.Next)
	return len(files)
}

// HasContent reports whether record has an event or names a frame.
func HasContent(record *media.IndexRecord) bool {
	runs, _ := recording.ListRuns(record) // AddRecord also takes such a record for one without frames.
	return len(runs)+len(record.Entry.Events) > 0
}

// SplitShow moves the segments of the open show from number on to a show with a new ID, because the archive has the media of another log under their names.
func (c *Catalog) SplitShow(show *Show, number int) {
	position, count, later := slices.Index(c.Shows, show), number-show.Timeline.FirstNumber, show.clone()
	earlier, timeline := show.Timeline, later.Timeline
	timeline.Segments, timeline.FirstNumber, timeline.DiscontinuityCount, timeline.FormerID = timeline.Segments[count:], number, 0, show.ID
	first := timeline.Segments[0]
	for index := range timeline.Segments {
		segment := &timeline.Segments[index]
		segment.ArchivedRevision, segment.MissingCount, segment.Gaps = 0, 0, nil
	}
	// The index after the segment's entries is one that only this log has, and is not that of the show's own ID.
	entries := show.listEntries(number)
	later.ID, later.Start = formatShowID(first.Time, max(entries[len(entries)-1].Next, show.First+1)), first.Time
	later.ArchivedRevision, later.NotifiedRevision, later.GapCount, later.VerificationCount = 0, 0, 0, 0
	if count == 0 {
		c.Shows[position] = later
		return
	}
	later.First, later.Audience = min(first.FirstIndex, show.Next), Audience{}
	for session, boundary := range earlier.Periods.findBoundaries(first.Start) {
		limit := earlier.Limits.Get(session)
		earlier.Limits.set(session, limit.First, min(limit.End, boundary))
		timeline.Limits.set(session, max(limit.First, boundary), limit.End)
	}
	earlier.Segments, earlier.End, earlier.EndTime, earlier.Tail, earlier.HasEndEntry = earlier.Segments[:count], first.Start, first.Time, nil, true
	show.Next, show.LastIndexTime, show.HasEnded = later.First, first.Time, true
	show.updateTimes()
	c.Shows = slices.Insert(c.Shows, position+1, later)
}

// findBoundaries returns, for each session, the least decode time whose position is not before position.
func (p Periods) findBoundaries(position time.Duration) map[uint64]time.Duration {
	boundaries := map[uint64]time.Duration{}
	for index, period := range p {
		_, isKnown := boundaries[period.Session]
		switch {
		case period.Start >= position && !isKnown:
			boundaries[period.Session] = math.MinInt64 + 1 // The last decode time of a Limit is End - 1.
		case period.Start >= position:
		case index+1 < len(p) && p[index+1].Start <= position && p[index+1].Session != period.Session:
			boundaries[period.Session] = math.MaxInt64
		case index+1 < len(p) && p[index+1].Start <= position:
			boundaries[period.Session] = period.EndDecodeTime
		default:
			boundaries[period.Session] = position - period.Shift
		}
	}
	return boundaries
}

// NeedsVerification reports whether the files of the complete show must be compared with its catalog. That is due
// after its publication and after its closing, because a node of release 5237dcef can replace them with shorter ones.
func (s *Show) NeedsVerification() bool {
	return s.IsArchived() && s.VerificationCount < s.getDueVerificationCount()
}

// MarkVerified ends NeedsVerification.
func (s *Show) MarkVerified() {
	s.VerificationCount = max(s.VerificationCount, s.getDueVerificationCount())
}

func (s *Show) getDueVerificationCount() int {
	if s.Timeline == nil {
		return 2
	}
	return 1
}

// Reopen makes the complete show due for a publication. If it is closed, it takes the timeline of stored, which is its copy in the archive.
func (s *Show) Reopen(stored *Show) {
	if s.Timeline == nil {
		s.Timeline, s.Span, s.Start, s.End, s.LastIndexTime = stored.Timeline, stored.Span, stored.Start, stored.End, stored.LastIndexTime
	}
	s.Revision++
}

// mergeProgress takes what the replica with other has archived and reported. other is a copy of the show with the same or fewer entries.
func (s *Show) mergeProgress(other *Show) {
	// Revisions count entries, so they are comparable only if both copies have had the same ones.
	if s.Timeline == nil || other.Timeline == nil || other.Next > s.Next || s.Timeline.RuleVersion != other.Timeline.RuleVersion {
		return
	}
	isLater := func(skipped Span) bool { return skipped.First >= other.Next }
	if !slices.Equal(slices.DeleteFunc(slices.Clone(s.Timeline.Skips), isLater), other.Timeline.Skips) {
		return
	}
	for index, archived := range other.Timeline.Segments {
		own := s.Timeline.FindSegment(other.Timeline.FirstNumber + index)
		if own != nil && own.FirstIndex == archived.FirstIndex && own.ArchivedRevision < archived.ArchivedRevision && archived.ArchivedRevision <= own.Revision {
			own.ArchivedRevision, own.StoreID, own.MissingCount, own.Gaps = archived.ArchivedRevision, archived.StoreID, archived.MissingCount, archived.Gaps
		}
	}
	isUploaded := !slices.ContainsFunc(s.Timeline.Segments, func(segment Segment) bool { return !segment.IsArchived() })
	if other.IsArchived() && isUploaded && s.HasEnded && s.Next == other.Next && s.Revision == other.Revision {
		s.ArchivedRevision, s.GapCount = other.ArchivedRevision, other.GapCount
		s.NotifiedRevision, s.VerificationCount = max(s.NotifiedRevision, other.NotifiedRevision), max(s.VerificationCount, other.VerificationCount)
	}
}
