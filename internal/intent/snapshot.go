package intent

import (
	"iter"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
)

// Snapshot is the state at one version. It is immutable and safe for concurrent use.
type Snapshot struct {
	version uint64
	tables  [tableLimit]pagetree.Tree
	// settings is replaced by a change, never modified.
	settings  *Settings
	retention retentionState
	history   *loghistory.Table
}

// GetVersion returns the index of the last applied log entry.
func (s *Snapshot) GetVersion() uint64 { return s.version }

// HasSameHypervisors reports whether no hypervisor was written between two results of State.SnapshotHypervisors.
func (s *Snapshot) HasSameHypervisors(other *Snapshot) bool {
	return s.tables[tableHypervisors].IsUnchangedSince(&other.tables[tableHypervisors])
}

// CountResources returns the number of resources of kind.
func (s *Snapshot) CountResources(kind Kind) int { return s.tables[kind.getTable()].Len() }

// Get returns the API form of a resource.
func (s *Snapshot) Get(kind Kind, id string) (resource *holdfastv1.Resource, found bool) {
	resolved := s.FindResource(kind, id)
	if resolved == nil {
		return nil, false
	}
	return s.Export(resolved), true
}

// FindResource returns the resolved form of a resource, or nil.
func (s *Snapshot) FindResource(kind Kind, id string) Resource {
	stored, found := s.tables[kind.getTable()].Get([]byte(id))
	if !found {
		return nil
	}
	return decodeResource(kind, id, stored)
}

// ScanResources iterates over the resources of kind in ID order.
func (s *Snapshot) ScanResources(kind Kind) iter.Seq[Resource] { return s.scanResourcesFrom(kind, "") }

// ScanResourceParts divides ScanResources into at most maxPartCount consecutive parts, for different goroutines.
// A part decodes each resource into the memory of the one before, so the caller may keep only its strings.
func (s *Snapshot) ScanResourceParts(kind Kind, maxPartCount int) (parts []iter.Seq[Resource]) {
	for _, items := range s.tables[kind.getTable()].AscendParts(maxPartCount) {
		parts = append(parts, func(yield func(Resource) bool) {
			resource, d := newResource(kind), new(decoder)
			for id, stored := range items {
				if d.readResource(resource, string(id), stored); !yield(resource) {
					return
				}
			}
		})
	}
	return parts
}

func (s *Snapshot) scanResourcesFrom(kind Kind, firstID string) iter.Seq[Resource] {
	return decodeResources(kind, s.tables[kind.getTable()].Ascend([]byte(firstID)))
}

func decodeResources(kind Kind, items iter.Seq2[[]byte, []byte]) iter.Seq[Resource] {
	return func(yield func(Resource) bool) {
		for id, stored := range items {
			if !yield(decodeResource(kind, string(id), stored)) {
				return
			}
		}
	}
}

func (s *Snapshot) getName(table tableID, scope, number uint32) string {
	if number == 0 {
		return ""
	}
	name, _ := s.tables[table].Get(newPairKey(scope, number))
	return string(name)
}

// GetID returns the ID of the resource with number. It returns "" if there is none, or kind has no number table.
func (s *Snapshot) GetID(kind Kind, number uint32) string {
	return s.getName(getNumberTable(kind), 0, number)
}

// FindNetwork returns the network with number, or nil.
func (s *Snapshot) FindNetwork(number uint32) *Network {
	network, _ := s.FindResource(KindNetwork, s.GetID(KindNetwork, number)).(*Network)
	return network
}

// GetTenantName returns the name of the tenant with number, or "".
func (s *Snapshot) GetTenantName(number uint32) string {
	return s.getName(tableTenantNumbers, 0, number)
}

// GetPortIDBySlot returns the ID of the port in slot of the hypervisor with that number, or "".
func (s *Snapshot) GetPortIDBySlot(hypervisor uint32, slot uint16) string {
	return s.getName(tableSlots, hypervisor, uint32(slot))
}

