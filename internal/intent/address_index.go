package intent

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file has the indexes of MACs and IPs, which ports and routers share.

func (t *transaction) putMAC(network *Network, location entry.MACLocation, owner Resource) (previous []byte, found bool) {
	t.value.reset().writeIP(location.TunnelIP)
	t.value.writeCount(int(owner.GetKind()))
	t.value.writeTail(owner.GetMetadata().ID)
	return t.putKey(tableMACs, newMACKey(network.Number, location.MAC), t.value.buffer)
}

const addressInUse = "is already used in network %q by %s %q"

// claimMAC assigns location.MAC, which the request spells as getText returns, to owner.
func (t *transaction) claimMAC(path field, getText func() string, network *Network, location entry.MACLocation, owner Resource) *Error {
	if previous, found := t.putMAC(network, location, owner); found {
		other := decodeMACOwner(previous)
		return newConflict(path.String(), getText(), addressInUse, network.ID, other.kind, other.id)
	}
	return nil
}

func (t *transaction) claimIP(path field, network *Network, neighbor entry.Neighbor) *Error {
	if _, found := network.findCIDR(neighbor.IP); !found {
		return newConflict(path.String(), neighbor.IP, "is outside the cidrs of network %q", network.ID)
	}
	t.value.reset().writeMAC(neighbor.MAC)
	if previous, found := t.putKey(tableIPs, newPairKey(network.Number, uint32(neighbor.IP)), t.value.buffer); found {
		d := decoder{remaining: previous}
		kind, id := t.GetMACOwner(network.Number, d.readMAC())
		return newConflict(path.String(), neighbor.IP, addressInUse, network.ID, kind, id)
	}
	return nil
}
