package view_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// claimGenerator draws from so few addresses and MACs that the owner of two networks and another tenant collide often.
type claimGenerator struct{ *rand.Rand }

func (g claimGenerator) drawOne(texts ...string) string { return texts[g.IntN(len(texts))] }

func (g claimGenerator) drawMAC() entry.MAC {
	return []entry.MAC{0x00005e000201, 0x00005e000202, 0x020000000001, 0x020000000002, entry.AgentMAC}[g.IntN(5)]
}
func (g claimGenerator) drawIPv4() string { return fmt.Sprint("10.0.0.", 10+g.IntN(6)) }
func (g claimGenerator) drawIPv6() string { return fmt.Sprint("2001:db8::", 10+g.IntN(6)) }
func (g claimGenerator) drawTarget() string {
	return g.drawOne(g.drawIPv6(), g.drawMAC().ComputeLinkLocal().String())
}

func (g claimGenerator) drawNetwork(id string) *holdfastv1.Network {
	network := &holdfastv1.Network{
		Id: id, Tenant: "owner", Shared: id == "overlay" || g.IntN(5) > 0, Cidrs: []string{"10.0.0.0/24", "2001:db8::/64"}, Dhcp: &holdfastv1.DHCP{DnsServers: []string{g.drawIPv4()}},
		Subnets: []*holdfastv1.Subnet{{Cidr: "2001:db8::/64", Ipv6AddressMode: "slaac", Dhcp: &holdfastv1.DHCP{DnsServers: []string{g.drawTarget()}}}},
	}
	if network.Shared && g.IntN(5) == 0 {
		network.TrustedTenants = []string{"other"}
	}
	if id == "public" {
		network.Provider, network.Subnets[0].Dhcp.Gateway = &holdfastv1.Provider{PhysicalNetwork: "physical"}, g.drawTarget()
	}
	return network
}

func (g claimGenerator) drawOperation() *holdfastv1.Operation {
	network, id := g.drawOne("overlay", "public"), fmt.Sprint("resource-", g.IntN(4))
	switch g.IntN(6) {
	case 0:
		return intenttest.Put(g.drawNetwork(network))
	case 1:
		return intenttest.Delete([]intent.Kind{intent.KindPort, intent.KindRouter}[g.IntN(2)], id)
	case 2:
		ips := []string{g.drawIPv4(), g.drawIPv6()}
		return intenttest.Put(&holdfastv1.Router{Id: id, Tenant: g.drawOne("owner", "other", "other"), Gateway: &holdfastv1.Gateway{Network: "public", Ips: ips[g.IntN(2):], Hypervisors: []string{"hv-1"}}})
	case 3:
		pair := g.drawOne(g.drawIPv4()+"/32", g.drawTarget()+"/128", "fe80::200:5eff:fe00:200/120", "fe80::/65")
		return intenttest.Put(&holdfastv1.Port{Id: id, Network: network, Mac: "02:00:00:00:09:0" + id[len(id)-1:], Hypervisor: "hv-1", AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: pair}}})
	}
	return intenttest.Put(&holdfastv1.Port{Id: id, Network: network, Tenant: "other", Mac: g.drawMAC().String(), Ips: []string{g.drawIPv4(), g.drawIPv6()}, Hypervisor: "hv-1"})
}

type networkAddress struct {
	network uint32
	address netip.Addr
}

// listOwnerPrefixes returns the addresses to which the tenant of network directs traffic, from the API's forms.
func listOwnerPrefixes(snapshot *intent.Snapshot, network *holdfastv1.Network) (prefixes []netip.Prefix) {
	for _, text := range append(network.ListDNSServers(), network.Subnets[0].Dhcp.Gateway, entry.AgentMAC.ComputeLinkLocal().String()) {
		if address, err := netip.ParseAddr(text); err == nil {
			prefixes = append(prefixes, netip.PrefixFrom(address, address.BitLen()))
		}
	}
	ports, _, _ := snapshot.List(intent.Filter{Kind: intent.KindPort}, "", intent.MaxPageSize)
	for _, port := range ports {
		for _, pair := range port.GetPort().AllowedAddressPairs {
			if port.GetPort().Network == network.Id {
				prefixes = append(prefixes, netip.MustParsePrefix(pair.Cidr))
			}
		}
	}
	return prefixes
}

