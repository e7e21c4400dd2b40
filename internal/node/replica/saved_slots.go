package replica

import (
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// SavedSlots is a snapshot of Origin.IsSaved for consecutive indexes.
type SavedSlots struct {
	origin *Origin
	first  uint64
	tracks []media.TrackSet
}

// ReadSavedSlots returns the snapshot from index first to before end. It waits for the service once.
func (o *Origin) ReadSavedSlots(first, end uint64) *SavedSlots {
	saved := &SavedSlots{origin: o, first: first, tracks: make([]media.TrackSet, end-first)}
	o.shard.call(func() {
		for offset := range saved.tracks {
			for track := range media.Track(media.TrackCount) {
				if o.service.isConfirmed(o.stream, replication.Slot{Index: first + uint64(offset), Track: track}) {
					saved.tracks[offset] = saved.tracks[offset].With(track)
				}
			}
		}
	})
	return saved
}

// FindSaved returns the notice of a slot that was saved at the time of the snapshot.
func (s *SavedSlots) FindSaved(track media.Track, index uint64) (notice media.SaveNotice, found bool) {
	notice.PartKey = s.origin.stream.Key(replication.Slot{Index: index, Track: track})
	if offset := index - s.first; offset < uint64(len(s.tracks)) && s.tracks[offset].Contains(track) {
		notice.Size, notice.Hash, found = s.origin.service.store.Describe(notice.PartKey)
	}
	return notice, found
}
