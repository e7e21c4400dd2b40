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

// evictCache does nothing: only Linux is known to keep the pages of a failed flush as clean ones.
func evictCache(*os.File) error { return nil }

func prefetchRange(*os.File, int64, int64) {}

func evictRange(*os.File, int64, int64) {}
