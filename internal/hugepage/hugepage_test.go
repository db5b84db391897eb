package hugepage

import (
	"bytes"
	"runtime"
	"syscall"
	"testing"
)

func TestAdviseHeapTouchesNoMemoryAfterCollection(t *testing.T) {
	// The advised range then begins with used pages, for which make would clear all of it.
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 16<<20))
	runtime.GC()
	const size = 1 << 30
	AdviseHeap(size)
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	if peak := usage.Maxrss << 10; peak > size/2 {
		t.Fatalf("the peak resident size is %d bytes after advising %d", peak, size)
	}
}
