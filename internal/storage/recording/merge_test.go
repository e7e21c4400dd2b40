package recording

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"iter"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// backlogStore generates an audio show whose frames are all in backlog records. A frame's data is its number.
type backlogStore struct {
	entryCount uint64
	// listRuns returns the first number and the end of each run at index.
	listRuns func(index uint64) [][2]uint64
	// isAbsent reports whether the record at index is named and not saved.
	isAbsent func(index uint64) bool
}

func getAudioTime(number uint64) time.Duration {
	return media.TicksToDuration(int64(number)*media.AudioFrameSamples, 48000).Round(time.Microsecond)
}

func (s *backlogStore) buildRecord(index uint64) (record media.BacklogRecord) {
	for _, numbers := range s.listRuns(index) {
		run := media.BacklogRun{Session: uint64(showStart.UnixMicro()), Config: media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x11, 0x90}}}
		for number := numbers[0]; number < numbers[1]; number++ {
			run.Frames = append(run.Frames, media.SourceFrame{
				Number: number, DecodeTime: getAudioTime(number), CaptureTime: showStart.Add(getAudioTime(number)), Keyframe: true, Data: binary.BigEndian.AppendUint64(nil, number),
			})
		}
		record.Runs = append(record.Runs, run)
	}
	return record
}

func (s *backlogStore) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	if record := s.buildRecord(key.Index); !s.isAbsent(key.Index) {
		return record.Encode(), nil
	}
	return nil, replica.ErrAbsent
}

func (s *backlogStore) ScanIndex(context.Context, string, time.Time, time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		for index := range s.entryCount {
			state, start := media.OriginState{Session: uint64(showStart.UnixMicro())}, time.Duration(index)*partDuration
			for _, run := range s.buildRecord(index).Runs {
				state.Backlog = append(state.Backlog, run.Describe())
			}
			entry := media.IndexEntry{Index: index, Start: start, Duration: partDuration, CaptureTime: showStart.Add(start), Hold: true}
			if !yield(&media.IndexRecord{Entry: entry, OriginState: state.Encode()}, nil) {
				return
			}
		}
	}
}

func TestRunsInAnyOrderWithDuplicatesMergeToEachSavedFrameOnce(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		const entryCount = 5 * blockSize
		runs, isAbsent, isSaved := map[uint64][][2]uint64{}, map[uint64]bool{}, map[uint64]bool{}
		for range rapid.IntRange(1, 60).Draw(t, "run count") {
			index, first := rapid.Uint64Max(entryCount-1).Draw(t, "index"), rapid.Uint64Max(400).Draw(t, "first")
			if runs[index] == nil {
				isAbsent[index] = len(runs) > 0 && rapid.IntRange(0, 4).Draw(t, "absence") == 0
			}
			end := first + rapid.Uint64Range(1, 60).Draw(t, "count")
			for runs[index] = append(runs[index], [2]uint64{first, end}); first < end && !isAbsent[index]; first++ {
				isSaved[first] = true
			}
		}
		store := &backlogStore{entryCount, func(index uint64) [][2]uint64 { return runs[index] }, func(index uint64) bool { return isAbsent[index] }}
		export, err := Plan(t.Context(), store, Range{Rendition: media.TrackAudio})
		require.NoError(t, err)
		var file bytes.Buffer
		manifest, err := export.Write(t.Context(), &file)
		require.NoError(t, err)
		var parts fmp4.Parts
		require.NoError(t, parts.Unmarshal(file.Bytes()))
		for _, part := range parts {
			for index, sample := range part.Tracks[0].Samples {
				// The file starts with the first hold entry, so a frame's number is its position.
				number := (part.Tracks[0].BaseTime + uint64(index)*media.AudioFrameSamples) / media.AudioFrameSamples
				require.Equal(t, isSaved[number], bytes.Equal(sample.Payload, binary.BigEndian.AppendUint64(nil, number)), "frame %d", number)
				middle := showStart.Add(getAudioTime(number) + 10*time.Millisecond)
				isInGap := slices.ContainsFunc(manifest.Gaps, func(gap Gap) bool { return gap.From.Before(middle) && gap.To.After(middle) })
				require.Equal(t, !isSaved[number], isInGap, "frame %d with the gaps %v", number, manifest.Gaps)
				delete(isSaved, number)
			}
		}
		require.Empty(t, isSaved)

		var decoded Manifest
		encoded, err := json.Marshal(manifest)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, *manifest, decoded)
	})
}

// heapMeter is an output that records the largest live heap.
type heapMeter struct{ maxBytes uint64 }

func (m *heapMeter) Write(data []byte) (int, error) {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	m.maxBytes = max(m.maxBytes, statistics.HeapAlloc)
	return len(data), nil
}

// newLongShow returns a show in which every tenth entry's frames arrive a minute late.
func newLongShow(duration time.Duration) *backlogStore {
	const lateCount = uint64(time.Minute / partDuration)
	getRun := func(index uint64) [2]uint64 { return [2]uint64{index * 75 / 8, (index + 1) * 75 / 8} }
	return &backlogStore{entryCount: uint64(duration / partDuration), isAbsent: func(uint64) bool { return false }, listRuns: func(index uint64) [][2]uint64 {
		if index%10 != 0 {
			return [][2]uint64{getRun(index)}
		} else if index >= lateCount {
			return [][2]uint64{getRun(index - lateCount)}
		}
		return nil
	}}
}

func TestMemoryDoesNotGrowWithTheRange(t *testing.T) {
	measureHeap := func(duration time.Duration) uint64 {
		export, err := Plan(t.Context(), newLongShow(duration), Range{Rendition: media.TrackAudio})
		require.NoError(t, err)
		var meter heapMeter
		require.NoError(t, export.WriteFile(t.Context(), &meter))
		t.Logf("%s: %d KiB of heap", duration, meter.maxBytes>>10)
		return meter.maxBytes
	}
	require.Less(t, measureHeap(2*time.Hour), measureHeap(15*time.Minute)+(256<<10))
}

func BenchmarkExportOfAnHourOfBacklog(b *testing.B) {
	for b.Loop() {
		export, err := Plan(b.Context(), newLongShow(time.Hour), Range{Rendition: media.TrackAudio})
		require.NoError(b, err)
		require.NoError(b, export.WriteFile(b.Context(), io.Discard))
	}
}
