package intent

// A port in another tenant's shared network counts in the usage of both tenants. The network's
// tenant, its host, thus still bounds the network's size and the hypervisors that have it.

// getHostTenant returns 0 unless form is a port in another tenant's network.
func getHostTenant(form Resource) uint32 {
	if port, isPort := form.(*Port); isPort && port.NetworkTenant != port.Tenant {
		return port.NetworkTenant
	}
	return 0
}

// IsForeign reports whether p is in another tenant's network.
func (p *Port) IsForeign() bool { return getHostTenant(p) != 0 }

// IsRestricted reports whether p is foreign, and uses only its own addresses. Any other foreign port has a trusted tenant.
func (p *Port) IsRestricted() bool { return p.IsForeign() && !p.IsSecurityDisabled && !p.HasPairs() }

// HasPublicAddresses reports whether p is a restricted port of a provider network.
func (p *Port) HasPublicAddresses() bool { return p.IsInProvider && p.IsRestricted() }

// NeedsPublicAddresses reports whether p could claim addresses of others in a provider network, so that its switch must know them.
func (p *Port) NeedsPublicAddresses() bool { return p.IsInProvider && p.countPairEntries() > 0 }

// getHostUsage returns what p adds to the usage of its host tenant.
func (p *Port) getHostUsage() Usage {
	return Usage{Resources: 1, Ports: 1, Migrations: p.countMigrations(), Entries: 1 + p.countNeighbors() + p.countPairEntries()}
}

// assignPortTenant follows assignTenant if isStated.
func (t *transaction) assignPortTenant(port *Port, network *Network, isStated bool) *Error {
	port.NetworkTenant = 0
	if !isStated {
		port.Tenant = network.Tenant
		return nil
	}
	port.NetworkTenant = network.Tenant
	switch {
	case t.isTrusted(network, port.Tenant):
		return nil
	case !network.IsShared:
		return newConflict("tenant", t.GetTenantName(port.Tenant), "network %q belongs to tenant %q and is not shared", network.ID, t.GetTenantName(network.Tenant))
	case port.IsSecurityDisabled:
		return newConflict("port_security_disabled", true, "would let the port use the addresses of other tenants in network %q, whose trusted_tenants lacks its tenant", network.ID)
	case port.HasPairs():
		return newConflict("allowed_address_pairs", port.listPairPrefixes()[0], "would let the port use the addresses of other tenants in network %q, whose trusted_tenants lacks its tenant", network.ID)
	}
	for index, ip := range port.ListAddresses() {
		if err := t.checkNextHop(network, newElementField("ips", index, ""), ip); err != nil {
			return err
		}
	}
	return nil
}
