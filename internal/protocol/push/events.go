package push

import "time"

// MaxEventAge is how far back GET /live/{channel}/events reaches.
const MaxEventAge = 5 * time.Minute

// EventPage is the body of GET /live/{channel}/events. It has the events of
// the entries that were captured from from_us on, and before to_us.
type EventPage struct {
	Events []PastEvent `json:"events"`
	// NextMicroseconds is the from_us of the next page, or 0 if this page reaches to_us.
	NextMicroseconds int64 `json:"next_us,omitempty"`
}

// PastEvent is a timed event of the entry at Index.
type PastEvent struct {
	Index uint64 `json:"index"`
	ID    string `json:"id"`
	Type  string `json:"type"`
	// ProgramTimeMicroseconds is cluster time, and PositionNanoseconds is on the timeline.
	ProgramTimeMicroseconds int64 `json:"program_time_us"`
	PositionNanoseconds     int64 `json:"position_ns"`
	// Data is JSON, which travels as base64.
	Data []byte `json:"data"`
}
