package gateway

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
)

// maxWitnessCount is the number of hypervisors whose answers tell a holder's failure from that of the own underlay.
const maxWitnessCount = 6

// View is what an Elector needs of the hypervisor's view and of its switch.
type View struct {
	// TunnelIP is 0 while the agent has no view.
	TunnelIP entry.IP
	// Gateways is indexed by router.
	Gateways map[uint32]*Gateway
	// Witnesses has the tunnel IPs of some other registered hypervisors.
	Witnesses []entry.IP
}

// Gateway is that of one router.
type Gateway struct {
	// Candidates and Former have tunnel IPs. Candidates is in the order of priority.
	Candidates, Former []entry.IP
	// LocalGateway and the remaining fields are zero unless this hypervisor is a candidate.
	entry.LocalGateway
	Generation uint64
	Tenant     uint32
	// IPv6 is zero if the gateway has no such address.
	IPv6 entry.IPv6
	// BroadcastInterval is the number of seconds between two announcements, after the first minute.
	BroadcastInterval int
	// IsInstalled says that the switch has the gateway's flows, and IsUnmapped that it has no port to the physical network, or no link there.
	IsInstalled, IsUnmapped bool
}

func (g *Gateway) isLocal() bool { return g.Slot != 0 }

// getRank returns the index of a candidate, and for any other hypervisor the number of candidates.
func (g *Gateway) getRank(tunnelIP entry.IP) int {
	if index := slices.Index(g.Candidates, tunnelIP); index >= 0 {
		return index
	}
	return len(g.Candidates)
}

// ReadView leaves IsInstalled and IsUnmapped to the caller.
func ReadView(read vswitch.ViewReader) *View {
	view, zones, routes := &View{Gateways: map[uint32]*Gateway{}}, map[uint16]entry.GatewayZone{}, map[uint32][]entry.GuestRoute{}
	getGateway := func(router uint32) *Gateway {
		if view.Gateways[router] == nil {
			view.Gateways[router] = &Gateway{}
		}
		return view.Gateways[router]
	}
	read(func(id entry.PartitionID) bool {
		return id.Kind() == entry.PartitionLocalPorts || id.Kind() == entry.PartitionRouter
	}, func(record entry.Record) {
		switch record.Kind() {
		case entry.KindHost:
			view.TunnelIP = record.Host().TunnelIP
		case entry.KindLocalGateway:
			getGateway(record.LocalGateway().Router).LocalGateway = record.LocalGateway()
		case entry.KindIPv6LocalGateway:
			getGateway(record.IPv6LocalGateway().Router).IPv6 = record.IPv6LocalGateway().IPv6
		case entry.KindGatewayZone:
			zones[record.GatewayZone().Slot] = record.GatewayZone()
		case entry.KindGatewayCandidate:
			candidate, gateway := record.GatewayCandidate(), getGateway(record.Partition.Number())
			if candidate.IsFormer {
				gateway.Former = append(gateway.Former, candidate.TunnelIP)
				return
			}
			gateway.Candidates = append(gateway.Candidates, make([]entry.IP, max(0, int(candidate.Index)+1-len(gateway.Candidates)))...)
			gateway.Candidates[candidate.Index] = candidate.TunnelIP
		}
	})
	if len(zones) == 0 {
		return view
	}
	networks := map[entry.PartitionID]bool{}
	for _, gateway := range view.Gateways {
		networks[entry.NewPartitionID(entry.PartitionServices, gateway.Network)] = true
	}
	read(func(id entry.PartitionID) bool { return id == entry.TunnelPeersPartition || networks[id] }, func(record entry.Record) {
		switch record.Kind() {
		case entry.KindGuestRoute:
			routes[record.Partition.Number()] = append(routes[record.Partition.Number()], record.GuestRoute())
		case entry.KindTunnelPeers:
			prefix := record.TunnelPeers().Prefix
			for ip := prefix.IP; prefix.Contains(ip) && len(view.Witnesses) < maxWitnessCount; ip++ {
				if ip != view.TunnelIP {
					view.Witnesses = append(view.Witnesses, ip)
				}
			}
		}
	})
	for _, gateway := range view.Gateways {
		gateway.Generation, gateway.Tenant = zones[gateway.Slot].Generation, zones[gateway.Slot].Tenant
		gateway.BroadcastInterval = responder.ComputeBroadcastInterval(routes[gateway.Network])
	}
	return view
}

// ListDomainHosts returns, for each of routers, the tunnel IPs of the hypervisors with a port in its networks.
func ListDomainHosts(read vswitch.ViewReader, routers []uint32) map[uint32][]entry.IP {
	hosts, routersByNetwork := make(map[uint32][]entry.IP, len(routers)), map[uint32]uint32{}
	for _, router := range routers {
		hosts[router] = nil
	}
	read(func(id entry.PartitionID) bool {
		_, isSelected := hosts[id.Number()]
		return isSelected && id.Kind() == entry.PartitionRouter
	}, func(record entry.Record) {
		if record.Kind() == entry.KindRouterInterface || record.Kind() == entry.KindIPv6Interface {
			routersByNetwork[record.RouterInterface().Network] = record.Partition.Number()
		}
	})
	read(func(id entry.PartitionID) bool {
		return id.Kind() == entry.PartitionNetwork && routersByNetwork[id.Number()] != 0
	}, func(record entry.Record) {
		if router := routersByNetwork[record.Partition.Number()]; record.Kind() == entry.KindMACLocation || record.Kind() == entry.KindMigrationCopy {
			hosts[router] = append(hosts[router], record.MACLocation().TunnelIP)
		}
	})
	for router, tunnelIPs := range hosts {
		slices.Sort(tunnelIPs)
		hosts[router] = slices.Compact(tunnelIPs)
	}
	return hosts
}
