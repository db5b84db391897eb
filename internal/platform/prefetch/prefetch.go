// Package prefetch starts loading memory into the processor's caches. Unlike a
// load, a prefetch does not wait, so the misses of many lookups can overlap.
package prefetch

import "unsafe"

// LineSize is the size of a cache line in bytes.
const LineSize = 64

// Lines starts loading count cache lines, from the one that contains start.
// count must be positive. The lines may extend past start's allocation.
func Lines[T any](start *T, count int) { loadLines(unsafe.Pointer(start), count) }

// Object starts loading the cache lines of *object, which may be nil.
func Object[T any](object *T) {
	loadLines(unsafe.Pointer(object), countLines(unsafe.Pointer(object), unsafe.Sizeof(*object)))
}

// Slice starts loading all cache lines of values.
func Slice[T any](values []T) {
	if len(values) > 0 {
		start := unsafe.Pointer(&values[0])
		loadLines(start, int((uintptr(start)%LineSize+uintptr(len(values))*unsafe.Sizeof(values[0])+LineSize-1)/LineSize))
	}
}
