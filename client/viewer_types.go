package client

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

type (
	// Track identifies the audio or one video rendition of a channel.
	Track = media.Track
	// IndexEntry describes one cut of a channel's timeline.
	IndexEntry = media.IndexEntry
	// TimedEvent is an event on a channel's timeline, such as a bid.
	TimedEvent = media.Event
)

// Protocol selects how a Viewer receives media.
type Protocol uint8

const (
	// ProtocolPush uses one push response, in which the edge selects the rendition. While the
	// viewer selects it, as behind a proxy, there are two: entries and audio in one, video in the other.
	ProtocolPush Protocol = iota
	// ProtocolPushSingle always uses one push response. While the viewer selects the rendition,
	// audio then waits behind video on a slow last mile (journal/push-responses.md).
	ProtocolPushSingle
	// ProtocolHLS uses LL-HLS with blocking reloads and preload hints.
	ProtocolHLS
)

// Rung is a position on the viewer ladder. Values from 0 up are renditions,
// where 0 is the top rendition.
type Rung int

const (
	// RungAudioOnly plays audio without video.
	RungAudioOnly Rung = -1
	// RungHold plays nothing: the audio buffer is empty.
	RungHold Rung = -2
)

// String returns the rendition's track name, "audio-only" or "hold".
func (r Rung) String() string {
	switch r {
	case RungAudioOnly:
		return "audio-only"
	case RungHold:
		return "hold"
	}
	return media.VideoTrack(int(r)).String()
}

// ViewerOptions configures a Viewer. EdgeURLs and Channel are required.
type ViewerOptions struct {
	// EdgeURLs are base URLs of edge nodes. The viewer joins at the first one,
	// and tries the next one when a join fails. Failover uses the alternates
	// that the join returns.
	EdgeURLs []string
	Channel  string
	// Token is the playback token of a private channel.
	Token    string
	Protocol Protocol
	// Dial opens each TCP connection. The default is net.Dialer.DialContext.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// TLSConfig applies to https URLs. The default uses the system's roots.
	TLSConfig *tls.Config
	// InitialBandwidth is the throughput in bit/s that selects the first
	// rendition, such as ViewerStatus.Bandwidth of the previous channel.
	InitialBandwidth int
	// MaxBitrate, unless 0, excludes the renditions that exceed it in bit/s, audio
	// included. The lowest available rendition is never excluded.
	MaxBitrate int
	// MinDelay is the lowest playout target, from capture. By default the
	// target follows the path alone.
	MinDelay time.Duration
	// AcceptSteering lets a healthy edge redirect the join to a site that already
	// carries the channel, which saves backhaul for channels with few viewers.
	AcceptSteering bool
	// DisableAudioClock makes audio-only playout count nine AAC frames a part
	// instead of following timestamps, so video rejoins out of sync. It gains
	// nothing: set it only to reproduce that failure (journal/audio-clock.md).
	DisableAudioClock bool
	Trace             ViewerTrace
}

// ViewerTrace has the callbacks of a Viewer. Each may be nil. Calls for one
// Viewer are serialized and must not block or call its methods. Byte slices are
// read-only, and valid only during the call. Times are on the local clock.
type ViewerTrace struct {
	// OnResponse reports each HTTP request when its header arrives or it fails.
	OnResponse func(ViewerResponse)
	// OnEntry reports each entry of a push response, before deduplication.
	OnEntry func(edgeURL string, entry *IndexEntry)
	// OnPlaylist reports each media playlist, decompressed.
	OnPlaylist func(edgeURL string, track Track, playlist []byte)
	// OnInit reports each initialization section.
	OnInit func(track Track, data []byte)
	// OnPart reports each part that arrives whole, before deduplication. A Viewer
	// with OnPart and without OnChunk requests only whole parts, which adds delay.
	OnPart func(ViewerPart)
	// OnChunk reports the frames of every other part as they arrive, before deduplication.
	OnChunk func(ViewerChunk)
	// OnGap reports parts that the edge or the viewer leaves out.
	OnGap func(ViewerGap)
	// OnState reports the first state of the serving edge, and each change of
	// its state or of the serving edge.
	OnState func(edgeURL string, degraded bool)
	// OnPlayed reports each played span of a part, at most 500 ms after its end.
	// The audio span precedes the video span of the same interval.
	OnPlayed func(ViewerPlayed)
	// OnRung reports each change of the rung that is playing, and when it took effect.
	OnRung func(rung Rung, at time.Time)
	// OnTimedEvent reports each timed event once, in order, when playout reaches it.
	OnTimedEvent func(TimedEvent)
}

