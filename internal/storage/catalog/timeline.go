package catalog

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

const (
	// A segment ends at the first keyframe after MinSegmentDuration. One that would
	// exceed MaxSegmentDuration, as while video is late, is cut at half of that.
	MinSegmentDuration = 4 * time.Second
	MaxSegmentDuration = 12 * time.Second
	// maxShowDuration bounds the memory of a timeline. The next keyframe starts another show.
	maxShowDuration = 24 * time.Hour
	// keyframeTolerance lets a keyframe interval of 2 s give 4 s in spite of rounding.
	keyframeTolerance = 100 * time.Millisecond
	// settleDuration is how far the show must be past a segment before that is listed.
	settleDuration = time.Second
	// firstPosition and firstNumber leave room for late frames from before a show's first entry.
	firstPosition = closeDelay
	firstNumber   = 100
	// From rule version 1 on, a segment starts at a change of the video format, events move no frame, an earlier start revises every segment, and a show after an outage starts at a keyframe.
	// From version 2 on, overlapping hosts play one after the other, a replaced host that was never live is in the show of its successor, a pause keeps the decoder's references, and a loss at a segment's boundary is a gap.
	currentRuleVersion = 2
	// defaultFrameDuration is that of a frame without a neighbour.
	defaultFrameDuration = time.Second / 30
)

// Timeline gives each frame of a show a position, and divides the positions into segments. Positions
// follow capture time, so a late frame changes the content of a segment, but no boundary.
type Timeline struct {
	// RuleVersion is currentRuleVersion at the show's start. A show keeps its rules, so that its entries give the segments that are stored.
	RuleVersion int     `json:"rule_version,omitempty"`
	Periods     Periods `json:"periods"`
	Limits      Limits  `json:"limits,omitempty"`
	// Segments is never empty. The first has FirstNumber, and the last one is open.
	Segments    []Segment `json:"segments"`
	FirstNumber int       `json:"first_number"`
	// DiscontinuityCount counts the discontinuities before the first segment, and HasExpired is true once one was dropped.
	DiscontinuityCount int  `json:"discontinuity_count,omitempty"`
	HasExpired         bool `json:"has_expired,omitempty"`
	// FormerID is that of the show from which SplitShow has taken the segments. Its files may have their slots.
	FormerID string `json:"former_id,omitempty"`
	// End is the position after the last frame, and EndTime its capture time.
	End     time.Duration `json:"end"`
	EndTime time.Time     `json:"end_time"`
	// Skips has the indexes within the show that have no saved entry, such as the unused end of a generation.
	Skips []Span `json:"skips,omitempty"`
	// Tail has the end of the frames of each entry in the open segment.
	Tail []EntryEnd `json:"tail,omitempty"`
	// Formats has the first configuration of each track, with its highest bitrate. AudioConfigs has every one of the audio.
	Formats      map[media.Track]Format      `json:"formats"`
	AudioConfigs map[uint32][]byte           `json:"audio_configs"`
	LastPictures map[media.Track]LastPicture `json:"last_pictures,omitempty"`
	// Holes has, for each track, the picture before the latest ones that are missing over a pause.
	Holes map[media.Track]LastPicture `json:"holes,omitempty"`
	// OpenPauses has those that end in the open segment, which a cut can still divide.
	OpenPauses []Pause `json:"open_pauses,omitempty"`
	// NamedRanges is in the order of compareRanges.
	NamedRanges []NamedRange `json:"named_ranges,omitempty"`

	// Session, Generation, LastEntryTime, HasEndEntry and IsHeld are from the last entry of the show itself.
	Session       uint64    `json:"session"`
	Generation    uint32    `json:"generation"`
	LastEntryTime time.Time `json:"last_entry_time"`
	HasEndEntry   bool      `json:"has_end_entry,omitempty"`
	IsHeld        bool      `json:"is_held,omitempty"`
	// IsAdopted is true while only the archive has supplied the show. Its cluster may still run, so no other session continues it.
	IsAdopted bool `json:"adopted,omitempty"`
	// ReturnTime is the capture time of the first entry in which a host that was cut off has returned after the show's end.
	ReturnTime time.Time `json:"return_time,omitzero"`
	// LastWriteTime is when the last entry with frames of the show was written.
	LastWriteTime time.Time `json:"last_write_time"`
}

