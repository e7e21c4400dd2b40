package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

var testStream = replication.StreamID{Channel: "show", Generation: 1}

// runningStore is an open Store with its writers running.
type runningStore struct {
	*Store
	test     testing.TB
	restored []replication.Write
	flushed  chan replication.Write
	stop     func()
}

func buildOptions(directory string) Options {
	return Options{Directory: directory, Retention: time.Hour, SegmentDuration: time.Hour, Logger: slog.New(slog.DiscardHandler), ObserveFlush: func(string, time.Duration) {}}
}

func startStore(t testing.TB, options Options) *runningStore {
	s := &runningStore{test: t, flushed: make(chan replication.Write, 1024)}
	var err error
	s.Store, err = Open(options, func(write replication.Write) { s.restored = append(s.restored, write) })
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- s.Run(ctx, func(writes []replication.Write) {
			for _, write := range writes {
				s.flushed <- write
			}
		})
	}()
	s.stop = sync.OnceFunc(func() { cancel(); require.NoError(t, <-result) })
	t.Cleanup(s.stop)
	return s
}

func buildWrite(track media.Track, offset int) replication.Write {
	slot := replication.Slot{Index: media.FirstIndex(1) + uint64(offset), Track: track}
	record := replication.NewRecord(slot, bytes.Repeat(fmt.Appendf(nil, "%s %04d;", track, offset), 100), int64(1000+offset))
	record.Epoch, record.Term, record.Saved = 7, 7, true
	return replication.Write{Kind: replication.WritePart, Stream: testStream, Record: record}
}

// commit writes each of writes in a commit of its own.
func (s *runningStore) commit(writes ...replication.Write) {
	for _, write := range writes {
		require.True(s.test, s.Enqueue(write, PriorityLowestRendition))
		require.Equal(s.test, write, <-s.flushed)
	}
}

func (s *runningStore) requireReadable(write replication.Write) {
	s.test.Helper()
	record, err := s.Read(testStream.Key(write.Slot))
	require.NoError(s.test, err)
	require.Equal(s.test, write.Record, record)
	size, hash, found := s.Describe(testStream.Key(write.Slot))
	require.Equal(s.test, []any{write.Size, write.Hash, true}, []any{size, hash, found})
}

func (s *runningStore) requireLost(write replication.Write) {
	s.test.Helper()
	_, err := s.Read(testStream.Key(write.Slot))
	require.ErrorIs(s.test, err, ErrLost)
}

func findFile(t testing.TB, directory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func editFile(t testing.TB, path string, edit func([]byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, edit(content), 0o600))
}

func TestReopenReplaysEveryWrite(t *testing.T) {
	for _, tableState := range []string{"intact", "missing", "corrupt"} {
		t.Run(tableState, func(t *testing.T) {
			options := buildOptions(t.TempDir())
			entry, video, mark := buildWrite(media.TrackIndex, 0), buildWrite(media.TrackVideo0, 0), buildWrite(media.TrackVideo0, 0)
			mark.Kind, mark.Epoch, mark.Payload = replication.WriteMark, 11, nil
			first := startStore(t, options)
			first.commit(entry, video, mark)
			first.requireReadable(video)
			first.stop()
			switch table := findFile(t, options.Directory, "media-*.table"); tableState {
			case "missing":
				require.NoError(t, os.Remove(table))
			case "corrupt":
				editFile(t, table, func(content []byte) []byte { content[20]++; return content })
			}

			second := startStore(t, options)
			second.requireReadable(entry)
			second.requireReadable(video)
			entry.Payload, video.Payload = nil, nil
			require.Equal(t, []replication.Write{entry, video, mark}, second.restored)
		})
	}
}

func TestCorruptionLosesOnlyTheDamagedPart(t *testing.T) {
	options := buildOptions(t.TempDir())
	writes := []replication.Write{buildWrite(media.TrackVideo0, 0), buildWrite(media.TrackVideo0, 1), buildWrite(media.TrackVideo0, 2)}
	first := startStore(t, options)
	first.commit(writes...)
	first.stop()
	editFile(t, findFile(t, options.Directory, "media-*.log"), func(content []byte) []byte {
		content[bytes.Index(content, writes[1].Payload)]++
		return content
	})

	for _, expectedCount := range []int{3, 2} {
		reopened := startStore(t, options)
		require.Len(t, reopened.restored, expectedCount, "the table lists the part, a scan does not")
		reopened.requireReadable(writes[0])
		reopened.requireLost(writes[1])
		reopened.requireReadable(writes[2])
		reopened.stop()
		require.NoError(t, os.Remove(findFile(t, options.Directory, "media-*.table")))
	}
}

