package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// addSettingEntries adds the entries of the intent.PortSettings of port, which has slot in the partition local.
func (c *derivation) addSettingEntries(local entry.PartitionID, port *intent.Port, slot uint16) {
	if port.IsDisabled {
		c.addEntry(local, entry.PortDisabled{Slot: slot}.Encode())
	}
	if kbps := port.Bandwidth.EgressKbps; kbps != 0 {
		c.addEntry(local, entry.PortBandwidth{Slot: slot, Kbps: kbps, BurstKbit: port.Bandwidth.GetBurstKbit(kbps)}.Encode())
	}
	if kbps := port.Bandwidth.IngressKbps; kbps != 0 {
		c.addEntry(local, entry.PortBandwidth{Slot: slot, IsIngress: true, Kbps: kbps, BurstKbit: port.Bandwidth.GetBurstKbit(kbps)}.Encode())
	}
	if port.MetadataIP == 0 {
		return
	}
	identity, owner := port.GetMetadataIdentity(), c.computeOwner(port)
	c.addEntry(local, entry.PortMetadata{Slot: slot, ServiceIP: port.MetadataIP, MAC: port.GetInterfaceMAC()}.Encode())
	for index, ip := range port.ListMetadataSources() {
		c.addEntry(local, entry.MetadataSource{IP: ip, ServiceIP: port.MetadataIP, ProxiedIP: entry.ComputeProxiedIP(slot, owner, identity, index)}.Encode())
	}
	for _, part := range identity.Encode(slot) {
		c.addEntry(local, part)
	}
}
