package recording

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

const (
	// A node's spooled files take at most maxSpoolBytes, and at most one part in spoolDiskDivisor of the free space.
	maxSpoolBytes    = 8 << 30
	spoolDiskDivisor = 8
	// spoolIdleTimeout is how long a file is kept after its last reader.
	spoolIdleTimeout = time.Minute
)

// ErrSpoolFull reports a write that exceeds the room of a Spool.
var ErrSpoolFull = errors.New("the node has no room for a copy of the recording")

// Spool keeps exported files on disk, which gives each a length and any range. It is safe for concurrent use.
type Spool struct {
	directory string

	mutex sync.Mutex // guards the fields below, and each file's users and idleTimer
	// files has the latest complete file of each key.
	files     map[string]*SpooledFile
	usedBytes int64
}

// NewSpool returns a Spool for the file system of directory. Its files have no names, so a crash leaves none.
func NewSpool(directory string) *Spool {
	return &Spool{directory: directory, files: map[string]*SpooledFile{}}
}

// SpooledFile is written once, and then read by any number of users.
type SpooledFile struct {
	// IsProvisional and BacklogDelay are for the caller.
	IsProvisional bool
	BacklogDelay  time.Duration

	spool     *Spool
	key       string
	file      *os.File
	size      int64
	maxBytes  int64
	checksum  *xxhash.Digest
	userCount int
	idleTimer *time.Timer
}

// Create returns an empty file. The caller must Release it.
func (s *Spool) Create() (*SpooledFile, error) {
	var usage unix.Statfs_t
	if err := unix.Statfs(s.directory, &usage); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(s.directory, "recording-")
	if err != nil {
		return nil, err
	} else if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maxBytes := min(maxSpoolBytes, (int64(usage.Bavail*uint64(usage.Bsize))+s.usedBytes)/spoolDiskDivisor)
	return &SpooledFile{spool: s, file: file, maxBytes: maxBytes, checksum: xxhash.New(), userCount: 1}, nil
}

// Find returns the file that was last kept under key, or nil. The caller must Release it.
func (s *Spool) Find(key string) *SpooledFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.files[key]
	if file != nil {
		file.userCount++
	}
	return file
}

// Write appends all of data or nothing.
func (f *SpooledFile) Write(data []byte) (int, error) {
	if !f.reserve(int64(len(data))) {
		return 0, ErrSpoolFull
	}
	if _, err := f.file.Write(data); err != nil {
		f.reserve(-int64(len(data)))
		return 0, errors.Join(ErrSpoolFull, err)
	}
	return f.checksum.Write(data)
}

// reserve removes files without a user until size more bytes fit.
func (f *SpooledFile) reserve(size int64) bool {
	s := f.spool
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.files {
		if s.usedBytes+size > f.maxBytes && other.userCount == 0 {
			other.remove()
		}
	}
	if size > 0 && s.usedBytes+size > f.maxBytes {
		return false
	}
	s.usedBytes, f.size = s.usedBytes+size, f.size+size
	return true
}

// Keep makes the complete file the result of Find for key.
func (f *SpooledFile) Keep(key string) {
	s := f.spool
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if replaced := s.files[key]; replaced != nil && replaced.userCount == 0 {
		replaced.remove()
	}
	s.files[key], f.key = f, key
}

// NewReader returns a reader of what has been written.
func (f *SpooledFile) NewReader() *io.SectionReader { return io.NewSectionReader(f.file, 0, f.size) }

// FormatETag returns a strong validator of what has been written.
func (f *SpooledFile) FormatETag() string { return fmt.Sprintf(`"%x-%x"`, f.size, f.checksum.Sum64()) }

// Release ends the use that Create or Find has started.
func (f *SpooledFile) Release() {
	s := f.spool
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f.userCount--; f.userCount > 0 {
		return
	} else if s.files[f.key] != f {
		f.remove()
		return
	} else if f.idleTimer != nil {
		f.idleTimer.Stop()
	}
	f.idleTimer = time.AfterFunc(spoolIdleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if f.userCount == 0 && s.files[f.key] == f {
			f.remove()
		}
	})
}

// remove needs the spool's mutex.
func (f *SpooledFile) remove() {
	if f.spool.files[f.key] == f {
		delete(f.spool.files, f.key)
	}
	f.spool.usedBytes -= f.size
	_ = f.file.Close() // Nothing of it is needed any more.
}
