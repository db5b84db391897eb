package ovscluster

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestLinkLocalAlias(t *testing.T) {
	clustertest.RunInParallel(t)
	testLinkLocalAlias(t)
}

// Nothing in the intent names the physical router's link-local address.
func testLinkLocalAlias(t *testing.T) {
	const routerMAC = "02:00:00:00:ff:01"
	s := newProviderSite(t)
	router, remote := s.addProviderIPv6(t, "slaac")
	own := s.addSLAACMachine(t, "public", "198.51.100.20", "2001:db8:100::", "open6")
	s.applyIntent(t, newGroup("blue", "blue", &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6}, &holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6})...)
	addForeignMachine := func(address, mac string) *machine {
		added := s.createMachine(t, 0, "public", address, "blue")
		if mac != "" {
			added.port.Mac = mac
			added.MustRun(t, "ip link set eth0 address %s", mac)
		}
		added.configureIPv6(t).port.Tenant = "blue"
		s.plugMachine(t, added, 0)
		added.waitForLinkLocal(t)
		return added
	}
	waitForReply := func(sender *machine, destination string) {
		ovstest.WaitUntil(t, sender.ip.String()+" reaches "+destination, func() bool {
			return strings.Contains(sender.runPing("-c 1 -W 1 -I eth0", netip.MustParseAddr(destination)), " 1 received")
		})
	}
	ordinary := addForeignMachine("198.51.100.30", "")
	waitForReply(ordinary, getLinkLocal(routerMAC).String())
	alias := entry.ComputeAlias("", []entry.IP{198<<24 | 51<<16 | 100<<8 | 30}).ComputeLinkLocalAlias().String()
	senderMACs := map[*machine]string{router: routerMAC, own: own.port.Mac}
	for _, sender := range []*machine{router, own} {
		// Only the answer to the sender's own solicitation may resolve the alias, so the guest must not solicit the sender.
		ordinary.MustRun(t, "ip -6 neighbor replace %s lladdr %s dev eth0 nud permanent", getLinkLocal(senderMACs[sender]), senderMACs[sender])
		sender.MustRun(t, "ip -6 neighbor flush dev eth0")
		waitForReply(sender, alias)
		ordinary.MustRun(t, "ip -6 neighbor delete %s dev eth0", getLinkLocal(senderMACs[sender]))
	}

	impostor := addForeignMachine("198.51.100.31", routerMAC)
	impostor.requireConnection(t, remote, 80)
	own.MustRun(t, "ip -6 neighbor flush dev eth0")
	waitForReply(own, getLinkLocal(routerMAC).String())
	waitForReply(impostor, getLinkLocal(own.port.Mac).String())
	require.Contains(t, own.MustRun(t, "ip -6 neighbor show %s", getLinkLocal(routerMAC)), routerMAC)
	s.requireCommand(t, 0, "2 of 2 switches match", "verify")
}
