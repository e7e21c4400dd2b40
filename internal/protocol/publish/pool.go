package publish

import (
	"math/bits"
	"sync"
)

// minPooledSize is the smallest frame for which reuse is cheaper than allocation.
const minPooledSize = 512

// framePools[i] holds *[]byte with a capacity of 1<<i.
var framePools [23]sync.Pool

// allocateFrameData returns an empty slice with room for size bytes, at most MaxVideoFrameSize.
func allocateFrameData(size int) []byte {
	if size <= minPooledSize {
		return make([]byte, 0, size)
	}
	class := bits.Len(uint(size - 1))
	if data, found := framePools[class].Get().(*[]byte); found {
		return (*data)[:0]
	}
	return make([]byte, 0, 1<<class)
}

// RecycleFrameData lets a Reader reuse the Data of a Fragment that it returned.
// The caller must not use data afterwards.
func RecycleFrameData(data []byte) {
	if size := cap(data); size > minPooledSize && size <= MaxVideoFrameSize && size&(size-1) == 0 {
		pooled := data
		framePools[bits.Len(uint(size-1))].Put(&pooled)
	}
}
