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
