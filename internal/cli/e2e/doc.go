// Package e2e tests the holdfast binary against clusters of real processes.
// Each file in testdata is a testscript; script_test.go defines the additional
// script commands.
package e2e
