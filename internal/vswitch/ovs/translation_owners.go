package ovs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/gateway"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file deletes a gateway's translations before the write that gives their source address another owner.

const (
	// maxCheapListingCount bounds the entries that a write may list for a deletion that it could omit or defer.
	maxCheapListingCount = 10_000
	// minSourceFlushCount is the number of a source's entries from which one walk of the userspace table costs less than their lookups.
	minSourceFlushCount = 32
	// maxSourceFlushCount bounds the repetitions of that walk.
	maxSourceFlushCount = 8
	// maxTupleWalkCount bounds the walks for one source's entries without port numbers. The others expire.
	maxTupleWalkCount = 16

	taskTranslationFile auxiliaryTask = "save the addresses whose translations have ended"
)

// translationOwners has the locks in the order of their acquisition, which follows that of Switch.mutex.
type translationOwners struct {
	path string
	// walkMutex is held for a walk of the table, and for each removal from pending.
	walkMutex sync.Mutex
	// mutex guards the remaining fields. A change of ledger or isLoaded also needs Switch.mutex.
	mutex sync.Mutex
	// ledger is nil unless the switch has a gateway, or has recently had one. isLoaded says that its flows have been checked for that.
	ledger   *gateway.Ledger
	isLoaded bool
	// pending has the changes whose entries may still exist. isSaved says that the file at path has some.
	pending []gateway.OwnerChange
	isSaved bool
}

