package store

import (
	"cmp"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// maxReadGap is the largest distance between two parts that share one read. A disk transfers it in less time than a second request takes.
	maxReadGap = 16 << 10
	// maxExtentBytes bounds the read that a live write can queue behind, unless one part is larger.
	maxExtentBytes = 512 << 10
)

// PartRef names the content that a slot had when Locate was called. A later write to the slot does not change it.
type PartRef struct {
	locatedPart
	source *segment
	// Size is that of the payload.
	Size int
}

// Locate returns the reference to the part that Read would return, without I/O.
func (s *Store) Locate(key media.PartKey) (ref PartRef, found bool) {
	part, source := s.selectLog(key.Track).find(key)
	return PartRef{locatedPart{key, part.location}, source, int(part.payloadSize)}, source != nil
}

// PartReader reads many parts in the order of the disk, and those that are close together with one request.
// Video does not stay in the page cache. The zero value is ready for use by one goroutine at a time.
type PartReader struct{ extent, payloads []byte }

// Read returns the records of refs in any order, and the keys of those that it cannot verify. Only Store.Read decides
// whether such a part is damaged, since it may have moved or expired. The payloads are valid until the next call.
func (r *PartReader) Read(refs []PartRef) (records []replication.Record, suspects []media.PartKey) {
	slices.SortFunc(refs, func(a, b PartRef) int {
		return cmp.Or(cmp.Compare(a.source.path, b.source.path), cmp.Compare(a.offset, b.offset))
	})
	size := 0
	for position := range refs {
		size += refs[position].Size
	}
	r.payloads, records = slices.Grow(r.payloads[:0], size), make([]replication.Record, 0, len(refs))
	for len(refs) > 0 {
		count := 1
		for count < len(refs) && refs[count].source == refs[0].source {
			count++
		}
		r.readSegment(refs[:count], func(ref *PartRef, content []byte) {
			record, err := decodePart(content, ref.source.salt, ref.key)
			if err != nil {
				suspects = append(suspects, ref.key)
				return
			}
			r.payloads = append(r.payloads, record.Payload...)
			record.Payload = r.payloads[len(r.payloads)-record.Size:]
			records = append(records, record)
		})
		refs = refs[count:]
	}
	return records, suspects
}

// extent is a range of a segment that holds refs.
type extent struct {
	refs         []PartRef
	offset, size int64
}

// listExtents joins refs, which are in one segment and ordered by offset.
func listExtents(refs []PartRef) (extents []extent) {
	for len(refs) > 0 {
		start, count := int64(refs[0].offset), 1
		for count < len(refs) && int64(refs[count].offset)-refs[count-1].getEnd() <= maxReadGap && refs[count].getEnd()-start <= maxExtentBytes {
			count++
		}
		extents, refs = append(extents, extent{refs[:count], start, refs[count-1].getEnd() - start}), refs[count:]
	}
	return extents
}

// readSegment calls visit with the frame of each of refs, or with nil. The disk gets all requests at once:
// a goroutine that waits for them in turn keeps its processor from live media. See journal/bulk-repair.md.
func (r *PartReader) readSegment(refs []PartRef, visit func(ref *PartRef, content []byte)) {
	// Each method of a nil file returns an error.
	file, _ := refs[0].source.openReader()
	extents := listExtents(refs)
	for _, next := range extents {
		prefetchRange(file, next.offset, next.size)
	}
	for _, next := range extents {
		r.extent = slices.Grow(r.extent[:0], int(next.size))
		count, _ := file.ReadAt(r.extent[:next.size], next.offset)
		if refs[0].key.Track != media.TrackIndex {
			evictRange(file, next.offset, next.size)
		}
		for position := range next.refs {
			if ref, end := &next.refs[position], next.refs[position].getEnd()-next.offset; end <= int64(count) {
				visit(ref, r.extent[end-int64(ref.size):end])
			} else {
				visit(ref, nil)
			}
		}
	}
}
