package intent

import (
	"cmp"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// A gateway with an IPv6 address routes the IPv6 of its router's networks, without translation. Its MAC follows from its IPv4 address, so it needs both.

// gatewayIPv6EntryCount is the number of its further entries: one of the router, and a local one.
const gatewayIPv6EntryCount = 2

// GetIPv6 returns zero if g is nil or has no IPv6 address.
func (g *Gateway) GetIPv6() entry.IPv6 {
	if g == nil || len(g.ipv6.Items) == 0 {
		return entry.IPv6{}
	}
	return g.ipv6.Items[0]
}

func (p *parser) parseGatewayIPv6(index int, text string, gateway *Gateway) {
	path := newElementField("gateway.ips", index, "")
	gateway.ipv6.add(index, p.parseIPv6(path, text, useGlobal))
	if len(gateway.ipv6.Items) > 1 {
		p.rejectValue(path, text, "is the gateway's second IPv6 address, but it can have only one")
	}
}

func (t *transaction) claimGatewayIPv6(gateway *Gateway, network *Network) *Error {
	ip := gateway.GetIPv6()
	if ip.IsZero() {
		return nil
	}
	path := newElementField("gateway.ips", int(gateway.ipv6.positions[0]), "")
	return cmp.Or(t.claimIPv6(path, network, ip, entry.GetFloatingMAC(gateway.IP)), network.checkNextHop(path, ip.Addr()))
}
