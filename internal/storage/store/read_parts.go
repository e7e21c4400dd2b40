package store

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// maxReadGap is the largest distance between two parts that share one read. A disk transfers it in less time than a second request takes.
const maxReadGap = 32 << 10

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
// Video bypasses the page cache. The zero value is ready for use by one goroutine at a time.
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

// readSegment calls visit with the frame of each of refs, which are in one segment and ordered by offset, or with nil.
func (r *PartReader) readSegment(refs []PartRef, visit func(ref *PartRef, content []byte)) {
	open := refs[0].source.openDirect
	if refs[0].key.Track == media.TrackIndex {
		open = refs[0].source.openCached
	}
	file, err := open()
	if err == nil {
		defer file.Close()
	}
	for len(refs) > 0 {
		start, count := alignDown(int64(refs[0].offset)), 1
		for count < len(refs) && int64(refs[count].offset)-refs[count-1].getEnd() <= maxReadGap && refs[count].getEnd()-start <= scrubReadBytes {
			count++
		}
		size := int(alignUp(refs[count-1].getEnd()) - start)
		if size > cap(r.extent) {
			r.extent = allocateAligned(2 * size)
		}
		var extent []byte
		if err == nil {
			extent = readDirect(file, r.extent[:size], start)
		}
		for position := range refs[:count] {
			if ref, end := &refs[position], refs[position].getEnd()-start; end <= int64(len(extent)) {
				visit(ref, extent[end-int64(ref.size):end])
			} else {
				visit(ref, nil)
			}
		}
		refs = refs[count:]
	}
}

func alignDown(offset int64) int64 { return offset / directAlignment * directAlignment }
func alignUp(offset int64) int64   { return alignDown(offset + directAlignment - 1) }

func (s *segment) openCached() (*os.File, error) { return os.Open(s.path + segmentSuffix) }

// openDirect opens the segment for readDirect.
func (s *segment) openDirect() (*os.File, error) {
	file, err := s.openCached()
	if err == nil {
		_ = setDirect(file, true) // Without direct I/O, reads use the page cache.
	}
	return file, err
}

// readDirect returns the prefix of buffer that it can read at offset. Both are aligned to directAlignment.
func readDirect(file *os.File, buffer []byte, offset int64) []byte {
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, unix.EINVAL) && setDirect(file, false) == nil {
		// The device needs a larger alignment, or the file ends inside a block.
		remainder, _ := file.ReadAt(buffer[count:], offset+int64(count))
		count += remainder
	}
	return buffer[:count]
}
