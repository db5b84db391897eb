package intent_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

const (
	dualStackNetwork = `network: {id: shared, tenant: owner, cidrs: ["2001:db8::/64"], shared: true%s}`
	publicNetwork    = `network: {id: public, tenant: owner, cidrs: [198.51.100.0/24], provider: {physical_network: internet}%s}`
	portWithMAC      = `port: {id: foreign, network: shared, tenant: guest, mac: "%s", ips: ["2001:db8::66"]}`
	foreignGateway   = `router: {id: foreign, tenant: guest, gateway: {network: public, ips: [198.51.100.53], hypervisors: [hv-0]}}`
)

func newClaimState(t *testing.T, featureVersion uint32, texts ...string) *intent.State {
	state := intent.NewStateAt(featureVersion)
	applyValid(t, state, "hypervisor: {id: hv-0, tunnel_ip: 192.0.2.1}\n"+fmt.Sprintf(dualStackNetwork, "")+"\n"+fmt.Sprintf(publicNetwork, ""))
	for _, text := range texts {
		applyValid(t, state, text)
	}
	return state
}

func raiseTo6(state *intent.State) {
	state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion6))
}

func TestDerivedAddressOrGatewayCannotBeOneThatTheOwnerUses(t *testing.T) {
	const address = "fe80::200:5eff:fe00:201"
	port := fmt.Sprintf(portWithMAC, "00:00:5e:00:02:01")
	for name, test := range map[string]struct{ claimant, use string }{
		"link-local virtual IP": {port, fmt.Sprintf(pairPort, `"`+address+`/128"`)},
		"link-local pair":       {port, fmt.Sprintf(pairPort, `"fe80::200:5eff:fe00:200/120"`)},
		"link-local DNS server": {port, fmt.Sprintf(dualStackNetwork, `, subnets: [{cidr: "2001:db8::/64", ipv6_address_mode: slaac, dhcp: {dns_servers: ["`+address+`"]}}]`)},
		"gateway, DNS server":   {foreignGateway, fmt.Sprintf(publicNetwork, ", dhcp: {dns_servers: [198.51.100.53]}")},
		"gateway, virtual IP":   {foreignGateway, `port: {id: own, network: public, mac: "02:00:00:00:00:02", allowed_address_pairs: [{cidr: 198.51.100.52/30}]}`},
	} {
		t.Run(name, func(t *testing.T) {
			listClaims := func(state *intent.State) string {
				snapshot := restoreCopy(t, state).Snapshot()
				return fmt.Sprint(intent.ListClaims(snapshot.FindResource(intent.KindPort, "foreign")), intent.ListClaims(snapshot.FindResource(intent.KindRouter, "foreign")))
			}
			const contested = `fe80::200:5eff:fe00:201|198\.51\.100\.53`
			for _, order := range [][2]string{{test.claimant, test.use}, {test.use, test.claimant}} {
				state := newClaimState(t, intent.FeatureVersion6, order[0])
				require.ErrorContains(t, intenttest.Apply(state, parseRequest(t, order[1])).Result.Error, "belongs to another tenant")

				// Feature version 5 refuses it only in a preflight check.
				state = newClaimState(t, intent.FeatureVersion5, order[0])
				require.True(t, intent.MayClaimSharedAddress(parseRequest(t, order[1])))
				isViolation, _ := state.TryRequest(parseRequest(t, order[1]), math.MaxInt)
				require.True(t, isViolation)
				applyValid(t, state, order[1])
				require.Regexp(t, contested, listClaims(state))

				// The raise gives the owner its address back, and both resources can still be put.
				raiseTo6(state)
				require.NotRegexp(t, contested, listClaims(state))
				applyValid(t, state, order[0])
				applyValid(t, state, order[1])
				require.NotRegexp(t, contested, listClaims(state))
			}
		})
	}
}

func TestSuspendedGatewayResumesAtAPutWithoutTheConflict(t *testing.T) {
	state := newClaimState(t, intent.FeatureVersion5, foreignGateway, fmt.Sprintf(publicNetwork, ", dhcp: {dns_servers: [198.51.100.53]}"))
	raiseTo6(state)
	applyValid(t, state, fmt.Sprintf(publicNetwork, ""))
	applyValid(t, state, foreignGateway)
	require.False(t, state.Snapshot().FindResource(intent.KindRouter, "foreign").(*intent.Router).Gateway.IsSuspended)
}

func TestForeignPortCannotHaveTheLinkLocalAddressOfTheAgents(t *testing.T) {
	err := intenttest.Apply(newClaimState(t, intent.FeatureVersion6), parseRequest(t, fmt.Sprintf(portWithMAC, "02:48:46:00:00:43"))).Result.Error
	require.ErrorContains(t, err, `mac "02:48:46:00:00:43": its link-local address fe80::48:46ff:fe00:43 is the agents' address`)
}

func TestTenantNamedAfterTheWildcardRoutesNoOtherSource(t *testing.T) {
	const overlapping = `network: {id: copy, tenant: "*", cidrs: [198.51.100.0/25]}
router: {id: copy, tenant: "*", interfaces: [{network: copy, ip: 198.51.100.1, mac: "02:00:00:00:00:01"}], gateway: {network: public, ips: [198.51.100.200], hypervisors: [hv-0], snat_disabled: true}}`
	trusting := fmt.Sprintf(publicNetwork, `, shared: true, trusted_tenants: ["*"]`)
	require.ErrorContains(t, intenttest.Apply(newClaimState(t, intent.FeatureVersion6, trusting), parseRequest(t, overlapping)).Result.Error, "overlaps")

	state := newClaimState(t, intent.FeatureVersion5, trusting)
	isViolation, _ := state.TryRequest(parseRequest(t, overlapping), math.MaxInt)
	require.True(t, isViolation)
	applyValid(t, state, overlapping)
	raiseTo6(state)
	gateway := state.Snapshot().FindResource(intent.KindRouter, "copy").(*intent.Router).Gateway
	require.True(t, gateway.IsSuspended && !gateway.IsTrusted)
}
