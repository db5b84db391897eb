package checker

import (
	"cmp"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

// traceMetadata checks that exactly the enabled ports of a network with metadata reach the proxy, and that its reply returns to the sender.
// The first IP of sender selects the family.
func (t *tracer) traceMetadata(sender *holdfastv1.Port) {
	network := t.expected.networks[sender.Network]
	source, service := parseAddress(sender.Ips[0]), parseAddress(cmp.Or(network.GetMetadataAddress(), "169.254.169.254"))
	if source.Is6() {
		source, service = parseAddress("fe80::1234:5678:9abc:def0"), parseAddress("fe80::"+service.String())
	}
	request := trace.NewIPPacket(parseMAC(sender.Mac), t.expected.findGatewayMAC(sender.Network),
		trace.Tuple{Protocol: flow.ProtocolTCP, SourcePort: 40000, DestinationPort: 80}.WithAddresses(source, service))
	result, _ := t.sendPacket(sender, request)
	if isExpected := network.GetMetadata() && !sender.Disabled; isExpected != (result.Verdict == trace.Proxied) {
		t.violations.addf(KindWrongForwarding, "%v from port %q was %v, expected that it reaches the metadata proxy: %t", request, sender.Id, result, isExpected)
	} else if isExpected {
		reply := t.getSwitch(sender.Hypervisor).Receive(flow.PortMetadata, result.Packet.NewReply())
		if receiver := t.findLocalPort(sender.Hypervisor, reply.Port); reply.Verdict != trace.Delivered || receiver != sender.Id ||
			reply.Packet.Tuple != request.NewReply().Tuple || reply.Packet.DestinationMAC != request.SourceMAC {
			t.violations.addf(KindWrongForwarding, "the metadata proxy's reply to port %q became %v (%v), for port %q", sender.Id, reply.Packet, reply, receiver)
		}
	}
}
