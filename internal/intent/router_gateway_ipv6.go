package intent

import (
	"cmp"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// A gateway with an IPv6 address routes the IPv6 of its router's networks, without translation.

// electionRange, in the reserved 240.0.0.0/4, has the Gateway.IP of a gateway without an IPv4 address.
const electionRange entry.IP = 253 << 24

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

// claimGatewayIPs also sets the IP of a gateway with IsIPv6Only.
func (t *transaction) claimGatewayIPs(router *Router, network *Network) (err *Error) {
	gateway, ip := router.Gateway, router.Gateway.GetIPv6()
	if gateway.IsIPv6Only {
		gateway.IP = electionRange | entry.IP(router.Number)
		err = t.claimMAC(newElementField("gateway.ips", 0, ""), ip.String, network, entry.MACLocation{MAC: entry.GetFloatingMAC(gateway.IP)}, router)
	} else {
		err = t.claimPublicIP(newElementField("gateway.ips", gateway.ipv6.getIPv4Position(0), ""), network, gateway.IP, router)
	}
	if err != nil || ip.IsZero() {
		return err
	}
	path := newElementField("gateway.ips", int(gateway.ipv6.positions[0]), "")
	return cmp.Or(t.claimIPv6(path, network, ip, entry.GetFloatingMAC(gateway.IP)), t.checkNextHop(network, path, ip.Addr()))
}
