// Package simulation tests real agents against real session hubs in virtual
// time, over a simulated network and a simulated replicated log.
//
// A seed fixes the transactions, the faults and every delay. Only the order of
// goroutines within one virtual instant is left to the Go scheduler, so replay
// a failing seed a few times:
//
//	go test ./internal/testbed/simulation -run 'TestRandomSchedules/seed=123$' -count 20
package simulation