// GetHypervisorIDByTunnelIP returns the ID of the hypervisor with tunnelIP, or "".
func (s *Snapshot) GetHypervisorIDByTunnelIP(tunnelIP entry.IP) string {
	id, _ := s.tables[tableTunnels].Get(newScopeKey(uint32(tunnelIP)))
	return string(id)
}

// ScanTunnelIPs iterates over the tunnel IPs of all hypervisors.
func (s *Snapshot) ScanTunnelIPs() iter.Seq[entry.IP] {
	return func(yield func(entry.IP) bool) {
		for key := range s.tables[tableTunnels].Ascend(nil) {
			d := decoder{remaining: key}
			if !yield(entry.IP(d.readFixed())) {
				return
			}
		}
	}
}

// GetRouterIDByNetwork returns the ID of the router to which network is attached, or "".
func (s *Snapshot) GetRouterIDByNetwork(network uint32) string {
	id, _ := s.tables[tableAttachments].Get(newScopeKey(network))
	return string(id)
}

// GetMACOwner returns the port or router that has mac in network. id is "" if there is none.
func (s *Snapshot) GetMACOwner(network uint32, mac entry.MAC) (kind Kind, id string) {
	value, _ := s.tables[tableMACs].Get(newMACKey(network, mac))
	owner := decodeMACOwner(value)
	return owner.kind, owner.id
}

// GetIPOwner returns the port or router that has ip in network. id is "" if there is none.
func (s *Snapshot) GetIPOwner(network uint32, ip entry.IP) (kind Kind, id string) {
	value, _ := s.tables[tableIPs].Get(newPairKey(network, uint32(ip)))
	d := decoder{remaining: value}
	return s.GetMACOwner(network, d.readMAC())
}

// ScanNeighbors iterates over the IPs of the ports and router interfaces of network.
func (s *Snapshot) ScanNeighbors(network uint32) iter.Seq[entry.Neighbor] {
	return func(yield func(entry.Neighbor) bool) {
		for key, value := range s.tables[tableIPs].AscendPrefix(newScopeKey(network)) {
			d := decoder{remaining: value}
			if !yield(entry.Neighbor{IP: entry.IP(decodeSecondNumber(key)), MAC: d.readMAC()}) {
				return
			}
		}
	}
}

// ListLocalPorts returns the ports that are bound to the hypervisor with that number, or migrate to it.
func (s *Snapshot) ListLocalPorts(hypervisor uint32) []*Port {
	return listReferrers[*Port](s, KindPort, s.ScanReferrers(KindHypervisor, hypervisor, KindPort))
}

// ListRules returns the rules of group.
func (s *Snapshot) ListRules(group uint32) []*SecurityRule {
	return listReferrers[*SecurityRule](s, KindSecurityRule, s.scanIDs(tableRules, group))
}

func listReferrers[R Resource](s *Snapshot, kind Kind, ids iter.Seq[string]) (resources []R) {
	for id := range ids {
		if resource, found := s.FindResource(kind, id).(R); found {
			resources = append(resources, resource)
		}
	}
	return resources
}

// scanIDs iterates over the resource IDs that an index has for scope.
func (s *Snapshot) scanIDs(table tableID, scope uint32) iter.Seq[string] {
	return func(yield func(string) bool) {
		getReferrerID := kinds.indexesByTable[table].getReferrerID
		for key, value := range s.tables[table].AscendPrefix(newScopeKey(scope)) {
			if id := getReferrerID(key, value); id != "" && !yield(id) {
				return
			}
		}
	}
}

// ScanReferrers iterates over the IDs of the resources of referrerKind that
// refer to the target with number. An ID occurs once for each reference.
func (s *Snapshot) ScanReferrers(targetKind Kind, number uint32, referrerKind Kind) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, table := range kinds.referenceTables[targetKind][referrerKind] {
			for id := range s.scanIDs(table, number) {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// Export returns the canonical API form of a resource of s.
func (s *Snapshot) Export(resource Resource) *holdfastv1.Resource {
	exported := resource.export(s)
	exported.Version = resource.GetMetadata().Version
	return exported
}
