package catalog

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A host's first frames can precede the segment that starts with its session, and so share one with a host that has other renditions.

// listSessionTracks returns the tracks of which each session has frames before end. It returns nil unless a session can start in the segment from start to end.
func (t *Timeline) listSessionTracks(start, end time.Duration) map[uint64]media.TrackSet {
	if !slices.ContainsFunc(t.Periods, func(period Period) bool {
		return period.Session != t.Periods[0].Session && start-settleDuration < period.Start && period.Start < end
	}) {
		return nil
	}
	tracks := map[uint64]media.TrackSet{}
	for _, named := range t.NamedRanges {
		if named.FirstPosition < end {
			tracks[named.Session] = tracks[named.Session].With(named.Track)
		}
	}
	return tracks
}

// SelectTrack returns the track whose frames of session are in the file of track. For a rendition that session lacks, it is the nearest higher one.
func (p *SegmentPlan) SelectTrack(session uint64, track media.Track) media.Track {
	for candidate := track; candidate.IsVideo(); candidate-- {
		if p.SessionTracks[session].Contains(candidate) {
			return candidate
		}
	}
	return track
}