// encodeSegment returns a segment with one commit for each batch.
func encodeSegment(salt uint32, batches ...[]replication.Write) []byte {
	var content []byte
	target := &activeSegment{segment: &segment{salt: salt}}
	for _, batch := range batches {
		var buffers commitBuffers
		buffers.encode(batch, target)
		content = append(content, buffers.content...)
		target.writtenSize = int64(len(content))
	}
	return content
}

func listScannedOffsets(t testing.TB, content []byte, salt uint32) (offsets []int) {
	table, _ := scanSegment(content, salt)
	require.NoError(t, visitTable(table, 1, func(row *frame) { offsets = append(offsets, int(row.Index-media.FirstIndex(1))) }))
	return offsets
}

func TestTornCommitLosesASuffix(t *testing.T) {
	var writes []replication.Write
	for offset := range 4 {
		writes = append(writes, buildWrite(media.TrackIndex, offset))
	}
	content, flushedSize := encodeSegment(5, writes[:1], writes[1:]), len(encodeSegment(5, writes[:1]))
	for position := flushedSize; position < len(content); position++ {
		expected := []int{0, 1, 2}[:1+(position-flushedSize)*3/(len(content)-flushedSize)]
		require.Equal(t, expected, listScannedOffsets(t, content[:position], 5))
		damaged := bytes.Clone(content)
		damaged[position] ^= 0x80
		require.Equal(t, expected, listScannedOffsets(t, damaged, 5))
	}
}

func TestPaddingIsNotDamage(t *testing.T) {
	var content []byte
	var buffers commitBuffers
	target := &activeSegment{segment: &segment{}, isDirect: true}
	for offset := range 3 {
		buffers.encode([]replication.Write{buildWrite(media.TrackVideo0, offset)}, target)
		require.Len(t, buffers.content, directAlignment)
		content, target.writtenSize = append(content, buffers.content...), target.writtenSize+directAlignment
	}
	_, damagedBytes := scanSegment(content, 0)
	require.Zero(t, damagedBytes)
	require.Equal(t, []int{0, 1, 2}, listScannedOffsets(t, content, 0))
}

func TestFrameInsideAPayloadIsNotRestored(t *testing.T) {
	carrier := buildWrite(media.TrackVideo0, 0)
	carrier.Record = replication.NewRecord(carrier.Slot, encodeSegment(0, []replication.Write{buildWrite(media.TrackVideo0, 1)}), 1)
	content := encodeSegment(5, []replication.Write{carrier})
	content[fileHeaderSize]++
	require.Empty(t, listScannedOffsets(t, content, 5))
}

func TestLaterFormatVersionIsRefused(t *testing.T) {
	options := buildOptions(t.TempDir())
	header := appendChecksum(binary.BigEndian.AppendUint32([]byte(segmentMagic), formatVersion+1))
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, "index-0000000001-00000000.log"), header, 0o600))
	_, err := Open(options, func(replication.Write) {})
	require.ErrorContains(t, err, "index-0000000001-00000000.log: unsupported format version 2")
}

func TestDirectoryHasOneOwner(t *testing.T) {
	options := buildOptions(t.TempDir())
	startStore(t, options)
	_, err := Open(options, func(replication.Write) {})
	require.ErrorContains(t, err, "another process")
}

