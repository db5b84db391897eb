package slicing

import (
	"iter"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

const activeGroup, pendingGroup, otherGroup = 1, 2, 3

// countedInput is a view whose port in slot 2 waits for the members of pendingGroup, beside an active port in slot 1.
type countedInput struct {
	scheduler Scheduler
	records   []entry.Record
	readCount int
}

func newRecord(kind entry.PartitionKind, number uint32, value entry.Entry) entry.Record {
	return entry.Record{Partition: entry.NewPartitionID(kind, number), Entry: value}
}

func newRule(group, remoteGroup uint32) entry.Record {
	return newRecord(entry.PartitionRules, group, entry.Rule{RemoteGroup: remoteGroup, RemoteGroupIndex: uint16(remoteGroup)}.Encode())
}

func newConjunction(group uint32, index uint16) entry.Record {
	return newRecord(entry.PartitionSources, group, entry.Conjunction{Tenant: 1, GroupIndex: index}.Encode())
}

func newPort(slot uint16, group uint32) []entry.Record {
	return []entry.Record{
		newRecord(entry.PartitionLocalPorts, 1, entry.PortNetwork{Slot: slot, Network: group, Tenant: 1}.Encode()),
		newRecord(entry.PartitionLocalPorts, 1, entry.PortGroup{Slot: slot, Group: group}.Encode()),
	}
}

func newCountedInput(t *testing.T) *countedInput {
	input := &countedInput{scheduler: Scheduler{SliceSize: 4}}
	input.addRecords(append(newPort(1, activeGroup), newRecord(entry.PartitionLocalPorts, 1, entry.PipelineOptions(0).Encode()))...)
	view := append(newPort(2, pendingGroup), newRule(pendingGroup, pendingGroup), newConjunction(pendingGroup, pendingGroup))
	for ip := range entry.IP(20) {
		view = append(view, newRecord(entry.PartitionSources, pendingGroup, entry.Member{IP: ip + 1, Tenant: 1, GroupIndex: pendingGroup}.Encode()))
	}
	input.addRecords(view...)
	require.Equal(t, []uint16{2}, input.scheduler.ListInactiveSlots())
	input.readCount = 0
	return input
}

func (c *countedInput) addRecords(records ...entry.Record) *Write {
	c.records = append(c.records, records...)
	next := &Write{Added: slices.Clone(records)}
	c.scheduler.Defer(next, func(isSelected func(entry.PartitionID) bool) iter.Seq[entry.Record] {
		c.readCount++
		return slices.Values(slices.DeleteFunc(slices.Clone(c.records), func(record entry.Record) bool { return !isSelected(record.Partition) }))
	})
	return next
}

func TestUnrelatedChangeBesideAPendingViewDoesNotReadTheInput(t *testing.T) {
	for name, records := range map[string][]entry.Record{
		"route":                  {newRecord(entry.PartitionRouter, 1, entry.Route{Network: activeGroup, NextHop: 1}.Encode())},
		"rule without a remote":  {newRule(activeGroup, 0)},
		"rule with a new remote": {newRule(activeGroup, otherGroup), newConjunction(otherGroup, otherGroup)},
	} {
		input := newCountedInput(t)
		require.Equal(t, records, input.addRecords(records...).Added, name)
		require.Zero(t, input.readCount, name)
		require.True(t, input.scheduler.IsPending(), name)
	}
}

func TestChangeThatDependsOnAPendingViewClosesIt(t *testing.T) {
	for name, record := range map[string]entry.Record{
		"rule of an active port":        newRule(activeGroup, pendingGroup),
		"conjunction at the same index": newConjunction(otherGroup, pendingGroup),
	} {
		input := newCountedInput(t)
		require.Len(t, input.addRecords(record).Closed, 1, name)
		require.Empty(t, input.scheduler.ListInactiveSlots(), name)
	}
}

func TestPlanIsLinearInTheNewPortsAndTheirPartitions(t *testing.T) {
	const portCount, firstNumber = 1000, 10
	for name, newRecords := range map[string]func(slot uint16, number uint32) []entry.Record{
		"a common group, and one for each port": func(slot uint16, number uint32) []entry.Record {
			return append(newPort(slot, number), newRecord(entry.PartitionLocalPorts, 1, entry.PortGroup{Slot: slot, Group: otherGroup}.Encode()),
				newRule(otherGroup, number), newConjunction(number, slot))
		},
		"a router with one network for each port": func(slot uint16, number uint32) []entry.Record {
			return append(newPort(slot, number), newRecord(entry.PartitionNetwork, number, entry.MACLocation{MAC: 1, TunnelIP: 1}.Encode()),
				newRecord(entry.PartitionRouter, 1, entry.RouterInterface{Network: number}.Encode()))
		},
	} {
		input := &countedInput{scheduler: Scheduler{SliceSize: 64}}
		input.addRecords(append(newPort(1, activeGroup), newRecord(entry.PartitionLocalPorts, 1, entry.PipelineOptions(0).Encode()))...)
		var records []entry.Record
		for number := uint32(firstNumber); number < firstNumber+portCount; number++ {
			records = append(records, newRecords(uint16(number), number)...)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		written := input.addRecords(records...).Added
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2048*len(records)), "allocated bytes with %s", name)

		for input.scheduler.IsPending() {
			require.Len(t, input.scheduler.ListInactiveSlots(), portCount, name)
			var slice Write
			input.scheduler.TakeSlice(&slice)
			written = append(written, slice.Added...)
		}
		require.Greater(t, input.scheduler.lastID, uint32(0), "views with %s", name)
		require.Empty(t, input.scheduler.ListInactiveSlots(), name)
		require.Equal(t, len(records), len(written), name)
	}
}
