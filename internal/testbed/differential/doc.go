// Package differential compares the frames that real switches deliver with
// reachability computed from the intent alone, while the intent changes at
// random. It has only tests. docs/guarantees.md describes them.
package differential
