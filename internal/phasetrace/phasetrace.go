// Package phasetrace records when a change passes each stage between the API and a switch, for the
// benchmark's phases_ms. Until Start is called, each Record function costs one atomic load.
package phasetrace

import (
	"sync/atomic"
	"time"
)

// Kind identifies a stage. The values are stored, and are read by other builds: append new ones.
type Kind uint8

// The stages of a request, for RecordRequest.
const (
	// RequestReceived means that the API has decoded the request.
	RequestReceived Kind = iota + 1
	// RequestAdmitted means that the request is passed to the replicated log.
	RequestAdmitted
)

// The stages of the log, for RecordLog. Each covers all entries up to the given index.
const (
	// Proposed means that the leader has appended the entries, before it sends or writes them.
	Proposed Kind = iota + 16
	// WriteIssued means that a replica has the entries in memory and has queued their write.
	WriteIssued
	// WriteStarted means that the write of the entries has left the queue.
	WriteStarted
	// WriteSynced means that the entries are durable and may be acknowledged.
	WriteSynced
	// Committed means that a replica knows that the entries are committed.
	Committed
	// ApplyStarted means that the state machine begins to execute the entries.
	ApplyStarted
	// Executed means that the state machine has executed the entries.
	Executed
	// Published means that the sessions can send the entries' changes.
	Published
	// LeaderLost means that a replica has given up its leader.
	LeaderLost
	// LeaderElected means that a replica knows the leader of a new term.
	LeaderElected
)

// The stages of one switch, for RecordSwitch.
const (
	// Encoded means that a controller has taken the changes up to the given version, for a delta or a snapshot.
	Encoded Kind = iota + 32
	// Sent means that the kernel has accepted all that was Encoded for the switch. It has no version.
	Sent
	// Received means that the agent has verified a delta or a snapshot up to the given version.
	Received
	// SessionEnded means that the agent has lost or left its master. It has no version, like the following kinds.
	SessionEnded
	// HelloSent means that the agent asks a controller for a session.
	HelloSent
	// HelloReceived means that the controller has queued the agent's Acquire.
	HelloReceived
	// Granted means that the controller has applied the agent's Acquire.
	Granted
)

// Event is one record. Its size is 16 bytes, and its zero value is an unused slot.
type Event struct {
	// Stamp holds the Kind in its low byte, and above that the time in microseconds since the Unix epoch.
	Stamp uint64
	// Version is a log index, modulo 2^32.
	Version uint32
	// Key is HashName of a request ID or of a hypervisor.
	Key uint32
}

// NewEvent returns the Event with these values.
func NewEvent(kind Kind, unixMicroseconds int64, key uint32, version uint64) Event {
	return Event{Stamp: uint64(unixMicroseconds)<<8 | uint64(kind), Version: uint32(version), Key: key}
}

// GetKind returns the event's stage.
func (e Event) GetKind() Kind { return Kind(e.Stamp) }

// GetUnixMicroseconds returns the event's time.
func (e Event) GetUnixMicroseconds() int64 { return int64(e.Stamp >> 8) }

var active atomic.Pointer[buffer]

// RecordRequest records that the request with requestID has reached the stage kind.
func RecordRequest(kind Kind, requestID string) {
	if target := active.Load(); target != nil {
		target.append(kind, requestID, 0)
	}
}

// RecordLog records that the entries up to lastIndex have reached the stage kind.
func RecordLog(kind Kind, lastIndex uint64) {
	if target := active.Load(); target != nil {
		target.append(kind, "", lastIndex)
	}
}

// RecordSwitch records that hypervisor's changes up to version, or its session, have reached the stage kind.
func RecordSwitch(kind Kind, hypervisor string, version uint64) {
	if target := active.Load(); target != nil {
		target.append(kind, hypervisor, version)
	}
}

// RecordSwitches is RecordSwitch for count hypervisors, without a version. It takes one atomic operation and reads the clock once.
func RecordSwitches(kind Kind, count int, getHypervisor func(index int) string) {
	if target := active.Load(); target != nil {
		events, now := target.reserveEvents(count), readClock()
		for index := range events {
			events[index] = NewEvent(kind, now, HashName(getHypervisor(index)), 0)
		}
	}
}

// HashName returns the 32-bit FNV-1a hash of name. Unlike hash/fnv, it does not allocate.
func HashName(name string) uint32 {
	hash := uint32(2166136261)
	for index := range len(name) {
		hash = (hash ^ uint32(name[index])) * 16777619
	}
	return hash
}

var processStart = time.Now()

// readClock follows the monotonic clock, which takes half the time of time.Now.
func readClock() (unixMicroseconds int64) {
	return (processStart.UnixNano() + int64(time.Since(processStart))) / 1000
}
