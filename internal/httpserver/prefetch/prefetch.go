// Package prefetch loads memory into the processor's caches, and has no other
// effect. No other goroutine may be writing that memory.
//
// An event loop visits each of thousands of connections a few times a second, so
// a connection's state is never cached. Loads whose results nothing waits for
// overlap, which replaces a series of cache misses with a few parallel ones.
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	cacheLineSize = 64
	// maxSize limits the bytes that one call loads.
	maxSize = 2048
)

// Object loads *object. object may be nil.
func Object[T any](object *T) {
	if object != nil {
		loadRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// Elements loads the elements of slice.
func Elements[T any](slice []T) {
	if len(slice) > 0 {
		loadRange(unsafe.Pointer(&slice[0]), uintptr(len(slice))*unsafe.Sizeof(slice[0]))
	}
}

// Target loads what value points to, if its dynamic type is a pointer.
func Target(value any) {
	if pointer := reflect.ValueOf(value); pointer.Kind() == reflect.Pointer && !pointer.IsNil() {
		loadRange(pointer.UnsafePointer(), pointer.Type().Elem().Size())
	}
}

// loadRange reads a byte of each cache line. Its result, and that it is not
// inlined, keep the compiler from removing the loads.
//
//go:noinline
func loadRange(start unsafe.Pointer, size uintptr) (checksum byte) { //nolint:unparam // See above.
	content := unsafe.Slice((*byte)(start), min(size, maxSize))
	for offset := 0; offset < len(content); offset += cacheLineSize {
		checksum ^= content[offset]
	}
	if len(content) > 0 {
		checksum ^= content[len(content)-1]
	}
	return checksum
}
