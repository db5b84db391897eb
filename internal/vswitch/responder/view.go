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
	// gateways is indexed by slot, and gatewayNetworks has their provider networks.
	gateways        map[uint16]entry.LocalGateway
	gatewayNetworks []uint32
	// ipv6Gateways is indexed by slot too.
	ipv6Gateways map[uint16]entry.IPv6LocalGateway
	// providers has the provider networks of the ports and the floating IPs.
	providers map[uint32]entry.Provider
}

func (l *localView) isProvider(network uint32) bool {
	_, found := l.providers[network]
	return found
}

type localPort struct {
	slot    uint16
	name    entry.NameHash
	network uint32
	// mac is the port's in the network, and interfaceMAC that of its guest. The latter is 0 without ips.
	mac, interfaceMAC entry.MAC
	// ips starts with the port's first IP.
	ips   []entry.IP
	pairs []entry.Prefix
	// ipv6Sources is sorted by index, and empty without IPv6.
	ipv6Sources []entry.IPv6Source
	// ipv6Owner is that of the port's entry.IPv6LocalNeighbor entries, if it has any.
	ipv6Owner entry.Owner
	// metadataIP is 0 unless the network has metadata.
	metadataIP entry.IP
	// migration is zero unless the port arrives or leaves.
	migration entry.PortMigration
}

func (p *localPort) isMigrating() bool { return p.migration != entry.PortMigration{} }

func (r *Responder) readLocalView() *localView {
	return readCached(r, localViewKey{}, r.buildLocalView)
}

type localViewKey struct{}

func (r *Responder) buildLocalView() *localView {
	local := &localView{ports: map[uint16]*localPort{}, providers: map[uint32]entry.Provider{}, ipv6Gateways: map[uint16]entry.IPv6LocalGateway{}}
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
			local.providers[record.Partition.Number()] = record.Provider()
		case entry.KindPortMigration:
			local.migrations = append(local.migrations, record.PortMigration())
			getPort(record.PortMigration().Slot).migration = record.PortMigration()
		case entry.KindFloatingIP:
			local.floatingIPs = append(local.floatingIPs, record.FloatingIP())
		case entry.KindPortMetadata:
			getPort(record.PortMetadata().Slot).metadataIP = record.PortMetadata().ServiceIP
		case entry.KindLocalGateway:
			local.addGateway(record.LocalGateway())
		case entry.KindPortName:
			getPort(record.PortName().Slot).name = record.PortName().Name
		case entry.KindPortMAC:
			address := record.PortMAC()
			port := getPort(address.Slot)
			port.network, port.mac = address.Network, address.MAC
		case entry.KindPortAddressPair:
			port := getPort(record.PortAddressPair().Slot)
			port.pairs = append(port.pairs, record.PortAddressPair().Prefix)
		case entry.KindIPv6Source:
			getPort(record.IPv6Source().Slot).addIPv6Source(record.IPv6Source())
		case entry.KindIPv6LocalNeighbor:
			getPort(record.IPv6LocalNeighbor().Slot).ipv6Owner = record.IPv6LocalNeighbor().Owner
		case entry.KindIPv6LocalGateway:
			local.ipv6Gateways[record.IPv6LocalGateway().Slot] = record.IPv6LocalGateway()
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

// hasPortName reports false for the zero name, that of a port without an entry.PortName.
func (l *localView) hasPortName(name entry.NameHash) bool {
	for _, port := range l.ports {
		if name != (entry.NameHash{}) && port.name == name {
			return true
		}
	}
	return false
}

func (p *localPort) mayHoldAddress(ip entry.IP) bool {
	return slices.Contains(p.ips, ip) || slices.ContainsFunc(p.pairs, func(pair entry.Prefix) bool { return pair.Contains(ip) })
}

// mayRedirectOwnIP reports whether ip is an IP of port that its guest may use from another MAC, and then receives for with that MAC.
func (l *localView) mayRedirectOwnIP(port *localPort, ip entry.IP) bool {
	return l.host.HasVersion4Flows && slices.Contains(port.ips, ip) && slices.ContainsFunc(port.pairs, func(pair entry.Prefix) bool { return pair.Contains(ip) })
}

// mayHoldAddress reports whether ip is an IP, or in an address pair, of a local port of network.
func (l *localView) mayHoldAddress(network uint32, ip entry.IP) bool {
	for _, port := range l.ports {
		if port.network == network && port.mayHoldAddress(ip) {
			return true
		}
	}
	return false
}

// selectSlots returns the slots of the local ports of network for which isSelected holds.
func (l *localView) selectSlots(network uint32, isSelected func(*localPort) bool) (slots []uint16) {
	for _, port := range l.ports {
		if port.network == network && isSelected(port) {
			slots = append(slots, port.slot)
		}
	}
	return slots
}