// Format describes a track for the multivariant playlist.
type Format struct {
	Config  []byte `json:"config"`
	Bitrate int    `json:"bitrate"`
}

// EntryEnd is the position after the frames of the entry at Index.
type EntryEnd struct {
	Index uint64        `json:"index"`
	End   time.Duration `json:"end"`
}

// Period is the frames of one session that share a clock.
type Period struct {
	Session           uint64 `json:"session"`
	LastDiscontinuity uint32 `json:"last_discontinuity,omitempty"`
	// Shift plus a decode time is a position.
	Shift time.Duration `json:"shift"`
	// Start is the period's least position, and the limit of the one before it. Where two hosts
	// overlap, late frames beyond a limit are put at it.
	Start time.Duration `json:"start"`
	// Underrun and Overrun are how far those frames reach before Start and beyond the limit.
	Underrun time.Duration `json:"underrun,omitempty"`
	Overrun  time.Duration `json:"overrun,omitempty"`
	// MaxStart is how far late frames of the period before may raise Start: to the session's start, or its first frame if that is earlier.
	MaxStart time.Duration `json:"max_start,omitempty"`
	// CaptureOffset is that of the latest frames.
	CaptureOffset time.Duration `json:"capture_offset"`
	// EndDecodeTime is just after that of its last frame.
	EndDecodeTime time.Duration `json:"end_decode_time"`
}

// Limits has the show's share of each session that spans several shows.
type Limits map[uint64]Limit

// Limit is the decode times from First to before End.
type Limit struct {
	First time.Duration `json:"first"`
	End   time.Duration `json:"end"`
}

// Get returns the decode times of session that belong to the show.
func (l Limits) Get(session uint64) Limit {
	if limit, found := l[session]; found {
		return limit
	}
	return Limit{math.MinInt64, math.MaxInt64}
}

func (l *Limits) set(session uint64, first, end time.Duration) {
	if *l == nil {
		*l = Limits{}
	}
	(*l)[session] = Limit{first, end}
}

// Segment is the frames from Start until the Start of the next one.
type Segment struct {
	Start time.Duration `json:"start"`
	// Time is the capture time of Start.
	Time time.Time `json:"time"`
	// FirstIndex starts the entries that were written while the segment was open. It has their events, and archives them.
	FirstIndex uint64 `json:"first_index"`
	// Sources has at least the entries that name its frames.
	Sources []Span `json:"sources,omitempty"`
	// Tracks has those that the host declared or sent.
	Tracks       media.TrackSet `json:"tracks"`
	AudioVersion uint32         `json:"audio_version,omitempty"`
	// VideoVersion is that of v0, or 0 if it is not known.
	VideoVersion uint32 `json:"video_version,omitempty"`
	// Pauses has those that cover its end. Treat the elements as immutable.
	Pauses []Pause `json:"pauses,omitempty"`
	// EventCount omits ReplacedEvents, which a later generation has saved again.
	EventCount     int        `json:"event_count,omitempty"`
	ReplacedEvents []EventKey `json:"replaced_events,omitempty"`
	// Revision rises with each entry that changes the segment. The archive has ArchivedRevision.
	Revision         uint64 `json:"revision"`
	ArchivedRevision uint64 `json:"archived_revision,omitempty"`
	// StoreID is a hash of the URL under which ArchivedRevision was written, or 0 if an earlier release has written it.
	StoreID uint32 `json:"store_id,omitempty"`
	// CheckedClusterID is that of the last restored cluster without an archive that has compared Sources with its log. IsLost is true if that has none of them.
	CheckedClusterID uint64 `json:"checked_cluster_id,omitempty"`
	IsLost           bool   `json:"lost,omitempty"`
	// MissingCount counts the named parts that were not saved when it was archived, and Gaps is from then too.
	// It becomes 0 after a search that has started when they could no longer be saved.
	MissingCount int             `json:"missing_count,omitempty"`
	Gaps         []recording.Gap `json:"gaps,omitempty"`
}

