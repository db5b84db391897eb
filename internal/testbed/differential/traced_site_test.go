package differential

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// This file runs worlds on the switches of package trace, which allows hundreds of them. Unlike those of a site, its uplinks are connected.

var (
	// tracedAddresses has the addresses that ports of each CIDR can have.
	tracedAddresses = parseAddresses("10.0.1.10", "10.0.1.11", "10.0.1.12", "10.0.2.10", "10.0.2.11", "10.0.3.10", "198.51.100.20", "198.51.100.21", "198.51.100.22", "192.0.2.20")
	// tracedPairs has single addresses in a private CIDR, in a provider's and in none, and wider prefixes.
	tracedPairs = []string{"10.0.1.100/32", "198.51.100.100/32", "203.0.113.2/32", "203.0.113.2/32", "10.0.2.10/32", "10.0.1.0/24", "0.0.0.0/0"}
	// otherTracedAddresses are assigned to no port.
	otherTracedAddresses = parseAddresses("10.0.1.100", "198.51.100.100", "203.0.113.2", "203.0.113.2", "203.0.113.3", "198.51.100.200", "10.0.1.1", "198.51.100.5")
)

func parseMAC(text string) entry.MAC {
	address, _ := net.ParseMAC(text) // The generators write valid addresses.
	return entry.NewMAC(address)
}

// generateTracedWorld returns a world in which many addresses have several meanings. The intent may refuse some of its ports and routers.
func generateTracedWorld(random *rand.Rand) world {
	w := world{}.clone()
	addNetwork := func(id, tenant, physicalNetwork string, cidrs ...string) {
		network := &holdfastv1.Network{Id: id, Tenant: tenant, Cidrs: cidrs, Shared: true, TrustedTenants: pickOne(random, [][]string{nil, {"blue"}, {"red", "blue"}})}
		network.TrustedTenants = slices.DeleteFunc(slices.Clone(network.TrustedTenants), func(trusted string) bool { return trusted == tenant })
		network.Dhcp = &holdfastv1.DHCP{Gateway: getGatewayAddress(netip.MustParsePrefix(cidrs[0]).Addr()).String()}
		if physicalNetwork != "" {
			network.Provider = &holdfastv1.Provider{PhysicalNetwork: physicalNetwork}
		}
		w.networks[id] = network
	}
	addNetwork("red-1", "red", "", []string{"10.0.1.0/24", "10.0.3.0/24", "10.0.2.0/24"}[:1+random.IntN(3)]...)
	addNetwork("red-2", "red", "", "10.0.2.0/24")
	addNetwork("blue-1", "blue", "", pickOne(random, []string{"10.0.1.0/24", "198.51.100.0/24"}))
	addNetwork(providerNetwork, pickOne(random, []string{"operator", "red"}), "physical", "198.51.100.0/24")
	addNetwork("storage", "red", "storage", pickOne(random, []string{"198.51.100.0/24", "192.0.2.0/24"}))

	router := &holdfastv1.Router{Id: "red", Tenant: "red", Gateway: &holdfastv1.Gateway{
		Network: providerNetwork, Ips: []string{gatewayAddresses[0].String()}, Hypervisors: []string{"hv-0", "hv-1"}[:1+random.IntN(2)], SnatDisabled: true,
	}}
	for _, address := range parseAddresses("10.0.1.1", "10.0.2.1") {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: getNetworkID("red", address), Ip: address.String(), Mac: getMAC(address)})
	}
	if random.IntN(2) == 0 {
		router.Routes = []*holdfastv1.Route{{Destination: pickOne(random, []string{"203.0.113.0/24", "0.0.0.0/0"}), NextHop: pickOne(random, []string{"10.0.1.10", "198.51.100.2"})}}
	}
	w.routers[router.Id] = router

	for _, tenant := range tenants[:2] {
		for _, name := range groupNames[:2] {
			w.groups[tenant+name] = &holdfastv1.SecurityGroup{Id: tenant + name, Tenant: tenant, Shared: name == groupNames[1]}
			for index, direction := range []string{"ingress", "egress", "ingress", "egress"} {
				rule := &holdfastv1.SecurityRule{Id: fmt.Sprint(tenant, name, index), SecurityGroup: tenant + name, Direction: direction, Protocol: pickOne(random, []string{"any", "any", "udp", "icmp"})}
				if rule.RemoteGroup = pickOne(random, []string{"", tenant + groupNames[0], tenant + groupNames[0], pickOne(random, tenants[:2]) + groupNames[1]}); rule.RemoteGroup == "" {
					rule.RemoteCidr = pickOne(random, []string{"", "", "10.0.1.0/24"})
				}
				w.rules[rule.Id] = rule
			}
		}
	}
	for _, network := range listByID(w.networks) {
		for _, address := range tracedAddresses {
			if !w.containsAddress(network.Id, address) || random.IntN(5) == 0 {
				continue
			}
			port := &holdfastv1.Port{Id: fmt.Sprint(network.Id, "-", address), Network: network.Id, Tenant: pickOne(random, []string{"red", "red", "blue"}),
				Mac: getMAC(address), Ips: []string{address.String()}, Hypervisor: vif{hostIndex: random.IntN(hostCount)}.getHypervisor()}
			port.SecurityGroups = []string{pickOne(random, []string{port.Tenant + groupNames[0], port.Tenant + groupNames[0], pickOne(random, tenants[:2]) + groupNames[1]})}
			if port.Tenant == network.Tenant || slices.Contains(network.TrustedTenants, port.Tenant) {
				switch random.IntN(8) {
				case 0:
					port.PortSecurityDisabled, port.SecurityGroups = true, nil
				case 1, 2, 3:
					port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: pickOne(random, tracedPairs)}}
				}
			}
			w.ports[port.Id] = port
		}
	}
	return w
}

