package differential

import (
	"math/rand/v2"
	"net/netip"
	"slices"
)

const (
	connectionCount = 30
	// newConnectionCount connections replace the oldest in each round.
	newConnectionCount = 6
	// fragmentedReplyPass is the last pass of a round.
	fragmentedReplyPass = 3
)

// probe is a packet and the interface that sends it.
type probe struct {
	vif
	packet
}

// traffic generates probes. Every tenant uses every tuple, and whichever port
// has an address at the moment continues that address's connections.
type traffic struct {
	random      *rand.Rand
	isUserspace bool
	connections []tuple
	// lastPortNumber is the latest client port, which only one connection uses.
	lastPortNumber uint16
}

func (t *traffic) newTuple(protocol string) tuple {
	t.lastPortNumber++
	indexes := t.random.Perm(len(addresses))
	connection := tuple{protocol, netip.AddrPortFrom(addresses[indexes[0]], 10000+t.lastPortNumber),
		netip.AddrPortFrom(addresses[indexes[1]], pickOne(t.random, portNumbers))}
	if protocol == "icmp" {
		connection.server = netip.AddrPortFrom(connection.server.Addr(), connection.client.Port())
	}
	return connection
}

// newConnection sometimes returns a UDP tuple between two service ports, which rules can admit from either side.
func (t *traffic) newConnection() tuple {
	connection := t.newTuple(pickOne(t.random, []string{"udp", "udp", "udp", "tcp", "tcp", "icmp"}))
	symmetric := connection
	symmetric.client = netip.AddrPortFrom(connection.client.Addr(), pickOne(t.random, portNumbers))
	if connection.protocol == "udp" && t.random.IntN(2) == 0 && !slices.Contains(t.connections, symmetric) && !slices.Contains(t.connections, symmetric.reverse()) {
		return symmetric
	}
	return connection
}

// listProbes returns the packet as the owners of its source address in all tenants would send it, also from stale interfaces.
func listProbes(w world, connection tuple, kind packetKind) (probes []probe) {
	for _, tenant := range tenants {
		port := w.findOwner(tenant, connection.client.Addr())
		if port == nil {
			continue
		}
		p := packet{tuple: connection, kind: kind, sourceMAC: port.Mac, destinationMAC: getMAC(getGatewayAddress(connection.client.Addr())), ttl: 64}
		if destination := connection.server.Addr(); w.containsAddress(port.Network, destination) {
			p.destinationMAC = getMAC(destination)
			if owner := w.findOwner(tenant, destination); owner != nil {
				p.destinationMAC = owner.Mac
			}
		}
		for _, v := range w.listInterfaces(port.Id) {
			probes = append(probes, probe{v, p})
		}
	}
	return probes
}

// listExchange returns one packet of an established connection, from its client or its server.
func listExchange(w world, connection tuple, isFromServer bool) []probe {
	switch {
	case connection.protocol == "icmp" && isFromServer:
		return listProbes(w, connection.reverse(), kindAccept)
	case connection.protocol == "icmp":
		return listProbes(w, connection, kindOpen)
	case isFromServer:
		return listProbes(w, connection.reverse(), kindData)
	}
	return listProbes(w, connection, kindData)
}

