package intent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestFloatingIPOfAnUntrustedPortTakesNoDNSAddress(t *testing.T) {
	knownbug.ExpectFailure(t, "the floating IP was accepted", func(t *testing.T) {
		state := intent.NewState()
		applyInBatches(t, state, parseRequest(t, `network: {id: public, tenant: provider, cidrs: [198.18.0.0/24], provider: {physical_network: public}, dhcp: {dns_servers: [198.18.0.53]}}
network: {id: web, tenant: acme, cidrs: [10.0.0.0/24]}
port: {id: vm, network: web, mac: "02:00:00:00:07:01", ips: [10.0.0.5]}`).Operations)
		outcome := intenttest.Apply(state, parseRequest(t, `floating_ip: {id: ip, network: public, ip: 198.18.0.53, port: vm}`))
		require.NotNil(t, outcome.Result.Error, "the floating IP was accepted")
	})
}
