//go:build !linux

package store

import "os"

// flushData flushes file.
func flushData(file *os.File) error { return file.Sync() }
