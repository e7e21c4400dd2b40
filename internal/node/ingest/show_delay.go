package ingest

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
)

const (
	// maxPlayableDelay leaves an entry 0.5 s to reach an edge before the edge unlists it.
	maxPlayableDelay = 4 * time.Second
	// Viewers hold for as long as the delay rises. A rise of maxDelayRise within
	// delayWindowEntries, about 3 s of media, means that it arrives at under 3/4 of real time.
	maxDelayRise       = time.Second
	delayWindowEntries = 14
	// Viewers hold for audio that is older than ladder.MaxDelay, until its age is steady. It is not while
	// the least delay of each of trendWindowCount windows exceeds that of the one before by minTrendRise.
	trendWindowCount = 4
	minTrendRise     = 100 * time.Millisecond
	// delayHysteresis lowers both limits for a show that is degraded.
	delayHysteresis = 500 * time.Millisecond
)

// delayWindow has the CutDelay of the latest entries since the last hold, oldest first.
type delayWindow []time.Duration

func (w *delayWindow) addEntry(entry *media.IndexEntry) {
	if entry.Hold || entry.EndOfShow {
		*w = nil
	} else {
		*w = append((*w)[max(len(*w)-trendWindowCount*delayWindowEntries+1, 0):], entry.CutDelay)
	}
}

// isLate reports whether the latest entry is too old to be played, or the media arrives more slowly than it plays.
func (w delayWindow) isLate(isDegraded bool) bool {
	if len(w) == 0 {
		return false
	}
	delay := w[len(w)-1]
	if isDegraded {
		delay += delayHysteresis
	}
	return delay >= min(maxPlayableDelay, slices.Min(w[max(len(w)-delayWindowEntries-1, 0):])+maxDelayRise) || delay >= ladder.MaxDelay && w.isRising(isDegraded)
}

// isRising reports whether the delay has risen throughout w. For a show that is degraded, a rise in any part suffices.
func (w delayWindow) isRising(isDegraded bool) bool {
	if len(w) < trendWindowCount*delayWindowEntries {
		return false
	}
	riseCount := 0
	for start := delayWindowEntries; start < len(w); start += delayWindowEntries {
		if slices.Min(w[start:start+delayWindowEntries]) >= slices.Min(w[start-delayWindowEntries:start])+minTrendRise {
			riseCount++
		}
	}
	return riseCount == trendWindowCount-1 || isDegraded && riseCount > 0
}