// generateRound returns four passes. A pass has one packet of each connection
// in each tenant, so the order within it does not matter.
func (t *traffic) generateRound(w world) (passes [4][]probe) {
	t.connections = t.connections[min(newConnectionCount, len(t.connections)):]
	for _, connection := range t.connections {
		isFromServer := t.random.IntN(2) == 0
		passes[0] = append(passes[0], listExchange(w, connection, isFromServer)...)
		passes[1] = append(passes[1], listExchange(w, connection, !isFromServer)...)
		if connection.protocol == "udp" && t.random.IntN(4) == 0 {
			passes[2] = append(passes[2], listProbes(w, connection.reverse(), kindError)...)
		}
	}
	for len(t.connections) < connectionCount {
		connection := t.newConnection()
		t.connections = append(t.connections, connection)
		if connection.protocol == "tcp" {
			passes[0] = append(passes[0], listProbes(w, connection, kindOpen)...)
			passes[1] = append(passes[1], listProbes(w, connection.reverse(), kindAccept)...)
		} else {
			passes[0] = append(passes[0], listExchange(w, connection, false)...)
			passes[1] = append(passes[1], listExchange(w, connection, true)...)
		}
		passes[2] = append(passes[2], listExchange(w, connection, false)...)
	}
	passes[0] = append(passes[0], t.generateSinglePackets(w)...)
	inbound, replies := t.generateFloatingPackets(w)
	passes[1], passes[2], passes[fragmentedReplyPass] = append(passes[1], inbound...), append(passes[2], replies[0]...), replies[1]
	for _, pass := range passes {
		t.random.Shuffle(len(pass), func(a, b int) { pass[a], pass[b] = pass[b], pass[a] })
	}
	return passes
}

// generateSinglePackets returns fragmented, forged and other packets that belong to no lasting connection.
func (t *traffic) generateSinglePackets(w world) (probes []probe) {
	otherAddress := pickOne(t.random, addresses)
	for _, alter := range []func(p *packet){
		func(p *packet) { p.payloadSize = 2000 },
		func(p *packet) { p.payloadSize = 9000 },
		func(p *packet) { p.payloadSize = 64000 },
		func(p *packet) { p.ttl = 1 },
		func(p *packet) { p.ttl, p.destinationMAC = 1, getMAC(getGatewayAddress(p.client.Addr())) },
		func(p *packet) { p.protocol, p.kind = "sctp", kindOpen },
		func(p *packet) {
			p.tuple = tuple{"253", netip.AddrPortFrom(p.client.Addr(), 0), netip.AddrPortFrom(p.server.Addr(), 0)}
		},
		func(p *packet) {
			p.protocol, p.kind, p.ttl = "icmp", kindOpen, uint8(1+p.client.Port()%2)
			p.server, p.destinationMAC = netip.AddrPortFrom(getGatewayAddress(otherAddress), p.client.Port()), getMAC(getGatewayAddress(p.client.Addr()))
		},
		func(p *packet) {
			p.kind, p.destinationMAC = kindDiscover, "ff:ff:ff:ff:ff:ff"
			p.client, p.server = netip.MustParseAddrPort("0.0.0.0:68"), netip.MustParseAddrPort("255.255.255.255:67")
		},
		func(p *packet) { p.sourceMAC = getMAC(otherAddress) },
		func(p *packet) { p.client = netip.AddrPortFrom(otherAddress, p.client.Port()) },
		func(p *packet) { p.client = netip.AddrPortFrom(virtualAddress, p.client.Port()) },
		func(p *packet) { p.destinationMAC = getMAC(otherAddress) },
		func(p *packet) { p.destinationMAC = getMAC(getGatewayAddress(p.client.Addr())) },
		func(p *packet) { p.destinationMAC = "ff:ff:ff:ff:ff:ff" },
		func(p *packet) { p.kind = kindError },
		func(p *packet) {
			p.server, p.destinationMAC = netip.AddrPortFrom(externalAddress, p.server.Port()), getMAC(getGatewayAddress(p.client.Addr()))
		},
		func(p *packet) { p.kind, p.destinationMAC = kindARP, "ff:ff:ff:ff:ff:ff" },
		func(p *packet) {
			p.kind, p.destinationMAC, p.server = kindARP, "ff:ff:ff:ff:ff:ff", netip.AddrPortFrom(getGatewayAddress(otherAddress), 0)
		},
	} {
		for _, single := range listProbes(w, t.newTuple("udp"), kindData) {
			alter(&single.packet)
			probes = append(probes, single)
		}
	}
	return probes
}
