package streaming

import "github.com/sobel-market/livedge/internal/media"

// maxRows is the number of entries, about 6 s, whose parts can settle chunks.
const maxRows = 32

// row is what references and settling need of an entry, and which of its slots are saved.
type row struct {
	hash, session uint64
	audioSize     int
	saved         media.TrackSet
	trackCount    uint8
	tracks        [media.TrackCount]rowTrack
}

// rowTrack has the fields of a media.TrackEntry that name its frames.
type rowTrack struct {
	firstFrame                uint64
	startTicks, durationTicks int64
	frameCount                int32
	track                     media.Track
}

func (t *rowTrack) getFrames() media.FrameRange {
	return media.FrameRange{First: t.firstFrame, End: t.firstFrame + uint64(t.frameCount)}
}

// findTrack returns an entry without frames if r lacks track.
func (r *row) findTrack(track media.Track) media.TrackEntry {
	for _, known := range r.tracks[:r.trackCount] {
		if known.track == track {
			return media.TrackEntry{Track: track, FirstFrame: known.firstFrame, FrameCount: int(known.frameCount), StartTicks: known.startTicks, DurationTicks: known.durationTicks}
		}
	}
	return media.TrackEntry{}
}

// rowRing has the latest maxRows entries in order of arrival. It has no pointers, so it costs the garbage collector nothing.
type rowRing struct {
	// addedCount modulo maxRows is the position of the next row.
	addedCount int
	indexes    [maxRows]uint64
	rows       [maxRows]row
}

func (r *rowRing) add(record *media.IndexRecord, hash uint64) {
	position := r.addedCount % maxRows
	added := &r.rows[position]
	added.hash, added.session, added.audioSize, added.saved, added.trackCount = hash, record.Entry.Session, len(record.Audio), 0, uint8(len(record.Entry.Tracks))
	for index, named := range record.Entry.Tracks {
		added.tracks[index] = rowTrack{named.FirstFrame, named.StartTicks, named.DurationTicks, int32(named.FrameCount), named.Track}
	}
	r.indexes[position] = record.Entry.Index
	r.addedCount++
}

// find returns the latest row of index, or nil.
func (r *rowRing) find(index uint64) *row {
	for count := r.addedCount; count > max(r.addedCount-maxRows, 0); count-- {
		if position := (count - 1) % maxRows; r.indexes[position] == index {
			return &r.rows[position]
		}
	}
	return nil
}
