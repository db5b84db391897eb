package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// This file has the flows that add and remove an entry.NetworkTag.

// AppendLocalMAC appends the flows that switch a MAC to a local port. In a
// network with a tag, they drop a tunneled frame that lacks it.
func AppendLocalMAC(flows []Flow, port entry.PortMAC) []Flow {
	flows = append(flows, NewLocalMAC(port))
	if port.Tag == 0 {
		return flows
	}
	return append(flows, newFlow(shapeUntaggedMAC, uint64(port.Network), uint64(port.MAC), 0),
		newFlow(shapeTaggedMAC, uint64(port.Network), uint64(port.Tag.ApplyTo(port.MAC)), uint64(port.Slot)<<48|uint64(port.MAC)))
}

func matchTunneledMAC(network, mac uint64) []Match {
	return []Match{matchExact(RegisterNetwork, network), matchTunnel, matchExact(FieldEthDestination, mac)}
}

func expandTaggedMAC(network, taggedMAC, value uint64) Rule {
	slot, mac := value>>48, value&FieldEthDestination.FullMask().Low
	return Rule{TableLocalSwitch, priorityOverride, matchTunneledMAC(network, taggedMAC), []Action{
		SetField{FieldEthDestination, mac}, SetField{RegisterSlot, slot}, SetField{RegisterReceiving, 1}, Resubmit{TablePortContext},
	}}
}

func expandRemoteMAC(network uint64, location entry.MACLocation) Rule {
	actions := make([]Action, 0, 4)
	if location.Tag != 0 {
		actions = append(actions, SetField{FieldEthDestination, uint64(location.Tag.ApplyTo(location.MAC))})
	}
	return Rule{TableRemoteSwitch, priorityNormal,
		[]Match{matchExact(RegisterNetwork, network), matchExact(FieldEthDestination, uint64(location.MAC))},
		append(actions, SetField{FieldTunnelID, network}, SetField{FieldTunnelDestination, uint64(location.TunnelIP)}, Output{PortTunnel})}
}