// IsArchived reports whether the archive has the segment's current revision.
func (s *Segment) IsArchived() bool { return s.ArchivedRevision == s.Revision }

// AwaitsParts reports whether a part that the archive lacks can still be saved.
func (s *Segment) AwaitsParts(now time.Time) bool {
	return s.MissingCount > 0 && now.Sub(s.Time) < media.BacklogReach
}

// ChangesFormat reports whether a player must treat the start of the segment as a discontinuity.
func (s *Segment) ChangesFormat(previous *Segment) bool {
	return s.AudioVersion != previous.AudioVersion || s.VideoVersion != previous.VideoVersion && previous.VideoVersion != 0 && s.VideoVersion != 0
}

// ListRenditions returns the video tracks that have a file. A segment without video has a slate as v0.
func (s *Segment) ListRenditions() []media.Track {
	return slices.Collect(s.Tracks.Without(media.TrackAudio).With(media.TrackVideo0).All())
}

func (s *Segment) addSource(index uint64) {
	s.IsLost = false
	if last := len(s.Sources) - 1; last >= 0 && s.Sources[last].Next >= index {
		s.Sources[last].Next = index + 1
	} else {
		s.Sources = append(s.Sources, Span{index, index + 1})
	}
}

func newTimeline(index uint64, start time.Time) *Timeline {
	return &Timeline{
		RuleVersion: currentRuleVersion, Segments: []Segment{{Start: firstPosition, Time: start.UTC(), FirstIndex: index, Revision: 1}}, FirstNumber: firstNumber,
		End: firstPosition + time.Microsecond, EndTime: start.UTC(), Formats: map[media.Track]Format{}, AudioConfigs: map[uint32][]byte{},
	}
}

func (t *Timeline) getOpenSegment() *Segment { return &t.Segments[len(t.Segments)-1] }

// isContinuedBy reports whether record is an entry of the show itself.
func (t *Timeline) isContinuedBy(record *media.IndexRecord, rules Rules) bool {
	entry := &record.Entry
	silence := entry.CaptureTime.Sub(t.LastEntryTime)
	top, _ := entry.FindTrack(media.TrackVideo0)
	switch excess := t.End - firstPosition - maxShowDuration; {
	case t.HasEndEntry, !entry.Hold && (excess > 0 && top.Keyframe || excess > MaxSegmentDuration):
		return false
	case media.GenerationOf(entry.Index) == t.Generation, rules.isOfLatestShow:
		return true
	case record.FindSession() == t.Session:
		return silence < media.BacklogReach
	}
	wasEnded := rules.EndedAt.After(media.GetSessionStart(t.Session)) && rules.EndedAt.Before(entry.CaptureTime)
	return silence < rules.ReconnectWindow && !wasEnded && !t.IsAdopted
}

func (t *Timeline) addConfigs(entry *media.IndexEntry) {
	for _, config := range entry.Configs {
		if !isKept(entry, config.Track) {
			continue
		}
		format, isKnown := t.Formats[config.Track]
		if !isKnown {
			format.Config = bytes.Clone(config.Data)
		}
		t.Formats[config.Track] = Format{format.Config, max(format.Bitrate, config.Bitrate)}
		if config.Track.IsVideo() && t.RuleVersion >= 2 {
			t.updateVideoConfig(config)
		} else if config.Track == media.TrackAudio && t.AudioConfigs[config.Version()] == nil {
			t.AudioConfigs[config.Version()] = bytes.Clone(config.Data)
		}
	}
}

// Periods is the periods of a timeline.
type Periods []Period

// Find returns the index of the period of run, or -1.
func (p Periods) Find(run *recording.Run) int {
	return slices.IndexFunc(p, func(period Period) bool {
		return period.Session == run.Session && period.LastDiscontinuity >= run.Discontinuity
	})
}

// findEnd returns the EndDecodeTime of the last period of session.
func (p Periods) findEnd(session uint64) (end time.Duration, found bool) {
	for _, period := range slices.Backward(p) {
		if period.Session == session {
			return period.EndDecodeTime, true
		}
	}
	return 0, false
}

