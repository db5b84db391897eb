// Package simulation tests real agents against real session hubs in virtual
// time, over a simulated network and a simulated replicated log.
//
// A failure of the seeded test names its seed. Replay it with
//
//	go test ./internal/testbed/simulation -run 'TestRandomSchedules/seed=123$'
package simulation
