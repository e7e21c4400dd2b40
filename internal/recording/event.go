package recording

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// eventIDLifetime is how long an ID names one event.
const eventIDLifetime = 5 * time.Minute

// removeRepeatedEvents removes each event that a later generation has saved again,
// because it could not read the first copy. A repeated request returns the later one.
func removeRepeatedEvents(records []*media.IndexRecord) {
	type occurrence struct {
		generation uint32
		time       time.Time
	}
	later := map[string]occurrence{}
	for _, record := range slices.Backward(records) {
		entry := &record.Entry
		entry.Events = slices.DeleteFunc(entry.Events, func(event media.Event) bool {
			current := occurrence{media.GenerationOf(entry.Index), getEventTime(entry, event)}
			if next := later[event.ID]; next.generation > current.generation && next.time.Sub(current.time) <= eventIDLifetime {
				return true
			}
			later[event.ID] = current
			return false
		})
	}
}

// findEventOffset returns the position in the file of an event of records[index]. The
// event may precede its record, and any time that the file leaves out before it.
func findEventOffset(records []fileRecord, index int, event media.Event) time.Duration {
	offset := event.Time + records[index].shift
	for ; index >= 0 && offset < records[index].getStart(); index-- {
		if record := records[index]; !record.offAirSince.IsZero() {
			offset = min(offset+max(record.Entry.CaptureTime.Sub(record.offAirSince), 0), record.getStart())
		}
	}
	return max(offset, 0)
}
