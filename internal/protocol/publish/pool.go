package publish

import (
	"math/bits"
	"sync"
	"unsafe"
)

// minPooledSize is the least capacity of a frame's data.
const minPooledSize = 64

// framePools[i] holds a pointer to the first of 1<<i bytes. A slice would take an allocation in each Put.
var framePools [23]sync.Pool

// allocateFrameData returns an empty slice with room for size bytes, at most MaxVideoFrameSize.
func allocateFrameData(size int) []byte {
	class := bits.Len(uint(max(size, minPooledSize) - 1))
	if first, found := framePools[class].Get().(*byte); found {
		return unsafe.Slice(first, 1<<class)[:0]
	}
	return make([]byte, 0, 1<<class)
}

// RecycleFrameData lets a Reader reuse the Data of a Frame or a Fragment that it returned.
// The caller must not use data afterwards.
func RecycleFrameData(data []byte) {
	if size := cap(data); size >= minPooledSize && size <= MaxVideoFrameSize && size&(size-1) == 0 {
		framePools[bits.Len(uint(size-1))].Put(unsafe.SliceData(data))
	}
}