// GetPosition returns the position of decodeTime in the period at index.
func (p Periods) GetPosition(index int, decodeTime time.Duration) time.Duration {
	position := decodeTime + p[index].Shift
	if index+1 < len(p) {
		position = min(position, p[index+1].Start-time.Microsecond)
	}
	return max(position, p[index].Start)
}

func (t *Timeline) getCaptureTime(position time.Duration) time.Time {
	period := t.Periods[max(sort.Search(len(t.Periods), func(index int) bool { return t.Periods[index].Start > position })-1, 0)]
	return media.GetSessionStart(period.Session).Add(position - period.Shift + period.CaptureOffset).UTC()
}

// requirePeriod returns the index of the period of run, which it adds if necessary.
func (t *Timeline) requirePeriod(run *recording.Run) int {
	last := len(t.Periods) - 1
	if index := t.Periods.Find(run); index >= 0 {
		return index
	}
	for last >= 0 && t.Periods[last].Session > run.Session && run.Session < run.Record.FindSession() {
		last-- // The run is the backlog of a replaced host.
	}
	hasSession := last >= 0 && t.Periods[last].Session == run.Session
	// The publisher's clock continues across a discontinuity, but the clock of a host of an earlier release jumps.
	if hasSession && (run.CaptureOffset-t.Periods[last].CaptureOffset).Abs() <= publish.MaxContinuousStep {
		t.Periods[last].LastDiscontinuity = run.Discontinuity
		return last
	} else if last+1 < len(t.Periods) {
		t.insertPeriod(last+1, run)
		return last + 1
	}
	// Events of a hold can have moved t.End beyond the frames, and the run can be from that time.
	framesEnd, earliest := t.End, t.End
	if last >= 0 {
		framesEnd = min(t.End, t.Periods.GetPosition(last, t.Periods[last].EndDecodeTime)+defaultFrameDuration)
	}
	if t.RuleVersion >= 1 {
		earliest = framesEnd
	}
	position := max(t.End+min(run.GetStartTime().Sub(t.EndTime), media.BacklogReach), earliest)
	period := Period{Session: run.Session, LastDiscontinuity: run.Discontinuity, Shift: position - run.FirstDecodeTime, Start: min(t.End, position), CaptureOffset: run.CaptureOffset}
	period.EndDecodeTime = run.FirstDecodeTime
	if last < 0 {
		period.Start = 0
	} else if !hasSession {
		// The time before the session's start is left for the late frames of the previous one.
		period.MaxStart = position - max(run.FirstDecodeTime+run.CaptureOffset, 0)
		period.Start = max(framesEnd, period.MaxStart-settleDuration)
	}
	t.Periods = append(t.Periods, period)
	if t.RuleVersion >= 2 && last >= 0 && !hasSession {
		t.cutAtSessionStart(max(period.Start, period.MaxStart), run.Record.Entry.Index)
	}
	return last + 1
}

// insertPeriod adds the period of run before the one at index, whose capture times it follows. No frame changes its position.
func (t *Timeline) insertPeriod(index int, run *recording.Run) {
	next := &t.Periods[index]
	nextSessionStart := next.Shift - next.CaptureOffset
	position := nextSessionStart + run.GetStartTime().Sub(media.GetSessionStart(next.Session))
	period := Period{Session: run.Session, LastDiscontinuity: run.Discontinuity, Shift: position - run.FirstDecodeTime, CaptureOffset: run.CaptureOffset, EndDecodeTime: run.FirstDecodeTime}
	if index == 0 {
		next.MaxStart = min(max(nextSessionStart, position), t.Segments[0].Start)
		next.Start = next.MaxStart - settleDuration
	} else {
		previous := &t.Periods[index-1]
		framesEnd := t.Periods.GetPosition(index-1, previous.EndDecodeTime) + time.Microsecond
		if period.MaxStart = min(position, next.Start); previous.Session != run.Session {
			period.MaxStart = min(position-max(run.FirstDecodeTime+run.CaptureOffset, 0), next.Start)
		}
		period.Start = min(max(framesEnd, period.MaxStart-settleDuration), next.Start)
	}
	t.Periods = slices.Insert(t.Periods, index, period)
}

