package legacy_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"os"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// storedLog is one line of testdata/logs.jsonl.zst: the parts that a test of release 65ef63e
// has written with that release's origin, and the checksums of that release's exports of them.
type storedLog struct {
	Name, Channel string
	Parts         []storedPart
	Exports       []struct {
		From, To  time.Time
		Rendition media.Track
		// ManifestSHA256 is that of the manifest's JSON, which has the checksum of the file.
		ManifestSHA256 string `json:"manifest_sha256"`
	}
}

type storedPart struct {
	Track media.Track
	Index uint64
	// Payload is hexadecimal.
	Payload   string
	IsUnsaved bool `json:"is_unsaved"`
}

func (l *storedLog) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	for _, part := range l.Parts {
		if part.Track == key.Track && part.Index == key.Index {
			payload, err := hex.DecodeString(part.Payload)
			if part.IsUnsaved {
				err = replica.ErrUnsaved
			}
			return payload, err
		}
	}
	return nil, replica.ErrAbsent
}

func (l *storedLog) ScanIndex(_ context.Context, _ string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		for _, part := range l.Parts {
			if part.Track != media.TrackIndex {
				continue
			}
			payload, _ := hex.DecodeString(part.Payload)
			record, err := media.DecodeIndexRecord(payload)
			isInRange := err != nil || !record.Entry.CaptureTime.Before(from) && (to.IsZero() || record.Entry.CaptureTime.Before(to))
			if isInRange && !yield(record, err) {
				return
			}
		}
	}
}

// readLogs returns the logs whose lines contain text.
func readLogs(t *testing.T, text string) (logs []*storedLog) {
	file, err := os.Open("testdata/logs.jsonl.zst")
	require.NoError(t, err)
	defer file.Close()
	lines, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer lines.Close()
	content, err := io.ReadAll(lines)
	require.NoError(t, err)
	for line := range bytes.Lines(content) {
		if bytes.Contains(line, []byte(text)) {
			logs = append(logs, &storedLog{})
			require.NoError(t, json.Unmarshal(line, logs[len(logs)-1]))
		}
	}
	return logs
}

func TestExportsAreThoseOfTheLastReleaseThatWroteTheFormat(t *testing.T) {
	exportCount := 0
	for _, log := range readLogs(t, "") {
		exportCount += len(log.Exports)
		t.Run(log.Name, func(t *testing.T) {
			for _, expected := range log.Exports {
				export, err := recording.Plan(t.Context(), log, recording.Range{Channel: log.Channel, From: expected.From, To: expected.To, Rendition: expected.Rendition})
				require.NoError(t, err)
				checksum := sha256.New()
				manifest, err := export.Write(t.Context(), checksum)
				require.NoError(t, err)
				manifest.SHA256 = hex.EncodeToString(checksum.Sum(nil))
				encoded, err := json.Marshal(manifest)
				require.NoError(t, err)
				require.Equal(t, expected.ManifestSHA256, fmt.Sprintf("%x", sha256.Sum256(encoded)), "from %s to %s", expected.From, expected.To)
			}
		})
	}
	require.Equal(t, 251, exportCount)
}
