package intent

import (
	"encoding/binary"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// tableID selects one of the ordered maps that hold the state. The IDs and
// layouts are part of the checkpoint format. Numbers in keys have four bytes.
//
// The IDs 1 to 6 equal the kinds, and map a resource's ID to its stored form.
type tableID uint8

const (
	// The number tables map (scope, number) to a name, and (scope, 0) to the
	// number that was allocated last. The first five have only scope 0.
	tableHypervisorNumbers tableID = iota + tableID(kindLimit)
	tableNetworkNumbers
	tableGroupNumbers
	tableRouterNumbers
	tableTenantNumbers
	tableGroupIndexes // (tenant, index) -> nothing
	tableSlots        // (hypervisor, slot) -> port ID

	tableTenants     // name -> number, reference count
	tableTunnels     // tunnel IP -> hypervisor ID
	tableMACs        // (network, MAC) -> tunnel IP or 0, kind and ID of the port or router
	tableIPs         // (network, IP) -> MAC
	tableAttachments // network -> router ID
	tableMembers     // (group, port ID) -> IPs
	tableRules       // (group, rule ID) -> nothing
	tableRemoteRules // (remote group, rule ID) -> nothing
	tableMasterships // hypervisor ID -> epoch, nonce, controller
	tableRequests    // requestKey -> requestRecord
	tableUploads     // upload index -> uploadHeader; (upload index, slice number) -> data. Empty at FeatureVersion1.

	// tableUsage is derived from the resources, and is not part of a checkpoint.
	tableUsage // tenant -> Usage

	tableLimit
	storedTableLimit = tableUsage
)

// scopeLength is the length of the number that starts a composite key.
const scopeLength = 4

// getNumberTable returns the number table of a kind up to KindRouter.
func getNumberTable(kind Kind) tableID { return tableHypervisorNumbers + tableID(kind-KindHypervisor) }

// The key constructors are small enough to be inlined, which keeps their results on the stack.

func newScopeKey(scope uint32) []byte {
	key := make([]byte, scopeLength)
	binary.BigEndian.PutUint32(key, scope)
	return key
}

func newPairKey(scope, number uint32) []byte {
	key := make([]byte, 2*scopeLength)
	binary.BigEndian.PutUint64(key, uint64(scope)<<32|uint64(number))
	return key
}

func newMACKey(network uint32, mac entry.MAC) []byte {
	key := make([]byte, scopeLength+macLength)
	binary.BigEndian.PutUint64(key[2:], uint64(mac))
	binary.BigEndian.PutUint32(key, network)
	return key
}

func newNameKey(scope uint32, name string) []byte {
	const typicalLength = 64
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, typicalLength), scope), name...)
}

// decodeSecondNumber returns the number of a key from newPairKey.
func decodeSecondNumber(key []byte) uint32 {
	d := decoder{remaining: key[scopeLength:]}
	return d.readFixed()
}

// resourceName identifies a resource.
type resourceName struct {
	kind Kind
	id   string
}

// decodeMACOwner returns the port or router in a value of tableMACs.
func decodeMACOwner(value []byte) resourceName {
	d := decoder{remaining: value}
	d.readIP()
	return resourceName{Kind(d.readBounded(int(KindPort))), string(d.remaining)}
}
