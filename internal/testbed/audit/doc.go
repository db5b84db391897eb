// Package audit checks the promises of docs/guarantees.md from outside. It runs
// real processes under load and faults, records what the API, the CLI and the
// switch inspection endpoint return, and checks that record. It imports no part
// of the controller or the agent, and shares no logic with the benchmark's checker.
//
//	go test ./internal/testbed/audit                                # a short schedule
//	go test ./internal/testbed/audit -v -all -seeds 3 -timeout 1h   # every schedule
//	go test ./internal/testbed/audit -v -all -run Promises/disks -seed 7 -duration 2m
//
// HOLDFAST_TEST_BINARY selects another build of holdfast.
package audit
