// Package hugepage backs the Go heap with transparent huge pages.
//
// Linux frees a killed process's memory before it closes its sockets, so peers
// learn of a crash only after about 170 µs per MiB of 4 KiB pages, against 13 µs
// with huge pages. Large tables also miss the TLB less. See journal/huge-pages.md.
package hugepage

import (
	"runtime/debug"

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
	size = limitSize(size)
	// An allocation of this size is aligned to a page, and is not touched.
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, harmlessly.
	debug.FreeOSMemory()
}

// limitSize halves size until the kernel maps twice as much. The kernel refuses
// a mapping above the machine's memory, which is fatal if the runtime asks.
func limitSize(size int) int {
	for ; size > 0; size /= 2 {
		if mapping, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err == nil {
			_ = unix.Munmap(mapping) // It fails only for a range that is not mapped.
			break
		}
	}
	return size
}
