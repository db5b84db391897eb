package entry

// From feature version 5, the public addresses of a provider network, which are its floating IPs and the IPs of
// other tenants' ports, are not in its PartitionNetwork. See journal/public-addresses.md.

// LocalAddress, in PartitionLocalPorts, is an IP of a local port in another tenant's provider network, or that of a LocalGateway.
// It is stored as a Neighbor with RoleLocal, whose ForeignTenant is the network.
type LocalAddress struct {
	Network uint32
	IP      IP
	MAC     MAC
	Owner   Owner
}

// Encode returns the entry.
func (a LocalAddress) Encode() Entry {
	return Neighbor{IP: a.IP, MAC: a.MAC, Owner: a.Owner, ForeignTenant: a.Network, Role: RoleLocal}.Encode()
}

// AsLocalAddress returns the LocalAddress that n stores, if it has RoleLocal.
func (n Neighbor) AsLocalAddress() (address LocalAddress, found bool) {
	return LocalAddress{n.ForeignTenant, n.IP, n.MAC, n.Owner}, n.Role == RoleLocal
}
