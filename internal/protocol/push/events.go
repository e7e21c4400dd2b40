package push

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// MaxEventAge is how far back GET /live/{channel}/events reaches.
const MaxEventAge = 5 * time.Minute

// EventPage is the body of GET /live/{channel}/events. Its events are in the order of the log.
type EventPage struct {
	Events []PastEvent `json:"events"`
	// NextSequence is the from_sequence of the next page, or 0 on the last one.
	NextSequence uint64 `json:"next_sequence,omitempty"`
	// UnknownEnd, if the request allows it, is the sequence before which a silent replica may have events after those of this page.
	UnknownEnd uint64 `json:"unknown_to_sequence,omitempty"`
	// NextMicroseconds replaces NextSequence in a request without from_sequence, and is the from_us of the next page.
	NextMicroseconds int64 `json:"next_us,omitempty"`
}

// PastEvent is a timed event of the entry at Index.
type PastEvent struct {
	// Sequence is 0 if an origin of an earlier release has saved the event.
	Sequence uint64 `json:"sequence,omitempty"`
	Index    uint64 `json:"index"`
	ID       string `json:"id"`
	Type     string `json:"type"`
	// ShowStartIndex is that of the entry.
	ShowStartIndex uint64 `json:"show_start_index,omitempty"`
	// ProgramTimeMicroseconds is cluster time, and PositionNanoseconds is on the timeline.
	ProgramTimeMicroseconds int64 `json:"program_time_us"`
	PositionNanoseconds     int64 `json:"position_ns"`
	// Data is JSON, which travels as base64.
	Data []byte `json:"data"`
}

// readEntry numbers the entry's events, which are consecutive and precede its NextEventSequence. Earlier releases omit that field and the later ones.
func readEntry(reader *wire.Reader) Entry {
	entry := media.ReadIndexEntry(reader)
	if reader.Len() > 0 {
		entry.NextEventSequence = reader.ReadUvarint()
	}
	entry.IsHandoverDue = reader.Len() > 0 && reader.ReadUint8()&1 != 0
	if reader.Len() > 0 {
		entry.Session = reader.ReadUvarint()
	}
	for index := 0; index < len(entry.Tracks) && reader.Len() > 0; index++ {
		track := &entry.Tracks[index]
		if track.FrameCount = int(reader.ReadUvarint() & math.MaxInt32); track.FrameCount > 0 {
			track.FirstFrame = reader.ReadUvarint()
		}
	}
	if reader.Len() > 0 {
		entry.ShowStartIndex = reader.ReadUvarint()
	}
	if eventCount := uint64(len(entry.Events)); entry.NextEventSequence > eventCount {
		for position := range eventCount {
			entry.Events[position].Sequence = entry.NextEventSequence - eventCount + position
		}
	}
	return Entry{&entry}
}
