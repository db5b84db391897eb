package hugepage

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func getPeakResidentSize(t *testing.T) int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Maxrss << 10
}

func TestAdviseHeapTouchesNoMemoryAfterCollection(t *testing.T) {
	// The advised range then begins with used pages, for which make would clear all of it.
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 16<<20))
	runtime.GC()
	const size = 1 << 30
	AdviseHeap(size)
	if peak := getPeakResidentSize(t); peak > size/2 {
		t.Fatalf("the peak resident size is %d bytes after advising %d", peak, size)
	}
}

// requireResident checks the first size bytes of the advised range.
func requireResident(t *testing.T, size int) {
	residency := make([]byte, size/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, advisedStart, uintptr(size), uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		t.Fatal(errno)
	}
	// The runtime's scavenger may release some pages again.
	if residentCount := bytes.Count(residency, []byte{1}); residentCount < len(residency)*3/4 {
		t.Fatalf("%d of %d populated pages are resident", residentCount, len(residency))
	}
}

func TestPopulatorRepeatsWhatTheRuntimeHasReleased(t *testing.T) {
	const size = 128 << 20
	AdviseHeap(2 * size)
	var populator Populator
	content := make([]byte, size)
	populator.Populate(size, time.Hour)
	runtime.KeepAlive(content)
	debug.FreeOSMemory()
	populator.Populate(size, time.Hour)
	requireResident(t, size)
}

func TestPopulateHeapMakesMemoryResidentAndKeepsItsContent(t *testing.T) {
	const size = 256 << 20
	AdviseHeap(2 * size)
	content := bytes.Repeat([]byte{1}, size/8)
	PopulateHeap(size)
	requireResident(t, size)
	if count := bytes.Count(content, []byte{1}); count != len(content) {
		t.Fatalf("%d of %d bytes changed", len(content)-count, len(content))
	}
}

// getMappingFlags returns the VmFlags of the mapping that contains address.
func getMappingFlags(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	isFound := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			isFound = start <= address && address < end
		} else if isFound && strings.HasPrefix(line, "VmFlags:") {
			return strings.Fields(line)
		}
	}
	t.Fatalf("no mapping contains address %#x", address)
	return nil
}

func TestLaterAllocationsAreAdvised(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	AdviseHeap(1 << 30)
	allocation := make([]byte, 128<<20)
	if flags := getMappingFlags(t, uintptr(unsafe.Pointer(&allocation[len(allocation)-1]))); !slices.Contains(flags, "hg") {
		t.Fatalf("the mapping of an allocation has %v, expected the flag hg", flags)
	}
	runtime.KeepAlive(allocation)
}
