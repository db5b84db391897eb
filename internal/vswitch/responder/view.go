package responder

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// localView is the content of the view's entry.PartitionLocalPorts, and what that needs of entry.PartitionServices.
type localView struct {
	host        entry.Host
	ports       map[uint16]*localPort
	floatingIPs []entry.FloatingIP
	migrations  []entry.PortMigration
	// isProvider has the provider networks of the ports and the floating IPs.
	isProvider map[uint32]bool
}

type localPort struct {
	slot    uint16
	network uint32
	// mac is the port's in the network, and interfaceMAC that of its guest. The latter is 0 without ips.
	mac, interfaceMAC entry.MAC
	// ips starts with the port's first IP.
	ips   []entry.IP
	pairs []entry.Prefix
}

func (r *Responder) readLocalView() *localView {
	local := &localView{ports: map[uint16]*localPort{}, isProvider: map[uint32]bool{}}
	getPort := func(slot uint16) *localPort {
		if local.ports[slot] == nil {
			local.ports[slot] = &localPort{slot: slot}
		}
		return local.ports[slot]
	}
	r.readView(func(id entry.PartitionID) bool {
		return id.Kind() == entry.PartitionLocalPorts || id.Kind() == entry.PartitionServices
	}, func(record entry.Record) {
		switch record.Kind() {
		case entry.KindHost:
			local.host = record.Host()
		case entry.KindProvider:
			local.isProvider[record.Partition.Number()] = true
		case entry.KindPortMigration:
			local.migrations = append(local.migrations, record.PortMigration())
		case entry.KindFloatingIP:
			local.floatingIPs = append(local.floatingIPs, record.FloatingIP())
		case entry.KindPortMAC:
			address := record.PortMAC()
			port := getPort(address.Slot)
			port.network, port.mac = address.Network, address.MAC
		case entry.KindPortAddressPair:
			port := getPort(record.PortAddressPair().Slot)
			port.pairs = append(port.pairs, record.PortAddressPair().Prefix)
		case entry.KindPortIP:
			address := record.PortIP()
			getPort(address.Slot).interfaceMAC = address.MAC
			if port := getPort(address.Slot); address.IsSecondary {
				port.ips = append(port.ips, address.IP)
			} else {
				port.ips = slices.Insert(port.ips, 0, address.IP)
			}
		}
	})
	return local
}

func (r *Responder) readPartition(kind entry.PartitionKind, number uint32, visit func(entry.Record)) {
	selected := entry.NewPartitionID(kind, number)
	r.readView(func(id entry.PartitionID) bool { return id == selected }, visit)
}

// findPort returns nil if no local port has mac in network.
func (l *localView) findPort(network uint32, mac entry.MAC) *localPort {
	for _, port := range l.ports {
		if port.network == network && port.mac == mac {
			return port
		}
	}
	return nil
}

// mayHoldAddress reports whether ip is an IP, or in an address pair, of a local port of network.
func (l *localView) mayHoldAddress(network uint32, ip entry.IP) bool {
	for _, port := range l.ports {
		if port.network == network && (slices.Contains(port.ips, ip) || slices.ContainsFunc(port.pairs, func(pair entry.Prefix) bool { return pair.Contains(ip) })) {
			return true
		}
	}
	return false
}

// networkView is the part of a network's partition that concerns some addresses.
type networkView struct {
	candidates []entry.AddressCandidate
	// assigned has those of the addresses that a port or a router has.
	assigned map[entry.IP]entry.Neighbor
	// locations has the tunnel IPs of the bound ports among candidates and assigned.
	locations map[entry.MAC]entry.IP
}

func (r *Responder) readNetworkView(network uint32, ips ...entry.IP) *networkView {
	found, isSelected := &networkView{assigned: map[entry.IP]entry.Neighbor{}, locations: map[entry.MAC]entry.IP{}}, map[entry.IP]bool{}
	for _, ip := range ips {
		isSelected[ip] = true
	}
	isNeeded := map[entry.MAC]bool{}
	r.readPartition(entry.PartitionNetwork, network, func(record entry.Record) {
		if neighbor := record.Neighbor(); record.Kind() == entry.KindNeighbor && isSelected[neighbor.IP] {
			found.assigned[neighbor.IP], isNeeded[neighbor.MAC] = neighbor, true
		} else if record.Kind() == entry.KindAddressCandidate {
			found.candidates, isNeeded[record.AddressCandidate().MAC] = append(found.candidates, record.AddressCandidate()), true
		}
	})
	r.readPartition(entry.PartitionNetwork, network, func(record entry.Record) {
		if location := record.MACLocation(); record.Kind() == entry.KindMACLocation && isNeeded[location.MAC] {
			found.locations[location.MAC] = location.TunnelIP
		}
	})
	return found
}

// getFixedHolder returns the MAC of the router or the bound port that has ip, or 0. No announcement takes ip from those.
func (n *networkView) getFixedHolder(ip entry.IP) entry.MAC {
	if neighbor := n.assigned[ip]; neighbor.Owner == 0 || n.locations[neighbor.MAC] != 0 {
		return neighbor.MAC
	}
	return 0
}

// listCandidates returns the MACs of the bound ports that may announce ip.
func (n *networkView) listCandidates(ip entry.IP) (macs []entry.MAC) {
	if n.getFixedHolder(ip) != 0 || !isUnicast(ip) {
		return nil
	}
	_, isReserved := n.assigned[ip]
	for _, candidate := range n.candidates {
		if candidate.Prefix.Contains(ip) && (!isReserved || candidate.Prefix.Length == 32) && n.locations[candidate.MAC] != 0 {
			macs = append(macs, candidate.MAC)
		}
	}
	return macs
}

// listDomainHosts returns the tunnel IPs of the hypervisors that have network in their view, with repetitions.
func (r *Responder) listDomainHosts(network uint32) (tunnelIPs []entry.IP) {
	routers := map[uint32]entry.PartitionID{}
	r.readView(func(id entry.PartitionID) bool { return id.Kind() == entry.PartitionRouter }, func(record entry.Record) {
		if record.Kind() == entry.KindRouterInterface {
			routers[record.RouterInterface().Network] = record.Partition
		}
	})
	r.readView(func(id entry.PartitionID) bool {
		return id.Kind() == entry.PartitionNetwork && (id.Number() == network || routers[network] != 0 && routers[id.Number()] == routers[network])
	}, func(record entry.Record) {
		if record.Kind() == entry.KindMACLocation || record.Kind() == entry.KindMigrationCopy {
			tunnelIPs = append(tunnelIPs, record.MACLocation().TunnelIP)
		}
	})
	return tunnelIPs
}
