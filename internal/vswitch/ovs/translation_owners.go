package ovs

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/gateway"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file deletes a gateway's translations before the write that gives their source address another owner.

const (
	// maxCheapListingCount bounds the entries that a write may list for a deletion that it could omit or defer.
	maxCheapListingCount = 10_000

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
	// current has the changes of the write that is under way.
	current []gateway.OwnerChange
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
	// A listing must omit these connections until they are deleted or pending.
	owners.current = changes
	pending := gateway.NewChangeSet(owners.pending)
	owners.mutex.Unlock()
	if len(changes) == 0 {
		return nil
	}
	usage, err := s.getDatapath().readConntrackUsage()
	isCheap := err != nil || usage.Count <= maxCheapListingCount
	var due, deferred []gateway.OwnerChange
	for _, current := range changes {
		// A former owner's hypervisor may have got the change later than this one, so in a small table every new owner repeats the deletion.
		if current.HasOwner && (current.HadOwner || isCheap || pending.MayOverlap(current)) {
			due = append(due, current)
		} else if current.HadOwner {
			deferred = append(deferred, current)
		}
	}
	if len(due) > 0 || isCheap {
		owners.walkMutex.Lock()
		defer owners.walkMutex.Unlock()
	}
	if unfinished, err := s.deleteTranslations(gateway.NewChangeSet(due)); len(unfinished) > 0 {
		s.logger.Warn("cannot delete only the translations of a former owner; flushing the zones of their gateways", "zones", unfinished, "error", err)
		if err := s.link.FlushZones(unfinished); err != nil {
			return err
		}
	}
	if isCheap {
		unfinished, _ := s.deleteTranslations(gateway.NewChangeSet(deferred)) // endTranslationsContinuously reports a failure.
		deferred = slices.DeleteFunc(deferred, func(current gateway.OwnerChange) bool { return !slices.Contains(unfinished, current.Zone) })
	}
	owners.mutex.Lock()
	defer owners.mutex.Unlock()
	owners.pending, owners.current = append(gateway.SubtractChanges(owners.pending, due), deferred...), nil
	s.reportAuxiliaryTask(taskTranslationFile, owners.savePending())
	return nil
}

// deletePendingTranslations leaves what exceeds its budget to the next call.
func (s *Switch) deletePendingTranslations() error {
	owners := &s.gateways.owners
	owners.walkMutex.Lock()
	defer owners.walkMutex.Unlock()
	owners.mutex.Lock()
	changes, pendingCount := gateway.NewChangeSet(owners.pending), len(owners.pending)
	// Another gateway or a port may have the zone of a departed gateway by now.
	maps.DeleteFunc(changes, func(zone uint16, _ *gateway.ZoneChanges) bool {
		return owners.ledger == nil || !owners.ledger.KnowsZone(zone)
	})
	owners.mutex.Unlock()
	unfinished, err := s.deleteTranslations(changes)
	owners.mutex.Lock()
	defer owners.mutex.Unlock()
	remaining := slices.DeleteFunc(owners.pending[:pendingCount], func(current gateway.OwnerChange) bool { return !slices.Contains(unfinished, current.Zone) })
	owners.pending = append(remaining, owners.pending[pendingCount:]...)
	s.reportAuxiliaryTask(taskTranslationFile, owners.savePending())
	if errors.Is(err, errDeletionTooCostly) {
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
			if err := s.deletePendingTranslations(); err != nil && ctx.Err() == nil {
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
	pending := gateway.NewChangeSet(slices.Concat(owners.pending, owners.current))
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
