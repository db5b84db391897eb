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
func AdviseHeap(size int) {
	// An allocation of this size is aligned to a page, and is not touched.
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, harmlessly.
	debug.FreeOSMemory()
}
