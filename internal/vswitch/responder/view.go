package responder

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// localView is the content of the view's entry.PartitionLocalPorts, and what that needs of entry.PartitionServices.
type localView struct {
	host       entry.Host
	ports      map[uint16]*localPort
	migrations []entry.PortMigration
	// networkPorts has the ports by network.
	networkPorts map[uint32][]*localPort
	// floatingIPs is indexed by their own network, and virtualFloatingIPs, those of virtual IPs, by the port's.
	floatingIPs, virtualFloatingIPs map[uint32][]entry.FloatingIP
	// floatingByIP and floatingByPortIP are indexed by the address on either side.
	floatingByIP, floatingByPortIP map[flow.LearnedKey]entry.FloatingIP
	// addresses is indexed by network and IP.
	addresses map[uint32]map[entry.IP]entry.LocalAddress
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
	tenant  uint32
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
	return readCached(r, localViewKey{}, func() *localView { return buildLocalView(r.readView) })
}

type localViewKey struct{}

func buildLocalView(readView vswitch.ViewReader) *localView {
	local := &localView{
		ports: map[uint16]*localPort{}, providers: map[uint32]entry.Provider{}, ipv6Gateways: map[uint16]entry.IPv6LocalGateway{},
		networkPorts: map[uint32][]*localPort{}, floatingIPs: map[uint32][]entry.FloatingIP{}, virtualFloatingIPs: map[uint32][]entry.FloatingIP{},
	}
	var addresses []entry.LocalAddress
	getPort := func(slot uint16) *localPort {
		if local.ports[slot] == nil {
			local.ports[slot] = &localPort{slot: slot}
		}
		return local.ports[slot]
	}
	readView(func(id entry.PartitionID) bool {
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
			floating := record.FloatingIP()
			local.floatingIPs[floating.Network] = append(local.floatingIPs[floating.Network], floating)
		case entry.KindNeighbor:
			if address, isLocal := record.Neighbor().AsLocalAddress(); isLocal {
				addresses = append(addresses, address)
			}
		case entry.KindPortNetwork:
			getPort(record.PortNetwork().Slot).tenant = record.PortNetwork().Tenant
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
	local.buildIndexes(addresses) // A read delays changes of the view, so this follows it.
	return local
}

func (l *localView) buildIndexes(addresses []entry.LocalAddress) {
	for _, port := range l.ports {
		l.networkPorts[port.network] = append(l.networkPorts[port.network], port)
	}
	l.floatingByIP, l.floatingByPortIP = map[flow.LearnedKey]entry.FloatingIP{}, map[flow.LearnedKey]entry.FloatingIP{}
	for _, floatingIPs := range l.floatingIPs {
		for _, floating := range floatingIPs {
			l.floatingByIP[getKey(getFloatingNeighbor(floating))], l.floatingByPortIP[getPortKey(floating)] = floating, floating
			if floating.IsVirtual {
				l.virtualFloatingIPs[floating.PortNetwork] = append(l.virtualFloatingIPs[floating.PortNetwork], floating)
			}
		}
	}
	l.addresses = map[uint32]map[entry.IP]entry.LocalAddress{}
	for _, address := range addresses {
		if l.addresses[address.Network] == nil {
			l.addresses[address.Network] = map[entry.IP]entry.LocalAddress{}
		}
		l.addresses[address.Network][address.IP] = address
	}
}

type servicesKey struct{ network uint32 }

// readServices returns the records of the entry.PartitionServices of network.
func (r *Responder) readServices(network uint32) []entry.Record {
	return readCached(r, servicesKey{network}, func() (records []entry.Record) {
		r.readPartition(entry.PartitionServices, network, func(record entry.Record) { records = append(records, record) })
		return records
	})
}

// findPort returns nil if no local port has mac in network.
func (l *localView) findPort(network uint32, mac entry.MAC) *localPort {
	for _, port := range l.networkPorts[network] {
		if port.mac == mac {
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
	return slices.ContainsFunc(l.networkPorts[network], func(port *localPort) bool { return port.mayHoldAddress(ip) })
}

// selectSlots returns the slots of the local ports of network for which isSelected holds.
func (l *localView) selectSlots(network uint32, isSelected func(*localPort) bool) (slots []uint16) {
	for _, port := range l.networkPorts[network] {
		if isSelected(port) {
			slots = append(slots, port.slot)
		}
	}
	return slots
}