// listClaimViolations compares the claims with the neighbors of hv-0, whose ports could take any address, and with the owner's addresses.
func listClaimViolations(snapshot *intent.Snapshot) (violations []string) {
	neighbors := map[networkAddress]bool{}
	for _, record := range view.Compute(snapshot, "hv-0") {
		switch record.Kind() {
		case entry.KindNeighbor:
			neighbors[networkAddress{record.Partition.Number(), record.Neighbor().IP.Addr()}] = true
		case entry.KindIPv6Neighbor:
			neighbors[networkAddress{record.Partition.Number(), record.IPv6Neighbor().IP.Addr()}] = true
		}
	}
	for _, resource := range slices.Concat(slices.Collect(snapshot.ScanResources(intent.KindPort)), slices.Collect(snapshot.ScanResources(intent.KindRouter))) {
		for _, claim := range intent.ListClaims(resource) {
			report := func(problem string) {
				violations = append(violations, fmt.Sprintf("%s: %s of %s %s", problem, claim.Address, resource.GetKind(), resource.GetMetadata().ID))
			}
			if key := (networkAddress{claim.Network, claim.Address}); neighbors[key] {
				delete(neighbors, key)
			} else {
				report("no neighbor of its own")
			}
			exported, _ := snapshot.Get(intent.KindNetwork, snapshot.GetID(intent.KindNetwork, claim.Network))
			network, ip := exported.GetNetwork(), claim.Address.As16()
			isEUI64 := claim.Address.IsLinkLocalUnicast() && ip[11] == 0xff && ip[12] == 0xfe
			if snapshot.GetTenantName(resource.GetMetadata().Tenant) == "owner" || network.TrustedTenants != nil || claim.Address.IsLinkLocalUnicast() && !isEUI64 {
				continue
			}
			if slices.ContainsFunc(listOwnerPrefixes(snapshot, network), func(prefix netip.Prefix) bool { return prefix.Contains(claim.Address) }) {
				report("an address of the owner")
			}
			if isEUI64 && network.Provider != nil {
				report("a physical machine's address")
			}
		}
	}
	for key := range neighbors {
		violations = append(violations, fmt.Sprint("no claimant: ", key))
	}
	return violations
}

func TestEachNeighborHasOneClaimantAndNoneTakesAnAddressOfTheOwner(t *testing.T) {
	const stepCount = 80
	violationCountAtVersion5, acceptedCount := 0, 0
	for seed := range uint64(150) {
		g, state := claimGenerator{rand.New(rand.NewPCG(seed, 0))}, intent.NewStateAt(intent.FeatureVersion5)
		setup := []*holdfastv1.Operation{intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.1"}), intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: "192.0.2.2"})}
		for _, id := range []string{"overlay", "public"} {
			setup = append(setup, intenttest.Put(g.drawNetwork(id)), intenttest.Put(&holdfastv1.Port{Id: id, Network: id, Mac: "02:00:00:00:08:08", Hypervisor: "hv-0", PortSecurityDisabled: true}))
		}
		require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(setup...)).Result.Error)
		for step := range stepCount {
			if step == stepCount/2 {
				violationCountAtVersion5 += len(listClaimViolations(state.Snapshot()))
				state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion6))
				require.Empty(t, listClaimViolations(state.Snapshot()), "seed %d, after the raise", seed)
			}
			request := intenttest.NewRequest([]*holdfastv1.Operation{g.drawOperation(), g.drawOperation()}[g.IntN(2):]...)
			if intenttest.Apply(state, request).Result.Error == nil && step >= stepCount/2 {
				acceptedCount++
				require.Empty(t, listClaimViolations(state.Snapshot()), "seed %d, after %v", seed, request)
			}
		}
	}
	require.Greater(t, violationCountAtVersion5, 100, "the check fails on the rules of feature version 5")
	require.Greater(t, acceptedCount, 1000)
}
