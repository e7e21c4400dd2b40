//go:build !linux

package store

import (
	"errors"
	"os"
)

// flushData flushes file.
func flushData(file *os.File) error { return file.Sync() }

// setDirect reports that direct I/O is not available.
func setDirect(*os.File, bool) error { return errors.ErrUnsupported }
