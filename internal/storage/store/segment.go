package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	segmentSuffix = ".log"
	tableSuffix   = ".table"
	// segmentNameFormat has the log's name, the segment's number and its salt.
	segmentNameFormat = "%s-%010d-%08x"
)

// segment is one file of a log.
type segment struct {
	// path has no suffix.
	path         string
	number, salt uint32
	size         int64
	// oldestTime and newestTime span Record.Time in the segment.
	oldestTime, newestTime int64
	isActive               atomic.Bool
	// sealedAt omits any downtime since. It is set before isActive is cleared.
	sealedAt time.Time
	// blockKeys names each locationBlock that has had a part in the segment. partLog.mutex guards it.
	blockKeys []media.PartKey

	readerMutex sync.Mutex // guards the fields below
	// reader is opened by the first read.
	reader   *os.File
	isClosed bool
}

func (s *segment) includeTime(unixMilliseconds int64) {
	s.oldestTime, s.newestTime = min(cmp.Or(s.oldestTime, unixMilliseconds), unixMilliseconds), max(s.newestTime, unixMilliseconds)
}

// activeSegment is the segment that a log appends to.
type activeSegment struct {
	*segment
	file                 *os.File
	createdAt            time.Time
	isDirect, omitsTable bool
	// flushedSize <= writtenSize. A reused file can be larger.
	flushedSize, writtenSize int64
	table                    []byte
	// flushedTableSize is the part of table that describes flushed frames.
	flushedTableSize int
}

// listSegments returns the segments of the log called name, oldest first.
func listSegments(directory, name string) ([]*segment, error) {
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var segments []*segment
	for _, file := range files {
		found := &segment{}
		if _, err := fmt.Sscanf(file.Name(), name+"-%d-%x"+segmentSuffix, &found.number, &found.salt); err != nil {
			continue
		}
		info, err := file.Info()
		if err != nil {
			return nil, err
		}
		found.path, found.size = filepath.Join(directory, fmt.Sprintf(segmentNameFormat, name, found.number, found.salt)), info.Size()
		segments = append(segments, found)
	}
	return segments, nil
}

// loadTable returns the segment's table. If the table is missing or damaged, or lists frames
// beyond the end of the file, it rebuilds it from the segment and returns the number of unreadable bytes there.
func (s *segment) loadTable() (table []byte, damagedBytes int, err error) {
	if content, err := os.ReadFile(s.path + tableSuffix); err == nil {
		if table, err = trimChecksum(content); err == nil {
			if err := checkFileHeader(table, tableMagic); errors.Is(err, errVersion) || err == nil && !s.isTruncated(table) {
				return table, 0, err
			}
		}
	}
	content, err := readFromDisk(s.path + segmentSuffix)
	if err != nil {
		return nil, 0, err
	}
	if err := checkFileHeader(content, segmentMagic); errors.Is(err, errVersion) {
		return nil, 0, err
	}
	table, damagedBytes = scanSegment(content, s.salt)
	s.writeTable(table)
	return table, damagedBytes, nil
}

func (s *segment) isTruncated(table []byte) bool {
	var end int64
	err := visitTable(table, s.number, func(row *frame) { end = int64(row.offset) + int64(row.size) })
	return err != nil || end > s.size
}

// writeTable ignores errors and does not flush, since a table only shortens the next start.
func (s *segment) writeTable(table []byte) {
	_ = os.WriteFile(s.path+tableSuffix, appendChecksum(table), 0o600)
}

func (s *segment) read(at location) ([]byte, error) {
	file, err := s.openReader()
	if err != nil {
		return nil, err
	}
	content := make([]byte, at.size)
	_, err = file.ReadAt(content, int64(at.offset))
	return content, err
}

func (s *segment) openReader() (*os.File, error) {
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	var err error
	if s.isClosed {
		err = os.ErrClosed
	} else if s.reader == nil {
		s.reader, err = os.Open(s.path + segmentSuffix)
	}
	return s.reader, err
}

func (s *segment) closeReader() {
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	if s.isClosed = true; s.reader != nil {
		s.reader.Close()
	}
}

func (s *segment) removeTable() error {
	if err := os.Remove(s.path + tableSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *segment) remove() error {
	s.closeReader()
	if err := s.removeTable(); err != nil {
		return err
	}
	return os.Remove(s.path + segmentSuffix)
}

// createSegment takes the file of spare, unless that is nil, and deletes it after an error. The new salt invalidates its frames.
func createSegment(directory, name string, number uint32, spare *segment) (*activeSegment, error) {
	created := &segment{number: number, salt: rand.Uint32()}
	created.path = filepath.Join(directory, fmt.Sprintf(segmentNameFormat, name, number, created.salt))
	flags := os.O_WRONLY | os.O_CREATE | os.O_EXCL
	if spare != nil {
		if err := errors.Join(spare.removeTable(), os.Rename(spare.path+segmentSuffix, created.path+segmentSuffix)); err != nil {
			return nil, errors.Join(err, spare.remove())
		}
		flags, created.size = os.O_WRONLY, spare.size
	}
	file, err := os.OpenFile(created.path+segmentSuffix, flags, 0o600)
	if err == nil {
		if err = flushPath(directory); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		_ = created.remove() // There may be no file.
		return nil, err
	}
	created.isActive.Store(true)
	return &activeSegment{segment: created, file: file, createdAt: time.Now(), table: encodeFileHeader(tableMagic), flushedTableSize: fileHeaderSize}, nil
}

// write appends content. After an error it may be called again with the same content.
func (a *activeSegment) write(content []byte) error {
	_, err := a.file.WriteAt(content, a.writtenSize)
	if a.isDirect && errors.Is(err, unix.EINVAL) {
		// The device needs a larger alignment than directAlignment.
		if a.isDirect, err = false, setDirect(a.file, false); err == nil {
			return a.write(content)
		}
	}
	if err == nil {
		a.writtenSize += int64(len(content))
	}
	return err
}

// seal closes the segment without the rest of a reused file, and writes its table if every frame is flushed.
func (a *activeSegment) seal() (err error) {
	if a.size > a.writtenSize {
		a.size, err = a.writtenSize, a.file.Truncate(a.writtenSize)
	}
	if a.flushedSize == a.writtenSize && !a.omitsTable {
		a.writeTable(a.table[:a.flushedTableSize])
	}
	a.sealedAt = time.Now()
	a.isActive.Store(false)
	return errors.Join(err, a.file.Close())
}

// readFromDisk returns what the disk holds of the file at path. An earlier process may
// have left pages unflushed, and after a failed flush the kernel keeps pages that it
// never wrote, as clean ones. So the file is flushed, and then evicted from the cache.
func readFromDisk(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Sync(), evictCache(file), file.Close()); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func flushPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
