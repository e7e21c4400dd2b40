package plan

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Report is what one node measured since its previous report.
type Report struct {
	// PlanVersion is the version of the plan that the node holds.
	PlanVersion uint64
	// Interval is the length of the measurement. It is set before sources run.
	Interval time.Duration
	// CPUTime and MemoryBytes are those of the whole process.
	CPUTime     time.Duration
	MemoryBytes int64
	// CoreCount is the number of cores that the process may use, or 0 if it is unknown.
	CoreCount int
	// Degraded is the state that an edge node signals to its viewers. A regional node sets it while it sheds video for lack of CPU time.
	Degraded bool
	// WriteInterval is the least time between two writes to a viewer that an edge node has imposed on all channels, for lack of CPU time.
	WriteInterval time.Duration
	// Links are the node's links with regional and edge nodes of other sites.
	Links    []LinkReport
	Channels map[string]*ChannelReport
	// storage holds the values of Channels after Decode.
	storage []ChannelReport
}

// Channel returns the report of the channel called id, and adds it if needed.
func (r *Report) Channel(id string) *ChannelReport {
	report := r.Channels[id]
	if report == nil {
		if r.Channels == nil {
			r.Channels = map[string]*ChannelReport{}
		}
		report = &ChannelReport{}
		r.Channels[id] = report
	}
	return report
}

// LinkReport describes the link with a node of another site.
type LinkReport struct {
	Peer      string
	RoundTrip time.Duration
	// Congested is the state of this node's rate controller for what it sends to Peer.
	Congested bool
	// ReceivedBytes counts everything from Peer, duplicated audio included.
	ReceivedBytes int64
}

// ChannelReport is what one node measured for one channel. A source sets the
// fields that it knows.
type ChannelReport struct {
	// Viewers counts an edge node's viewers by the track that they play: a video
	// track, TrackAudio or TrackSlate for audio only, TrackIndex for hold.
	Viewers [media.TrackCount]int
	// HLSViewers counts those of Viewers that use LL-HLS.
	HLSViewers        int
	LastMileRoundTrip time.Duration
	// PlayerBuffer is the mean buffer length that players report, or 0.
	PlayerBuffer time.Duration
	// Players has the reports that players sent to this edge node.
	Players []PlayerReport
	// Shortfall is why this edge node lacked media for its viewers.
	Shortfall Shortfall

	// ShowState is set by the channel's origin, to an ingest.ShowState.
	ShowState string
	// TakeoverAge is the time since the origin took over a running show, or 0 if it started the show.
	TakeoverAge time.Duration

	// Upstream is the regional node from which this edge node receives the
	// channel. It is empty on a node that is fed from inside its site.
	Upstream string
	// Active is the assignment in effect, and Moving is true during the warm-up
	// of the next one. Both are valid if Upstream is set.
	Active Assignment
	Moving bool
	// BackhaulBytes were received from Upstream. MoveBytes counts those of them
	// that only a move caused.
	BackhaulBytes, MoveBytes int64
	// Bitrates has the rate of each track in bit/s, whether it is received or not.
	Bitrates [media.TrackCount]int
	// StageTime is the processing time of each stage on this node.
	StageTime [StageCount]time.Duration
	// MemoryBytes is the media that this node holds for the channel.
	MemoryBytes int64

	// Uplink is media.IndexEntry.CutDelay. It and the ages below start at the
	// capture of a part's end, in cluster time, and leave out back-filled parts.
	Uplink Delay
	// SavedAge ends when the part is saved, if the node knows that time.
	SavedAge Delay
	// RelayAge ends when the regional node has the part and its save notice.
	RelayAge Delay
	// ReadyAge ends when the edge node can serve a watched video part, or audio
	// if no video is watched.
	ReadyAge Delay
	// EntryAge ends when the edge node has an entry and its audio.
	EntryAge Delay
	// PlaylistAge ends when the edge node has the playlist that lists the part.
	PlaylistAge Delay
	// ChunkAge runs from the capture of a chunk's first frame until the edge node releases it. Its Count is that of the chunks.
	ChunkAge Delay
}

// Shortfall says where media was lost before it reached an edge node. It does not
// depend on any viewer's last mile. Of two values, the greater one counts.
type Shortfall uint8

const (
	// ShortfallNone means that the node had the show's audio and video to offer.
	ShortfallNone Shortfall = iota
	// ShortfallHost means that the origin did not get the media from the host in time.
	ShortfallHost
	// ShortfallDelivery means that the node had no entries, or could not offer video that the origin has.
	ShortfallDelivery
)

// Delay summarizes the delays of one interval.
type Delay struct {
	Count int
	Max   time.Duration
}

// Observe adds one sample.
func (d *Delay) Observe(sample time.Duration) {
	d.Merge(Delay{Count: 1, Max: sample})
}

// Merge adds the samples of other.
func (d *Delay) Merge(other Delay) {
	d.Count += other.Count
	d.Max = max(d.Max, other.Max)
}
