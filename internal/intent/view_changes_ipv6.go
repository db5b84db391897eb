package intent

import "github.com/nalora-cloud/holdfast/internal/entry"

// This file counts the changes of IPv6 entries that view_changes.go does not see. other, the form on the other side, may be nil.

// addIPv6Neighbors complements addPort: a neighbor says whether its port is bound, and a link-local address follows the guest's MAC.
func (m *viewMeter) addIPv6Neighbors(port, other *Port, side side) {
	switch {
	case port.IPv6 == nil || other == nil:
	case !port.HasPublicAddresses() && (port.Hypervisor == 0) != (other.Hypervisor == 0):
		m.addEntries(entry.PartitionNetwork, port.Network, side, port.countIPv6Neighbors())
	case port.HasPublicAddresses() && port.InterfaceMAC != other.InterfaceMAC:
		m.addEntries(entry.PartitionPublicAddresses, port.Network, side, 1)
	}
}

// addIPv6Routes complements addRouter. An IPv6 interface has a second neighbor, for its link-local address.
func (m *viewMeter) addIPv6Routes(router, other *Router, side side) {
	if router.IPv6 == nil {
		return
	}
	if other == nil {
		other = &Router{}
	}
	for _, attachment := range subtractItems(router.Interfaces, other.Interfaces) {
		if attachment.IsIPv6() {
			m.addEntries(entry.PartitionNetwork, attachment.Network, side, 1)
		}
	}
	m.addEntries(entry.PartitionRouter, router.Number, side, len(subtractItems(router.IPv6.ConnectedRoutes, other.GetIPv6().ConnectedRoutes))+
		len(subtractItems(router.IPv6.StaticRoutes.Items, other.GetIPv6().StaticRoutes.Items)))
}

// addIPv6Link is addMTUEntry for an entry.IPv6Link outside entry.PartitionServices.
func (m *viewMeter) addIPv6Link(network *Network, otherForm Resource, side side) {
	other, _ := otherForm.(*Network)
	if network.IPv6 != nil && network.Provider == nil && (other == nil || other.IPv6 == nil || other.Provider != nil || other.GetIPv6LinkMTU() != network.GetIPv6LinkMTU()) {
		m.addEntries(entry.PartitionNetwork, network.Number, side, 1)
	}
}
