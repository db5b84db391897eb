package intent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// After the first, each of these transactions costs less in release 4 than in release 5.
var providerPairHistory = []string{
	`hypervisor: {id: hv-0, tunnel_ip: 192.0.2.1}
network: {id: public, tenant: provider, cidrs: [198.18.0.0/24], provider: {physical_network: public}}
port: {id: vm, network: public, mac: "02:00:00:00:07:01", ips: [198.18.0.1], hypervisor: hv-0}
port: {id: appliance, network: public, mac: "02:00:00:00:07:02", ips: [198.18.0.2], allowed_address_pairs: [{cidr: 198.18.0.3/32}]}`,
	`port: {id: appliance, network: public, mac: "02:00:00:00:07:02", ips: [198.18.0.2], allowed_address_pairs: [{cidr: 198.18.0.3/32}], hypervisor: hv-0}`,
	`port: {id: vm, network: public, mac: "02:00:00:00:07:01", ips: [198.18.0.1], allowed_address_pairs: [{cidr: 198.18.0.4/32}], hypervisor: hv-0}
security_group: {id: web, tenant: acme}`,
}

// describeOutcome returns a Decision, or "stopped".
func describeOutcome(t *testing.T, outcome intent.Outcome) intent.Decision {
	switch {
	case outcome.Fatal != nil:
		require.ErrorIs(t, outcome.Fatal, intent.ErrDisputed)
		return "stopped"
	case outcome.Result.Error != nil:
		require.True(t, outcome.Result.Error.ExceedsBudget(), outcome.Result.Error)
		return intent.DecisionRejected
	}
	require.NotEmpty(t, outcome.Changes)
	return intent.DecisionApplied
}

func TestEntryOnWhichReleasesDisagreeGetsTheOutcomeOfItsProposer(t *testing.T) {
	state, release4 := intent.NewStateAt(intent.FeatureVersion4), intent.Origin{IsEarlierRelease: true, Release: intent.Release4}
	applyInBatches(t, state, parseRequest(t, providerPairHistory[0]).Operations)
	for _, text := range providerPairHistory[1:] {
		request := parseRequest(t, text)
		require.True(t, state.Peek().MayDivideReleases(request))
		findLeastLimits(state, release4, request, 0, 1, 2).applyTo(state)
		for origin, expected := range map[intent.Origin]intent.Decision{
			{}:                         intent.DecisionRejected,
			release4:                   intent.DecisionApplied,
			{Release: intent.Release4}: intent.DecisionApplied,
			{IsEarlierRelease: true, Release: intent.Release5}:          intent.DecisionRejected,
			{IsEarlierRelease: true}:                                    "stopped",
			{IsEarlierRelease: true, Decision: intent.DecisionApplied}:  intent.DecisionApplied,
			{IsEarlierRelease: true, Decision: intent.DecisionRejected}: intent.DecisionRejected,
		} {
			require.Equal(t, expected, describeOutcome(t, applyFrom(state.Snapshot().Fork(), origin, intent.NewTransactionCommand(request))), "%+v", origin)
		}
		budgetLimits{}.applyTo(state)
		outcome := applyFrom(state.Snapshot().Fork(), intent.Origin{IsEarlierRelease: true}, intent.NewTransactionCommand(request))
		require.Equal(t, intent.DecisionRejected, describeOutcome(t, outcome), "both releases reject it")
		highLimits.applyTo(state)
		applyInBatches(t, state, request.Operations)
	}
}

