package intent

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

const maxVLAN = 4094

// Provider is the resolved form of a network's physical segment.
type Provider struct {
	PhysicalNetwork string
	VLAN            uint16
}

func (p *Provider) newKey() []byte { return newNameKey(uint32(p.VLAN), p.PhysicalNetwork) }

// parseProvider returns nil if source is nil.
func (p *parser) parseProvider(source *holdfastv1.Provider) *Provider {
	if source == nil {
		return nil
	}
	p.beginExtension("provider", source.PhysicalNetwork)
	p.checkName(field{name: "provider.physical_network"}, source.PhysicalNetwork)
	p.canonical.writeNumber(source.Vlan)
	if source.Vlan > maxVLAN {
		p.rejectValue(field{name: "provider.vlan"}, source.Vlan, "must be at most %d", maxVLAN)
	}
	return &Provider{source.PhysicalNetwork, uint16(source.Vlan)}
}

// export returns nil if p is nil.
func (p *Provider) export() *holdfastv1.Provider {
	if p == nil {
		return nil
	}
	return &holdfastv1.Provider{PhysicalNetwork: p.PhysicalNetwork, Vlan: uint32(p.VLAN)}
}

// claimProvider precedes the puts of all referrers, so the indexes have only those that the request does not validate again.
func (t *transaction) claimProvider(network *Network, oldForm Resource) *Error {
	if old, exists := oldForm.(*Network); exists && (old.Provider == nil) != (network.Provider == nil) {
		for _, referrer := range kinds.referrers {
			for id := range t.ScanReferrers(KindNetwork, network.Number, referrer.kind) {
				return newConflict("provider", network.Provider.export().GetPhysicalNetwork(), "cannot be added or removed while %s %q refers to the network", referrer.kind, id)
			}
		}
	}
	if network.Provider == nil {
		return nil
	}
	if owner, found := t.putName(tableProviders, network.Provider.newKey(), network.ID); found {
		return newConflict("provider.vlan", network.Provider.VLAN, "is already used on physical network %q by network %q", network.Provider.PhysicalNetwork, owner)
	}
	return nil
}