// addRun adds frames. isLatest is true if the show is that of their entry.
func (t *Timeline) addRun(run *recording.Run, isLatest bool) {
	entry, index := &run.Record.Entry, t.requirePeriod(run)
	if index+1 < len(t.Periods) {
		next := &t.Periods[index+1]
		next.Start = max(next.Start, min(run.LastDecodeTime+t.Periods[index].Shift+defaultFrameDuration, next.MaxStart))
	}
	if t.RuleVersion >= 2 {
		t.addOverlap(index, run)
	}
	// A wrong timestamp adds at most closeDelay to the time that has passed.
	limit := t.End + closeDelay + min(max(entry.CaptureTime.Sub(t.EndTime), 0), maxShowDuration)
	first, last := min(t.Periods.GetPosition(index, run.FirstDecodeTime), limit), min(t.Periods.GetPosition(index, run.LastDecodeTime), limit)
	t.Periods[index].MaxStart = min(t.Periods[index].MaxStart, first)
	t.Periods[index].EndDecodeTime = max(t.Periods[index].EndDecodeTime, run.LastDecodeTime+1)
	if !run.IsBacklog && isLatest {
		t.Periods[index].CaptureOffset = run.CaptureOffset
		t.cutBefore(run, first)
	}
	frameDuration := defaultFrameDuration
	if run.Count > 1 {
		frameDuration = max((last-first)/time.Duration(run.Count-1), time.Microsecond)
	}
	if index == len(t.Periods)-1 || last >= t.End {
		t.extendTo(last+frameDuration, entry.Index, isLatest)
	}
	t.extendBackTo(first)
	for position := t.findSegment(first); position <= t.findSegment(last); position++ {
		segment := &t.Segments[position]
		segment.addSource(entry.Index)
		segment.Tracks = segment.Tracks.With(run.Track)
		segment.Revision++
	}
	if t.RuleVersion >= 2 {
		if t.addNamedRange(run, first, last); run.Track.IsVideo() {
			t.addPictures(run, first, last)
		}
	}
	if last >= t.getOpenSegment().Start {
		if count := len(t.Tail); count > 0 && t.Tail[count-1].Index == entry.Index {
			t.Tail[count-1].End = max(t.Tail[count-1].End, last+1)
		} else {
			t.Tail = append(t.Tail, EntryEnd{entry.Index, last + 1})
		}
	}
	t.LastWriteTime = entry.CaptureTime.Add(entry.Duration + entry.CutDelay).UTC()
}

// cutBefore starts a segment at position, where the on-time run starts, if that is a boundary.
func (t *Timeline) cutBefore(run *recording.Run, position time.Duration) {
	entry := &run.Record.Entry
	trackEntry, _ := entry.FindTrack(run.Track)
	_, hasVideo := entry.FindTrack(media.TrackVideo0)
	t.extendTo(position, entry.Index, true)
	open := t.getOpenSegment()
	isRandomAccess := run.Track.IsVideo() && trackEntry.Keyframe || !hasVideo
	changesAudio := run.Track == media.TrackAudio && run.InitVersion != open.AudioVersion
	changesVideo := t.RuleVersion >= 1 && run.Track == media.TrackVideo0 && trackEntry.Keyframe && run.InitVersion != open.VideoVersion
	if duration := position - open.Start; isRandomAccess && duration >= MinSegmentDuration-keyframeTolerance || changesAudio && duration >= settleDuration ||
		changesVideo && open.VideoVersion != 0 && duration >= keyframeTolerance {
		t.cut(position, entry.Index)
	}
	if changesVideo {
		t.getOpenSegment().VideoVersion = run.InitVersion
	}
	if changesAudio {
		t.getOpenSegment().AudioVersion = run.InitVersion
	}
}

// extendTo moves the end of the timeline forward to position. Unless isLatest, the entry at index is of a later show.
func (t *Timeline) extendTo(position time.Duration, index uint64, isLatest bool) {
	if position <= t.End {
		return
	}
	if !isLatest {
		index = noEntries
	}
	t.End, t.EndTime = position, t.getCaptureTime(position)
	t.getOpenSegment().Revision++
	for t.End-t.getOpenSegment().Start > MaxSegmentDuration {
		t.cut(t.getOpenSegment().Start+MaxSegmentDuration/2, index)
	}
}

