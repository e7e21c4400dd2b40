package push

import "github.com/sobel-market/livedge/internal/media"

// Response headers and their values.
const (
	// HeaderState is StateHealthy or StateDegraded on every live response.
	HeaderState = "Livedge-State"
	// HeaderFallback is "slate", "silence" or a lower rendition's name on a response in which that replaces the requested track.
	HeaderFallback = "Livedge-Fallback"
	// HeaderWithdrawn is "1" on the playlist of a rendition that is about to end at this site.
	HeaderWithdrawn = "Livedge-Withdrawn"
	// HeaderRefusal is set on a redirected or refused join: "full", "unhealthy",
	// "draining" or, on a redirect only, "balanced" or "steered".
	HeaderRefusal = "Livedge-Refusal"
	// HeaderMove is the URL of a Move, on a playlist that was requested with MoveParameter.
	HeaderMove = "Livedge-Move"

	StateHealthy  = "healthy"
	StateDegraded = "degraded"
)

// Query parameters whose value is 1.
const (
	// TLSParameter asks for https URLs, although a proxy may have terminated the viewer's TLS.
	TLSParameter = "tls"
	// MoveParameter declares that the viewer follows HeaderMove.
	MoveParameter = "move"
)

// Session is the body of GET /live/{channel}/session.
type Session struct {
	Version int    `json:"version"`
	Channel string `json:"channel"`
	// Edge is the node that answered.
	Edge  Edge   `json:"edge"`
	State string `json:"state"`
	// ServerTimeMicroseconds is the cluster time at which the response was written.
	ServerTimeMicroseconds int64 `json:"server_time_us"`
	// HeldMicroseconds is the time between the request's arrival and ServerTimeMicroseconds.
	HeldMicroseconds   int64 `json:"held_us"`
	BudgetMilliseconds int64 `json:"budget_ms"`
	// IsImmediate is true if the channel shows frames before they are saved.
	IsImmediate bool `json:"immediate,omitempty"`
	// Adapts is true if the edge supports Request.MaxRendition, and has seen no sign of a proxy.
	Adapts bool `json:"adapts,omitempty"`
	// RoundTripMicroseconds is the lowest at the edge's end of the connection, or 0 if it is unknown. It is below the viewer's behind a proxy.
	RoundTripMicroseconds int64 `json:"round_trip_us,omitempty"`
	// PeerPort is the TCP port from which the request reached the edge, or 0 if it is unknown. If it is the viewer's, no proxy is between them.
	PeerPort int `json:"peer_port,omitempty"`
	ReportSchedule
	// Position is nil, and Tracks is empty, while the edge has no live media.
	Position *Position `json:"position"`
	// Tracks lists audio, then video from the top rendition down, then the slate.
	Tracks []Track `json:"tracks"`
	// PushURL has no query. HLSURL is the multivariant playlist.
	PushURL string `json:"push_url"`
	HLSURL  string `json:"hls_url"`
	// Alternates are the edges at which to continue, in order of preference.
	Alternates []Edge `json:"alternates"`
}

// ReportSchedule is also the body of GET /live/{channel}/report.
type ReportSchedule struct {
	// ReportIntervalMilliseconds is the time between two reports of a player, or 0 for none.
	ReportIntervalMilliseconds int64 `json:"report_interval_ms"`
}

// EdgeList is the body of GET /edges.
type EdgeList struct {
	Edges []Edge `json:"edges"`
}

// Edge describes an edge node.
type Edge struct {
	Node   string `json:"node"`
	Site   string `json:"site"`
	Region string `json:"region"`
	// URL is the site's public URL, or else has the scheme of the request. It has no path.
	URL string `json:"url"`
}

// Position is the newest entry at the edge.
type Position struct {
	Index                   uint64 `json:"index"`
	Segment                 uint64 `json:"segment"`
	PartInSegment           int    `json:"part"`
	CaptureTimeMicroseconds int64  `json:"capture_time_us"`
	// KeyframeIndex is the newest index at which video can start.
	KeyframeIndex uint64 `json:"keyframe_index"`
	// KeyframeInterval is its distance in parts from the keyframe before it, or 0 if the edge lacks that.
	KeyframeInterval uint64 `json:"keyframe_interval,omitempty"`
}

// Track describes one track of a channel.
type Track struct {
	Name  media.Track `json:"name"`
	Codec string      `json:"codec"`
	// Bitrate is in bit/s.
	Bitrate    int `json:"bitrate"`
	Width      int `json:"width,omitempty"`
	Height     int `json:"height,omitempty"`
	SampleRate int `json:"sample_rate,omitempty"`
	Channels   int `json:"channels,omitempty"`
	// Available is false while the site cannot deliver the track.
	Available bool `json:"available"`
}

// MeasureParameter, on a session request, asks for a body that is long enough to measure the path by its transfer.
const MeasureParameter = "measure"

// WaitParameter, on a session request, makes the edge wait for a show as long as for a cold channel.
const WaitParameter = "wait"