func TestCommitThatAnEarlierReleaseHasAcknowledgedThroughAStalePlanIsApplied(t *testing.T) {
	earlier := intent.Origin{IsEarlierRelease: true, Release: intent.Release5}
	decided := earlier
	decided.Decision = intent.DecisionApplied
	race := newFloatingIPRace(t, intent.FeatureVersion5)
	ownPort := parseRequest(t, `port: {id: own, network: web, mac: "02:00:00:00:07:03", hypervisor: hv-1}`)
	for name, test := range map[string]struct {
		origin        intent.Origin
		before, after []*holdfastv1.ApplyRequest
		isRestored    bool
		expected      intent.Decision
	}{
		"a stale plan":                  {earlier, nil, []*holdfastv1.ApplyRequest{race.balancer}, false, intent.DecisionApplied},
		"a proposer of this release":    {intent.Origin{}, nil, []*holdfastv1.ApplyRequest{race.balancer}, false, intent.DecisionRejected},
		"a conflict that it has seen":   {earlier, nil, []*holdfastv1.ApplyRequest{ownPort}, false, intent.DecisionRejected},
		"growth before the upload":      {earlier, []*holdfastv1.ApplyRequest{race.balancer}, nil, false, intent.DecisionRejected},
		"growth and a conflict":         {earlier, nil, []*holdfastv1.ApplyRequest{ownPort, race.balancer}, false, "stopped"},
		"a checkpoint after the upload": {earlier, nil, []*holdfastv1.ApplyRequest{race.balancer}, true, "stopped"},
		"the operator's decision":       {decided, nil, []*holdfastv1.ApplyRequest{race.balancer}, true, intent.DecisionApplied},
	} {
		t.Run(name, func(t *testing.T) {
			state := restoreCopy(t, race.state)
			for _, request := range test.before {
				require.Nil(t, intenttest.Apply(state, request).Result.Error)
			}
			encoded, err := intent.NewTransactionCommand(race.request).MarshalVT()
			require.NoError(t, err)
			uploadIndex := applyFrom(state, test.origin, intent.NewUploadSliceCommand(intent.SplitUpload(encoded)[0])).CompletedUpload
			for _, request := range test.after {
				require.Nil(t, intenttest.Apply(state, request).Result.Error)
			}
			if test.isRestored {
				state = restoreCopy(t, state)
			}
			race.limits.applyTo(state)
			require.Equal(t, test.expected, describeOutcome(t, applyFrom(state, test.origin, intent.NewCommitUploadCommand(uploadIndex, nil))))
		})
	}
}

func TestUploadOfAnEarlierReleaseThatRacesWithItsOwnTenantStopsNoReplica(t *testing.T) {
	knownbug.ExpectFailure(t, "cannot be determined", func(t *testing.T) {
		earlier, race := intent.Origin{IsEarlierRelease: true, Release: intent.Release5}, newFloatingIPRace(t, intent.FeatureVersion5)
		encoded, err := intent.NewTransactionCommand(race.request).MarshalVT()
		require.NoError(t, err)
		uploadIndex := applyFrom(race.state, earlier, intent.NewUploadSliceCommand(intent.SplitUpload(encoded)[0])).CompletedUpload
		applyInBatches(t, race.state, parseRequest(t, `port: {id: own, network: web, mac: "02:00:00:00:07:03"}`).Operations)
		applyInBatches(t, race.state, race.balancer.Operations)
		race.limits.applyTo(race.state)
		require.NoError(t, applyFrom(race.state, earlier, intent.NewCommitUploadCommand(uploadIndex, nil)).Fatal)
	})
}

func TestUploadMayMisleadAnEarlierReleaseOnlyBeforeFeatureVersion6(t *testing.T) {
	for featureVersion, expected := range map[uint32]bool{intent.FeatureVersion4: true, intent.FeatureVersion5: true, intent.FeatureVersion6: false} {
		race := newFloatingIPRace(t, featureVersion)
		log := forkUploadLog(t, race.state)
		require.False(t, log.runSpeculation(log.uploadRequest(race.request)).MayMisleadEarlierRelease(), "no meter runs far below the budgets")
		race.limits.applyTo(log.state)
		require.Equal(t, expected, log.runSpeculation(log.uploadRequest(race.request)).MayMisleadEarlierRelease())
	}
}
