// Package convergence tests that, after any mix of faults ends, a cluster whose
// steady load uses up to 80% of its links converges with no operator.
//
// Whole controllers, agents and a client run in virtual time on package simnet, so
// Raft, the failure detector, snapshots and deltas compete for the same queues. Computation
// takes no time. A seed fixes the cluster, the load and the faults, but not the order of
// goroutines or the product's own random numbers, so repeat a failing case a few times:
//
//	go test ./internal/testbed/convergence -run 'TestEachFault/agent_partition' -all -count 3 -v -logs /tmp/logs
//	go test ./internal/testbed/convergence -run TestRandomFaults -seed 100 -seeds 50
//
// With costs for computation, it also tests that the promises hold while faults last:
//
//	go test ./internal/testbed/convergence -run TestLastingFaults -seed 100 -schedules 50
package convergence
