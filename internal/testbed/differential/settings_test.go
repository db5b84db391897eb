package differential

import (
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// changeSettings disables a port or none, gives one a limit that no probe reaches, and toggles a network's
// metadata. It lets ports in trusting networks use other addresses, and more ports and rules use a shared group.
func (g *generator) changeSettings() {
	random := g.settingsRandom
	if random == nil || len(g.ports) == 0 {
		return
	}
	ports, shared := listByID(g.ports), g.groups[tenants[0]+groupNames[0]]
	for _, port := range ports {
		port.Disabled = false
	}
	pickOne(random, ports).Disabled = random.IntN(2) == 0
	pickOne(random, ports).Bandwidth = &holdfastv1.Bandwidth{EgressKbps: 1_000_000, IngressKbps: 1_000_000 + random.Uint32N(2)}
	network := pickOne(random, listByID(g.networks))
	if network.Metadata, network.MetadataAddress = !network.Metadata, ""; network.Metadata {
		network.MetadataAddress = "192.0.2.80"
	}
	for _, port := range ports {
		if g.isForeign(port) && len(port.AllowedAddressPairs) == 0 && !port.PortSecurityDisabled && random.IntN(4) == 0 {
			if port.PortSecurityDisabled = random.IntN(2) == 0; port.PortSecurityDisabled {
				port.SecurityGroups = nil
			} else {
				port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: virtualAddress.String() + "/32"}}
			}
		}
	}
	for _, network := range g.networks {
		network.TrustedTenants = tenants[:1]
	}
	shared.Shared = true
	for range 3 {
		if port := pickOne(random, ports); !port.PortSecurityDisabled && !slices.Contains(port.SecurityGroups, shared.Id) {
			port.SecurityGroups = append(port.SecurityGroups, shared.Id)
		}
		if rule := pickOne(random, listByID(g.rules)); rule.GetRemoteGroup() != "" {
			rule.RemoteGroup = shared.Id
		}
	}
}
