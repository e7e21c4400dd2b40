package recording

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxUnnamedDuration is how far the frames that an origin has logged can be ahead of its last saved entry.
const maxUnnamedDuration = 3 * time.Second

// LogEnd describes the last entries that an export has read. It stands in for the end of a range that has none.
type LogEnd struct {
	// MediaEnd is the end of the last entry with a host's frames.
	MediaEnd time.Time
	// EndsShow and BacklogDelay are those of the last entry.
	EndsShow     bool
	BacklogDelay time.Duration
	// HasLaterMedia is true if the entries that the Version leaves out have another show, or frames from after MediaEnd.
	HasLaterMedia bool
}

func (e *LogEnd) addEntry(entry *media.IndexEntry) {
	if e.EndsShow, e.BacklogDelay = entry.EndOfShow, entry.BacklogDelay; !entry.Hold {
		e.MediaEnd = getLater(e.MediaEnd, getEndTime(entry))
	}
}

func (e *LogEnd) addOmittedRecord(record *media.IndexRecord) {
	runs, err := ListRuns(record)
	e.HasLaterMedia = e.HasLaterMedia || err != nil || !record.Entry.EndOfShow || slices.ContainsFunc(runs, func(run Run) bool {
		return run.getCaptureTime(run.LastDecodeTime).Sub(e.MediaEnd) > maxUnnamedDuration
	})
}
