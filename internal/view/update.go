// Package view turns intent into entries, and tracks which entries each
// hypervisor needs. It performs no I/O.
package view

import "github.com/nalora-cloud/holdfast/internal/entry"

// Update is the effect of one transaction on the views.
//
// All of its lists are multisets, counted by the Store: a resource removes what
// its old form contributed and adds what its new form contributes. Whatever is
// in both lists cancels. After the update, all contributions to one key of a
// partition have the same value.
type Update struct {
	// Removed and Added are sorted by partition, and then by key unless Removed is empty.
	Removed, Added                         []entry.Record
	RemovedDependencies, AddedDependencies []Dependency
	RemovedRoots, AddedRoots               []Root
	// Removals is for a RemovalLog. The Store ignores it.
	Removals []Removal
	// EnteredEntryCount is set by Store.Apply: the entries of each partition that enters a subscriber's view, summed over the subscribers.
	EnteredEntryCount int
}

// Dependency says that a view with Parent also contains Child. The graph is
// acyclic:
//
//	local ports -> attachment -> network
//	               attachment -> router -> networks
//	               attachment -> services
//	local ports -> rules -> sources, destinations
//	local ports -> tunnel peers
//	local ports -> services, of the networks of floating IPs and gateways
//	local ports -> router, of a gateway
type Dependency struct {
	Parent, Child entry.PartitionID
}

// Root gives a registered hypervisor its entry.PartitionLocalPorts partition.
// Its view is every partition that is reachable from there.
type Root struct {
	Hypervisor string
	Partition  entry.PartitionID
	// IsTunnelPeer puts TunnelIP into entry.TunnelPeersPartition. It is false at feature version 1.
	IsTunnelPeer bool
	TunnelIP     entry.IP
}

// countItems returns the number of records and dependencies.
func (u *Update) countItems() int {
	return len(u.Removed) + len(u.Added) + len(u.RemovedDependencies) + len(u.AddedDependencies)
}

// Reset empties the update. It keeps its capacity unless that is large.
func (u *Update) Reset() {
	*u = Update{
		resetScratch(u.Removed), resetScratch(u.Added),
		resetScratch(u.RemovedDependencies), resetScratch(u.AddedDependencies),
		resetScratch(u.RemovedRoots), resetScratch(u.AddedRoots),
		resetScratch(u.Removals), 0,
	}
}