// noEntries is the FirstIndex of a segment that was added after a later show had started.
const noEntries = 1<<63 - 1

func (t *Timeline) cut(position time.Duration, index uint64) {
	t.cutPauses(position)
	open := t.getOpenSegment()
	next := Segment{Start: position, Time: t.getCaptureTime(position), FirstIndex: max(index, open.FirstIndex), AudioVersion: open.AudioVersion, VideoVersion: open.VideoVersion, Revision: 1}
	open.Revision++
	if t.Tail = slices.DeleteFunc(t.Tail, func(entry EntryEnd) bool { return entry.End <= position }); len(t.Tail) > 0 {
		next.Tracks = open.Tracks
	}
	for _, entry := range t.Tail {
		next.addSource(entry.Index)
	}
	t.Segments = append(t.Segments, next)
	t.compactNamedRanges()
}

// extendBackTo moves the start of the timeline back to position, unless earlier segments have expired.
func (t *Timeline) extendBackTo(position time.Duration) {
	if t.RuleVersion >= 1 && position < t.Segments[0].Start && !t.HasExpired {
		// The offsets of events and gaps count from the start.
		for index := range t.Segments {
			t.Segments[index].Revision++
		}
	}
	for first := &t.Segments[0]; position < first.Start && !t.HasExpired; first = &t.Segments[0] {
		if t.getSegmentEnd(0)-position > MaxSegmentDuration && t.getSegmentEnd(0)-first.Start >= MinSegmentDuration-keyframeTolerance {
			t.Segments = slices.Insert(t.Segments, 0, Segment{Start: first.Start, Time: first.Time, FirstIndex: first.FirstIndex, AudioVersion: first.AudioVersion})
			first, t.FirstNumber = &t.Segments[0], t.FirstNumber-1
		}
		start := max(position, t.getSegmentEnd(0)-MaxSegmentDuration)
		first.Time, first.Start = first.Time.Add(start-first.Start), start
		first.Revision++
	}
}

// addEntry gives the open segment the entry, whose runs have been added.
func (t *Timeline) addEntry(entry *media.IndexEntry, isOfShow bool) {
	if len(entry.Events) > 0 && entry.Hold && isOfShow {
		// The show lasts until the events that happened while it waited for its host.
		t.extendTo(t.End+min(entry.CaptureTime.Add(entry.Duration).Sub(t.EndTime), media.BacklogReach), entry.Index, true)
	}
	open := t.getOpenSegment()
	for _, track := range entry.Tracks {
		if isOfShow && isKept(entry, track.Track) {
			open.Tracks = open.Tracks.With(track.Track)
		}
	}
	open.EventCount += len(entry.Events)
	open.Revision++
}

func (t *Timeline) findSegment(position time.Duration) int {
	return max(sort.Search(len(t.Segments), func(index int) bool { return t.Segments[index].Start > position })-1, 0)
}

func (t *Timeline) getSegmentEnd(index int) time.Duration {
	if index+1 < len(t.Segments) {
		return t.Segments[index+1].Start
	}
	return t.End
}

func (t *Timeline) dropSegmentsBefore(cutoff time.Time) {
	for len(t.Segments) > 1 && t.Segments[0].Time.Before(cutoff) {
		if t.Segments[1].ChangesFormat(&t.Segments[0]) {
			t.DiscontinuityCount++
		}
		t.Segments, t.FirstNumber, t.HasExpired = t.Segments[1:], t.FirstNumber+1, true
	}
}

// OmitSegmentsBefore returns a view of an open show without the segments that start before cutoff, except its last one.
func (s *Show) OmitSegmentsBefore(cutoff time.Time) *Show {
	view, timeline := *s, *s.Timeline
	timeline.dropSegmentsBefore(cutoff)
	view.Timeline = &timeline
	return &view
}

// IsLost reports whether a restore has lost every frame of the timeline.
func (t *Timeline) IsLost() (isLost bool) {
	for index := range t.Segments {
		segment := &t.Segments[index]
		if isLost = isLost || segment.IsLost; !segment.IsLost && len(segment.Sources) > 0 {
			return false
		}
	}
	return isLost
}

