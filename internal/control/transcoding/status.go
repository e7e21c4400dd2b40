package transcoding

import "github.com/sobel-market/livedge/internal/control/cluster"

// State is the phase of a channel's transcoding stage.
type State string

// The states. Status.Reason explains each but StateRunning.
const (
	// StateIdle means that the channel needs no transcoder now.
	StateIdle State = "idle"
	// StateWaiting means that no node has given it cores.
	StateWaiting State = "waiting"
	// StateStarting means that the transcoder's renditions are not present, or not any more.
	StateStarting State = "starting"
	StateRunning  State = "running"
	// StateFailed lasts from the failure of a transcoder until the next attempt.
	StateFailed State = "failed"
	// StateUnknown is for an origin that does not answer, or is of an earlier release.
	StateUnknown State = "unknown"
)

// Status describes a channel's transcoding stage.
type Status struct {
	Mode   cluster.TranscodeMode `json:"mode"`
	State  State                 `json:"state"`
	Reason string                `json:"reason,omitempty"`
	// UnderservedViewers is Audience.Underserved.
	UnderservedViewers int `json:"underserved_viewers"`
	// The other fields describe the transcoder, or with StateWaiting the one that the channel asks for.
	Node  string  `json:"node,omitempty"`
	Cores float64 `json:"cores,omitempty"`
	// DelayMilliseconds is the mean time from a picture's arrival at the origin until it has the derived ones.
	DelayMilliseconds float64     `json:"delay_ms,omitempty"`
	Renditions        []Rendition `json:"renditions,omitempty"`
}
