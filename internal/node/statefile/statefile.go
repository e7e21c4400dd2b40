// Package statefile keeps a value on disk as JSON in gzip. The gzip is for its
// checksum: damage can turn JSON into other valid JSON.
package statefile

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// syncDirectory is a variable so that a test can observe the flush.
var syncDirectory = (*os.File).Sync

// Write replaces the file at path with value, atomically.
func Write(path string, value any) error {
	var content bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&content, gzip.BestSpeed) // It fails only for an invalid level.
	if err := errors.Join(json.NewEncoder(compressor).Encode(value), compressor.Close()); err != nil {
		return err
	}
	return WriteBytes(path, content.Bytes())
}

// WriteBytes replaces the file at path with content, atomically, and flushes the rename.
func WriteBytes(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return syncDirectory(directory)
}

// Read returns the value in the file at path, or the zero Value with any error.
func Read[Value any](path string) (Value, error) {
	var zero, value Value
	compressed, err := os.ReadFile(path)
	if err != nil {
		return zero, err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return zero, err
	}
	// Only a read to the end verifies the checksum.
	content, err := io.ReadAll(decompressor)
	if err := errors.Join(err, json.Unmarshal(content, &value)); err != nil {
		return zero, err
	}
	return value, nil
}
