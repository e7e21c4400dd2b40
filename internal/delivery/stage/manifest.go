package stage

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// Manifest is the manifest stage of one channel. It holds a run of consecutive
// saved entries, from which it renders playlists.
type Manifest struct {
	// MaxContentAge determines the span of a playlist.
	MaxContentAge time.Duration
	entries       []*media.IndexEntry
}

// Append adds the next saved entry. After a gap, the run starts again.
func (m *Manifest) Append(entry *media.IndexEntry) {
	if last := m.Last(); last != nil && last.Index+1 != entry.Index {
		m.entries = nil
	}
	m.entries = append(m.entries, entry)
}

// DropThrough removes the entries up to and including index.
func (m *Manifest) DropThrough(index uint64) {
	if len(m.entries) > 0 && m.entries[0].Index <= index {
		m.entries = slices.Delete(m.entries, 0, int(min(index-m.entries[0].Index+1, uint64(len(m.entries)))))
	}
}

// Last returns the newest entry, or nil.
func (m *Manifest) Last() *media.IndexEntry {
	if len(m.entries) == 0 {
		return nil
	}
	return m.entries[len(m.entries)-1]
}

// FindSegmentStart returns the index of the oldest segment start that is at
// most span before the end of the newest entry.
func (m *Manifest) FindSegmentStart(span time.Duration) (index uint64, found bool) {
	for _, entry := range m.entries {
		if entry.PartInSegment == 0 && m.Last().End()-entry.Start <= span {
			return entry.Index, true
		}
	}
	return 0, false
}

// FindKeyframe returns the index of the newest part of track that starts with a
// keyframe at least margin before the end of the newest entry. Without one, it
// returns the oldest later keyframe.
func (m *Manifest) FindKeyframe(track media.Track, margin time.Duration) (index uint64, found bool) {
	for _, entry := range slices.Backward(m.entries) {
		if trackEntry, _ := entry.FindTrack(track); trackEntry.Present && trackEntry.Keyframe {
			if index, found = entry.Index, true; m.Last().End()-entry.Start >= margin {
				break
			}
		}
	}
	return index, found
}

// Render returns the playlist of track that ends at the newest entry. If
// upstream, the same version from another node, lists the same window, Render
// returns it and does no work.
func (m *Manifest) Render(track media.Track, upstream hls.Playlist, times *Times) (hls.Playlist, bool) {
	window := hls.SelectWindow(m.entries, m.MaxContentAge)
	if len(window) > 0 && upstream.Gzip != nil && upstream.FirstIndex == window[0].Index {
		return upstream, true
	}
	defer times.addSince(plan.StageManifest, time.Now())
	return hls.Render(track, window)
}
