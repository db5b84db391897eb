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
	sharedIntent = `
network: {id: shared, tenant: owner, cidrs: [10.0.0.0/24], shared: true}
network: {id: private, tenant: owner, cidrs: [10.0.1.0/24]}`
	foreignPort      = `port: {id: foreign, network: shared, tenant: guest, mac: "02:00:00:00:00:66", ips: [10.0.0.66]}`
	sharedRouter     = `router: {id: r, tenant: owner, interfaces: [{network: shared, ip: 10.0.0.1, mac: "02:00:00:00:01:01"}, {network: private, ip: 10.0.1.1, mac: "02:00:00:00:01:02"}]%s}`
	privateDNSServer = `network: {id: private, tenant: owner, cidrs: [10.0.1.0/24], dhcp: {dns_servers: [10.0.0.66]}}`
	pairPort         = `port: {id: own, network: shared, mac: "02:00:00:00:00:02", allowed_address_pairs: [{cidr: %s}]}`
)

func TestForeignPortCannotHaveAnAddressThatTheOwnerUses(t *testing.T) {
	plainRouter := fmt.Sprintf(sharedRouter, "")
	for name, test := range map[string]struct{ setup, use string }{
		"next hop":                       {"", fmt.Sprintf(sharedRouter, ", routes: [{destination: 172.16.0.0/12, next_hop: 10.0.0.66}]")},
		"DNS server":                     {"", `network: {id: shared, tenant: owner, cidrs: [10.0.0.0/24], shared: true, dhcp: {dns_servers: [10.0.0.66]}}`},
		"DNS server of a routed network": {plainRouter, privateDNSServer},
		"router to a DNS server":         {privateDNSServer, plainRouter},
		"virtual IP":                     {"", fmt.Sprintf(pairPort, "10.0.0.66/32")},
		"narrow pair":                    {"", fmt.Sprintf(pairPort, "10.0.0.64/28")},
	} {
		t.Run(name, func(t *testing.T) {
			for _, order := range [][2]string{{foreignPort, test.use}, {test.use, foreignPort}} {
				newState := func(featureVersion uint32) *intent.State {
					state := intent.NewStateAt(featureVersion)
					applyValid(t, state, sharedIntent+"\n"+test.setup)
					return state
				}
				requireRefusal := func(state *intent.State, text string) {
					err := intenttest.Apply(state, parseRequest(t, text)).Result.Error
					require.NotNil(t, err, text)
					require.ErrorContains(t, err, "belongs to another tenant")
				}
				state := newState(intent.FeatureVersion4)
				requireRefusal(state, order[0]+"\n"+order[1])
				applyValid(t, state, order[0])
				requireRefusal(state, order[1])

				// Feature version 3 refuses it only in a preflight check, and what it has stored stays valid.
				state = newState(intent.FeatureVersion3)
				applyValid(t, state, order[0])
				require.True(t, intent.MayClaimSharedAddress(parseRequest(t, order[1])))
				isViolation, _ := state.TryRequest(parseRequest(t, order[1]), math.MaxInt)
				require.True(t, isViolation)
				applyValid(t, state, order[1])
				state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion4))
				applyValid(t, state, order[0]+"\n"+order[1])
			}
		})
	}
}

func TestPairForAWholeCIDRReservesNoAddress(t *testing.T) {
	applyValid(t, intent.NewState(), sharedIntent+"\n"+foreignPort+"\n"+fmt.Sprintf(pairPort, "10.0.0.0/24"))
}

func TestForeignPortOfAProviderNetworkHasAnAlias(t *testing.T) {
	const port = `port: {id: %s, network: public, tenant: %s, mac: "02:00:00:00:00:0%d", ips: [%s]}`
	state := intent.NewStateAt(intent.FeatureVersion3)
	applyValid(t, state, `network: {id: public, tenant: owner, cidrs: [10.0.0.0/24], shared: true, provider: {physical_network: physical}}`)
	put := func(id, tenant string, macSuffix int, ip string) string {
		applyValid(t, state, fmt.Sprintf(port, id, tenant, macSuffix, ip))
		state = restoreCopy(t, state)
		resource, _ := state.Snapshot().Get(intent.KindPort, id)
		require.Equal(t, fmt.Sprint("02:00:00:00:00:0", macSuffix), resource.GetPort().Mac)
		return state.Snapshot().FindResource(intent.KindPort, id).(*intent.Port).MAC.String()
	}
	require.Equal(t, "02:00:00:00:00:01", put("earlier", "guest", 1, "10.0.0.1"))
	// Two ports have the MAC that would be another's alias.
	applyValid(t, state, `port: {id: a, network: public, tenant: guest, mac: "02:00:00:00:01:01", ips: [10.0.0.11]}
port: {id: b, network: public, tenant: guest, mac: "0e:49:0a:00:00:01", ips: [10.0.0.12]}
port: {id: c, network: public, mac: "0e:49:0a:00:00:0b", ips: [10.0.0.13]}`)
	state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion4))
	for id, expected := range map[string]string{"earlier": "0e:49:0a:00:00:01", "a": "0e:4a:", "b": "0e:49:0a:00:00:0c", "c": "0e:49:0a:00:00:0b"} {
		require.Contains(t, restoreCopy(t, state).Snapshot().FindResource(intent.KindPort, id).(*intent.Port).MAC.String(), expected, id)
	}
	require.Equal(t, "0e:49:0a:00:00:02", put("earlier", "guest", 1, "10.0.0.2"))
	require.Equal(t, "0e:49:0a:00:00:02", put("earlier", "guest", 2, "10.0.0.2"))
	require.Equal(t, "0e:49:0a:00:00:03", put("later", "guest", 3, "10.0.0.3"))
	require.Equal(t, "02:00:00:00:00:03", put("later", "owner", 3, "10.0.0.3"))
	require.Equal(t, "0e:49:0a:00:00:03", put("later", "guest", 3, "10.0.0.3"), "only its tenant changes")
	require.Equal(t, "02:00:00:00:00:03", put("later", "owner", 3, "10.0.0.3"))
	require.Regexp(t, "^0e:4a:", put("without-ip", "guest", 4, ""))
	for _, tenant := range []string{"guest", "owner"} {
		for _, macSuffix := range []int{2, 3} {
			require.ErrorContains(t, intenttest.Apply(state, parseRequest(t, fmt.Sprintf(port, "duplicate", tenant, macSuffix, "10.0.0.9"))).Result.Error, "is already used")
		}
	}
}
