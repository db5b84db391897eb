//go:build !amd64

package pagetree

import (
	"runtime"
	"unsafe"
)

// prefetchMemory reads each cache line of size bytes at start. The loads are independent, so their misses overlap.
func prefetchMemory(start unsafe.Pointer, size uintptr) {
	const cacheLineSize = 64
	var sum byte
	for offset := uintptr(0); offset < size; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	runtime.KeepAlive(sum)
}