func (o *translationOwners) loadPending(config Config) error {
	o.path = filepath.Join(config.RuntimeDirectory, "translations-"+config.Bridge+".json")
	content, err := os.ReadFile(o.path)
	if o.isSaved = err == nil; o.isSaved {
		return json.Unmarshal(content, &o.pending)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// savePending needs mutex.
func (o *translationOwners) savePending() error {
	if len(o.pending) == 0 && !o.isSaved {
		return nil
	}
	if o.isSaved = len(o.pending) > 0; o.isSaved {
		return writeRuntimeFile(o.path, o.pending)
	}
	return os.RemoveAll(o.path)
}

func (o *translationOwners) getOwner(zone uint16, source entry.IP) uint32 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.ledger == nil {
		return 0
	}
	return o.ledger.GetOwner(zone, source)
}

// loadLedger reads the switch's flows, if it has a gateway or with isNeeded. The caller holds mutex.
func (s *Switch) loadLedger(isNeeded bool) error {
	owners := &s.gateways.owners
	if owners.ledger != nil || owners.isLoaded && !isNeeded {
		return nil
	}
	var rules []flow.InsideRule
	for _, table := range flow.InsideTables {
		for shard := range uint64(shardCount) {
			flows, err := s.link.DumpTableShard(table, shard, shardCount-1)
			if err != nil {
				return err
			}
			rules = openflow.AppendInsideRules(rules, flows)
		}
		if len(rules) == 0 && !isNeeded { // The first table has the zones.
			owners.isLoaded = true
			return nil
		}
	}
	owners.mutex.Lock()
	defer owners.mutex.Unlock()
	owners.ledger, owners.isLoaded = gateway.NewLedger(rules), true
	return nil
}

// listOwnerChanges applies change to the ledger. The caller holds both mutexes.
func (s *Switch) listOwnerChanges(change *tableChange) (changes []gateway.OwnerChange) {
	ledger := s.gateways.owners.ledger
	if !change.isWholeTable {
		return ledger.Update(openflow.AppendInsideRules(nil, change.deletes), openflow.AppendInsideRules(nil, change.puts))
	}
	var rules []flow.InsideRule
	for _, desired := range change.desired {
		rule, isValid := flow.ParseInsideRule(desired.Expand())
		if isValid {
			rules = append(rules, rule)
		}
		// The kernel has kept the zone, but the flows that named its owners are lost.
		if rule.Kind == flow.InsideZone && !ledger.HasZone(rule.Zone) && s.zones.owners[rule.Zone] != foreignOwner {
			changes = append(changes, gateway.OwnerChange{Zone: rule.Zone, HadOwner: true, HasOwner: true})
		}
	}
	return append(changes, ledger.Replace(rules)...)
}

// endTranslations precedes the write of change. In a large table it defers the deletion for an address that no port has until one gets it.
func (s *Switch) endTranslations(change *tableChange) error {
	owners := &s.gateways.owners
	zonePuts := slices.DeleteFunc(slices.Clone(change.puts), func(put openflow.Flow) bool { return flow.Table(put.Table) != flow.TableGatewayZone })
	if err := s.loadLedger(len(openflow.AppendInsideRules(nil, zonePuts)) > 0); err != nil || owners.ledger == nil {
		return err
	}
	owners.mutex.Lock()
	changes := s.listOwnerChanges(change)
	pending, isDue := gateway.NewChangeSet(owners.pending), false
	for _, current := range changes {
		isDue = isDue || current.HasOwner && (current.HadOwner || pending.MayOverlap(current))
	}
	// A former owner's hypervisor may have got the change later than this one, so a new owner repeats the deletion.
	arrivals := slices.DeleteFunc(slices.Clone(changes), func(current gateway.OwnerChange) bool { return current.HadOwner })
	owners.pending = append(owners.pending, slices.DeleteFunc(changes, func(current gateway.OwnerChange) bool { return !current.HadOwner })...)
	owners.mutex.Unlock()
	if len(changes) == 0 {
		return nil
	}
	if !isDue {
		usage, err := s.getDatapath().readConntrackUsage()
		isDue = err != nil || usage.Count <= maxCheapListingCount
	}
	if isDue {
		return s.deletePendingTranslations(s.link, arrivals)
	}
	owners.mutex.Lock()
	defer owners.mutex.Unlock()
	s.reportAuxiliaryTask(taskTranslationFile, owners.savePending())
	return nil
}

// deletePendingTranslations also deletes those of others.
func (s *Switch) deletePendingTranslations(current *link, others []gateway.OwnerChange) error {
	owners := &s.gateways.owners
	owners.walkMutex.Lock()
	defer owners.walkMutex.Unlock()
	owners.mutex.Lock()
	changes, pendingCount := gateway.NewChangeSet(slices.Concat(owners.pending, others)), len(owners.pending)
	// Another gateway or a port may have the zone of a departed gateway by now.
	maps.DeleteFunc(changes, func(zone uint16, _ *gateway.ZoneChanges) bool {
		return owners.ledger == nil || !owners.ledger.KnowsZone(zone)
	})
	owners.mutex.Unlock()
	if zones := s.removeEmptyZones(s.getDatapath(), slices.Collect(maps.Keys(changes))); len(zones) > 0 {
		if err := s.getDatapath().deleteBySource(zones, changes.Contains); err != nil {
			s.logger.Warn("cannot delete the translations of a former owner; flushing the zones of their gateways", "error", err)
			if err := current.FlushZones(zones); err != nil {
				return err
			}
		}
	}
	owners.mutex.Lock()
	defer owners.mutex.Unlock()
	owners.pending = owners.pending[pendingCount:]
	s.reportAuxiliaryTask(taskTranslationFile, owners.savePending())
	return nil
}

func (d datapath) deleteBySource(zones []uint16, isSelected conntrack.SourceFilter) error {
	if d.kind == kernelDatapath {
		return control.RunInNamespace(d.runDirectory, func() error { return conntrack.DeleteBySource(isSelected) })
	}
	for _, zone := range zones {
		if err := d.deleteUserspaceEntries(fmt.Sprint("zone=", zone), isSelected, maxSourceFlushCount); err != nil {
			return err
		}
	}
	return nil
}

// deleteUserspaceEntries flushes a source with many entries at most roundCount times.
func (d datapath) deleteUserspaceEntries(zoneArgument string, isSelected conntrack.SourceFilter, roundCount int) error {
	output, err := d.runCommand("dump-conntrack", zoneArgument)
	if err != nil {
		return err
	}
	sources, isFlushed := conntrack.ParseSourceTuples(output, isSelected), false
	for source, tuples := range sources {
		// Such a flush needs Open vSwitch 3.1. It spares ICMP, and the entries that its deletions move within the table.
		if roundCount > 0 && len(tuples.WithPorts) >= minSourceFlushCount && d.flushTuple(zoneArgument, fmt.Sprint("ct_nw_src=", source)) == nil {
			isFlushed = true
		}
	}
	if isFlushed {
		return d.deleteUserspaceEntries(zoneArgument, isSelected, roundCount-1)
	}
	for _, tuples := range sources {
		for _, tuple := range append(tuples.WithPorts, tuples.WithoutPorts[:min(len(tuples.WithoutPorts), maxTupleWalkCount)]...) {
			if err := d.flushTuple(zoneArgument, tuple); err != nil {
				return err
			}
		}
	}
	return nil
}

// flushTuple succeeds for an entry that has expired.
func (d datapath) flushTuple(zoneArgument, tuple string) error {
	_, err := d.runCommand("flush-conntrack", zoneArgument, tuple)
	// Open vSwitch 3.1.0 takes the datapath's name for a tuple.
	if err != nil && strings.Contains(err.Error(), "field "+d.getName()) {
		_, err = control.RunCommand(d.runDirectory, "dpctl/flush-conntrack", zoneArgument, tuple)
	}
	if err != nil && !errors.Is(err, control.ErrNoAnswer) && strings.Contains(err.Error(), "No such file") {
		return nil
	}
	return err
}

// endTranslationsContinuously performs what endTranslations has deferred, in at most a tenth of the time.
func (s *Switch) endTranslationsContinuously(ctx context.Context) {
	owners := &s.gateways.owners
	for duration := time.Duration(0); wait.Sleep(ctx, deferredFlushInterval+10*duration) == nil; {
		s.mutex.Lock()
		owners.mutex.Lock()
		if owners.ledger != nil {
			if owners.ledger.PruneDeparted(s.gateways.isRetained); owners.ledger.IsEmpty() {
				owners.ledger = nil
			}
		}
		current, isDue := s.liveLink.Load(), owners.isLoaded && len(owners.pending) > 0
		owners.mutex.Unlock()
		s.mutex.Unlock()
		start := time.Now()
		if isDue && current != nil && s.isOwned.Load() {
			if err := s.deletePendingTranslations(current, nil); err != nil && ctx.Err() == nil {
				s.logger.Warn("cannot delete the translations of a deleted port", "error", err)
			}
		}
		duration = time.Since(start)
	}
}

// listOwnedTranslations omits the connections of former owners, and names the owner of the others.
func (s *Switch) listOwnedTranslations(zones []uint16) (conntrack.Translations, error) {
	owners := &s.gateways.owners
	owners.walkMutex.Lock()
	defer owners.walkMutex.Unlock()
	translations, err := s.getDatapath().listTranslations(zones)
	owners.mutex.Lock()
	defer owners.mutex.Unlock()
	if owners.ledger == nil {
		return nil, err
	}
	pending := gateway.NewChangeSet(owners.pending)
	for zone, connections := range translations {
		translations[zone] = connections[:0]
		sourceOwners := map[entry.IP]uint32{}
		for _, connection := range connections {
			source := entry.NewIP(connection.Source.Addr())
			if _, found := sourceOwners[source]; !found {
				sourceOwners[source] = owners.ledger.GetOwner(zone, source)
			}
			if connection.Owner = sourceOwners[source]; !pending.Contains(zone, source) {
				translations[zone] = append(translations[zone], connection)
			}
		}
	}
	return translations, err
}
