package checker

import (
	"cmp"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// emitSettingEntries omits the identity for the metadata proxy, which has no flows.
func emitSettingEntries(port *intent.Port, emit func(entry.Entry)) {
	if port.IsDisabled {
		emit(entry.PortDisabled{Slot: port.Slot}.Encode())
	}
	for direction, kbps := range [...]uint32{port.Bandwidth.EgressKbps, port.Bandwidth.IngressKbps} {
		if kbps != 0 {
			burstKbit := max(cmp.Or(port.Bandwidth.BurstKbit, kbps/5*4), kbps/100, 600)
			emit(entry.PortBandwidth{Slot: port.Slot, IsIngress: direction == 1, Kbps: kbps, BurstKbit: min(burstKbit, 4_000_000)}.Encode())
		}
	}
	if port.MetadataIP == 0 {
		return
	}
	emit(entry.PortMetadata{Slot: port.Slot, ServiceIP: port.MetadataIP, MAC: cmp.Or(port.InterfaceMAC, port.MAC)}.Encode())
	owner, identity := entry.ComputeOwner(port.ID, port.Number, port.Network, port.Tenant), entry.MetadataIdentity{InstanceID: cmp.Or(port.InstanceID, port.ID)}
	for index, ip := range port.IPs {
		emit(entry.MetadataSource{IP: ip, ServiceIP: port.MetadataIP, ProxiedIP: entry.ComputeProxiedIP(port.Slot, owner, identity, index)}.Encode())
	}
	if port.IPv6 != nil {
		emit(entry.MetadataSource{ServiceIP: port.MetadataIP, ProxiedIP: entry.ComputeProxiedIP(port.Slot, owner, identity, len(port.IPs))}.Encode())
	}
}
