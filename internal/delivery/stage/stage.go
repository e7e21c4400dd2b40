// Package stage implements the processing chain: rendition filtering, audio
// extraction, packaging and manifest generation. Each stage is a deterministic
// function of saved data and does no I/O, so it yields the same bytes on a
// regional node and on an edge node.
package stage

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// Times accumulates the processing time of each stage.
type Times [plan.StageCount]time.Duration

func (t *Times) addSince(stage plan.Stage, start time.Time) { t[stage] += time.Since(start) }

// AllRenditions is the set of all video tracks.
const AllRenditions = media.TrackSet(1<<media.TrackCount - 1<<media.TrackVideo0)

// FilterRenditions is the filtering stage. It returns the video tracks that
// cross the link to an edge site in addition to demanded, and those that the
// rendition cap excludes. A site that filters for itself receives every
// rendition that the cap allows.
func FilterRenditions(assignment plan.Assignment, renditionCount int) (unfiltered, capped media.TrackSet) {
	for track := range AllRenditions.All() {
		if !assignment.Allows(track, renditionCount) {
			capped = capped.With(track)
		}
	}
	if assignment.Cut.IsRegional(plan.StageFilter) {
		return 0, capped
	}
	return AllRenditions &^ capped, capped
}

// ListRenditions returns the video tracks that entry declares.
func ListRenditions(entry *media.IndexEntry) (tracks media.TrackSet) {
	for _, trackEntry := range entry.Tracks {
		tracks = tracks.With(trackEntry.Track)
	}
	return tracks & AllRenditions
}
