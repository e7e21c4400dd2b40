package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// flushData flushes the content and size of file, but not its timestamps.
func flushData(file *os.File) error { return unix.Fdatasync(int(file.Fd())) }
