// Package sustained runs the benchmark's change mix for longer, and on a larger intent, than `holdfast bench` can record and check:
//
//	go test ./internal/testbed/sustained -v -timeout 30m -run TestRateIsSustained -profile nalora -rate 50000 -duration 10m
//	go test ./internal/testbed/sustained -v -timeout 30m -run TestListings -profile nalora-10x -rate 20000 -duration 30s
//
// Without flags, the tests are short, and make no demand on speed.
package sustained
