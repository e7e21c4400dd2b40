package source

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const recordBytes = 1 << 20

// sizedRequest is the size of its result.
type sizedRequest int

func (r sizedRequest) EstimateSize() int { return int(r) / recordBytes * recordBytes }

func TestReadAheadKeepsTheQueueOfItsLinkShort(t *testing.T) {
	for seed, bytesPerSecond := range []int{40_000, 150_000, 600_000, 2_000_000, 20_000_000} {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			parts := slices.Repeat([]sizedRequest{sizedRequest(10_000 + random.IntN(50_000))}, 100)
			requests := slices.Concat(parts, slices.Repeat([]sizedRequest{recordBytes}, 20+random.IntN(20)), parts)
			getDuration := func(size int) time.Duration { return time.Duration(size) * time.Second / time.Duration(bytesPerSecond) }
			var mutex sync.Mutex
			var maxWait time.Duration
			startedAt, busyUntil, totalBytes := time.Now(), time.Now(), 0
			read := func(_ context.Context, size sizedRequest) (sizedRequest, int, error) {
				mutex.Lock()
				wait := max(time.Until(busyUntil), 0)
				busyUntil, maxWait = time.Now().Add(wait+getDuration(int(size))), max(maxWait, wait)
				mutex.Unlock()
				time.Sleep(wait + getDuration(int(size)) + 100*time.Millisecond)
				return size, int(size), nil
			}
			for size, err := range ReadAhead(t.Context(), ListRequests(requests), read) {
				require.NoError(t, err)
				totalBytes += int(size)
			}
			require.LessOrEqual(t, maxWait, getDuration(MaxReadAheadBytes), "%d bytes a second", bytesPerSecond)
			require.Less(t, time.Since(startedAt), getDuration(totalBytes)*3/2+3*time.Second, "%d bytes a second", bytesPerSecond)

			maxWait = 0
			for _, err := range ReadAhead(t.Context(), ListRequests(parts), read) {
				require.NoError(t, err)
			}
			require.Less(t, maxWait, 3*slowReadDuration, "parts alone at %d bytes a second", bytesPerSecond)
		})
	}
}
