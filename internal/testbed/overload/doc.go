// Package overload measures what floods of API calls cost a cluster under load:
//
//	go test ./internal/testbed/overload -run '^$' -bench . -benchtime 1x -timeout 30m
//
// It starts `holdfast bench`, sends one kind of flood after another to the
// leader, and reports the controllers' peak memory, the leader changes, and the
// slowest change of another tenant from its submission to its switch.
package overload