// ViewerRequestKind names the resource of a request.
type ViewerRequestKind string

// The resources that a Viewer requests.
const (
	ViewerRequestSession  ViewerRequestKind = "session"
	ViewerRequestPush     ViewerRequestKind = "push"
	ViewerRequestPlaylist ViewerRequestKind = "playlist"
	ViewerRequestInit     ViewerRequestKind = "init"
	ViewerRequestPart     ViewerRequestKind = "part"
	// ViewerRequestProbe is a request for a recent part that measures the
	// throughput. The part is neither played nor passed to OnPart.
	ViewerRequestProbe ViewerRequestKind = "probe"
)

// ViewerResponse is the outcome of one HTTP request. A request that the viewer
// cancels itself is not reported.
type ViewerResponse struct {
	EdgeURL string
	Kind    ViewerRequestKind
	// Track and Index are set where Kind has them.
	Track Track
	Index uint64
	// Hinted marks a part that was requested from a preload hint, before it was listed.
	Hinted bool
	// Requested is when the request was made, and Started when its header arrived.
	Requested, Started time.Time
	// Status is 0 if Err is set.
	Status int
	Err    error
	// State is the Livedge-State header.
	State string
	// Reconnect is true if the request continued from a position, and so was not a new join.
	Reconnect bool
	// Refusal is the Livedge-Refusal header.
	Refusal    string
	Location   string
	RetryAfter time.Duration
}

// ViewerPart is one received part.
type ViewerPart struct {
	EdgeURL string
	Track   Track
	Index   uint64
	// Data is one fMP4 fragment.
	Data []byte
	// Fallback marks a slate or silence that the edge sent in place of the host's media.
	Fallback bool
	// Started and Finished are the arrival times of the first and the last byte.
	Started, Finished time.Time
}

// ViewerChunk is some frames of one part, or its end, or both.
type ViewerChunk struct {
	EdgeURL string
	Track   Track
	// Index is that of the part if EndsPart is set, and otherwise the lowest that can contain the frames.
	// The end of a part can follow the chunks of later parts.
	Index    uint64
	EndsPart bool
	// Data is one fMP4 fragment, or empty.
	Data []byte
	// OverlapEnd, unless 0, is the position on the timeline up to which another
	// of the viewer's connections has delivered the frames in Data.
	OverlapEnd time.Duration
	// Started and Finished are the arrival times of the first and the last byte.
	Started, Finished time.Time
}

// ViewerGap is a range of parts that a track leaves out.
type ViewerGap struct {
	Track Track
	// From and To are the first and the last index that is left out. To is
	// math.MaxUint64 when the viewer leaves the track until further notice.
	From, To uint64
	// Cause is one of the ViewerGap constants, or the cause that the edge sent.
	Cause string
	// FromEdge is true if the edge signalled the gap.
	FromEdge bool
}

// The causes of gaps that a Viewer decides itself.
const (
	ViewerGapLadderStep   = "ladder-step"
	ViewerGapCatchUp      = "catch-up"
	ViewerGapViewerOutage = "viewer-outage"
)

// ViewerPlayed is one span of one part that was played without interruption.
// A stall or a skip is the absence of a span.
type ViewerPlayed struct {
	Track Track
	// Index is that of ViewerPart or ViewerChunk.
	Index uint64
	// Start and End are the wall times of the span.
	Start, End time.Time
	// MediaStart and MediaEnd are the span's positions on the timeline. With
	// ProtocolHLS they derive from the fragments' decode times.
	MediaStart, MediaEnd time.Duration
	// Delay is the viewer's estimate of the time from capture to Start.
	Delay time.Duration
}

// ViewerStatus is a snapshot of a Viewer.
type ViewerStatus struct {
	EdgeURL  string
	Rung     Rung
	Degraded bool
	// Delay runs from capture to playout, and TargetDelay is what the viewer steers it to.
	Delay, TargetDelay time.Duration
	// Bandwidth is the estimated throughput in bit/s.
	Bandwidth int
}
