package intent_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestUnusableAddressesAreRejectedOnlyAsNewValues(t *testing.T) {
	const (
		port   = `port: {id: p, mac: "02:00:00:00:00:99", `
		router = `router: {id: r2, tenant: acme, interfaces: [{network: spare, mac: "02:00:00:00:00:99", `
		routed = router + `ip: 10.0.0.129}], `
		wide   = "network: {id: wide, tenant: acme, cidrs: [0.0.0.0/0]}\n"
	)
	for _, test := range []struct{ existing, request, expected string }{
		{"", port + "network: web, ips: [10.0.0.255]}", `ips[0] "10.0.0.255": is the broadcast address of 10.0.0.0/24`},
		{"", port + "network: db, ips: [10.0.1.9, 10.0.2.0]}", `ips[1] "10.0.2.0": is the network address of 10.0.2.0/24`},
		{wide, port + "network: wide, ips: [127.0.0.1]}", `ips[0] "127.0.0.1": is in the loopback range`},
		{wide, port + "network: wide, ips: [0.1.2.3]}", `ips[0] "0.1.2.3": is in the "this network" range`},
		{"", "hypervisor: {id: hv-0, tunnel_ip: 127.0.0.1}", `tunnel_ip "127.0.0.1": is in the loopback range`},
		{"", "network: {id: n, tenant: t, cidrs: [224.0.0.0/4]}", `cidrs[0] "224.0.0.0/4": is in the multicast range`},
		{"", "network: {id: n, tenant: t, cidrs: [10.0.0.0/8, 127.1.0.0/16]}", `cidrs[1] "127.1.0.0/16": is in the loopback range`},
		{"", "network: {id: web, tenant: acme, cidrs: [10.0.0.0/30, 10.0.0.8/30]}", `its broadcast address 10.0.0.11 is used by port "b"`},
		{"", "network: {id: db, tenant: acme, cidrs: [10.0.1.0/24, 10.0.2.0/24, 255.255.255.255/32]}", "is in the limited broadcast range"},
		{"", router + "ip: 10.0.0.255}]}", `interfaces[0].ip "10.0.0.255": is the broadcast address of 10.0.0.128/25`},
		{"", routed + "routes: [{destination: 0.0.0.0/0, next_hop: 10.0.0.129}]}", `routes[0].next_hop "10.0.0.129": is an address of the router itself`},
		{"", routed + "routes: [{destination: 0.0.0.0/0, next_hop: 10.0.0.128}]}", `routes[0].next_hop "10.0.0.128": is the network address`},
		{"", routed + "routes: [{destination: 239.0.0.0/8, next_hop: 10.0.0.130}]}", `routes[0].destination "239.0.0.0/8": is in the multicast range`},
		{routed + "routes: [{destination: 0.0.0.0/0, next_hop: 10.0.0.191}]}",
			"network: {id: spare, tenant: acme, cidrs: [10.0.0.128/26]}", `next_hop "10.0.0.191": is the broadcast address of 10.0.0.128/26`},
		{routed + "routes: [{destination: 0.0.0.0/0, next_hop: 10.0.0.130}]}",
			router + "ip: 10.0.0.130}], routes: [{destination: 0.0.0.0/0, next_hop: 10.0.0.130}]}", "is an address of the router itself"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			current, released := intent.NewState(), intent.NewStateAt(intent.FeatureVersion1)
			applyValid(t, current, baseIntent+test.existing)
			applyValid(t, released, baseIntent+test.existing)
			request := parseRequest(t, test.request)
			err := intenttest.Apply(current, request).Result.Error
			require.NotNil(t, err)
			require.ErrorContains(t, err, test.expected)
			isViolation, preflightError := released.TryRequest(request, math.MaxInt)
			require.True(t, isViolation)
			require.EqualError(t, preflightError, err.Error())

			// What feature version 1 stored can be restored, written again and deleted.
			applyValid(t, released, test.request)
			raiseFeatureVersion(t, released)
			restored, deletion := restoreCopy(t, released), intenttest.NewRequest()
			applyValid(t, restored, test.request)
			for _, kind := range intent.ListKinds() {
				for resource := range restored.Snapshot().ScanResources(kind) {
					deletion.Operations = append(deletion.Operations, intenttest.Delete(kind, resource.GetMetadata().ID))
				}
			}
			require.Nil(t, intenttest.Apply(restored, deletion).Result.Error)
		})
	}
}

func TestPointToPointAndHostPrefixesReserveNoAddress(t *testing.T) {
	applyValid(t, intent.NewState(), `
		network: {id: n, tenant: t, cidrs: [10.0.0.254/31, 10.0.1.0/32, 10.1.0.0/16]}
		port: {id: p, network: n, mac: "02:00:00:00:00:01", ips: [10.0.0.255, 10.0.1.0, 10.1.0.255, 10.1.1.0]}
		router: {id: r, tenant: t, interfaces: [{network: n, ip: 10.0.0.254, mac: "02:00:00:00:00:02"}], routes: [{destination: 0.0.0.0/0, next_hop: 10.0.0.255}]}`)
}

func TestLinkLocalRoutingIsRejectedOnlyAsANewValueFromFeatureVersion5(t *testing.T) {
	const (
		existing = baseIntent + "network: {id: link, tenant: acme, cidrs: [169.254.7.0/24]}\n"
		router   = `router: {id: r2, tenant: acme, interfaces: [{mac: "02:00:00:00:00:99", `
	)
	for request, expected := range map[string]string{
		router + "network: link, ip: 169.254.7.1}]}": `interfaces[0].ip "169.254.7.1": is in the link-local range`,
		router + "network: spare, ip: 10.0.0.129}], routes: [{destination: 169.254.169.254/32, next_hop: 10.0.0.130}]}": `routes[0].destination "169.254.169.254/32": is in the link-local range`,
	} {
		current, raised := intent.NewState(), intent.NewStateAt(intent.FeatureVersion4)
		applyValid(t, current, existing)
		require.ErrorContains(t, intenttest.Apply(current, parseRequest(t, request)).Result.Error, expected)
		applyValid(t, raised, existing+request)
		raiseFeatureVersionTo(t, raised, intent.FeatureVersion5)
		applyValid(t, raised, request)
	}
}
