// Package fastexit makes the connections of a process close as soon as it dies.
//
// Linux frees a dying process's memory before it closes its sockets, which takes
// 100 ms or more per 500 MB. Peers and agents would notice a crash only then.
// Enable starts a child that shares the address space and does nothing but wait
// for the parent's end, so that it is the child that frees the memory.
// See journal/fast-election.md.
package fastexit
