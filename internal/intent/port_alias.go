package intent

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The intent does not know the MACs of a physical network's machines. A foreign port of a provider network
// therefore has an alias there, and only its guest sees the MAC that its tenant has chosen.

// GetInterfaceMAC returns the API's mac of the port.
func (p *Port) GetInterfaceMAC() entry.MAC { return cmp.Or(p.InterfaceMAC, p.MAC) }

// newInterfaceMACKey returns a key of tableMACs outside the scope of any network, which keeps an InterfaceMAC unique.
func newInterfaceMACKey(network uint32, mac entry.MAC) []byte {
	return newMACKey(MaxNumber+1+network, mac)
}

// claimPortMAC sets the MAC and the InterfaceMAC of port, and assigns them to it.
func (t *transaction) claimPortMAC(port *Port, network *Network, current *operation) *Error {
	stated, getText := port.GetInterfaceMAC(), func() string { return current.source.GetPort().Mac }
	port.MAC, port.InterfaceMAC = stated, 0
	if port.HasPublicAddresses() {
		port.MAC, port.InterfaceMAC = selectAlias(port, current.Old), stated
	}
	if network.Provider != nil {
		id := t.findStatedMACOwner(network.Number, stated, port.InterfaceMAC != 0)
		if id != "" {
			return newConflict("mac", getText(), addressInUse, network.ID, KindPort, id)
		}
	}
	if port.InterfaceMAC != 0 {
		t.putName(tableMACs, newInterfaceMACKey(network.Number, stated), port.ID)
		getText = port.MAC.String
	}
	return t.claimMAC(field{name: "mac"}, getText, network, entry.MACLocation{MAC: port.MAC, TunnelIP: port.TunnelIP}, port)
}

// selectAlias returns the alias of port, whose old form, which may be nil, is oldForm. It keeps one that assignAliases has substituted.
func selectAlias(port *Port, oldForm Resource) entry.MAC {
	alias := entry.ComputeAlias(port.ID, port.IPs)
	if old, exists := oldForm.(*Port); exists && old.InterfaceMAC != 0 && old.Network == port.Network && entry.ComputeAlias(old.ID, old.IPs) == alias {
		return old.MAC
	}
	return alias
}

// findStatedMACOwner returns the ID of a port with an alias that states mac, or with includesAll of any such port. It is "" if there is none.
func (t *transaction) findStatedMACOwner(network uint32, mac entry.MAC, includesAll bool) string {
	if id, found := t.tables[tableMACs].Get(newInterfaceMACKey(network, mac)); found {
		return string(id)
	}
	// An alias is not checked against the stated MACs of other foreign ports, so it must not conflict with them in this order either.
	if kind, id := t.GetMACOwner(network, mac); includesAll && kind == KindPort && t.findSharedResource(KindPort, id).(*Port).InterfaceMAC == 0 {
		return id
	}
	return ""
}

// assignAliases gives an alias to each of the stored ports of network that is foreign.
func (t *transaction) assignAliases(network *Network, ports []*Port) {
	ports = slices.DeleteFunc(slices.Clone(ports), func(port *Port) bool { return !port.IsForeign() })
	for _, port := range ports {
		t.deleteKey(tableMACs, newMACKey(network.Number, port.MAC))
	}
	for _, port := range ports {
		port.MAC, port.InterfaceMAC = entry.ComputeAlias(port.ID, port.IPs), port.MAC
		// A raise cannot fail, so a conflict selects one of the aliases that no IP has.
		for attempt := 0; t.hasMAC(network.Number, port.MAC); attempt++ {
			port.MAC = entry.ComputeAlias(fmt.Sprint(port.ID, "\x00", attempt), nil)
		}
		t.putName(tableMACs, newInterfaceMACKey(network.Number, port.InterfaceMAC), port.ID)
		t.putMAC(network, entry.MACLocation{MAC: port.MAC, TunnelIP: port.TunnelIP}, port)
		t.value.reset().writeMAC(port.MAC)
		for _, ip := range port.IPs {
			t.putKey(tableIPs, newPairKey(network.Number, uint32(ip)), t.value.buffer)
		}
	}
}

func (s *Snapshot) hasMAC(network uint32, mac entry.MAC) bool {
	_, found := s.tables[tableMACs].Get(newMACKey(network, mac))
	return found
}

// ListPortsThatGetAnAlias returns the ports on hypervisor whose MAC in the network a raise to featureVersion would change.
func (s *Snapshot) ListPortsThatGetAnAlias(hypervisor string, featureVersion uint32) []*Port {
	return slices.DeleteFunc(s.listPortsAtRaiseTo4(hypervisor, featureVersion), func(port *Port) bool {
		return !port.IsForeign() || s.FindNetwork(port.Network).Provider == nil
	})
}
