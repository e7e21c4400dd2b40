package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// flushData flushes the content and size of file, but not its timestamps.
func flushData(file *os.File) error { return unix.Fdatasync(int(file.Fd())) }

// setDirect switches direct I/O for file on or off.
func setDirect(file *os.File, isDirect bool) error {
	flags := 0
	if isDirect {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return err
}

// evictCache drops the clean pages of file from the page cache.
func evictCache(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

// prefetchRange starts to read size bytes at offset into the page cache.
func prefetchRange(file *os.File, offset, size int64) {
	adviseRange(file, offset, size, unix.FADV_WILLNEED)
}

// evictRange drops the clean pages that hold any of size bytes at offset.
func evictRange(file *os.File, offset, size int64) {
	start := offset / directAlignment * directAlignment
	adviseRange(file, start, (offset+size-start+directAlignment-1)/directAlignment*directAlignment, unix.FADV_DONTNEED)
}

// adviseRange ignores errors, since advice changes no result. Another goroutine may close file.
func adviseRange(file *os.File, offset, size int64, advice int) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), offset, size, advice) })
	}
}
