package media

import "time"

// MaxPartDuration is the PART-TARGET of every playlist. No track of a part is longer.
const MaxPartDuration = 214 * time.Millisecond

// IndexEntry describes one cut of a channel's timeline. All tracks are cut at
// the same instants, to the nearest frame.
type IndexEntry struct {
	Index uint64
	// Segment is the media sequence number, and PartInSegment counts from 0 in it.
	Segment       uint64
	PartInSegment int
	// DiscontinuitySequence increases only at the first part of a segment.
	DiscontinuitySequence uint64
	// Start is the position on the timeline. Within a generation, each entry
	// starts where the previous one ended.
	Start    time.Duration
	Duration time.Duration
	// CaptureTime is the cluster time at which the host captured Start.
	CaptureTime time.Time
	// CutDelay runs from the capture of the entry's end until the origin wrote
	// the entry: the encoder and the host's uplink.
	CutDelay time.Duration
	// Hold marks an entry that the origin wrote while the host was silent.
	Hold bool
	// EndOfShow marks the last entry of a show. It also ends its segment.
	EndOfShow bool
	// AccessVersion is that of the channel's record at the origin. An edge whose
	// record is older must not serve the entry.
	AccessVersion uint64
	// Tracks has one element for each track that the host has declared and each derived one, in
	// ascending order: audio, then video from the top rendition down.
	Tracks []TrackEntry
	// Configs has the configuration of each of Tracks when PartInSegment is 0,
	// so a reader can start at any segment. Otherwise it is empty.
	Configs []TrackConfig
	Events  []Event
	// NextEventSequence is the Sequence of the channel's first event after this entry, or 0 if it is unknown.
	NextEventSequence uint64
	// IsShed is true if the origin, for lack of CPU time or disk space, had the host withhold some of Tracks, or if the replicas save no video.
	IsShed bool
	// Session is the host session whose frames Tracks name. It is 0 in an entry of an earlier release, which names none.
	Session uint64
	// IsHandoverDue is true if the origin will soon pass the channel to another node, which pauses the media.
	IsHandoverDue bool
	// ShowStartIndex is the index of the first entry of the show. If a generation cannot tell whether it continues a show,
	// it keeps that show's, so it is never too high. It is 0 once the show has had an origin of an earlier release.
	ShowStartIndex uint64
	// BacklogDelay is how long hosts have lately waited for credit, in whole seconds. It adds to BacklogReach, for this entry and until the next.
	BacklogDelay time.Duration
}

// TrackEntry describes one track of an IndexEntry. The time range is always
// set, so filler can replace the media without a gap or an overlap.
type TrackEntry struct {
	Track         Track
	Codec         Codec
	Timescale     uint32
	StartTicks    int64
	DurationTicks int64
	// InitVersion is TrackConfig.Version. It changes only at a discontinuity.
	InitVersion uint32
	// Present is true if the media was at the origin in time and is decodable
	// after the preceding present parts. Otherwise live viewers get filler, and
	// the media may still be saved, for the recording.
	Present bool
	// Keyframe is true if the part starts with a keyframe.
	Keyframe bool
	// IsPushOnly marks a present video part that stock HLS players cannot play, and get the slate for.
	IsPushOnly bool
	// IsBlank marks a present video part with a grey picture of the origin's, because the host's next one is overdue.
	IsBlank bool
	// IsDerived marks a rendition that a transcoder makes from the host's lowest, whose frame numbers and decode times it has.
	// Such a track can start and end at any segment, without a discontinuity.
	IsDerived bool
	// FirstFrame and FrameCount name the host's frames in the part, also if it is not Present. An audio part may have silence
	// between them. Without frames, as in a repeat, FirstFrame is the number of the first frame that a later part can have.
	FirstFrame uint64
	FrameCount int
}

// Event is a timed event, such as a bid or a question.
type Event struct {
	// ID is unique in the channel.
	ID   string
	Type string
	// Time is the position on the timeline, inside the entry that carries the event.
	Time time.Duration
	// Data is JSON.
	Data []byte
	// Sequence numbers the events of a channel from 1, in the order of the log. It is 0 if it is unknown.
	Sequence uint64
	Priority EventPriority
}

// EventPriority selects the quota of an event. The values are stored and transmitted.
type EventPriority uint8

const (
	// EventPriorityNormal is for the events of viewers, such as bids.
	EventPriorityNormal EventPriority = iota
	// EventPriorityControl is for the events that run a show, such as the close of an auction.
	EventPriorityControl
)

// End returns the position on the timeline at which the next entry starts.
func (e *IndexEntry) End() time.Duration { return e.Start + e.Duration }

// FindTrack returns the element of Tracks for track.
func (e *IndexEntry) FindTrack(track Track) (TrackEntry, bool) {
	for _, trackEntry := range e.Tracks {
		if trackEntry.Track == track {
			return trackEntry, true
		}
	}
	return TrackEntry{}, false
}

// ListHostTracks returns the elements of Tracks that are not derived.
func (e *IndexEntry) ListHostTracks() []TrackEntry {
	count := len(e.Tracks)
	for count > 0 && e.Tracks[count-1].IsDerived {
		count--
	}
	return e.Tracks[:count]
}

// Start returns the track's position on the timeline.
func (t TrackEntry) Start() time.Duration { return TicksToDuration(t.StartTicks, t.Timescale) }

// Duration returns the length of the track's part.
func (t TrackEntry) Duration() time.Duration { return TicksToDuration(t.DurationTicks, t.Timescale) }

// TicksToDuration converts ticks of timescale without overflow, rounding toward zero.
func TicksToDuration(ticks int64, timescale uint32) time.Duration {
	scale := int64(timescale)
	return time.Duration(ticks/scale)*time.Second + time.Duration(ticks%scale*int64(time.Second)/scale)
}

// DurationToTicks converts duration to the nearest tick of timescale without overflow.
func DurationToTicks(duration time.Duration, timescale uint32) int64 {
	scale := time.Duration(timescale)
	return int64(duration/time.Second*scale + (duration%time.Second*scale).Round(time.Second)/time.Second)
}
