package intent

import (
	"encoding/binary"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// tableID selects one of the ordered maps that hold the state. The IDs and
// layouts are part of the checkpoint format. Numbers in keys have four bytes.
//
// Table 0 is always empty. A new table takes the value of storedTableLimit, which grows by 1.
type tableID uint8

const (
	// The resource tables map an ID to the stored form.
	tableHypervisors    tableID = 1
	tableNetworks       tableID = 2
	tableSecurityGroups tableID = 3
	tableRouters        tableID = 4
	tableSecurityRules  tableID = 5
	tablePorts          tableID = 6

	// The number tables map (scope, number) to a name, and (scope, 0) to the
	// number that was allocated last. The first five have only scope 0.
	tableHypervisorNumbers tableID = 7
	tableNetworkNumbers    tableID = 8
	tableGroupNumbers      tableID = 9
	tableRouterNumbers     tableID = 10
	tableTenantNumbers     tableID = 11
	tableGroupIndexes      tableID = 12 // (tenant, index) -> nothing
	tableSlots             tableID = 13 // (hypervisor, slot) -> port ID, or nothing for a gateway

	tableTenants     tableID = 14 // name -> number, reference count
	tableTunnels     tableID = 15 // tunnel IP -> hypervisor ID
	tableMACs        tableID = 16 // (network, MAC) -> tunnel IP or 0, kind and ID of the port or router. See also newInterfaceMACKey.
	tableIPs         tableID = 17 // (network, IP) -> MAC
	tableAttachments tableID = 18 // network -> router ID
	tableMembers     tableID = 19 // (group, port ID) -> IPs
	tableRules       tableID = 20 // (group, rule ID) -> nothing
	tableRemoteRules tableID = 21 // (remote group, rule ID) -> nothing
	tableMasterships tableID = 22 // hypervisor ID -> epoch, nonce, controller
	tableRequests    tableID = 23 // requestKey -> requestRecord
	tableUploads     tableID = 24 // upload index -> uploadHeader; (upload index, slice number) -> data. Empty at FeatureVersion1.

	// The remaining tables are empty before FeatureVersion3.
	tableFloatingIPs        tableID = 25 // A resource table.
	tableNetworkFloatingIPs tableID = 26 // (network, floating IP ID) -> nothing
	tablePortFloatingIPs    tableID = 27 // (port ID, 0, floating IP ID) -> network, IP, port IP or 0
	tableProviders          tableID = 28 // (VLAN, physical network) -> network ID
	tableExtendedPorts      tableID = 29 // (network, ID of a port with virtual prefixes or a migration target) -> nothing

	// These are empty before FeatureVersion5.
	tableNetworkGateways    tableID = 30 // (network, router ID) -> nothing
	tableHypervisorGateways tableID = 31 // (hypervisor, router ID) -> nothing
	tableRoutedCIDRs        tableID = 32 // (provider network, address, prefix length, router ID) -> tenant

	storedTableLimit tableID = 33

	// tableUsage is derived from the resources, and is not part of a checkpoint.
	tableUsage = storedTableLimit // tenant -> Usage
	tableLimit = tableUsage + 1
)

// scopeLength is the length of the number that starts a composite key.
const scopeLength = 4

// getNumberTable returns the number table of kind, or 0.
func getNumberTable(kind Kind) tableID { return kind.getDescriptor().numberTable }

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

// decodeMACOwner returns the resource in a value of tableMACs.
func decodeMACOwner(value []byte) resourceName {
	d := decoder{remaining: value}
	d.readIP()
	return resourceName{Kind(d.readBounded(int(kindLimit) - 1)), string(d.remaining)}
}
