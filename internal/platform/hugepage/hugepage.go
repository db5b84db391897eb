// Package hugepage backs the Go heap with transparent huge pages.
//
// Filling large tables then takes 512 times fewer page faults, and reading them
// misses the TLB less. See journal/huge-pages.md.
package hugepage

import (
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// advisedStart and advisedSize delimit the range of AdviseHeap. A pointer would keep it allocated.
var (
	advisedStart uintptr
	advisedSize  int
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
	for size >= minSize && !canMap(2*size) {
		size -= size / 4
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
	start := unsafe.StringData(allocation.String())
	// A kernel without huge pages refuses, harmlessly.
	_ = unix.Madvise(unsafe.Slice(start, size), unix.MADV_HUGEPAGE)
	advisedStart, advisedSize = uintptr(unsafe.Pointer(start)), size
}

// PopulateHeap makes the first size bytes of the advised range resident, and
// changes none of them. The runtime allocates from the lowest free address, so
// this takes the page faults of a growing heap off the goroutines that allocate.
// Before Linux 5.14 it does nothing.
func PopulateHeap(size int) { populateRange(0, size, time.Hour) }

// Populator is PopulateHeap in steps. The zero value starts at the beginning of the range.
type Populator struct {
	reached int
	// releasedBytes is what the runtime had returned to the kernel at the last step.
	releasedBytes uint64
}

// Restart makes the next step begin with the first page.
func (p *Populator) Restart() { p.reached = 0 }

// Populate continues up to size for about timeout, and returns the offset that it has reached.
// It restarts after the runtime has returned pages to the kernel, which that does for seconds after an early collection.
func (p *Populator) Populate(size int, timeout time.Duration) (reached int) {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	if samples[0].Value.Uint64() > p.releasedBytes {
		p.Restart()
	}
	p.reached, p.releasedBytes = populateRange(p.reached, size, timeout), samples[0].Value.Uint64()
	return p.reached
}

// populateRange is PopulateHeap from the offset start to end, for about timeout. It returns
// the offset that it has reached, which is at least end if it cannot populate the rest.
func populateRange(start, end int, timeout time.Duration) (reached int) {
	// Each call holds the address space's lock, which a larger step would keep from other threads.
	const stepSize = 2 << 20
	deadline := time.Now().Add(timeout)
	for offset := start - start%stepSize; offset+stepSize <= min(end, advisedSize); offset += stepSize {
		if time.Now().After(deadline) {
			return offset
		}
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, advisedStart+uintptr(offset), stepSize, unix.MADV_POPULATE_WRITE); errno != 0 {
			break
		}
	}
	return max(start, end)
}
