// Package history defines the record of what hosts and viewers sent and
// received during a run, and its file format.
package history

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// Kind selects the meaning of an Event and the fields that it sets.
type Kind uint8

// The events of a viewer's session. Their order is the order of observation.
const (
	// KindJoin starts a session. It sets Session.
	KindJoin Kind = iota + 1
	// KindLeave ends a session. Text is the error that ended it early, if any.
	KindLeave
	// KindResponse is the outcome of a request: Node, Text (the resource), Track,
	// Index, Requested, Status and Flags.
	KindResponse
	// KindListing is a playlist or a push entry: Node, Track (TrackIndex for
	// push), Requested, Index to LastIndex, and their Capture and LastCapture. A
	// push entry also sets Hash.
	KindListing
	// KindPart is a part that arrived from Time to End: Node, Track, Index, Requested, Hash, Size,
	// Flags, Frames and Samples. Without frames, and after such an event, MediaStart and MediaEnd
	// are the range of the filler that it starts with.
	KindPart
	// KindGap is a signalled gap: Track, Index to LastIndex, Text (the cause) and Flags.
	KindGap
	// KindState is a state signal: Node and Flags.
	KindState
	// KindPlayed is a span of playout from Time to End: Track, Index, MediaStart and MediaEnd.
	KindPlayed
	// KindShowEnd is the viewer's stop after Node told it that the show has ended.
	// The session continues with a new join, as in the browser player.
	KindShowEnd
	// KindChunk is received frames that precede the end of their part. It sets the fields
	// of KindPart except Hash. Index is the lowest part that can contain the frames.
	KindChunk
	// KindPartEnd states that chunks have delivered the part Track and Index: Node.
	KindPartEnd
)

// The events that belong to no session.
const (
	// KindEntry is a part or a segment in a playlist: Node, Track, Index, Flags,
	// and the Hash of everything that the playlist states about it. Text
	// replaces them if the playlist is malformed.
	KindEntry Kind = iota + 32
	// KindProbe is a request for a listed URI: Node, Text (the URI), Requested,
	// Status, Flags and Capture. A playlist has no Capture but FlagPlaylist, and
	// a part also has the fields of KindPart.
	KindProbe
	// KindReadBack is an acknowledged part, read through the API: Node, Track,
	// Index, Requested, Status, Text (the error), Hash, Frames, Samples, and what the host Sent.
	KindReadBack
	// KindHost sums up a host's show: Counts, and in Text the error that ended it.
	KindHost
	// KindLag is how late a generator's timer fired, from Requested to Time.
	KindLag
	// KindInvalid makes the run invalid, for the reason in Text.
	KindInvalid
)

// Flags qualify an Event.
type Flags uint16

// The flags of events.
const (
	FlagDegraded Flags = 1 << iota
	// FlagHinted marks a request for a part that was not listed yet.
	FlagHinted
	// FlagRefusal marks a response that explicitly redirects or refuses a join.
	FlagRefusal
	// FlagReconnect marks a request that continues from a position.
	FlagReconnect
	// FlagFallback marks a slate or a lower rendition in place of video.
	FlagFallback
	// FlagFromEdge marks a gap that the edge signalled.
	FlagFromEdge
	// FlagSegment marks an Index that is a segment number.
	FlagSegment
	// FlagPlaylist marks a probe of a playlist, whose oldest sample has Capture.
	FlagPlaylist
	// FlagFailover marks a probe at another site than the lost one that listed it.
	FlagFailover
	// FlagSteered marks a redirect that the viewer allowed in its request.
	FlagSteered
	// FlagBacklog marks a read-back of late frames, whose Index is that of their backlog record.
	FlagBacklog
)

// Has reports whether f has flag.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// If returns f if condition holds, and otherwise no flags.
func (f Flags) If(condition bool) Flags {
	if condition {
		return f
	}
	return 0
}

// UnknownNode is the Node of an event whose URL belongs to no node.
const UnknownNode = -1

// Event is one observation. Times are offsets from the scenario's time 0.
type Event struct {
	Kind  Kind
	Flags Flags
	Track media.Track
	// Viewer identifies the session, and is 0 outside one.
	Viewer uint64
	// Channel is a channel number, and Node an index in the topology's nodes.
	Channel, Node    int
	Time, End        time.Duration
	Requested        time.Duration
	Index, LastIndex uint64
	// Status is the HTTP status, or 0 after a network error.
	Status               int
	Text                 string
	Capture, LastCapture time.Duration
	MediaStart, MediaEnd time.Duration
	// Hash is the XXH64 of the received bytes, and Size their number.
	Hash         uint64
	Size         int
	Frames, Sent Frames
	Samples      []Sample
	Session      *Session
	Counts       *HostCounts
}

// Frames describes the host's frames in a part. Filler has a Count of 0.
type Frames struct {
	// First and Last are the host's frame indexes.
	First, Last uint64
	Count       int
	// Capture is the capture time of MediaStart.
	Capture time.Duration
	// MediaStart and MediaEnd are the frames' range on the timeline.
	MediaStart, MediaEnd time.Duration
	// Digest chains the hashes of the frames.
	Digest uint64
	// Substitute is the rendition that a fallback holds, or 0 for the slate and for the requested track.
	Substitute media.Track
	// Defect says why the bytes are not frames of the expected channel and track.
	Defect string
}

// Sample identifies the bytes of one host frame, whichever part or chunk carries it.
type Sample struct {
	// Capture is the time in the frame's stamp. Unlike the frame's index, it is unique across publishers.
	Capture time.Duration
	Hash    uint64
}

// Session describes a viewer's session.
type Session struct {
	// Cohort and Site are indexes in the scenario's cohorts and edge sites.
	Cohort, Site int
	Popularity   string
	// Planned is when the session should have started.
	Planned   time.Duration
	Bandwidth []scenario.BandwidthStep
	// Reconnects are the times at which the scenario closes the viewer's connections.
	Reconnects []time.Duration
}

// HostCounts counts a host's frames, on all tracks.
type HostCounts struct {
	Sent, Saved int
	// Late frames were sent over 100 ms after their time.
	Late int
}

// Recorder receives the events that belong to no session. It is safe for
// concurrent use and does not retain an event.
type Recorder interface {
	Record(*Event)
	// NewSession returns the function that receives the events of one session,
	// one at a time, from KindJoin to KindLeave.
	NewSession() func(*Event)
}
