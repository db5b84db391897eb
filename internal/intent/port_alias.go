package intent

import (
	"cmp"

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

// needsAlias is false while a port keeps a MAC that the physical network already knows. old may be nil.
func (t *transaction) needsAlias(port, old *Port, network *Network) bool {
	keepsMAC := old != nil && old.InterfaceMAC == 0 && old.Network == port.Network && old.MAC == port.GetInterfaceMAC()
	return port.IsForeign() && network.Provider != nil && !keepsMAC && t.GetFeatureVersion() >= FeatureVersion4
}

// claimPortMAC sets the MAC and the InterfaceMAC of port, and assigns them to it.
func (t *transaction) claimPortMAC(port *Port, network *Network, current *operation) *Error {
	old, _ := current.Old.(*Port)
	stated, getText := port.GetInterfaceMAC(), func() string { return current.source.GetPort().Mac }
	port.MAC, port.InterfaceMAC = stated, 0
	if t.needsAlias(port, old, network) {
		port.MAC, port.InterfaceMAC = entry.ComputeAlias(port.ID, port.IPs), stated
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

// findStatedMACOwner returns the ID of a port with an alias that states mac, or with includesAll of any such port. It is "" if there is none.
func (t *transaction) findStatedMACOwner(network uint32, mac entry.MAC, includesAll bool) string {
	if id, found := t.tables[tableMACs].Get(newInterfaceMACKey(network, mac)); found {
		return string(id)
	}
	if kind, id := t.GetMACOwner(network, mac); includesAll && kind == KindPort {
		return id
	}
	return ""
}