// newOpenWorld returns a world of generateTracedWorld without ports and routes. The group "open" admits everything, and the provider network trusts nobody.
func newOpenWorld() world {
	w := generateTracedWorld(rand.New(rand.NewPCG(1, 1)))
	clear(w.ports)
	w.routers["red"].Routes, w.routers["red"].Gateway.Hypervisors = nil, []string{"hv-0", "hv-1"}
	w.networks["red-1"].Cidrs = []string{"10.0.1.0/24"}
	w.networks[providerNetwork].Tenant, w.networks[providerNetwork].TrustedTenants = "red", nil
	w.groups["open"] = &holdfastv1.SecurityGroup{Id: "open", Tenant: "red", Shared: true}
	for _, direction := range []string{"ingress", "egress"} {
		w.rules[direction] = &holdfastv1.SecurityRule{Id: direction, SecurityGroup: "open", Direction: direction}
	}
	return w
}

func (w world) addOpenPort(network, ip string, hostIndex int) *holdfastv1.Port {
	port := &holdfastv1.Port{Id: network + "-" + ip, Network: network, Mac: getMAC(netip.MustParseAddr(ip)), Ips: []string{ip},
		Hypervisor: vif{hostIndex: hostIndex}.getHypervisor(), SecurityGroups: []string{"open"}}
	w.ports[port.Id] = port
	return port
}

// applyIntent returns nil if the intent refuses w.
func applyIntent(w world, featureVersion uint32) *intent.State {
	state, operations := intent.NewStateAt(featureVersion), w.listOperations(world{})
	for hostIndex := range hostCount {
		operations = append(operations, intenttest.Put(&holdfastv1.Hypervisor{Id: vif{hostIndex: hostIndex}.getHypervisor(), TunnelIp: getTunnelIP(hostIndex)}))
	}
	if intenttest.Apply(state, intenttest.NewRequest(operations...)).Result.Error != nil {
		return nil
	}
	return state
}

func (w world) withIPv6() world {
	w.isIPv6 = true
	return w
}

