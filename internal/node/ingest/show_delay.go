package ingest

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxPlayableDelay leaves an entry 0.5 s to reach an edge before the edge unlists it.
	maxPlayableDelay = 4 * time.Second
	// Viewers hold for as long as the delay rises. A rise of maxDelayRise within
	// delayWindowEntries, about 3 s of media, means that it arrives at under 3/4 of real time.
	maxDelayRise       = time.Second
	delayWindowEntries = 14
	// delayHysteresis lowers both limits for a show that is degraded.
	delayHysteresis = 500 * time.Millisecond
)

// delayWindow has the CutDelay of the latest entries since the last hold, oldest first.
type delayWindow []time.Duration

func (w *delayWindow) addEntry(entry *media.IndexEntry) {
	if entry.Hold || entry.EndOfShow {
		*w = nil
	} else {
		*w = append((*w)[max(len(*w)-delayWindowEntries, 0):], entry.CutDelay)
	}
}

// isLate reports whether the latest entry is too old to be played, or the media arrives much more slowly than it plays.
func (w delayWindow) isLate(isDegraded bool) bool {
	if len(w) == 0 {
		return false
	}
	delay := w[len(w)-1]
	if isDegraded {
		delay += delayHysteresis
	}
	return delay >= min(maxPlayableDelay, slices.Min(w)+maxDelayRise)
}
