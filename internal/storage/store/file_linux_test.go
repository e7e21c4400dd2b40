package store

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// countDeviceReads returns the bytes that action reads from a block device.
func countDeviceReads(t *testing.T, action func()) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	action()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return (after.Inblock - before.Inblock) * 512
}

// After a failed flush, the page cache holds clean pages that the disk does not.
func TestUnsealedSegmentIsScannedFromTheDiskAndNotThePageCache(t *testing.T) {
	options := buildOptions(t.TempDir())
	entry := buildWrite(media.TrackIndex, 0)
	entry.Record = replication.NewRecord(entry.Slot, make([]byte, 1<<20), 1)
	first := startStore(t, options)
	first.commit(entry)
	first.stop()
	require.NoError(t, os.Remove(findFile(t, options.Directory, "index-*.table")))
	path := findFile(t, options.Directory, "index-*.log")
	readSegment := func() {
		_, err := os.ReadFile(path)
		require.NoError(t, err)
	}
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	// This read also fills the cache again.
	if countDeviceReads(t, readSegment) == 0 {
		t.Skip("the temporary directory is not on a block device")
	}
	require.GreaterOrEqual(t, countDeviceReads(t, func() { startStore(t, options).requireReadable(entry) }), int64(entry.Size))
}