// removeRefusedPorts returns w without the ports that the intent refuses in either family.
func removeRefusedPorts(t *testing.T, w world, featureVersion uint32) world {
	isValid := func() bool {
		return applyIntent(w, featureVersion) != nil && applyIntent(w.withIPv6(), featureVersion) != nil
	}
	if isValid() {
		return w
	}
	ports := listByID(w.ports)
	clear(w.ports)
	require.True(t, isValid(), "the intent refuses a world without ports:%s", w.withIPv6().describeChange(world{}))
	for _, port := range ports {
		if w.ports[port.Id] = port; !isValid() {
			delete(w.ports, port.Id)
		}
	}
	return w
}

// attachment is an OpenFlow port of one hypervisor.
type attachment struct {
	hostIndex int
	port      uint32
}

// output is a packet that a switch has sent to a local port, a physical network, the metadata proxy or its agent.
type output struct {
	attachment
	packet  trace.Packet
	request flow.Request
	// meters has those that the packet has passed, on any hypervisor.
	meters []hostMeter
}

type hostMeter struct {
	hostIndex int
	flow.MeterConfig
}

// tracedSite has a switch for each hypervisor of a world.
type tracedSite struct {
	world
	switches    [hostCount]*trace.Switch
	attachments map[string]attachment
	// networkIDs has the networks by number, and physicalMACs the MAC by which its network knows each port.
	networkIDs   map[uint32]string
	physicalMACs map[string]entry.MAC
}

func newTracedSite(t *testing.T, w world, featureVersion uint32) *tracedSite {
	state := applyIntent(w, featureVersion)
	require.NotNil(t, state, "the intent refuses the world")
	s := &tracedSite{world: w, attachments: map[string]attachment{}, networkIDs: map[uint32]string{}, physicalMACs: map[string]entry.MAC{}}
	for hostIndex := range s.switches {
		records := view.Compute(state.Snapshot(), vif{hostIndex: hostIndex}.getHypervisor())
		device, portIDs := trace.NewSwitch(pipeline.New().Compile(slices.Values(records))), map[uint16]string{}
		for _, record := range records {
			for id, port := range w.ports {
				if record.Kind() == entry.KindPortName && record.PortName().Name == entry.HashPortName(id) && port.Hypervisor == (vif{hostIndex: hostIndex}).getHypervisor() {
					portIDs[record.PortName().Slot], s.attachments[id] = id, attachment{hostIndex, uint32(record.PortName().Slot)}
				}
			}
		}
		for _, record := range records {
			switch record.Kind() {
			case entry.KindPortMAC:
				if id, isBound := portIDs[record.PortMAC().Slot]; isBound {
					s.networkIDs[record.PortMAC().Network], s.physicalMACs[id] = w.ports[id].Network, record.PortMAC().MAC
				}
			case entry.KindLocalGateway:
				if s.networkIDs[record.LocalGateway().Network] = providerNetwork; hostIndex == 0 {
					device.SetLearnedRules([]flow.Rule{flow.NewHolderRule(record.LocalGateway().Router, flow.HolderLocal)})
				}
			}
		}
		s.switches[hostIndex] = device
	}
	return s
}

// resolveAllNeighbors makes the switches know the holder of each address that their agents would resolve.
func (s *tracedSite) resolveAllNeighbors() {
	for _, device := range s.switches {
		device.ResolveNeighbor = func(network uint32, ip entry.IP) entry.MAC { return s.findHolder(s.networkIDs[network], ip.Addr()) }
		device.ResolveIPv6Neighbor = func(network uint32, ip entry.IPv6) entry.MAC {
			return s.findHolder(s.networkIDs[network], entry.IP(ip.Low).Addr())
		}
	}
}

