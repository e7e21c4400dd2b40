// Package prefetch starts loading memory into the processor's caches. It has no
// other effect, and none at all on architectures other than amd64.
//
// An event loop visits each of thousands of connections a few times a second, so
// a connection's state is never cached. Requesting it ahead replaces a series of
// cache misses with a few parallel ones.
package prefetch

import (
	"reflect"
	"unsafe"
)

// maxSize limits the bytes that one call loads.
const maxSize = 2048

// Object loads *object. object may be nil.
func Object[T any](object *T) {
	if object != nil {
		loadRange(unsafe.Pointer(object), min(unsafe.Sizeof(*object), maxSize))
	}
}

// Elements loads the elements of slice.
func Elements[T any](slice []T) {
	if len(slice) > 0 {
		loadRange(unsafe.Pointer(&slice[0]), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), maxSize))
	}
}

// Target loads what value points to, if its dynamic type is a pointer.
func Target(value any) {
	if pointer := reflect.ValueOf(value); pointer.Kind() == reflect.Pointer {
		loadRange(pointer.UnsafePointer(), min(pointer.Type().Elem().Size(), maxSize))
	}
}
