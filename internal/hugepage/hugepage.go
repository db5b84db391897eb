// Package hugepage backs the Go heap with transparent huge pages.
//
// Filling large tables then takes 512 times fewer page faults, and reading them
// misses the TLB less. See journal/huge-pages.md.
package hugepage

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AdviseHeap asks for huge pages in the next size bytes by which the heap
// grows. It makes none of them resident. Call it once, early.
//
// It matters where /sys/kernel/mm/transparent_hugepage/enabled is "madvise",
// because the Go runtime gives no such advice. The advice belongs to the address
// range, which the runtime keeps mapped and reuses after the allocation is freed.
//
// A size that the kernel would not map is reduced.
func AdviseHeap(size int) {
	// The runtime cannot survive a refused mapping, so take only a part of what the kernel would grant.
	const minSize = 64 << 20
	for size >= minSize && !canMap(4*size) {
		size /= 2
	}
	if size < minSize {
		return
	}
	adviseAllocation(size)
	debug.FreeOSMemory()
}

func canMap(size int) bool {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil && unix.Munmap(mapping) == nil
}

func adviseAllocation(size int) {
	// Unlike make, Grow never clears the allocation, which is aligned to a page at this size.
	var allocation strings.Builder
	allocation.Grow(size)
	allocation.WriteByte(0)
	// A kernel without huge pages refuses, harmlessly.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(allocation.String()), size), unix.MADV_HUGEPAGE)
}
