package vswitch

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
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
	// ReplayMisses passes each packet of Misses through the current table, from the stage that had dropped it.
	ReplayMisses(misses []*Miss) error
	// RefreshConnections makes the selected connections follow the last write before its revalidation
	// reaches them. It works in the background and within a budget, so it may omit any of them.
	RefreshConnections(selectors []ConnectionSelector)
	// IsProviderNetwork returns, without I/O, whether the packets of network can reach a port through a physical network.
	IsProviderNetwork(network uint32) bool
}

// ConnectionSelector stands for the connections of Zone that satisfy all Matches, which are on the original tuple.
type ConnectionSelector struct {
	Zone    uint16
	Matches []flow.Match
}

// IsSelected reports whether c satisfies the Matches of any of selectors.
func (c Connection) IsSelected(selectors []ConnectionSelector) bool {
	var values flow.Values
	if source, destination := c.Source.Addr(), c.Destination.Addr(); source.Is6() {
		values[flow.FieldConntrackSourceIPv6], values[flow.FieldConntrackDestinationIPv6] = flow.Bits(entry.NewIPv6(source)), flow.Bits(entry.NewIPv6(destination))
	} else {
		values[flow.FieldConntrackSourceIP].Low, values[flow.FieldConntrackDestinationIP].Low = uint64(entry.NewIP(source)), uint64(entry.NewIP(destination))
	}
	values[flow.FieldConntrackProtocol].Low = uint64(c.Protocol)
	values[flow.FieldConntrackSourcePort].Low, values[flow.FieldConntrackDestinationPort].Low = uint64(c.Source.Port()), uint64(c.Destination.Port())
	return slices.ContainsFunc(selectors, func(selector ConnectionSelector) bool { return values.Satisfies(selector.Matches) })
}

// Miss is a packet for which Table had no flow.
type Miss struct {
	Table flow.Table
	// Fields has the pipeline fields, the conntrack fields, the EtherType and the destination MAC.
	Fields flow.Values
	Frame  []byte
	Time   time.Time
	// Owner, unless nil, makes the replay store an owner that the switch lacked when it committed the packet's connection.
	Owner *flow.OwnerUpdate
}

// Counter stands for the flows that have the table and at least the match of Rule.
type Counter struct {
	Rule flow.Rule
	// IsExact permits leaving out those with another priority or match, which is faster.
	IsExact bool
}
