package pagetree

import "unsafe"

// prefetchMemory starts to load size bytes at start into the CPU cache, and does not wait for them.
//
//go:noescape
func prefetchMemory(start unsafe.Pointer, size uintptr)
