package store

import (
	"bytes"
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// startScrub returns the slots that Scrub reports and that Read then finds damaged.
func (s *runningStore) startScrub() <-chan replication.Slot {
	damaged, done := make(chan replication.Slot, 1024), make(chan struct{})
	ctx, cancel := context.WithCancel(s.test.Context())
	go func() {
		defer close(done)
		s.Scrub(ctx, func(key media.PartKey) {
			if _, err := s.Read(key); err == nil {
				s.test.Errorf("Scrub reported the intact part %s", key)
			}
			damaged <- replication.Slot{Index: key.Index, Track: key.Track}
		})
	}()
	s.test.Cleanup(func() { cancel(); <-done })
	return damaged
}

func corruptPayload(t *testing.T, path string, write replication.Write) {
	editFile(t, path, func(content []byte) []byte {
		content[bytes.Index(content, write.Payload)]++
		return content
	})
}

func TestScrubReportsExactlyTheCorruptParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := buildOptions(t.TempDir())
		first := startStore(t, options)
		for offset := blockSize - 3; offset < blockSize+3; offset++ {
			first.commit(buildWrite(media.TrackIndex, offset), buildWrite(media.TrackVideo0, offset))
		}
		first.stop()
		entry, video := buildWrite(media.TrackIndex, blockSize+2), buildWrite(media.TrackVideo0, blockSize-1)
		corruptPayload(t, findFile(t, options.Directory, "index-*.log"), entry)
		corruptPayload(t, findFile(t, options.Directory, "media-*.log"), video)

		second := startStore(t, options)
		require.NoError(t, os.Remove(findFile(t, options.Directory, "media-*.table")))
		require.False(t, second.IsScrubbed())
		damaged := second.startScrub()
		synctest.Wait()
		require.True(t, second.IsScrubbed())
		require.Len(t, damaged, 2)
		require.Equal(t, []replication.Slot{entry.Slot, video.Slot}, []replication.Slot{<-damaged, <-damaged})

		// The next pass skips the replaced copies, and includes the active segment.
		later := buildWrite(media.TrackVideo0, 0)
		second.commit(entry, video, later)
		corruptPayload(t, findFile(t, options.Directory, "media-0000000002-*.log"), later)
		time.Sleep(scrubPassInterval)
		synctest.Wait()
		require.Len(t, damaged, 1)
		require.Equal(t, later.Slot, <-damaged)
	})
}

func TestScrubSlowsDownWhileATopRenditionWaitsForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 4
		s := startStore(t, buildOptions(t.TempDir()))
		for offset := range readCount {
			write := buildWrite(media.TrackVideo0, offset)
			write.Record = replication.NewRecord(write.Slot, make([]byte, scrubReadBytes), write.Time)
			s.commit(write)
		}
		s.SetFault(Fault{FlushDelayMilliseconds: 60_000})
		for offset := range 2 {
			require.True(t, s.Enqueue(buildWrite(media.TrackVideo0, readCount+offset), PriorityBackground-1))
			time.Sleep(liveLifetime)
		}
		s.startScrub()
		time.Sleep((readCount - 1) * maxScrubPause)
		require.False(t, s.IsScrubbed())
		time.Sleep(2 * maxScrubPause)
		require.True(t, s.IsScrubbed())
	})
}
