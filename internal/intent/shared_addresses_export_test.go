package intent_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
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

func TestOnlyANewPortWithTheImportedConflictVersionMayHaveAReservedAddress(t *testing.T) {
	ownPort := fmt.Sprintf(pairPort, "10.0.0.66/32")
	applyWithVersion := func(state *intent.State, text string, version uint64) *intent.Error {
		request := parseRequest(t, text)
		request.Operations[0].GetPut().Version = version
		return intenttest.Apply(state, request).Result.Error
	}
	state := intent.NewState()
	applyValid(t, state, sharedIntent)
	require.Nil(t, applyWithVersion(state, foreignPort+"\n"+ownPort, holdfastv1.ImportedConflictVersion))

	state = intent.NewState()
	applyValid(t, state, sharedIntent+"\n"+ownPort)
	require.NotNil(t, applyWithVersion(state, foreignPort, 7), "a copy of another port has a version too")
	applyValid(t, state, strings.Replace(foreignPort, "10.0.0.66", "10.0.0.67", 1))
	require.NotNil(t, applyWithVersion(state, foreignPort, holdfastv1.ImportedConflictVersion), "the port exists")
}
