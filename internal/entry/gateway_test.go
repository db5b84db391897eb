package entry

import "testing"

func TestGatewayEntriesRoundTripAtTheirLimits(t *testing.T) {
	const ip = 1<<32 - 1
	checkRoundTrip(t, KindGateway, Entry.Gateway, Gateway{}, Gateway{MaxNetwork, ip, 65535, 0, true}, Gateway{MaxNetwork, ip, 0, 65535, false})
	checkRoundTrip(t, KindGatewayCandidate, Entry.GatewayCandidate, GatewayCandidate{255, false, ip}, GatewayCandidate{0, true, ip})
	checkRoundTrip(t, KindGatewayRoute, Entry.GatewayRoute, GatewayRoute{}, GatewayRoute{Prefix{ip, 32}, MaxNetwork, ip})
	checkRoundTrip(t, KindLocalGateway, Entry.LocalGateway, LocalGateway{MaxSlot, MaxNetwork, MaxNetwork, ip, true, false, true}, LocalGateway{IsSoleCandidate: true})
	checkRoundTrip(t, KindGatewayZone, Entry.GatewayZone, GatewayZone{MaxSlot, MaxNetwork, 0}, GatewayZone{Generation: 1<<40 - 1})
}
