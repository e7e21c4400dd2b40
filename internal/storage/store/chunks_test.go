package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func (s *runningStore) commitChunk(sequence uint64) {
	require.Equal(s.test, sequence, s.EnqueueChunk(bytes.Repeat([]byte{byte(sequence)}, 5000)))
	require.EqualValues(s.test, sequence, (<-s.flushed).Time)
}

func (s *runningStore) listChunks() (sequences []uint64) {
	require.NoError(s.test, s.ReplayChunks(func(sequence uint64, encoded []byte) error {
		require.Equal(s.test, bytes.Repeat([]byte{byte(sequence)}, 5000), encoded)
		sequences = append(sequences, sequence)
		return nil
	}))
	return sequences
}

func TestChunksOutliveARestartUntilTheyExpire(t *testing.T) {
	options := buildOptions(t.TempDir())
	first := startStore(t, options)
	for sequence := range uint64(3) {
		first.commitChunk(sequence + 1)
	}
	first.stop()
	// A power loss tears the last commit.
	editFile(t, findFile(t, options.Directory, "chunks-*.log"), func(content []byte) []byte { return content[:bytes.LastIndexByte(content, 3)-100] })

	second := startStore(t, options)
	require.Empty(t, second.restored, "replication gets no chunk")
	require.Equal(t, []uint64{1, 2}, second.listChunks())
	require.EqualValues(t, 3, second.GetNextChunkSequence())
	require.NoError(t, second.ExpireChunks(2))
	require.Equal(t, []uint64{1, 2}, second.listChunks())
	require.NoError(t, second.ExpireChunks(3))
	paths, err := filepath.Glob(filepath.Join(options.Directory, "chunks-*"))
	require.NoError(t, err)
	require.Empty(t, paths)
	require.Zero(t, second.GetHealth().UsedBytes)
}

// sealChunkLog makes the next chunk start a segment.
func (s *runningStore) sealChunkLog() {
	s.chunkLog.fileMutex.Lock()
	defer s.chunkLog.fileMutex.Unlock()
	require.NoError(s.test, s.chunkLog.seal())
}

func TestChunkLogOverwritesItsExpiredFiles(t *testing.T) {
	const commitSize = 2 * directAlignment
	options := buildOptions(t.TempDir())
	s := startStore(t, options)
	s.chunkLog.segmentDuration = time.Hour
	requireCountedSize := func(fileCount int) {
		paths, _ := filepath.Glob(filepath.Join(options.Directory, "chunks-*"))
		require.Len(t, paths, fileCount)
		size := int64(0)
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(t, err)
			size += info.Size()
		}
		require.Equal(t, size, s.GetHealth().UsedBytes)
	}
	for sequence := range uint64(4) {
		s.commitChunk(sequence + 1)
	}
	s.sealChunkLog()
	s.commitChunk(5)
	require.NoError(t, s.ExpireChunks(5))
	s.sealChunkLog()
	s.commitChunk(6)
	requireCountedSize(2)
	require.Greater(t, s.GetHealth().UsedBytes, int64(3*commitSize), "the second file keeps its blocks")

	// A crash leaves the expired frames behind the new one.
	crashed := buildOptions(filepath.Join(t.TempDir(), "parts"))
	require.NoError(t, os.CopyFS(crashed.Directory, os.DirFS(options.Directory)))
	restarted := startStore(t, crashed)
	require.Equal(t, []uint64{5, 6}, restarted.listChunks())
	require.EqualValues(t, 7, restarted.GetNextChunkSequence())

	s.sealChunkLog()
	requireCountedSize(2)
	require.LessOrEqual(t, s.GetHealth().UsedBytes, int64(2*commitSize), "a sealed file has no expired frames")
	s.commitChunk(7)
	require.NoError(t, s.ExpireChunks(7))
	requireCountedSize(3)
	s.sealChunkLog()
	require.NoError(t, s.ExpireChunks(8))
	requireCountedSize(0)
}

func TestFullDiskRefusesChunks(t *testing.T) {
	s := startStore(t, buildOptions(t.TempDir()))
	s.SetFault(Fault{Full: true})
	require.Zero(t, s.EnqueueChunk([]byte{1}))
}

func TestChunksDoNotCountAsTheOverheadOfTheDisk(t *testing.T) {
	sizer := commitSizer{limit: maxBatchBytes}
	sizer.observeShared(400_000, 200*time.Millisecond)
	sizer.observeShared(20_000, 160*time.Millisecond)
	require.Zero(t, sizer.getLimit())
	sizer.observe(20_000, 10*time.Millisecond)
	require.InDelta(t, 84_000, sizer.getLimit(), 1000, "what the disk transfers in minTransferTime")
}

func TestDiskIsTooSlowForChunksWhileAPartWaits(t *testing.T) {
	s := startStore(t, buildOptions(t.TempDir()))
	s.SetFault(Fault{FlushDelayMilliseconds: 60_000})
	require.False(t, s.GetHealth().TooSlowForChunks)
	require.True(t, s.Enqueue(buildWrite(media.TrackVideo0, 0), PriorityLowestRendition))
	require.Eventually(t, func() bool { return s.GetHealth().TooSlowForChunks }, 10*time.Second, 10*time.Millisecond)
	s.SetFault(Fault{})
	<-s.flushed
	require.False(t, s.GetHealth().TooSlowForChunks)
}
