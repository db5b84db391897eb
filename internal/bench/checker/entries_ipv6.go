package checker

import (
	"cmp"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// emitIPv6Entries emits those of resource in the partition with id, except for rules. It omits the entries that have no flows.
func emitIPv6Entries(resource intent.Resource, id entry.PartitionID, featureVersion uint32, emit func(entry.Entry)) {
	switch resource := resource.(type) {
	case *intent.Network:
		if isProvider := resource.Provider != nil; resource.IPv6 != nil && isProvider == (id.Kind() == entry.PartitionServices) {
			emit(entry.IPv6Link{MTU: computeIPv6MTU(resource), IsProvider: isProvider}.Encode())
		}
		for _, cidr := range resource.GetIPv6().CIDRs.Items {
			if resource.Provider != nil && id.Kind() == entry.PartitionServices {
				emit(entry.IPv6Subnet{CIDR: cidr, Gateway: resource.IPv6.FindSubnet(cidr).Gateway, IsProvider: true}.Encode())
			}
		}
	case *intent.Router:
		if !resource.Gateway.GetIPv6().IsZero() {
			emitIPv6Gateway(resource, id, emit)
		}
		if resource.IPv6 != nil {
			emitIPv6Router(resource, id, emit)
		}
	case *intent.Port:
		if resource.IPv6 != nil {
			emitIPv6Port(resource, id, featureVersion, emit)
		}
	}
}

// computeIPv6MTU returns the network's own MTU, or else the largest that its guests are told, if all are told one.
func computeIPv6MTU(network *intent.Network) uint16 {
	var ipv4MTU uint16
	emitMTUEntry(network, func(mtu entry.Entry) { ipv4MTU = mtu.NetworkMTU().MTU })
	told := map[entry.IPv6Prefix]uint16{}
	for _, subnet := range network.IPv6.Subnets.Items {
		if subnet.Mode != entry.ModeStatic && (subnet.MTU != 0 || network.Provider == nil) {
			told[subnet.CIDR] = cmp.Or(subnet.MTU, 1450)
		}
	}
	var mtus []uint16
	for _, cidr := range network.IPv6.CIDRs.Items {
		mtus = append(mtus, cmp.Or(told[cidr], ipv4MTU))
	}
	if network.MTU != 0 || slices.Contains(mtus, 0) {
		return network.MTU
	}
	return max(1280, slices.Max(mtus))
}

func getLinkLocal(mac entry.MAC) entry.IPv6 {
	octets := mac.AsSlice()
	return entry.IPv6{High: 0xfe80 << 48, Low: uint64(octets[0]^2)<<56 | uint64(octets[1])<<48 | uint64(octets[2])<<40 | 0xfffe000000 | uint64(mac)&0xffffff}
}

func emitIPv6Router(router *intent.Router, id entry.PartitionID, emit func(entry.Entry)) {
	for _, attachment := range router.Interfaces {
		switch {
		case attachment.IP != 0:
		case id.Kind() == entry.PartitionRouter:
			emit(entry.IPv6Interface{Network: attachment.Network, MAC: attachment.MAC}.Encode())
		case id.Kind() == entry.PartitionNetwork && id.Number() == attachment.Network:
			emit(entry.IPv6Neighbor{IP: attachment.IPv6, MAC: attachment.MAC, IsFixed: true}.Encode())
			emit(entry.IPv6Neighbor{IP: getLinkLocal(attachment.MAC), MAC: attachment.MAC, IsFixed: true}.Encode())
		}
	}
	if id.Kind() == entry.PartitionRouter {
		for _, route := range slices.Concat(router.IPv6.ConnectedRoutes, router.IPv6.StaticRoutes.Items) {
			emit(route.Encode())
		}
	}
}

func emitIPv6Gateway(router *intent.Router, id entry.PartitionID, emit func(entry.Entry)) {
	gateway := router.Gateway
	if id.Kind() == entry.PartitionRouter {
		emit(entry.IPv6Gateway{Network: gateway.Network, IP: gateway.IP}.Encode())
	}
	for _, candidate := range gateway.Candidates {
		if id == entry.NewPartitionID(entry.PartitionLocalPorts, candidate.Hypervisor) {
			local := entry.LocalGateway{Slot: candidate.Slot, Router: router.Number, Network: gateway.Network, IP: gateway.IP, IsSoleCandidate: len(gateway.Candidates) == 1, IsTrusted: gateway.IsTrusted}
			emit(entry.IPv6LocalGateway{LocalGateway: local, IPv6: gateway.GetIPv6(), TunnelIP: candidate.TunnelIP}.Encode())
		}
	}
}

func emitIPv6Port(port *intent.Port, id entry.PartitionID, featureVersion uint32, emit func(entry.Entry)) {
	isForeign := port.NetworkTenant != 0 && port.NetworkTenant != port.Tenant && !port.IsSecurityDisabled && len(port.Pairs)+len(port.IPv6.Pairs.Items) == 0
	guestMAC, isPublic, pairs := cmp.Or(port.InterfaceMAC, port.MAC), isForeign && port.IsInProvider, port.IPv6.Pairs.Items
	ownIPs := append([]entry.IPv6{getLinkLocal(guestMAC)}, port.IPv6.IPs.Items...)
	if port.HasLinkLocalAlias {
		ownIPs[0] = getLinkLocal(port.MAC)
		ownIPs[0].Low ^= (0xfffe ^ 0xfffd) << 24
	}
	isScoped := port.IsInProvider && featureVersion >= intent.FeatureVersion6
	switch kind := id.Kind(); {
	case kind == entry.PartitionPublicAddresses && isPublic && id.Number() == port.Network:
		for _, ip := range ownIPs {
			emit(entry.IPv6Neighbor{IP: ip, MAC: port.MAC, Tenant: port.Tenant, IsFixed: true}.Encode())
		}
	case kind == entry.PartitionNetwork && !isPublic && id.Number() == port.Network:
		for _, ip := range ownIPs {
			emit(entry.IPv6Neighbor{IP: ip, MAC: port.MAC, Owner: entry.ComputeOwner(port.ID, port.Number, port.Network, port.Tenant), Tenant: port.Tenant, IsFixed: port.Hypervisor != 0}.Encode())
		}
		isCandidate := port.IsSecurityDisabled
		if port.IsSecurityDisabled {
			emit(entry.IPv6VirtualPrefix{Tenant: cmp.Or(port.NetworkTenant, port.Tenant), HasMeter: featureVersion >= intent.FeatureVersion6}.Encode())
		}
		for _, pair := range pairs {
			if pair.Prefix.Length != 128 || !slices.Contains(ownIPs, pair.Prefix.IP) {
				emit(entry.IPv6VirtualPrefix{Prefix: pair.Prefix, Tenant: cmp.Or(port.NetworkTenant, port.Tenant), HasMeter: featureVersion >= intent.FeatureVersion6}.Encode())
				isCandidate = true
			}
		}
		if isCandidate {
			emit(entry.IPv6Candidate{MAC: port.MAC, IsInProvider: isScoped}.Encode())
		}
	case kind == entry.PartitionLocalPorts:
		local := entry.IPv6Port{Slot: port.Slot, MAC: port.MAC, IsUnfiltered: port.IsSecurityDisabled, IsForeign: isForeign}
		if id.Number() == port.Target.Hypervisor {
			local.Slot, local.ArrivalNetwork = port.Target.Slot, port.Network
		}
		emit(local.Encode())
		if port.HasLinkLocalAlias {
			emit(entry.LinkLocalAlias{Slot: local.Slot, Alias: ownIPs[0], InterfaceMAC: guestMAC}.Encode())
		}
		selectsMAC := isForeign
		for _, pair := range pairs {
			selectsMAC = selectsMAC || pair.MAC != 0 && pair.MAC != port.MAC
		}
		for index, ip := range ownIPs {
			emit(entry.IPv6Source{Slot: local.Slot, Index: uint16(index), Prefix: entry.IPv6Prefix{IP: ip, Length: 128}, MAC: guestMAC, SelectsMAC: selectsMAC}.Encode())
			if isPublic {
				emit(entry.IPv6LocalNeighbor{
					Slot: local.Slot, Network: port.Network, IP: ip, MAC: port.MAC,
					Owner: entry.ComputeOwner(port.ID, port.Number, port.Network, port.Tenant), NamesOwner: featureVersion >= intent.FeatureVersion6,
				}.Encode())
			}
		}
		for index, pair := range pairs {
			emit(entry.IPv6Source{Slot: local.Slot, Index: uint16(len(ownIPs) + index), Prefix: pair.Prefix, MAC: cmp.Or(pair.MAC, port.MAC), IsPair: true, SelectsMAC: selectsMAC}.Encode())
		}
		if port.IsSecurityDisabled {
			emit(entry.IPv6Source{Slot: local.Slot, IsPair: true}.Encode())
		}
	case kind == entry.PartitionSources || kind == entry.PartitionDestinations:
		memberIPs := ownIPs[1:]
		for _, pair := range pairs {
			if pair.Prefix.Length == 128 && !pair.Prefix.IP.Addr().IsLinkLocalUnicast() {
				memberIPs = append(memberIPs, pair.Prefix.IP)
			}
		}
		for _, group := range port.Groups {
			for _, ip := range memberIPs {
				if group.Number == id.Number() {
					member := entry.IPv6Member{IP: ip, Tenant: getMemberTenant(port, group), GroupIndex: group.Index, IsInProvider: port.IsInProvider, IsScoped: isScoped}
					emit(member.Encode())
					if member.Network = port.Network; isScoped {
						emit(member.Encode())
					}
				}
			}
		}
	}
}
