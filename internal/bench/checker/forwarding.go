package checker

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
	"github.com/nalora-cloud/holdfast/internal/view"
)

const (
	tracedHypervisorCount = 32
	// Each traced hypervisor's ports send to this many ports of their own tenant, and of other tenants.
	peersPerHypervisor            = 16
	crossTenantPortsPerHypervisor = 3
	maxServicesPerPair            = 16
	// maxTracedFlowCount bounds the memory of one tracer, and the tables that it indexes for gateways.
	maxTracedFlowCount = 1 << 20
)

// checkForwarding traces packets through the final tables and compares their
// verdict with reachability. The expected tables share the product's mapping from
// entries to flows, so only this check can find a fault in that mapping. It
// compiles the tables here, and recompileTables shows that the switches hold them.
func (c *checker) checkForwarding(final *intent.Snapshot) {
	expected, views := c.buildReachability(), view.NewComputer(final)
	var hypervisors []string
	for _, hypervisor := range c.run.Hypervisors {
		if len(expected.portsByHypervisor[hypervisor]) > 0 {
			hypervisors = append(hypervisors, hypervisor)
		}
	}
	rand.New(rand.NewPCG(c.options.Seed, 0)).Shuffle(len(hypervisors), reflect.Swapper(hypervisors))
	var mutex sync.Mutex
	// In a small fleet each hypervisor is traced several times, with different peers.
	forEachIndex(min(4*len(hypervisors), tracedHypervisorCount), func(index int, _ *struct{}) {
		t := &tracer{
			violations: &c.violations, expected: expected, snapshot: final, switches: map[string]*trace.Switch{},
			compile: func(hypervisor string) []flow.Flow { return compileTable(views, hypervisor) },
			random:  rand.New(rand.NewPCG(c.options.Seed, uint64(index))),
		}
		t.traceHypervisor(hypervisors[index%len(hypervisors)])
		mutex.Lock()
		defer mutex.Unlock()
		c.result.Coverage.TracedPackets += t.tracedCount
		c.result.Coverage.DeliveredPackets += t.deliveredCount
	})
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

type tracer struct {
	violations *violationLog
	expected   *reachability
	// snapshot only translates between IDs and slots or tunnel IPs.
	snapshot *intent.Snapshot
	compile  func(hypervisor string) []flow.Flow
	switches map[string]*trace.Switch
	random   *rand.Rand

	// flowCount is that of switches.
	flowCount, tracedCount, deliveredCount int
}

// traceHypervisor sends packets from the ports of hypervisor to local ports and
// to those of one other hypervisor. Indexing a table costs far more than a packet.
func (t *tracer) traceHypervisor(hypervisor string) {
	senders := t.expected.portsByHypervisor[hypervisor]
	peer := selectElement(t.random, t.expected.portsByTenant[t.expected.getTenant(selectElement(t.random, senders))])
	targets := slices.Concat(senders, t.expected.portsByHypervisor[peer.Hypervisor])
	peerCount, crossTenantCount := 0, 0
	for range 100 * peersPerHypervisor {
		sender, target := selectElement(t.random, senders), selectElement(t.random, targets)
		switch sameTenant := t.expected.getTenant(sender) == t.expected.getTenant(target); {
		case len(sender.Ips) == 0 || len(target.Ips) == 0:
		case sameTenant && peerCount < peersPerHypervisor && (sender != target || peerCount == 0):
			peerCount++
			t.traceMetadata(sender)
			t.traceGateway(t.expected, sender, outsideIPv4)
			t.tracePair(sender, target)
		case !sameTenant && crossTenantCount < crossTenantPortsPerHypervisor:
			crossTenantCount++
			t.tracePair(sender, target)
		}
	}
	t.traceIPv6(hypervisor, peer.Hypervisor)
}

// listServices returns a tuple for each protocol, and for the edges of the port ranges of rules.
func listServices(rules []*holdfastv1.SecurityRule) []trace.Tuple {
	services := []trace.Tuple{
		{Protocol: flow.ProtocolICMP},
		{Protocol: flow.ProtocolTCP, SourcePort: 40000, DestinationPort: 443},
		{Protocol: flow.ProtocolUDP, SourcePort: 40000, DestinationPort: 53},
	}
	for _, rule := range rules {
		if len(services) >= maxServicesPerPair {
			break
		}
		if rule.PortMax == 0 {
			if protocol := getProtocolNumber(rule); protocol > flow.ProtocolUDP {
				services = append(services, trace.Tuple{Protocol: protocol})
			}
			continue
		}
		for _, port := range []uint32{rule.PortMin - 1, rule.PortMin, rule.PortMax, rule.PortMax + 1} {
			services = append(services, trace.Tuple{Protocol: getProtocolNumber(rule), SourcePort: 40000, DestinationPort: uint16(port)})
		}
	}
	return services
}

// tracePair addresses target directly and through the router, with true and with forged source addresses.
func (t *tracer) tracePair(sender, target *holdfastv1.Port) {
	senderMAC, targetMAC := parseMAC(sender.Mac), t.expected.getNetworkMAC(target)
	senderIP, targetIP := parseIP(selectElement(t.random, sender.Ips)), parseIP(selectElement(t.random, target.Ips))
	gatewayMAC := t.expected.findGatewayMAC(sender.Network)
	routes := t.expected.routers[sender.Network].GetRoutes()
	for _, tuple := range listServices(slices.Concat(t.expected.listRules(target), t.expected.listRules(sender))) {
		tuple.SourceIP, tuple.DestinationIP = senderIP, targetIP
		t.traceConnection(sender, trace.NewIPPacket(senderMAC, targetMAC, tuple))
		t.traceConnection(sender, trace.NewIPPacket(senderMAC^1, targetMAC, tuple))
		forged := tuple
		forged.SourceIP ^= 1
		t.traceConnection(sender, trace.NewIPPacket(senderMAC, targetMAC, forged))
		if gatewayMAC != 0 {
			t.traceConnection(sender, trace.NewIPPacket(senderMAC, gatewayMAC, tuple))
		}
		if gatewayMAC != 0 && len(t.expected.floatingByPort[sender.Id]) > 0 {
			outbound := tuple
			outbound.DestinationIP = parseIP("203.0.113.1")
			t.traceConnection(sender, trace.NewIPPacket(senderMAC, gatewayMAC, outbound))
		}
		if len(routes) > 0 && sender == target {
			tuple.DestinationIP = entry.NewIP(parsePrefix(selectElement(t.random, routes).Destination).Addr())
			t.traceConnection(sender, trace.NewIPPacket(senderMAC, gatewayMAC, tuple))
		}
	}

	if t.expected.isVirtualIP(sender.Network, targetIP) || t.expected.hasFloatingIP(sender.Network, targetIP) || t.expected.hasGatewayIP(sender.Network, targetIP) {
		return
	}
	request := trace.NewARPRequest(senderMAC, senderIP, targetIP)
	var answer entry.MAC
	if result, _ := t.sendPacket(sender, request); result.Verdict == trace.Answered {
		answer = result.Packet.ARPSenderMAC
	}
	if expected := t.expected.resolveAddress(sender, targetIP); answer != expected {
		t.violations.addf(KindWrongForwarding, "%v from port %q was answered with %v, expected %v (zero: no answer)", request, sender.Id, answer, expected)
	}
}

// traceConnection checks the first packet of a connection and, if that arrives, the reply.
func (t *tracer) traceConnection(sender *holdfastv1.Port, packet trace.Packet) {
	t.clearConnections()
	if floatingIP := t.expected.findFloatingIP(sender, packet); floatingIP != 0 {
		if !t.expected.admitsPacket(sender, "egress", packet.DestinationIP, packet.Tuple, t.expected.hasVersion4Flows()) {
			t.compareReceiver(sender, packet, nil) // It does not take the router's default route instead.
		} else if result, _ := t.sendPacket(sender, packet); result.Packet.SourceIP != floatingIP {
			t.violations.addf(KindWrongForwarding, "%v from port %q became %v (%v), expected the source %v", packet, sender.Id, result.Packet, result, floatingIP)
		}
		return
	}
	receiver := t.expected.findReceiver(sender, packet)
	delivered, matches := t.compareReceiver(sender, packet, receiver)
	// A trace follows only one of the copies for a migrating port, so its other switch lacks the connection.
	if !matches || receiver == nil || receiver == sender || receiver.MigrationTarget+sender.MigrationTarget != "" {
		return
	}
	// With both ends equal, conntrack takes a reply for another packet of the opener.
	if packet.Protocol != flow.ProtocolICMP && packet.SourceIP == packet.DestinationIP && packet.SourcePort == packet.DestinationPort {
		return
	}
	// The reply needs no rule of its own.
	reply := delivered.NewReply()
	if reply.DestinationMAC == parseMAC(sender.Mac) { // The receiver would learn an alias with ARP.
		reply.DestinationMAC = t.expected.getNetworkMAC(sender)
	}
	if t.expected.forwardPacket(receiver, reply) == sender && t.expected.findFloatingIP(receiver, reply) == 0 {
		t.compareReceiver(receiver, reply, sender)
	}
}

func (t *tracer) compareReceiver(sender *holdfastv1.Port, packet trace.Packet, expected *holdfastv1.Port) (delivered trace.Packet, matches bool) {
	if t.expected.hasVirtualNextHop(sender, packet) {
		expected = nil // The tables have no learned flows.
	}
	result, receiver := t.sendPacket(sender, packet)
	if receiver != expected.GetId() {
		t.violations.addf(KindWrongForwarding, "%v from port %q reached %s (%v), expected %s",
			packet, sender.Id, cmp.Or(receiver, "no port"), result, cmp.Or(expected.GetId(), "no port"))
	}
	return result.Packet, receiver == expected.GetId() && expected != nil
}

// sendPacket returns the packet's last result, and the ID of the port that received it or "".
func (t *tracer) sendPacket(sender *holdfastv1.Port, packet trace.Packet) (result trace.Result, receiver string) {
	result, hypervisor := t.sendThroughTunnels(sender, packet)
	if result.Verdict == trace.External {
		// The physical network switches the frame to the other hypervisor that has its destination MAC, and floods an ARP request.
		target := findPort(t.expected.portsByNetwork[sender.Network], func(port *holdfastv1.Port) bool {
			return t.expected.getNetworkMAC(port) == result.Packet.DestinationMAC || result.Packet.EthType == flow.EthTypeARP && hasIP(port, result.Packet.DestinationIP)
		})
		hypervisor = target.GetHypervisor()
		if hypervisor != "" && hypervisor != sender.Hypervisor {
			result = t.getSwitch(hypervisor).Receive(result.Port, result.Packet)
		}
	}
	if result.Verdict != trace.Delivered {
		return result, ""
	}
	t.deliveredCount++
	return result, cmp.Or(t.findLocalPort(hypervisor, result.Port), "an unused slot")
}

// sendThroughTunnels returns the packet's last result before any physical network, and the hypervisor of that.
func (t *tracer) sendThroughTunnels(sender *holdfastv1.Port, packet trace.Packet) (result trace.Result, hypervisor string) {
	port, found := t.snapshot.FindResource(intent.KindPort, sender.Id).(*intent.Port)
	if !found { // The replay rejected its transaction, and has reported that.
		return result, ""
	}
	t.tracedCount++
	return t.followTunnels(sender.Hypervisor, t.getSwitch(sender.Hypervisor).Receive(uint32(port.Slot), packet))
}

// followTunnels continues a packet that has left hypervisor with result. Only one for a gateway takes two tunnels.
func (t *tracer) followTunnels(hypervisor string, result trace.Result) (last trace.Result, lastHypervisor string) {
	for tunnelCount := 0; tunnelCount < 2 && result.Verdict == trace.Tunneled; tunnelCount++ {
		next := t.snapshot.GetHypervisorIDByTunnelIP(result.TunnelIP)
		if next == "" {
			t.violations.addf(KindWrongForwarding, "%v from %s: no hypervisor has tunnel IP %v", result.Packet, hypervisor, result.TunnelIP)
			break
		}
		hypervisor, result = next, t.getSwitch(next).ReceiveFromTunnel(result.Tunnel, result.Packet)
	}
	return result, hypervisor
}

func (t *tracer) clearConnections() {
	for _, table := range t.switches {
		table.ClearConnections()
	}
}

// findLocalPort returns the ID of the port with an OpenFlow port number, or "".
func (t *tracer) findLocalPort(hypervisor string, number uint32) string {
	if registered := t.snapshot.FindResource(intent.KindHypervisor, hypervisor); registered != nil {
		return t.snapshot.GetPortIDBySlot(registered.GetMetadata().Number, uint16(number))
	}
	return ""
}

func (t *tracer) getSwitch(hypervisor string) *trace.Switch {
	if t.switches[hypervisor] == nil {
		flows := t.compile(hypervisor)
		t.switches[hypervisor], t.flowCount = trace.NewSwitch(flows), t.flowCount+len(flows)
	}
	return t.switches[hypervisor]
}
