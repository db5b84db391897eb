package hugepage

import (
	"bytes"
	"runtime"
	"syscall"
	"testing"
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

func TestPopulateHeapMakesMemoryResidentAndKeepsItsContent(t *testing.T) {
	const size = 256 << 20
	AdviseHeap(2 * size)
	content := bytes.Repeat([]byte{1}, size/8)
	PopulateHeap(size)
	if peak := getPeakResidentSize(t); peak < size {
		t.Fatalf("the peak resident size is %d bytes after populating %d", peak, size)
	}
	if count := bytes.Count(content, []byte{1}); count != len(content) {
		t.Fatalf("%d of %d bytes changed", len(content)-count, len(content))
	}
}
