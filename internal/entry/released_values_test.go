package entry

import "testing"

// The entries of feature version 3 have none of the later fields.
func TestEntriesRoundTripWithoutLaterFields(t *testing.T) {
	const mac, ip, number = 1<<48 - 1, 1<<32 - 1, 1<<32 - 1
	checkRoundTrip(t, KindNeighbor, Entry.Neighbor, Neighbor{IP: ip, MAC: mac, Owner: MaxOwner})
	checkRoundTrip(t, KindMember, Entry.Member, Member{IP: ip, Tenant: number, GroupIndex: MaxGroupIndex})
	checkRoundTrip(t, KindPortIP, Entry.PortIP, PortIP{Slot: MaxSlot, IP: ip, MAC: mac}, PortIP{Slot: MaxSlot, IP: ip, MAC: mac, IsSecondary: true})
	checkRoundTrip(t, KindPortZone, Entry.PortZone, PortZone{Slot: MaxSlot}, PortZone{Slot: MaxSlot, HasMeter: true})
}
