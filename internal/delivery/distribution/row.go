package distribution

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// In this package and on its wire, the index of a part is its media index plus
// 1, so that 0 can mean "no position". Entries and playlists keep media indexes.

func fromMediaIndex(mediaIndex uint64) uint64 { return mediaIndex + 1 }

func toMediaIndex(index uint64) uint64 { return index - 1 }

// slot is what a node knows about one part.
type slot struct {
	// part is the content that the node holds, and hash that of its saved form.
	part        *stage.Part
	hash, epoch uint64
	// size is that of the payload as it arrived.
	size int
	// savedHash is from the save notice, if hasNotice is set.
	savedHash uint64
	hasNotice bool
	// isSaved is set when part matches the notice. The slot then never changes.
	isSaved                   bool
	isBackfill, isFromPrimary bool
	// notifier is the peer that sent the notice, and so holds the part.
	notifier *peer
	// frames is set if chunks can replace the frames of part.
	frames *partFrames
	// incomplete is an itemRebuild that waits for a chunk. hasMismatch is set if the chunks gave other bytes than the part's.
	incomplete  *item
	hasMismatch bool
	prefix      *assembly

	fetchCount int
	fetchAt    time.Time
}

func (s *slot) putNotice(hash uint64, notifier *peer) {
	if !s.hasNotice {
		s.savedHash, s.hasNotice, s.notifier = hash, true, notifier
	}
}

// accepts reports whether the content with hash from epoch replaces the slot's.
func (s *slot) accepts(hash, epoch uint64) bool {
	switch {
	case s.part != nil && s.hash == hash:
		return false
	case s.hasNotice:
		return s.savedHash == hash
	}
	return s.part == nil || epoch >= s.epoch
}

// inlineSlotCount covers an index record and three renditions.
const inlineSlotCount = 4

// row holds the slots of one index.
type row struct {
	index     uint64
	createdAt time.Time
	// noticeDelay is the time that the first save notice of the index record took to arrive.
	noticeDelay time.Duration
	slots       [media.TrackCount]*slot
	// entry is set when the row is released: it is saved and so are its predecessors.
	entry       *media.IndexEntry
	releasedAt  time.Time
	audioConfig *media.TrackConfig
	// shed are the video tracks that did not arrive for this index. Those that were
	// demanded then are abandoned. The others can still be requested.
	shed, abandoned media.TrackSet
	heldBytes       int64
	// delivered are the tracks that the Sink has received.
	delivered media.TrackSet
	// playlists are held from their arrival or rendering until their delivery.
	playlists *[media.TrackCount]hls.Playlist
	// The first slots share the row's allocation. inlineCount of them are in use.
	inlineCount int
	inlineSlots [inlineSlotCount]slot
}

func (r *row) ensureSlot(track media.Track) *slot {
	switch {
	case r.slots[track] != nil:
	case r.inlineCount < inlineSlotCount:
		r.slots[track] = &r.inlineSlots[r.inlineCount]
		r.inlineCount++
	default:
		r.slots[track] = &slot{}
	}
	return r.slots[track]
}

func (r *row) ensurePlaylists() *[media.TrackCount]hls.Playlist {
	if r.playlists == nil {
		r.playlists = new([media.TrackCount]hls.Playlist)
	}
	return r.playlists
}

func (r *row) isSaved(track media.Track) bool { return r.slots[track] != nil && r.slots[track].isSaved }

func (r *row) isHeld(track media.Track) bool {
	return r.slots[track] != nil && r.slots[track].part != nil
}

// getSavedEntry returns the row's entry if it is saved, released or not.
func (r *row) getSavedEntry() *media.IndexEntry {
	if !r.isSaved(media.TrackIndex) {
		return nil
	}
	return r.slots[media.TrackIndex].part.Entry()
}

// startsWithKeyframe reports whether the row's index record is held and has a keyframe of track.
func (r *row) startsWithKeyframe(track media.Track) bool {
	if !r.isHeld(media.TrackIndex) {
		return false
	}
	trackEntry, _ := r.slots[media.TrackIndex].part.Entry().FindTrack(track)
	return trackEntry.Present && trackEntry.Keyframe
}

// lacks reports whether the part of track may still arrive.
func (r *row) lacks(track media.Track) bool {
	if r.isSaved(track) {
		return false
	}
	if track == media.TrackIndex || r.entry == nil {
		return true
	}
	trackEntry, _ := r.entry.FindTrack(track)
	isExhausted := r.slots[track] != nil && r.slots[track].fetchCount > maxFetchCount
	return trackEntry.Present && !r.abandoned.Contains(track) && !isExhausted
}

// rowList holds rows in index order.
type rowList []*row

func (w rowList) search(index uint64) (int, bool) {
	// Rows are nearly always consecutive, and each that a search visits is a cache miss.
	if last := len(w) - 1; last >= 0 {
		if index > w[last].index {
			return len(w), false
		}
		if distance := w[last].index - index; distance <= uint64(last) && w[last-int(distance)].index == index {
			return last - int(distance), true
		}
	}
	return slices.BinarySearchFunc(w, index, func(r *row, index uint64) int { return cmp.Compare(r.index, index) })
}

// findRow returns the row at index, or nil.
func (w rowList) findRow(index uint64) *row {
	if position, found := w.search(index); found {
		return w[position]
	}
	return nil
}

// getRowsFrom returns the rows at and after index.
func (w rowList) getRowsFrom(index uint64) rowList {
	position, _ := w.search(index)
	return w[position:]
}
