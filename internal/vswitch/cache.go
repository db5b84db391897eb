package vswitch

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// Cache is the datapath cache of a real Switch. After every write, the switch revalidates all of it.
type Cache interface {
	// GetRevalidationCost returns, without I/O, the CPU time that one write causes, or 0 while the cache is small.
	GetRevalidationCost() time.Duration
	// CountPackets returns, for each of counters, the packets that it has ever counted.
	CountPackets(counters []Counter) ([]uint64, error)
	// GetCountCost estimates, without I/O, for how long the switch's main thread searches for the flows of counter.
	GetCountCost(counter Counter) time.Duration
	// IsReportingMisses returns, without I/O, whether Misses works.
	IsReportingMisses() bool
	// Misses receives a rate-limited share of the packets that the tables of flow.MissPoints drop.
	Misses() <-chan *Miss
	// ReplayMiss passes a dropped packet through the current table, from the stage that had dropped it.
	ReplayMiss(miss *Miss) error
}

// Miss is a packet for which Table had no flow.
type Miss struct {
	Table flow.Table
	// Fields has the pipeline fields, the conntrack fields, the EtherType and the destination MAC.
	Fields flow.Values
	Frame  []byte
	Time   time.Time
}

// Counter stands for the flows that have the table and at least the match of Rule.
type Counter struct {
	Rule flow.Rule
	// IsExact permits leaving out those with another priority or match, which is faster.
	IsExact bool
}
