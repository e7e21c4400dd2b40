package emulator

import (
	"math/bits"
	"sync"
	"time"
)

// copyThreshold is the size below which a chunk is copied to free its read buffer.
const copyThreshold = 16 << 10

// chunkPools[i] holds *[]byte with a length of 1<<i, up to maxChunkBytes.
var chunkPools [18]sync.Pool

// chunk is data in flight, or the end of a stream if err is set.
type chunk struct {
	data    []byte
	pooled  *[]byte
	arrival time.Duration
	err     error
}

func getSizeClass(size int) int { return bits.Len(uint(size - 1)) }

// allocateChunk returns a chunk of size bytes, from 1 to maxChunkBytes.
func allocateChunk(size int) chunk {
	class := getSizeClass(size)
	pooled, found := chunkPools[class].Get().(*[]byte)
	if !found {
		pooled = new(make([]byte, 1<<class))
	}
	return chunk{data: (*pooled)[:size], pooled: pooled}
}

// truncate returns the first size bytes of c, which it replaces.
func (c chunk) truncate(size int) chunk {
	if c.data = c.data[:size]; size >= min(copyThreshold, len(*c.pooled)/2) {
		return c
	}
	smaller := allocateChunk(size)
	copy(smaller.data, c.data)
	c.release()
	return smaller
}

func (c chunk) release() {
	if c.pooled != nil {
		chunkPools[getSizeClass(len(*c.pooled))].Put(c.pooled)
	}
}
