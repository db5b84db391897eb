package intent

import (
	"encoding/binary"
	"net/netip"
)

// A network or a router can have hundreds of kilobytes, and the checks of many operations may need the same
// one. These caches last for one transaction, so what it reads depends on nothing but itself and the state.

// tableCaches has what a transaction has derived from single tables. updateCaches keeps it current.
type tableCaches struct {
	// decoded has the results of findSharedResource.
	decoded map[storedName]Resource
	// nextHops has the addresses of listNextHops for each form that has been asked.
	nextHops map[*Network]map[netip.Addr]bool
	// slotBitmaps is indexed by hypervisor number.
	slotBitmaps map[uint32]*slotBitmap
}

type storedName struct {
	table tableID
	id    string
}

// endStateCaches has the results of checks that need the end state.
type endStateCaches struct {
	// addressRoles is indexed by network number, and the next two by router number.
	addressRoles map[uint32]addressRoles
	domainRoles  map[uint32]map[netip.Addr]string
	// routedCIDRWork is what checkRoutedCIDRs has charged.
	routedCIDRWork map[uint32]int
	// checkedPairs has the prefixes that have passed checkPairPrefix.
	checkedPairs map[checkedPair]bool
}

type checkedPair struct {
	network     uint32
	prefix      netip.Prefix
	isLinkLocal bool
}

// putInMap creates a nil map, which most transactions never need.
func putInMap[Key comparable, Value any](items *map[Key]Value, key Key, value Value) {
	if *items == nil {
		*items = map[Key]Value{}
	}
	(*items)[key] = value
}

// updateCaches follows each write.
func (t *transaction) updateCaches(table tableID, key []byte, isPresent bool) {
	if t.decoded != nil && kinds.resourceTables&(1<<table) != 0 {
		delete(t.decoded, storedName{table, string(key)})
	}
	if table == tableSlots && t.slotBitmaps != nil {
		if bitmap := t.slotBitmaps[binary.BigEndian.Uint32(key)]; bitmap != nil {
			bitmap.setUsed(decodeSecondNumber(key), isPresent)
		}
	}
}

// findSharedResource is FindResource for a caller that does not modify the result. It decodes each stored form once.
func (t *transaction) findSharedResource(kind Kind, id string) Resource {
	if id == "" {
		return nil
	}
	name := storedName{kind.getTable(), id}
	resource, found := t.decoded[name]
	if !found {
		resource = t.FindResource(kind, id)
		putInMap(&t.decoded, name, resource)
	}
	return resource
}

// FindNetwork replaces that of the Snapshot. The caller must not modify the result.
func (t *transaction) FindNetwork(number uint32) *Network {
	network, _ := t.findSharedResource(KindNetwork, t.GetID(KindNetwork, number)).(*Network)
	return network
}
