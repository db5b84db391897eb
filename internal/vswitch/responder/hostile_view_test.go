package responder

import (
	"math/rand/v2"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file generates the view and the packets of a hostile tenant, whose lists have the lengths at which the intent limits them.

const (
	hostileTenant, hostileProvider         = 2, 2
	maxIPCount, maxPairCount, maxCIDRCount = 256, 256, 256
	maxRouteCount, maxAdvertisedCount      = 24, 16
	hostileIPv6High                        = 0x20010db8 << 32
)

// hostileTenantView is added to a fixture. All its ports, but none of the fixture's, have MACs from 1<<44 on.
type hostileTenantView struct {
	random     *rand.Rand
	partitions map[entry.PartitionID][]entry.Entry
	lastSlot   uint16
	lastMAC    entry.MAC
	lastPublic entry.IP
	// packets make the Responder learn flows.
	packets []Packet
	changes []NeighborChange
	// unheldIPs are the virtual IPs with a floating IP, which no guest claims. publicAddresses are those that must be announced.
	unheldIPs       []entry.IP
	publicAddresses []Neighbor
}

func (v *hostileTenantView) addEntry(kind entry.PartitionKind, number uint32, value interface{ Encode() entry.Entry }) {
	id := entry.NewPartitionID(kind, number)
	v.partitions[id] = append(v.partitions[id], value.Encode())
}

func (v *hostileTenantView) addPacket(request flow.Request, slot uint16, network uint32, frame []byte) *Packet {
	v.packets = append(v.packets, Packet{Frame: frame})
	packet := &v.packets[len(v.packets)-1]
	packet.Fields[flow.RegisterRequest], packet.Fields[flow.RegisterSlot], packet.Fields[flow.RegisterNetwork] = uint64(request), uint64(slot), uint64(network)
	packet.Fields[flow.FieldTunnelSource] = uint64(remoteTunnelIP)
	return packet
}

// chooseCount returns limit in half of the calls.
func (v *hostileTenantView) chooseCount(limit int) int {
	return min(limit, 1+v.random.IntN(2*limit))
}

func newHostileTenantView(seed uint64) *hostileTenantView {
	v := &hostileTenantView{random: rand.New(rand.NewPCG(seed, 1)), partitions: map[entry.PartitionID][]entry.Entry{}, lastSlot: 1, lastMAC: 1 << 44, lastPublic: 0x64400000}
	v.addEntry(entry.PartitionServices, hostileProvider, entry.Provider{VLAN: 5})
	v.addEntry(entry.PartitionServices, hostileProvider, entry.GuestRoute{Destination: entry.Prefix{IP: v.lastPublic, Length: 16}})
	v.addNetwork(hostileProvider, 1, 1)
	// The same number of ports is in one network or in several.
	networkCount := 1 << (seed % 4)
	for index := range networkCount {
		v.addNetwork(uint32(hostileProvider+1+index), 8/networkCount, 32/networkCount)
	}
	return v
}

func (v *hostileTenantView) addNetwork(network uint32, localCount, remoteCount int) {
	base := entry.IP(10<<24 | network<<16)
	for index := range entry.IP(v.chooseCount(maxCIDRCount)) {
		subnet := entry.Prefix{IP: base + index<<8, Length: 24}
		v.addEntry(entry.PartitionServices, network, entry.GuestRoute{Destination: subnet})
		for route := range uint8(v.chooseCount(maxRouteCount) / int(1+index)) {
			destination := entry.Prefix{IP: 0xc0a80000 + entry.IP(route), Length: 32}
			v.addEntry(entry.PartitionServices, network, entry.SubnetRoute{Subnet: subnet, Index: route, GuestRoute: entry.GuestRoute{Destination: destination, NextHop: subnet.IP + 1}})
		}
	}
	for index := range uint64(maxAdvertisedCount) {
		subnet := entry.IPv6Prefix{IP: entry.IPv6{High: hostileIPv6High + index}, Length: 64}
		v.addEntry(entry.PartitionServices, network, entry.IPv6Subnet{
			CIDR: subnet, Mode: entry.ModeStatefulDHCPv6, DHCPServer: entry.DHCPServer{LeaseSeconds: 60}, Gateway: entry.IPv6{High: subnet.IP.High, Low: 1},
		})
	}
	for index := range localCount + remoteCount {
		v.lastMAC++
		// A local and a remote port have the same pairs.
		pairOffset, slot, tunnelIP := index%max(localCount, remoteCount/2)*maxPairCount, uint16(0), remoteTunnelIP
		if index < localCount {
			v.lastSlot++
			slot, tunnelIP = v.lastSlot, localTunnelIP
			v.addLocalPort(network, slot, base+0x100+entry.IP(index*maxIPCount), index == 0)
		}
		v.addEntry(entry.PartitionNetwork, network, entry.MACLocation{MAC: v.lastMAC, TunnelIP: tunnelIP})
		v.addPairs(network, slot, base+0x8000+entry.IP(pairOffset))
		for offset := range entry.IP(maxIPCount) {
			changed := Neighbor{network, base + 0x4000 + entry.IP(index*maxIPCount) + offset, v.lastMAC}
			v.changes = append(v.changes, NeighborChange{Neighbor: changed},
				NeighborChange{Neighbor: Neighbor{Network: network}, IPv6: entry.IPv6Neighbor{IP: entry.IPv6{High: hostileIPv6High, Low: uint64(changed.IP)}, MAC: v.lastMAC}})
		}
	}
	v.addPacket(flow.RequestTunnelARP, entry.MaxSlot+1, network, encodeProbe(0))
}

func (v *hostileTenantView) addLocalPort(network uint32, slot uint16, firstIP entry.IP, isLeaving bool) {
	mac := v.lastMAC
	addLocal := func(value interface{ Encode() entry.Entry }) { v.addEntry(entry.PartitionLocalPorts, 1, value) }
	addLocal(entry.PortNetwork{Slot: slot, Network: network, Tenant: hostileTenant})
	addLocal(entry.PortMAC{Slot: slot, Network: network, MAC: mac})
	addLocal(entry.IPv6Source{Slot: slot, Prefix: mac.ComputeLinkLocal().AsPrefix(), MAC: mac})
	if isLeaving && network != hostileProvider {
		addLocal(entry.PortMigration{Slot: slot, Network: network, MAC: mac})
		v.addEntry(entry.PartitionNetwork, network, entry.MigrationCopy{MACLocation: entry.MACLocation{MAC: mac, TunnelIP: remoteTunnelIP}, IsTarget: true})
	}
	ipCount := 1 + v.random.IntN(maxIPCount-1)
	for ip := firstIP; ip < firstIP+maxIPCount; ip++ {
		if ip >= firstIP+entry.IP(ipCount) {
			addLocal(entry.IPv6Source{Slot: slot, Index: uint16(ip - firstIP), Prefix: entry.IPv6{High: hostileIPv6High, Low: uint64(ip)}.AsPrefix(), MAC: mac})
			continue
		}
		addLocal(entry.PortIP{Slot: slot, IP: ip, MAC: mac, IsSecondary: ip != firstIP})
		address := Neighbor{network, ip, mac}
		if network != hostileProvider {
			address = v.addFloatingIP(network, ip, false)
		}
		v.publicAddresses = append(v.publicAddresses, address)
	}
	v.addPacket(flow.RequestResolve, slot, network, []byte("VRRP")).Fields[flow.RegisterNeighborIP] = uint64(flow.VRRPGroup)
	fields := &v.addPacket(flow.RequestIPv6Resolve, slot, network, []byte("VRRP")).Fields
	fields[flow.FieldRegister12], fields[flow.FieldRegister15] = flow.VRRPGroupIPv6.High>>32, flow.VRRPGroupIPv6.Low
}

func (v *hostileTenantView) addFloatingIP(network uint32, ip entry.IP, isVirtual bool) Neighbor {
	v.lastPublic++
	floating := entry.FloatingIP{Network: hostileProvider, IP: v.lastPublic, PortNetwork: network, PortIP: ip, IsVirtual: isVirtual}
	v.addEntry(entry.PartitionLocalPorts, 1, floating)
	return getFloatingNeighbor(floating)
}

// addPairs gives the last port, which is remote if slot is 0, pairs of both families. Some are wide, and the guest claims some of the others.
func (v *hostileTenantView) addPairs(network uint32, slot uint16, firstIP entry.IP) {
	mac, ipv4Count := v.lastMAC, v.chooseCount(maxPairCount)
	if v.random.IntN(3) == 0 {
		ipv4Count = v.random.IntN(8)
	}
	for index := range maxPairCount {
		ip, hostBitCount := firstIP+entry.IP(index), uint8(max(0, v.random.IntN(256)-240))
		isClaimed := hostBitCount == 0 && v.random.IntN(3) == 0
		if index >= ipv4Count {
			prefix := newIPv6Prefix(entry.IPv6{High: hostileIPv6High, Low: uint64(ip)}, 128-8*hostBitCount)
			v.addEntry(entry.PartitionNetwork, network, entry.IPv6Candidate{MAC: mac, Index: uint8(index), Prefix: prefix})
			request := flow.RequestIPv6TunnelMessage
			if slot != 0 {
				request = flow.RequestIPv6PortMessage
				v.addEntry(entry.PartitionLocalPorts, 1, entry.IPv6Source{Slot: slot, Index: uint16(maxIPCount + index), Prefix: prefix, MAC: mac, IsPair: true})
			}
			if isClaimed {
				v.addPacket(request, slot, network, encodeHolder(flow.LearnedKey{IPv6: prefix.IP}, mac))
			}
			continue
		}
		prefix := entry.Prefix{IP: ip >> hostBitCount << hostBitCount, Length: 32 - hostBitCount}
		v.addEntry(entry.PartitionNetwork, network, entry.AddressCandidate{MAC: mac, Index: uint8(index), Prefix: prefix})
		if slot == 0 {
			continue
		}
		v.addEntry(entry.PartitionLocalPorts, 1, entry.PortAddressPair{Slot: slot, Index: uint8(index), Prefix: prefix})
		if isClaimed { // From another MAC, which needs a second flow.
			v.addPacket(flow.RequestPortARP, slot, network, encodeARPRequest(Neighbor{network, ip, mac | 1<<32}, ip))
		}
		if hostBitCount == 0 && network != hostileProvider {
			v.addFloatingIP(network, ip, true)
			if !isClaimed {
				v.unheldIPs = append(v.unheldIPs, ip)
			}
		}
	}
}
