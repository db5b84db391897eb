package intent_test

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// budgetNames ends with BudgetWork, whose charge depends on the limit of BudgetViewChanges.
var budgetNames = [...]string{intent.BudgetHypervisorEntries, intent.BudgetViewChanges, intent.BudgetWork}

// budgetLimits is in the order of budgetNames.
type budgetLimits [len(budgetNames)]int

var highLimits = budgetLimits{1 << 15, 1 << 15, 1 << 15}

func (l budgetLimits) applyTo(states ...*intent.State) {
	for _, state := range states {
		for index, name := range budgetNames {
			state.OverrideBudget(name, l[index])
		}
	}
}

// applyFrom applies command at the next index, as an entry from origin.
func applyFrom(state *intent.State, origin intent.Origin, command *intent.Command) intent.Outcome {
	var prepared intent.Prepared
	prepared.Prepare(command)
	prepared.Origin = origin
	return state.ApplyPrepared(state.GetVersion()+1, time.Time{}, &prepared)
}

// findLeastLimits returns the lowest limits at which state accepts request from origin. It lowers them in the order of budgetIndexes.
func findLeastLimits(state *intent.State, origin intent.Origin, request *holdfastv1.ApplyRequest, budgetIndexes ...int) budgetLimits {
	defer highLimits.applyTo(state)
	limits := highLimits
	for _, index := range budgetIndexes {
		limits[index] = sort.Search(highLimits[index], func(limit int) bool {
			limits[index] = limit
			limits.applyTo(state)
			return applyFrom(state.Snapshot().Fork(), origin, intent.NewTransactionCommand(request)).Result.Error == nil
		})
	}
	return limits
}

// requireEqualCommit compares the commit of request after concurrent with a plain execution. Only request is subject to limits.
func (l *uploadLog) requireEqualCommit(request *holdfastv1.ApplyRequest, limits budgetLimits, concurrent *holdfastv1.ApplyRequest) intent.Outcome {
	uploadIndex := l.uploadRequest(request)
	limits.applyTo(l.state, l.reference)
	l.runSpeculation(uploadIndex)
	highLimits.applyTo(l.state, l.reference)
	l.applyRequest(concurrent)
	limits.applyTo(l.state, l.reference)
	defer highLimits.applyTo(l.state, l.reference)
	outcome := l.commitUpload(uploadIndex, request)
	if outcome.Speculated != nil {
		l.requireEqualStates()
	}
	return outcome
}

// listNeighborRequests returns, for each provider network, the put of a port that the meter of the view changes reads.
func listNeighborRequests(state *intent.State, hypervisor string) (requests []*holdfastv1.ApplyRequest) {
	for resource := range state.Peek().ScanResources(intent.KindNetwork) {
		if network := resource.(*intent.Network); network.Provider != nil {
			requests = append(requests, intenttest.NewRequest(intenttest.Put(&holdfastv1.Port{
				Id: "neighbor", Network: network.ID, Mac: "02:00:00:00:01:00", Hypervisor: hypervisor, AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: "0.0.0.0/0"}},
			})))
		}
	}
	return requests
}

func forkUploadLog(t *testing.T, state *intent.State) *uploadLog {
	log := newUploadLog(t)
	log.state, log.reference = state.Snapshot().Fork(), state.Snapshot().Fork()
	return log
}

func TestSpeculationEqualsExecutionAtTheEdgeOfEachBudget(t *testing.T) {
	t.Parallel()
	var hitCount, lateRejectionCount atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				featureVersion := intent.SupportedFeatureVersion - uint32(seed/3%3)
				state, generator := intent.NewStateAt(featureVersion), intenttest.NewGeneratorAt(seed, featureVersion)
				const windowLength = 4
				var window []*holdfastv1.ApplyRequest
				for step := range stepCount / 3 {
					for len(window) < windowLength {
						window = append(window, generator.GenerateValidRequest())
					}
					request := window[0]
					least := findLeastLimits(state, intent.Origin{}, request, 0, 1, 2)
					// Most of the later requests are valid before this one too.
					for position, concurrent := range slices.Concat(window[1:], listNeighborRequests(state, intenttest.ListHypervisors()[step%intenttest.HypervisorCount])) {
						outcome := forkUploadLog(t, state).requireEqualCommit(request, least, concurrent)
						if outcome.Speculated != nil {
							hitCount.Add(1)
						} else if outcome.Result.GetError().GetCode() == intent.Code_RESOURCE_EXHAUSTED {
							lateRejectionCount.Add(1)
						}
						if lower := least; position < len(lower) && lower[position] > 0 {
							lower[position]--
							require.Nil(t, forkUploadLog(t, state).requireEqualCommit(request, lower, concurrent).Speculated)
						}
					}
					require.Nil(t, intenttest.Apply(state, request).Result.Error)
					window = window[1:]
				}
			})
		}
	})
	t.Logf("%d hits, %d rejections for a budget after a speculation had passed it", hitCount.Load(), lateRejectionCount.Load())
	require.Greater(t, min(hitCount.Load(), lateRejectionCount.Load()), int64(100))
}

// floatingIPRace has a request that exceeds limits only once balancer has been applied.
type floatingIPRace struct {
	state             *intent.State
	request, balancer *holdfastv1.ApplyRequest
	limits            budgetLimits
}

func newFloatingIPRace(t *testing.T, featureVersion uint32) floatingIPRace {
	race := floatingIPRace{
		state:    intent.NewStateAt(featureVersion),
		request:  parseRequest(t, `port: {id: vm, network: web, mac: "02:00:00:00:07:01", ips: [10.0.0.102], hypervisor: hv-0}`),
		balancer: parseRequest(t, `port: {id: balancer, network: public, mac: "02:00:00:00:07:02", ips: [198.18.0.2], hypervisor: hv-1, allowed_address_pairs: [{cidr: 198.18.0.3/32}]}`),
	}
	applyInBatches(t, race.state, parseRequest(t, strings.TrimSpace(baseIntent)+`
network: {id: public, tenant: provider, cidrs: [198.18.0.0/24], provider: {physical_network: public}}
port: {id: vm, network: web, mac: "02:00:00:00:07:01", ips: [10.0.0.101], hypervisor: hv-0}
floating_ip: {id: ip, network: public, ip: 198.18.0.1, port: vm}`).Operations)
	race.limits = findLeastLimits(race.state, intent.Origin{}, race.request, 0, 1, 2)
	return race
}

func TestPortOfAnotherTenantInTheNetworkOfAFloatingIPEndsASpeculation(t *testing.T) {
	race := newFloatingIPRace(t, intent.SupportedFeatureVersion)
	outcome := forkUploadLog(t, race.state).requireEqualCommit(race.request, race.limits, race.balancer)
	require.Equal(t, intent.Code_RESOURCE_EXHAUSTED, outcome.Result.GetError().GetCode())
}
