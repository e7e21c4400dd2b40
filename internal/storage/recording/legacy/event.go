package legacy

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

// findEventOffset returns the position in the file of the media that was captured at the time of an event
// of records[index]. The event may precede its record, and any step of the capture times before it.
func findEventOffset(records []fileRecord, index int, event media.Event, takeovers []takeover) time.Duration {
	eventTime, maxOffset := getEventTime(&records[index].Entry, event), records[index].getEnd()
	for _, change := range takeovers {
		if eventTime.Before(change.overlapStart) || !eventTime.Before(change.overlapEnd) || eventTime.Before(records[0].Entry.CaptureTime) {
			continue
		}
		if last := slices.IndexFunc(records[:index], func(record fileRecord) bool { return record.IndexRecord == change.last }); last >= 0 {
			index = last
		}
	}
	for ; index > 0 && eventTime.Before(records[index].Entry.CaptureTime); index-- {
		maxOffset = records[index].getStart()
	}
	return max(min(records[index].getStart()+eventTime.Sub(records[index].Entry.CaptureTime), maxOffset), 0)
}
