package edge

import (
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// A playlist of hls.MinPlaylistDuration spans up to 3.8 s, which leaves 0.7 s of ageLimits.unlist for its newest part.
const (
	// coveredCutDelay is the host's share of that time. The rest is for saving and delivery.
	coveredCutDelay = 400 * time.Millisecond
	// maxListingExtension keeps 150 ms of the margin between ageLimits.unlist and the promised limit.
	maxListingExtension = 350 * time.Millisecond
)

// playlistVersion is a media playlist that ends at one slot.
type playlistVersion struct {
	hls.Playlist
	// oldestCaptureTime is the earliest capture time of a listed sample.
	oldestCaptureTime time.Time
	proxyExpiryField  *httpserver.Field
	loadText          func() ([]byte, error)
	// edited maps playlistEdits to the *playlistVersion with them.
	edited sync.Map
}

// playlistEdits are the changes to a playlist that its request asks for.
type playlistEdits struct {
	omittedEventCount int
	addsStart         bool
}

// hasBody reports whether loadBody has nothing to render for edits.
func (v *playlistVersion) hasBody(edits playlistEdits) bool {
	if edits == (playlistEdits{}) {
		return true
	}
	_, found := v.edited.Load(edits)
	return found
}

// loadBody returns the playlist, which lists the slots of listed, with edits. It is compressed if isGzip.
func (v *playlistVersion) loadBody(isGzip bool, edits playlistEdits, listed window) ([]byte, error) {
	switch isEdited := edits != (playlistEdits{}); {
	case !isEdited && isGzip:
		return v.Gzip, nil
	case !isEdited:
		return v.loadText()
	}
	edited, found := v.edited.Load(edits)
	if !found {
		text, err := v.loadText()
		if err != nil {
			return nil, err
		}
		if text = hls.OmitEvents(text, edits.omittedEventCount); edits.addsStart && len(listed) > 0 {
			text = hls.AddStartOffset(text, listed.listEntries())
		}
		playlist := hls.Playlist{Gzip: hls.Compress(text)}
		edited, _ = v.edited.LoadOrStore(edits, &playlistVersion{Playlist: playlist, loadText: sync.OnceValues(playlist.Text)})
	}
	return edited.(*playlistVersion).loadBody(isGzip, playlistEdits{}, nil)
}

// countEvents returns the number of events in the entries of w with the indexes [from, to).
func (w window) countEvents(from, to uint64) (count int) {
	for position, _ := w.search(from); position < len(w) && w[position].entry.Index < to; position++ {
		count += len(w[position].entry.Events)
	}
	return count
}

// newPlaylistVersion returns playlist, which lists the slots of w from its first index to last.
func (w window) newPlaylistVersion(playlist hls.Playlist, last *slot, limits ageLimits) *playlistVersion {
	version := &playlistVersion{Playlist: playlist, oldestCaptureTime: last.entry.CaptureTime, loadText: sync.OnceValues(playlist.Text)}
	// Capture times can step back at a discontinuity.
	for position, _ := w.search(playlist.FirstIndex); w[position] != last; position++ {
		if captureTime := w[position].entry.CaptureTime; captureTime.Before(version.oldestCaptureTime) {
			version.oldestCaptureTime = captureTime
		}
	}
	version.proxyExpiryField = limits.newProxyExpiryField(version.oldestCaptureTime)
	return version
}

// extendListing returns the capture time after which the playlist that ends at last lists its slots.
// That is earliest, unless the host lags so much that the playlist needs one more segment. Only the
// delay that every listed entry has is the host's: one that varies means overload, which needs the margin.
func (w window) extendListing(last *slot, earliest time.Time) time.Time {
	hostDelay := last.entry.CutDelay
	for _, slot := range slices.Backward(w.slice(0, last.entry.Index)) {
		entry := slot.entry
		if hostDelay = min(hostDelay, entry.CutDelay); entry.PartInSegment != 0 {
			continue
		}
		if excess := earliest.Sub(entry.CaptureTime); 0 <= excess && excess < min(hostDelay-coveredCutDelay, maxListingExtension) {
			return entry.CaptureTime.Add(-1)
		}
		if last.entry.End()-entry.Start >= hls.MinPlaylistDuration {
			break
		}
	}
	return earliest
}

// loadPlaylist returns the playlist of track that ends at last, a slot of
// current. It renders one if the manifest stage has not, or if the oldest
// segment must be unlisted. It returns nil if nothing can be listed.
func (c *channel) loadPlaylist(current *view, track media.Track, last *slot, now time.Time) *playlistVersion {
	earliest := now.Add(-c.service.limits.unlist)
	cached := &last.tracks[track].playlist
	if current.isRestricted {
		cached = &last.tracks[track].publicPlaylist
	}
	if version := cached.Load(); version != nil && (version.oldestCaptureTime.After(earliest) || c.service.cachesPlaylists) {
		return version
	}
	c.renderMutex.Lock()
	defer c.renderMutex.Unlock()
	earliest = current.extendListing(last, earliest)
	if version := cached.Load(); version != nil && version.oldestCaptureTime.After(earliest) {
		return version
	}
	var entries []*media.IndexEntry
	for _, slot := range current.window {
		if slot.entry.Index <= last.entry.Index && slot.entry.CaptureTime.After(earliest) {
			entries = append(entries, slot.entry)
		}
	}
	playlist, isListable := hls.Render(track, hls.SelectWindow(entries, c.service.limits.maxContentAge))
	if !isListable || entries[len(entries)-1] != last.entry {
		return nil
	}
	version := current.newPlaylistVersion(playlist, last, c.service.limits)
	cached.Store(version)
	return version
}
