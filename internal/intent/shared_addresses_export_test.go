package intent_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestWiderCIDRCannotMakeAPairReserveAForeignAddress(t *testing.T) {
	const network = `network: {id: shared, tenant: owner, cidrs: [%s], shared: true}`
	widened, setup := fmt.Sprintf(network, "10.0.0.0/23"), sharedIntent+"\n"+fmt.Sprintf(pairPort, "10.0.0.0/24")
	state := intent.NewState()
	applyValid(t, state, setup+"\n"+foreignPort)
	applyValid(t, state, fmt.Sprintf(network, "10.0.0.0/24, 10.5.0.0/24"))
	rejection := intenttest.Apply(state, parseRequest(t, widened)).Result.Error
	require.NotNil(t, rejection)
	require.ErrorContains(t, rejection, "belongs to another tenant")
	applyValid(t, state, widened+"\n"+fmt.Sprintf(pairPort, "10.0.0.0/23"))

	state = intent.NewState()
	applyValid(t, state, setup)
	applyValid(t, state, widened)

	// Feature version 3 refuses it only in a preflight check, and what it has stored stays valid.
	state = intent.NewStateAt(intent.FeatureVersion3)
	applyValid(t, state, setup+"\n"+foreignPort)
	require.True(t, intent.MayClaimSharedAddress(parseRequest(t, widened)))
	isViolation, _ := state.TryRequest(parseRequest(t, widened), math.MaxInt)
	require.True(t, isViolation)
	applyValid(t, state, widened)
	state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion4))
	applyValid(t, state, fmt.Sprintf(network, "10.0.0.0/22"))
}

func TestNewClusterAcceptsTheSharedAddressesOfAnUpgradedOne(t *testing.T) {
	knownbug.ExpectFailure(t, "belongs to another tenant", func(t *testing.T) {
		export := sharedIntent + "\n" + foreignPort + "\n" + fmt.Sprintf(pairPort, "10.0.0.66/32")
		applyValid(t, intent.NewStateAt(intent.FeatureVersion3), export)
		if rejection := intenttest.Apply(intent.NewState(), parseRequest(t, export)).Result.Error; rejection != nil {
			t.Fatal(rejection.Error())
		}
	})
}
