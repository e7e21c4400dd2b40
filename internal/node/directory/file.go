package directory

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"

	"github.com/google/renameio/v2"

	"github.com/sobel-market/livedge/internal/cluster"
)

// writeCopy uses gzip for its checksum: a record that was damaged into other
// valid JSON would keep its revision, and so would never be replaced.
func writeCopy(path string, update cluster.Update) error {
	var content bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&content, gzip.BestSpeed) // It fails only for an invalid level.
	if err := errors.Join(json.NewEncoder(compressor).Encode(update), compressor.Close()); err != nil {
		return err
	}
	return renameio.WriteFile(path, content.Bytes(), 0o600)
}

// readCopy returns an empty update with any error.
func readCopy(path string) (cluster.Update, error) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return cluster.Update{}, err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return cluster.Update{}, err
	}
	// Only a read to the end verifies the checksum.
	content, err := io.ReadAll(decompressor)
	var update cluster.Update
	if err := errors.Join(err, json.Unmarshal(content, &update)); err != nil {
		return cluster.Update{}, err
	}
	return update, nil
}