// findHolder returns the MAC of the gateway or the port with address, or else of the first port with such a pair, or else of a physical machine.
func (s *tracedSite) findHolder(network string, address netip.Addr) (holder entry.MAC) {
	if network == providerNetwork && address == gatewayAddresses[0] {
		return parseMAC(getFloatingMAC(address))
	}
	for _, port := range listByID(s.ports) {
		switch {
		case port.Network != network:
		case getFirstAddress(port) == address:
			return s.physicalMACs[port.Id]
		case hasSinglePair(port, address):
			holder = cmp.Or(holder, s.physicalMACs[port.Id])
		}
	}
	if s.networks[network].GetProvider() != nil {
		return cmp.Or(holder, physicalMachineMAC)
	}
	return holder
}

const physicalMachineMAC entry.MAC = 0x02ee00000001

func getUplinkPort(physicalNetwork string) uint32 {
	return flow.GetSimulatedPort(entry.HashPhysicalNetwork(physicalNetwork))
}

func (a attachment) isUplink() bool { return a.port != flow.PortAgent && a.port > flow.PortTunnel }

// sendPacket returns all outputs of packet on all switches. A physical network floods each frame.
func (s *tracedSite) sendPacket(source attachment, packet trace.Packet) []output {
	if source.isUplink() {
		return s.floodPacket(output{attachment: attachment{-1, source.port}, packet: packet})
	}
	return s.followPacket(source.hostIndex, nil, func(device *trace.Switch) { device.Receive(source.port, packet) })
}

func (s *tracedSite) floodPacket(sent output) (outputs []output) {
	for hostIndex := range s.switches {
		if hostIndex != sent.hostIndex {
			outputs = append(outputs, s.followPacket(hostIndex, sent.meters, func(device *trace.Switch) { device.Receive(sent.port, sent.packet) })...)
		}
	}
	return outputs
}

// followPacket calls receive for the switch of hostIndex. The packet has passed meters before.
func (s *tracedSite) followPacket(hostIndex int, meters []hostMeter, receive func(*trace.Switch)) (outputs []output) {
	var continuations []func() []output
	device := s.switches[hostIndex]
	device.ObserveAction = func(action flow.Action, packet trace.Packet, fields flow.Values) {
		switch action := action.(type) {
		case flow.Meter:
			meters = append(slices.Clip(meters), hostMeter{hostIndex, flow.MeterConfig{Meter: action}})
		case flow.Output:
			sent, inputPort := output{attachment{hostIndex, action.Port}, packet, flow.Request(fields.Get(flow.RegisterRequest).Low), meters}, uint32(fields[flow.FieldInPort].Low)
			if action.Port == flow.PortIngress {
				sent.port = inputPort
			}
			tunnel := trace.Tunnel{SourceIP: entry.IP(fields[flow.FieldTunnelSource].Low), TunnelIP: entry.IP(fields[flow.FieldTunnelDestination].Low), VNI: uint32(fields[flow.FieldTunnelID].Low)}
			switch {
			case action.Port == inputPort && inputPort != flow.PortAgent:
			case sent.port == flow.PortTunnel:
				continuations = append(continuations, func() []output {
					return s.followPacket(int(tunnel.TunnelIP&0xff)-1, sent.meters, func(next *trace.Switch) { next.ReceiveFromTunnel(tunnel, packet) })
				})
			case sent.isUplink():
				continuations = append(continuations, func() []output { return append(s.floodPacket(sent), sent) })
			default:
				outputs = append(outputs, sent)
			}
		}
	}
	receive(device)
	for _, continuePacket := range continuations {
		outputs = append(outputs, continuePacket()...)
	}
	return outputs
}

// findPort returns the port at local, or nil.
func (s *tracedSite) findPort(local attachment) *holdfastv1.Port {
	for id, other := range s.attachments {
		if other == local {
			return s.ports[id]
		}
	}
	return nil
}

// newICMPError returns the "port unreachable" that the receiver of an IPv4 packet sends about it.
func newICMPError(received trace.Packet) trace.Packet {
	message := received.NewReply()
	message.Protocol, message.SourcePort, message.DestinationPort, message.ICMP, message.Quoted = flow.ProtocolICMP, 0, 0, trace.ICMPError, received.Tuple
	return message
}

