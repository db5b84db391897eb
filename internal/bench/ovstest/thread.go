package ovstest

import (
	"runtime"
	"sync"
)

var getParentThread = sync.OnceValue(func() chan<- func() {
	functions := make(chan func())
	go func() {
		runtime.LockOSThread()
		for function := range functions {
			function()
		}
	}()
	return functions
})

// runOnParentThread calls start on a thread that never exits. Pdeathsig fires
// when the forking thread exits, as any other does if a goroutine locks it and ends.
func runOnParentThread(start func() error) error {
	result := make(chan error)
	getParentThread() <- func() { result <- start() }
	return <-result
}
