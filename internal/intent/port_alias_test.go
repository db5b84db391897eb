package intent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

const (
	aliasNetwork = `network: {id: public, tenant: owner, cidrs: [10.0.0.0/24], shared: true, provider: {physical_network: physical}}`
	aliasedPort  = `port: {id: aliased, network: public, tenant: guest, mac: "02:00:00:00:00:01", ips: [10.0.0.1]}`
	// portWithAliasAsMAC states the alias of aliasedPort. The verb is its tenant.
	portWithAliasAsMAC = `port: {id: stating, network: public, tenant: %s, mac: "0e:49:0a:00:00:01", ips: [10.0.0.2]}`
)

func getNetworkMAC(state *intent.State, portID string) string {
	return state.Snapshot().FindResource(intent.KindPort, portID).(*intent.Port).MAC.String()
}

func TestAliasConflictDoesNotDependOnOrder(t *testing.T) {
	for tenant, isValid := range map[string]bool{"other": true, "guest": true, "owner": false} {
		stating := fmt.Sprintf(portWithAliasAsMAC, tenant)
		for _, requests := range [][]string{
			{stating, aliasedPort}, {aliasedPort, stating}, {stating + "\n" + aliasedPort}, {aliasedPort + "\n" + stating},
		} {
			state := intent.NewStateAt(intent.FeatureVersion4)
			applyValid(t, state, aliasNetwork)
			last := len(requests) - 1
			for _, request := range requests[:last] {
				applyValid(t, state, request)
			}
			if !isValid {
				require.ErrorContains(t, intenttest.Apply(state, parseRequest(t, requests[last])).Result.Error, "is already used", requests)
				continue
			}
			for _, request := range []string{requests[last], stating, aliasedPort} {
				applyValid(t, state, request)
				require.Equal(t, "0e:49:0a:00:00:01", getNetworkMAC(state, "aliased"))
				require.Equal(t, "0e:49:0a:00:00:02", getNetworkMAC(state, "stating"))
			}
		}
	}
}

// newStateWithSubstituteAlias returns a raised state in which a port of the network's tenant has the alias of aliasedPort.
func newStateWithSubstituteAlias(t *testing.T) *intent.State {
	state := intent.NewStateAt(intent.FeatureVersion3)
	applyValid(t, state, aliasNetwork+"\n"+aliasedPort+"\n"+fmt.Sprintf(portWithAliasAsMAC, "owner"))
	require.Nil(t, state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion4)).Result.Error)
	return restoreCopy(t, state)
}

func TestPutKeepsTheAliasThatTheRaiseSubstituted(t *testing.T) {
	state, stating := newStateWithSubstituteAlias(t), fmt.Sprintf(portWithAliasAsMAC, "owner")
	substitute := getNetworkMAC(state, "aliased")
	require.Regexp(t, "^0e:4a:", substitute)
	for _, request := range []string{aliasedPort, stating, aliasedPort + "\n" + stating, stating + "\n" + aliasedPort + "\n" + aliasNetwork} {
		applyValid(t, state, request)
		require.Equal(t, substitute, getNetworkMAC(state, "aliased"), request)
	}
	applyValid(t, state, `port: {id: aliased, network: public, tenant: guest, mac: "02:00:00:00:00:01", ips: [10.0.0.3]}`)
	require.Equal(t, "0e:49:0a:00:00:03", getNetworkMAC(state, "aliased"))
}

func TestNewClusterAcceptsAnIntentWithASubstituteAlias(t *testing.T) {
	knownbug.ExpectFailure(t, "is already used in network", func(t *testing.T) {
		resources, _, err := newStateWithSubstituteAlias(t).Snapshot().List(intent.Filter{}, "", intent.MaxPageSize)
		require.NoError(t, err)
		request := intenttest.NewRequest()
		for _, resource := range resources {
			resource.Version = 0
			request.Operations = append(request.Operations, &holdfastv1.Operation{Action: &holdfastv1.Operation_Put{Put: resource}})
		}
		if err := intenttest.Apply(intent.NewStateAt(intent.FeatureVersion4), request).Result.Error; err != nil {
			t.Fatal(err)
		}
	})
}