func TestFullDiskRefusesVideoFirstAndRetentionFreesIt(t *testing.T) {
	options := buildOptions(t.TempDir())
	options.MaxBytes, options.SegmentDuration = 200_000, time.Nanosecond
	s := startStore(t, options)
	fill := func(track media.Track) (count int) {
		for ; s.Enqueue(buildWrite(track, count), PriorityLowestRendition); count++ {
			<-s.flushed
		}
		return count
	}
	videoCount := fill(media.TrackVideo0)
	require.True(t, s.GetHealth().Full)
	require.Zero(t, fill(media.TrackVideoBacklog), "late video must not use the reserve")
	require.True(t, s.Enqueue(buildWrite(media.TrackAudioBacklog, 0), PriorityBackground), "late audio may use the reserve")
	<-s.flushed
	require.Positive(t, fill(media.TrackIndex), "entries have reserved space")
	s.commit(replication.Write{Kind: replication.WritePromise, Stream: testStream, Record: replication.Record{Epoch: 9}})

	require.NoError(t, s.Expire(1000))
	for offset := range videoCount {
		s.requireReadable(buildWrite(media.TrackVideo0, offset))
	}
	require.NoError(t, s.Expire(1020))
	s.requireLost(buildWrite(media.TrackVideo0, 19))
	s.requireReadable(buildWrite(media.TrackVideo0, 20))
	require.False(t, s.GetHealth().Full)

	require.NoError(t, s.Expire(2000))
	require.Zero(t, s.GetHealth().UsedBytes)
	files, err := filepath.Glob(filepath.Join(options.Directory, "*-*"))
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestEntriesDoNotWaitForVideo(t *testing.T) {
	s := startStore(t, buildOptions(t.TempDir()))
	s.mediaLog.fileMutex.Lock()
	defer s.mediaLog.fileMutex.Unlock()
	video := buildWrite(media.TrackVideo0, 0)
	video.Record = replication.NewRecord(video.Slot, make([]byte, mediaSettings.queueLimit/8), 1)
	for range 8 {
		require.True(t, s.Enqueue(video, PriorityLowestRendition))
	}
	require.False(t, s.Enqueue(video, PriorityLowestRendition), "the queue is bounded")
	s.commit(buildWrite(media.TrackIndex, 0))
	health := s.GetHealth()
	require.Positive(t, health.MediaLag)
	require.Zero(t, health.IndexLag)
}

func TestPowerLossKeepsFlushedWrites(t *testing.T) {
	options := buildOptions(t.TempDir())
	flushed, unflushed := buildWrite(media.TrackIndex, 0), buildWrite(media.TrackIndex, 1)
	first := startStore(t, options)
	first.commit(flushed)
	flushedSize := first.GetHealth().UsedBytes
	first.SetFault(Fault{PowerLoss: true})
	require.True(t, first.Enqueue(unflushed, PriorityLowestRendition))
	require.Eventually(t, func() bool {
		info, err := os.Stat(findFile(t, options.Directory, "index-*.log"))
		return err == nil && info.Size() > flushedSize
	}, 10*time.Second, time.Millisecond)
	first.stop()
	require.Empty(t, first.flushed)

	second := startStore(t, options)
	second.requireReadable(flushed)
	second.requireLost(unflushed)
}

func FuzzScanSegment(f *testing.F) {
	f.Add(encodeSegment(5, []replication.Write{buildWrite(media.TrackIndex, 0), buildWrite(media.TrackIndex, 1)}))
	f.Fuzz(func(t *testing.T, content []byte) {
		table, _ := scanSegment(content, 5)
		require.NoError(t, visitTable(table, 1, func(row *frame) {
			_, size, err := decodeFrame(content[row.offset:row.offset+row.size], 5)
			require.NoError(t, err)
			require.EqualValues(t, row.size, size)
		}))
	})
}

func TestTableOfATruncatedSegmentIsRebuilt(t *testing.T) {
	options := buildOptions(t.TempDir())
	intact, truncated := buildWrite(media.TrackVideo0, 0), buildWrite(media.TrackVideo0, 1)
	first := startStore(t, options)
	first.commit(intact, truncated)
	first.stop()
	editFile(t, findFile(t, options.Directory, "media-*.log"), func(content []byte) []byte {
		return content[:bytes.Index(content, truncated.Payload)+truncated.Size-1]
	})
	reopened := startStore(t, options)
	require.Len(t, reopened.restored, 1)
	reopened.requireReadable(intact)
}

func TestTableOfAnyShorterLengthIsRebuilt(t *testing.T) {
	options, write := buildOptions(t.TempDir()), buildWrite(media.TrackVideo0, 0)
	first := startStore(t, options)
	first.commit(write)
	first.stop()
	segments, err := listSegments(options.Directory, "media")
	require.NoError(t, err)
	expected, _, err := segments[0].loadTable()
	require.NoError(t, err)
	content := appendChecksum(slices.Clone(expected))
	for length := range content {
		for _, damaged := range [][]byte{content[:length], make([]byte, length)} {
			require.NoError(t, os.WriteFile(segments[0].path+tableSuffix, damaged, 0o600))
			table, _, err := segments[0].loadTable()
			require.NoError(t, err, "a table of %d bytes", length)
			require.Equal(t, expected, table)
		}
	}
}
