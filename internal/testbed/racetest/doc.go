// Package racetest runs whole clusters whose processes have the race detector:
//
//	go test -race ./internal/testbed/racetest
package racetest