// FindSegment returns the segment with number, or nil.
func (t *Timeline) FindSegment(number int) *Segment {
	if index := number - t.FirstNumber; 0 <= index && index < len(t.Segments) {
		return &t.Segments[index]
	}
	return nil
}

// FindSegmentOfEntry returns the number of the segment that archives the entry at index.
func (t *Timeline) FindSegmentOfEntry(index uint64) int {
	return t.FirstNumber + sort.Search(len(t.Segments), func(position int) bool { return t.Segments[position].FirstIndex > index }) - 1
}

// CountSettledSegments returns the number of segments, from the first on, that playlists may list.
func (s *Show) CountSettledSegments() int {
	if s.HasEnded {
		return len(s.Timeline.Segments)
	}
	return s.Timeline.findSegment(s.Timeline.End - settleDuration)
}

// SegmentPlan is what the files of one segment are built from. It shares no mutable memory with the catalog.
type SegmentPlan struct {
	Segment
	Number int
	End    time.Duration
	// Origin is the presentation time at which the replay starts.
	Origin       time.Duration
	Presentation Presentation
	// PausedTracks has the tracks from before a pause that the segment lacks, because none of its own entries has frames.
	PausedTracks media.TrackSet
	// EarlierPauses has those of the previous segment.
	EarlierPauses []Pause
	// Losses is by track.
	Losses [media.TrackCount]BoundaryLosses
	// SessionTracks is the result of Timeline.listSessionTracks.
	SessionTracks map[uint64]media.TrackSet
	// Entries has those of Segment.FirstIndex.
	Entries      []Span
	Periods      Periods
	Limits       Limits
	AudioConfigs map[uint32][]byte
}

// PlanSegment returns the plan of the segment with number, which must exist.
func (s *Show) PlanSegment(number int) *SegmentPlan {
	timeline := s.Timeline
	plan := &SegmentPlan{
		Segment: *timeline.FindSegment(number), Number: number, End: timeline.getSegmentEnd(number - timeline.FirstNumber),
		Origin: timeline.GetPresentation(0).Start, Presentation: timeline.GetPresentation(number - timeline.FirstNumber),
		Entries: s.listEntries(number), Periods: slices.Clone(timeline.Periods), Limits: maps.Clone(timeline.Limits), AudioConfigs: maps.Clone(timeline.AudioConfigs),
		Losses: timeline.findBoundaryLosses(timeline.NamedRanges, number-timeline.FirstNumber),
	}
	plan.SessionTracks = timeline.listSessionTracks(plan.Start, plan.End)
	for earlier := number; earlier >= timeline.FirstNumber; earlier-- {
		if segment := timeline.FindSegment(earlier); timeline.hasOwnFrames(earlier) {
			plan.PausedTracks = segment.Tracks &^ plan.Tracks
			break
		}
	}
	if previous := timeline.FindSegment(number - 1); previous != nil {
		plan.EarlierPauses = previous.Pauses
	}
	plan.Sources, plan.ReplacedEvents = slices.Clone(plan.Sources), slices.Clone(plan.ReplacedEvents)
	return plan
}

// hasOwnFrames reports whether an entry of the segment with number names frames of it, and so has declared the host's tracks.
func (t *Timeline) hasOwnFrames(number int) bool {
	segment, next := t.FindSegment(number), t.FindSegment(number+1)
	return slices.ContainsFunc(segment.Sources, func(sources Span) bool {
		return sources.Next > segment.FirstIndex && (next == nil || max(sources.First, segment.FirstIndex) < next.FirstIndex)
	})
}

// listEntries returns the entries that the segment with number archives.
func (s *Show) listEntries(number int) (spans []Span) {
	entries := Span{min(s.Timeline.FindSegment(number).FirstIndex, s.Next), s.Next}
	if next := s.Timeline.FindSegment(number + 1); next != nil {
		entries.Next = min(next.FirstIndex, s.Next)
	}
	for _, skipped := range s.Timeline.Skips {
		if entries.First <= skipped.First && skipped.Next <= entries.Next {
			spans, entries.First = append(spans, Span{entries.First, skipped.First}), skipped.Next
		}
	}
	return append(spans, entries)
}
