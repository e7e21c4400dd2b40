package recording

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// largePartSize is 200 ms at 100 Mbit/s.
const largePartSize = 2_500_000

// buildLargePart returns the six pictures that memoryStore names at index, with size bytes together.
func buildLargePart(index uint64, size int) (payload []byte) {
	for number := 6 * int64(index); number < 6*int64(index+1); number++ {
		payload = media.Frame{DecodeTime: number * 3000, Duration: 3000, Keyframe: number%6 == 0, Data: make([]byte, size/6)}.AppendTo(payload)
	}
	return payload
}

// largeStore gives every video slot a large part. It is also the output of an export.
type largeStore struct {
	*memoryStore
	// heldBytes is what has been read and not written.
	heldBytes, maxHeldBytes atomic.Int64
}

func (s *largeStore) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	s.heldBytes.Add(largePartSize)
	return buildLargePart(key.Index, largePartSize), nil
}

func (s *largeStore) Write(data []byte) (int, error) {
	time.Sleep(time.Millisecond)
	s.maxHeldBytes.Store(max(s.maxHeldBytes.Load(), s.heldBytes.Add(-int64(len(data)))+int64(len(data))))
	return len(data), nil
}

func TestExportsAreBoundedInMemoryBandwidthAndNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &largeStore{memoryStore: newMemoryStore(t)}
		limiter, startedAt := NewLimiter(), time.Now()
		require.NoError(t, limiter.Run(store, func(paced Store) error {
			export, err := Plan(t.Context(), paced, Range{Rendition: media.TrackVideo0})
			require.NoError(t, err)
			_, err = export.Write(t.Context(), store)
			return err
		}))
		assert.LessOrEqual(t, store.maxHeldBytes.Load(), int64(source.MaxReadAheadBytes+largePartSize))
		assert.InDelta(t, float64(len(store.records)*largePartSize-maxBurstBytes)/maxBytesPerSecond, time.Since(startedAt).Seconds(), 0.05)

		var running sync.WaitGroup
		for range maxExports {
			running.Go(func() {
				assert.NoError(t, limiter.Run(store, func(Store) error { time.Sleep(time.Second); return nil }))
			})
		}
		synctest.Wait()
		assert.ErrorIs(t, limiter.Run(store, nil), ErrBusy)
		running.Wait()
		assert.NoError(t, limiter.Run(store, func(Store) error { return nil }))
	})
}
