package mp4file

import (
	"encoding/json"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Manifest describes an exported file. Offsets are seconds from its start.
type Manifest struct {
	Channel string    `json:"channel"`
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	Size    int64     `json:"size"`
	// SHA256 is the checksum of the file. The caller of Export.Write sets it.
	SHA256 string  `json:"sha256"`
	Events []Event `json:"events"`
	Gaps   []Gap   `json:"gaps"`
	Parts  []Part  `json:"parts"`
	// AudioFormatChanges are the capture times from which the audio has another sample rate or other channels.
	AudioFormatChanges []time.Time `json:"audio_format_changes,omitempty"`
	// AbsentParts is the text of the recording.Version of a file that lacks parts or entries. The caller of Export.Write sets it.
	AbsentParts string `json:"absent_parts,omitempty"`
	// IsProvisional is true if some of the file can be lost with one disk, or it can gain frames although its range is over. The caller of Export.Write sets it.
	IsProvisional bool `json:"provisional,omitempty"`
}

// Event is a timed event at its program time.
type Event struct {
	ID     string          `json:"id"`
	Type   string          `json:"type"`
	Time   time.Time       `json:"time"`
	Offset float64         `json:"offset"`
	Data   json.RawMessage `json:"data,omitempty"`
	// Sequence is 0 for an event that an earlier release has saved. Priority is "control" or empty.
	Sequence uint64 `json:"sequence,omitempty"`
	Priority string `json:"priority,omitempty"`
}

// NewEvent describes event, which has the program time eventTime and the position offset.
func NewEvent(event media.Event, eventTime time.Time, offset time.Duration) Event {
	exported := Event{ID: event.ID, Type: event.Type, Time: eventTime.UTC(), Offset: offset.Seconds(), Data: event.Data, Sequence: event.Sequence}
	if event.Priority == media.EventPriorityControl {
		exported.Priority = "control"
	}
	return exported
}

// The causes of a Gap.
const (
	// CauseHostOutage means that the host sent nothing.
	CauseHostOutage = "host_outage"
	// CauseNotSaved means that the track's media is not saved.
	CauseNotSaved = "not_saved"
	// CauseNoKeyframe means that saved video depends on a part that is not.
	CauseNoKeyframe = "no_keyframe"
	// CauseOffAir is the time between two shows, which the file leaves out.
	CauseOffAir = "off_air"
	// CauseInterrupted means that the log ends while a host is sending, and that nothing shows how long it went on.
	CauseInterrupted = "interrupted"
	// CauseNotTranscoded means that no transcoder made the rendition, while the host was sending.
	CauseNotTranscoded = "not_transcoded"
)

// Gap is a range in which a track has filler.
type Gap struct {
	Track  media.Track `json:"track"`
	From   time.Time   `json:"from"`
	To     time.Time   `json:"to"`
	Offset float64     `json:"offset"`
	Cause  string      `json:"cause"`
}

// Part is a saved part, with the checksum of its canonical bytes.
type Part struct {
	Track  media.Track `json:"track"`
	Index  uint64      `json:"index"`
	Time   time.Time   `json:"time"`
	Offset float64     `json:"offset"`
	SHA256 string      `json:"sha256"`
}
