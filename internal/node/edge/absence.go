package edge

import "github.com/sobel-market/livedge/internal/media"

// A rendition is withdrawn after absentEntries consecutive entries that have
// only other renditions, and restored after presentEntries consecutive entries
// that have it.
const (
	absentEntries  = 2
	presentEntries = 10
)

// absences finds the renditions that the host has stopped, or that its uplink does not carry, while
// it sends others, so that viewers change to one that has video.
type absences struct {
	withdrawn media.TrackSet
	// streaks counts the consecutive entries that contradict withdrawn.
	streaks [media.TrackCount]int
}

// update applies the next entry and returns the withdrawn renditions.
func (a *absences) update(entry *media.IndexEntry) media.TrackSet {
	var declared, present media.TrackSet
	for _, trackEntry := range entry.Tracks {
		if trackEntry.Track.IsVideo() {
			if declared = declared.With(trackEntry.Track); trackEntry.HasPicture() {
				present = present.With(trackEntry.Track)
			}
		}
	}
	for track := range declared.All() {
		// A transcoder does not fail by turns, as an uplink does, and its viewers have no other rendition.
		if trackEntry, _ := entry.FindTrack(track); trackEntry.IsDerived && trackEntry.HasPicture() {
			a.withdrawn = a.withdrawn.Without(track)
		}
		if present == 0 || present.Contains(track) != a.withdrawn.Contains(track) {
			a.streaks[track] = 0
			continue
		}
		if a.streaks[track]++; a.streaks[track] == presentEntries || !present.Contains(track) && a.streaks[track] == absentEntries {
			a.withdrawn, a.streaks[track] = a.withdrawn^1<<track, 0
		}
	}
	if present != 0 && present&^a.withdrawn == 0 {
		// Nothing is gained by withdrawing the only video that there is.
		return a.withdrawn &^ present
	}
	return a.withdrawn
}
