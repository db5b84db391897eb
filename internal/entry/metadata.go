package entry

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
)

// This file has the entries of a local port in a network with instance metadata. They exist from feature version 5.

// DefaultMetadataIP, 169.254.169.254, is where guests expect the service.
const DefaultMetadataIP IP = 0xa9fea9fe

// The proxy has a link of its own, with the reserved addresses of 240.0.0.0/4. The other bits of a guest's address are its slot and a tag.
const (
	// MetadataProxyIP is in slot 0, which no port has.
	MetadataProxyIP IP = 240<<24 | 1
	// MetadataProxyMAC is that of the proxy's device, and MetadataServiceMAC the one that the proxy and the guests send to.
	MetadataProxyMAC, MetadataServiceMAC MAC = 0x0248_4600_0051, 0x0248_4600_0050
	metadataTagWidth                         = 12
	metadataTagMask                          = 1<<metadataTagWidth - 1
)

// In IPv6 the service has the link-local address that ends in its IPv4 address. The proxy knows a guest by
// a /64 that consists of MetadataIPv6Prefix and an address of 240.0.0.0/4, followed by the guest's interface ID.
const MetadataIPv6Prefix = 0xfd48_4600

// GetMetadataIPv6 returns the IPv6 address of the service at serviceIP, by default fe80::a9fe:a9fe.
func GetMetadataIPv6(serviceIP IP) IPv6 { return IPv6{LinkLocalRange.IP.High, uint64(serviceIP)} }

// GetProxiedIPv6 returns the address with interfaceID in the /64 of proxiedIP, or of MetadataProxyIP.
func GetProxiedIPv6(proxiedIP IP, interfaceID uint64) IPv6 {
	return IPv6{MetadataIPv6Prefix<<32 | uint64(proxiedIP), interfaceID}
}

// PortMetadata says that a local port, whose guest has MAC, reaches the service at ServiceIP.
type PortMetadata struct {
	Slot      uint16
	ServiceIP IP
	MAC       MAC
}

// Encode returns the entry.
func (p PortMetadata) Encode() Entry {
	return newPortSettingEntry(KindPortMetadata, p.Slot, uint32(p.ServiceIP), uint64(p.MAC))
}

// PortMetadata decodes an entry of KindPortMetadata.
func (e Entry) PortMetadata() PortMetadata {
	return PortMetadata{e.getSettingSlot(), IP(e.Key), MAC(e.Value)}
}

// MetadataSource translates one IP of such a port to ProxiedIP. With an IP of 0 it translates all its link-local IPv6 addresses.
type MetadataSource struct {
	IP, ServiceIP, ProxiedIP IP
}

// ComputeProxiedIP returns the address by which the proxy knows the IP at ipIndex of the port in slot. The tag
// tells the port from an earlier one in that slot, and one instance from another on the same port.
func ComputeProxiedIP(slot uint16, owner Owner, identity MetadataIdentity, ipIndex int) IP {
	tag := HashPortName(identity.InstanceID).High + uint32(owner) + uint32(ipIndex)
	return MetadataProxyIP&^metadataTagMask | IP(slot)<<metadataTagWidth | IP(tag&metadataTagMask)
}

// GetProxiedSlot is the inverse of ComputeProxiedIP for its slot.
func GetProxiedSlot(proxiedIP IP) uint16 { return uint16(proxiedIP >> metadataTagWidth) }

// Encode returns the entry.
func (s MetadataSource) Encode() Entry {
	return newPortSettingEntry(KindMetadataSource, GetProxiedSlot(s.ProxiedIP), uint32(s.IP), uint64(s.ServiceIP)<<32|uint64(s.ProxiedIP))
}

// MetadataSource decodes an entry of KindMetadataSource.
func (e Entry) MetadataSource() MetadataSource {
	return MetadataSource{IP(e.Key), IP(e.Value >> 32), IP(e.Value)}
}

// MetadataIdentity is what the proxy says of a port. Neither name has a control character.
type MetadataIdentity struct {
	InstanceID, Tenant string
}

// An entry of KindMetadataIdentity has an index and identityPartSize bytes of the two names, which a zero byte separates and pads.
const identityPartSize = 11

// Encode returns the entries for the port in slot.
func (i MetadataIdentity) Encode(slot uint16) (entries []Entry) {
	for part := range slices.Chunk([]byte(i.InstanceID+"\x00"+i.Tenant), identityPartSize) {
		bytes := [1 + identityPartSize]byte{byte(len(entries))}
		copy(bytes[1:], part)
		entries = append(entries, newPortSettingEntry(KindMetadataIdentity, slot, binary.BigEndian.Uint32(bytes[:]), binary.BigEndian.Uint64(bytes[4:])))
	}
	return entries
}

// DecodeMetadataIdentities takes the entries of KindMetadataIdentity of a view, which it sorts, and returns the identities by slot.
func DecodeMetadataIdentities(entries []Entry) map[uint16]MetadataIdentity {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	texts := map[uint16][]byte{}
	for _, part := range entries {
		bytes := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(part.Key)), part.Value)
		texts[part.getSettingSlot()] = append(texts[part.getSettingSlot()], bytes[1:]...)
	}
	identities := make(map[uint16]MetadataIdentity, len(texts))
	for slot, text := range texts {
		instanceID, tenant, _ := strings.Cut(strings.TrimRight(string(text), "\x00"), "\x00")
		identities[slot] = MetadataIdentity{instanceID, tenant}
	}
	return identities
}
