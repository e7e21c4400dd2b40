// Package statefile keeps a value on disk as JSON in gzip. The gzip is for its
// checksum: damage can turn JSON into other valid JSON. A file can have several values, each in a gzip member of its own.
package statefile

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"
)

// syncDirectory is a variable so that a test can observe the flush.
var syncDirectory = (*os.File).Sync

// compressors saves the allocation of a megabyte for each value.
var compressors = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // It fails only for an invalid level.
	return compressor
}}

// Encode returns value as the content of a file.
func Encode(value any) ([]byte, error) {
	var content bytes.Buffer
	compressor := compressors.Get().(*gzip.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&content)
	err := errors.Join(json.NewEncoder(compressor).Encode(value), compressor.Close())
	return content.Bytes(), err
}

// Write replaces the file at path with value, atomically.
func Write(path string, value any) error {
	content, err := Encode(value)
	if err != nil {
		return err
	}
	return WriteBytes(path, content)
}

// Append adds value to the existing file at path, and flushes it. After an error or a crash, the file can end in an incomplete value.
func Append(path string, value any) error {
	content, err := Encode(value)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// WriteBytes replaces the file at path with content, atomically, and flushes the rename.
func WriteBytes(path string, content []byte) error { return WriteBytesWithMode(path, content, 0o600) }

// WriteBytesWithMode is WriteBytes for a file that has the permissions of mode.
func WriteBytesWithMode(path string, content []byte, mode os.FileMode) error {
	if err := renameio.WriteFile(path, content, mode); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return syncDirectory(directory)
}

// Read returns the first value in the file at path, or the zero Value with any error.
func Read[Value any](path string) (value Value, err error) {
	values, err := ReadAll[Value](path)
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// ReadAll returns the values in the file at path. With an error, it returns those before the first
// damaged one. The error of a file that is only cut short is io.ErrUnexpectedEOF.
func ReadAll[Value any](path string) (values []Value, err error) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return DecodeAll[Value](compressed)
}

// DecodeAll is ReadAll for the content of a file.
func DecodeAll[Value any](compressed []byte) (values []Value, _ error) {
	for value, err := range Decode[Value](compressed) {
		if err != nil {
			return values, err
		}
		values = append(values, value)
	}
	return values, nil
}

// Decode is DecodeAll for one value at a time. An error ends the iteration.
func Decode[Value any](compressed []byte) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		var decompressor gzip.Reader
		for input := bytes.NewReader(compressed); ; {
			value, err := decodeMember[Value](&decompressor, input)
			if !yield(value, err) || err != nil || input.Len() == 0 {
				return
			}
		}
	}
}

func decodeMember[Value any](decompressor *gzip.Reader, input *bytes.Reader) (value Value, err error) {
	if err := decompressor.Reset(input); err != nil {
		return value, err
	}
	decompressor.Multistream(false)
	// Only a read to the end verifies the checksum.
	content, err := io.ReadAll(decompressor)
	if err == nil {
		err = json.Unmarshal(content, &value)
	}
	return value, err
}
