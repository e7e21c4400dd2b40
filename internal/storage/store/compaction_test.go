package store

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

func TestExpiredCopiesAmongLivePartsDoNotFillTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount, partSize = 20, 100 << 10
		options := buildOptions(t.TempDir())
		options.MaxBytes, options.SegmentDuration = partCount*partSize*11/10, time.Second
		running, now := startStore(t, options), time.Now()
		var writes []replication.Write
		for index := range partCount {
			write := buildWrite(media.TrackVideo0, index)
			payload := append(make([]byte, partSize), byte(index))
			write.Record = replication.NewRecord(write.Slot, payload, now.Add(-time.Duration(index%2)*time.Hour).UnixMilli())
			writes = append(writes, write)
			running.commit(write)
		}
		require.True(t, running.GetHealth().Full)
		time.Sleep(options.SegmentDuration)
		require.NoError(t, running.Expire(now.Add(-time.Minute).UnixMilli()))
		require.InDelta(t, partCount/2*partSize, running.GetHealth().UsedBytes, partSize)

		requireLiveParts := func() {
			for index, write := range writes {
				if record, err := running.Read(testStream.Key(write.Slot)); index%2 == 0 {
					require.NoError(t, err)
					require.Equal(t, write.Record, record)
				} else {
					require.ErrorIs(t, err, ErrLost)
				}
			}
			running.stop()
		}
		requireLiveParts()
		running = startStore(t, options)
		requireLiveParts()
		tables, _ := filepath.Glob(filepath.Join(options.Directory, "*"+tableSuffix))
		require.NoError(t, os.Remove(tables[0]))
		running = startStore(t, options)
		requireLiveParts()
	})
}
