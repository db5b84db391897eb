package ovs

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/gateway"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
)

// The userspace datapath deletes one entry for each command, in about 0.5 ms. Costs are in such commands.
const (
	// maxDeletionCost bounds one call of deleteTranslations. Each zone gets an equal share, and at least minZoneWalkCount walks.
	maxDeletionCost  = 2000
	minZoneWalkCount = 4
	// A walk of the table costs one for each entriesPerWalkCost, and at least minWalkCost.
	entriesPerWalkCost = 10_000
	minWalkCost        = 8
	// maxTupleWalkCount bounds the walks for one source's entries without port numbers. The others expire.
	maxTupleWalkCount = 16
)

var errDeletionTooCostly = errors.New("the entries are too many to delete one by one")

// deleteTranslations returns the zones that may still have entries of changes, and the reason.
func (s *Switch) deleteTranslations(changes gateway.ChangeSet) (unfinished []uint16, err error) {
	if len(changes) == 0 {
		return nil, nil
	}
	target, zones := s.getDatapath(), slices.Collect(maps.Keys(changes))
	if target.kind == kernelDatapath {
		if err = control.RunInNamespace(target.runDirectory, func() error { return conntrack.DeleteBySource(changes.Contains) }); err != nil {
			return zones, err
		}
		return nil, nil
	}
	usage, _ := target.readConntrackUsage() // The listing fails too.
	deletion := userspaceDeletion{datapath: target, isSelected: changes.Contains, walkCost: max(minWalkCost, usage.Count/entriesPerWalkCost)}
	zones = s.removeEmptyZones(target, zones)
	for _, zone := range zones {
		deletion.zoneArgument, deletion.budget = fmt.Sprint("zone=", zone), max(maxDeletionCost/len(zones), minZoneWalkCount*deletion.walkCost)
		if zoneErr := deletion.deleteEntries(); zoneErr != nil {
			unfinished, err = append(unfinished, zone), zoneErr
		}
	}
	return unfinished, err
}

type userspaceDeletion struct {
	datapath
	isSelected       conntrack.SourceFilter
	zoneArgument     string
	walkCost, budget int
	// omitsName is set for Open vSwitch 3.1.0, which takes the datapath's name for a tuple.
	omitsName bool
}

func (d *userspaceDeletion) deleteEntries() error {
	output, err := d.runCommand("dump-conntrack", d.zoneArgument)
	if err != nil {
		return err
	}
	sources, isFlushed := conntrack.ParseSourceTuples(output, d.isSelected), false
	for source, tuples := range sources {
		// Such a flush needs Open vSwitch 3.1. It spares ICMP, and the entries that its deletions move within the table.
		if len(tuples.WithPorts) >= 4*d.walkCost && d.flushTuple(fmt.Sprint("ct_nw_src=", source), d.walkCost) == nil {
			isFlushed = true
		}
	}
	if isFlushed {
		d.budget -= d.walkCost + strings.Count(output, "\n")/100 // The listing prints each entry of the zone.
		return d.deleteEntries()
	}
	for _, tuples := range sources {
		for index, tuple := range append(tuples.WithPorts, tuples.WithoutPorts[:min(len(tuples.WithoutPorts), maxTupleWalkCount)]...) {
			cost := 1
			if index >= len(tuples.WithPorts) {
				cost = d.walkCost
			}
			if err := d.flushTuple(tuple, cost); err != nil {
				return err
			}
		}
	}
	return nil
}

// flushTuple succeeds for an entry that has expired.
func (d *userspaceDeletion) flushTuple(tuple string, cost int) (err error) {
	if d.budget -= cost; d.budget < 0 {
		return errDeletionTooCostly
	}
	if !d.omitsName {
		_, err = d.runCommand("flush-conntrack", d.zoneArgument, tuple)
		d.omitsName = err != nil && strings.Contains(err.Error(), "field "+d.getName())
	}
	if d.omitsName {
		_, err = control.RunCommand(d.runDirectory, "dpctl/flush-conntrack", d.zoneArgument, tuple)
	}
	if err != nil && !errors.Is(err, control.ErrNoAnswer) && strings.Contains(err.Error(), "No such file") {
		return nil
	}
	return err
}