// mapPacket returns the counterpart of an IPv4 packet.
func mapPacket(packet trace.Packet) trace.Packet {
	mapTuple := func(ipv4 trace.Tuple) trace.Tuple {
		ipv6 := trace.Tuple{Protocol: ipv4.Protocol, SourcePort: ipv4.SourcePort, DestinationPort: ipv4.DestinationPort}
		if ipv4.Protocol == flow.ProtocolICMP {
			ipv6.Protocol = flow.ProtocolICMPv6
		}
		return ipv6.WithAddresses(mapScopedAddress(ipv4.SourceIP.Addr()), mapScopedAddress(ipv4.DestinationIP.Addr()))
	}
	packet.EthType, packet.Tuple, packet.Quoted = flow.EthTypeIPv6, mapTuple(packet.Tuple), mapTuple(packet.Quoted)
	return packet
}

// scopedAddresses have a meaning only on one link or host. The values are their counterparts.
var scopedAddresses = map[string]string{"169.254.0.9": "fe80::9", "127.0.0.1": "::1", "224.0.0.9": "ff02::9"}

func mapScopedAddress(address netip.Addr) netip.Addr {
	if mapped, isScoped := scopedAddresses[address.String()]; isScoped {
		return netip.MustParseAddr(mapped)
	}
	return mapAddress(address)
}

// generatePacket returns an IPv4 packet from a port or a physical machine. Most have the addresses that the sender's stack would choose.
func (s *tracedSite) generatePacket(random *rand.Rand) (source attachment, packet trace.Packet) {
	ports := listByID(s.ports)
	pickAddress := func() netip.Addr {
		switch random.IntN(20) {
		case 0:
			return pickOne(random, parseAddresses("169.254.0.9", "127.0.0.1", "224.0.0.9"))
		case 1, 2, 3, 4, 5, 6, 7:
			return pickOne(random, otherTracedAddresses)
		}
		return getFirstAddress(pickOne(random, ports))
	}
	sender, destination := pickOne(random, ports), pickAddress()
	source, network, sourceMAC, sourceAddress := s.attachments[sender.Id], s.networks[sender.Network], parseMAC(sender.Mac), getFirstAddress(sender)
	if random.IntN(4) == 0 {
		network = s.networks[pickOne(random, []string{providerNetwork, providerNetwork, "storage"})]
		source, sourceMAC, sourceAddress = attachment{port: getUplinkPort(network.Provider.PhysicalNetwork)}, physicalMachineMAC, pickAddress()
	} else if (len(sender.AllowedAddressPairs) > 0 || sender.PortSecurityDisabled) && random.IntN(2) == 0 || random.IntN(20) == 0 {
		sourceAddress = pickAddress()
	}
	nextHop := destination
	switch {
	case random.IntN(6) == 0:
		nextHop = getFirstAddress(pickOne(random, ports))
	case s.containsAddress(network.Id, destination):
	case network.Id == providerNetwork && (source.isUplink() || random.IntN(2) == 0):
		nextHop = gatewayAddresses[0]
	default:
		nextHop = netip.MustParseAddr(network.Dhcp.Gateway)
	}
	destinationMAC := cmp.Or(s.findHolder(network.Id, nextHop), parseMAC(getMAC(nextHop)))
	tuple := trace.Tuple{Protocol: pickOne(random, []uint8{flow.ProtocolUDP, flow.ProtocolUDP, flow.ProtocolTCP, flow.ProtocolICMP})}.WithAddresses(sourceAddress, destination)
	if tuple.Protocol != flow.ProtocolICMP {
		tuple.SourcePort, tuple.DestinationPort = 40000, 53
	}
	packet = trace.NewIPPacket(sourceMAC, destinationMAC, tuple)
	packet.TTL = pickOne(random, []uint8{64, 64, 64, 64, 64, 64, 2, 1})
	return source, packet
}
