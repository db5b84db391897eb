package controller_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func newQuotaRequest(tenant string, limit uint64) *holdfastv1.SetQuotaRequest {
	return &holdfastv1.SetQuotaRequest{Tenant: &tenant, Name: "resources", Action: &holdfastv1.SetQuotaRequest_Limit{Limit: limit}}
}

func (f *fixture) dialQuotas(controller *cluster.Controller) api.QuotaServiceClient {
	return api.NewQuotaServiceClient(f.dial(controller).httpClient, controller.GetAPIURL())
}

func (f *fixture) getResourceQuota(service api.QuotaServiceClient, tenant string) (limit uint64) {
	f.t.Helper()
	f.waitUntil(func() error {
		response, err := tryCall(f, service.ListQuotas, &holdfastv1.ListQuotasRequest{Tenant: &tenant})
		for _, quota := range response.GetQuotas() {
			if quota.Name == "resources" {
				limit = quota.Limit
			}
		}
		return err
	})
	return limit
}

// newFenceOption makes a stub send the requests of a client that has read fence.
func newFenceOption(fence uint64) connect.ClientOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Holdfast-Fence", strconv.FormatUint(fence, 10))
			return next(ctx, request)
		}
	}))
}

func TestDelayedMaintenanceCallIsRefusedAfterALaterOne(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3, FeatureVersion: intent.FeatureVersion3})
	leader, followers := f.findRoles()
	f.startFleet(1)
	spare := &holdfastv1.Member{Name: "spare", PeerAddress: "127.0.0.1:1", ApiAddress: "127.0.0.1:2", AgentAddress: "127.0.0.1:3"}
	other := &holdfastv1.Member{Name: "other", PeerAddress: "127.0.0.1:4", ApiAddress: "127.0.0.1:5", AgentAddress: "127.0.0.1:6"}
	mustCall(f, f.client.Cluster().AddMember, &holdfastv1.AddMemberRequest{Member: spare})
	fence := mustCall(f, f.dial(leader).GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}).CommitIndex
	delayed, target := f.dial(followers[0], newFenceOption(fence)), followers[1].Name
	quotas := api.NewQuotaServiceClient(delayed.httpClient, followers[0].GetAPIURL(), newFenceOption(fence))

	// The later calls find nothing to change.
	mustCall(f, f.client.Cluster().Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: "alice", Undo: true})
	mustCall(f, f.client.Quotas().SetQuota, &holdfastv1.SetQuotaRequest{Tenant: new("acme"), Name: "resources", Action: &holdfastv1.SetQuotaRequest_Inherit{Inherit: true}})
	mustCall(f, f.client.Switches().SetMaintenance, &holdfastv1.SetMaintenanceRequest{Hypervisors: []string{"hv-0"}, Undo: true})
	mustCall(f, f.client.Switches().Adopt, &holdfastv1.AdoptRequest{})
	mustCall(f, f.client.Cluster().AddMember, &holdfastv1.AddMemberRequest{Member: spare})
	for name, err := range map[string]error{
		"Revoke":         getCallError(f, delayed.Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: "alice"}),
		"Drain":          getCallError(f, delayed.Drain, &holdfastv1.DrainRequest{Controller: target}),
		"SetWeight":      getCallError(f, delayed.SetWeight, &holdfastv1.SetWeightRequest{Controller: target, Weight: 7}),
		"SetQuota":       getCallError(f, quotas.SetQuota, newQuotaRequest("acme", 100)),
		"SetMaintenance": getCallError(f, delayed.SetMaintenance, &holdfastv1.SetMaintenanceRequest{Hypervisors: []string{"hv-0"}}),
		"Adopt":          getCallError(f, delayed.Adopt, &holdfastv1.AdoptRequest{Hypervisors: []string{"hv-0"}}),
		"AddMember":      getCallError(f, delayed.AddMember, &holdfastv1.AddMemberRequest{Member: other}),
		"RemoveMember":   getCallError(f, delayed.RemoveMember, &holdfastv1.RemoveMemberRequest{Name: "spare"}),
	} {
		require.Equal(t, "conflict", apiserver.GetOutcome(err), "%s: %v", name, err)
	}
	status := mustCall(f, f.dial(leader).GetStatus, &holdfastv1.GetStatusRequest{})
	require.Len(t, status.Controllers, 4)
	require.Empty(t, status.RevokedIdentities)
	require.Zero(t, status.Agents.MaintenanceCount)
	require.False(t, findController(status, target).Drained)
	require.EqualValues(t, intent.DefaultWeight, findController(status, target).Weight)

	// A call also depends on its caller.
	carol := f.dialAs(followers[0], pki.Identity{Role: pki.RoleAdmin, Name: "carol"}, newFenceOption(fence))
	for _, isUndone := range []bool{false, true} {
		mustCall(f, f.dial(followers[0]).Revoke, &holdfastv1.RevokeRequest{Role: "admin", Name: "carol", Undo: isUndone})
	}
	f.requireOutcome(getCallError(f, carol.Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: "dave"}), "conflict")

	// A new leader does not know which entries had a fence.
	mustCall(f, f.client.Cluster().RemoveMember, &holdfastv1.RemoveMemberRequest{Name: "spare"})
	leader, _ = f.findRoles()
	if leader == followers[0] {
		quotas = api.NewQuotaServiceClient(delayed.httpClient, followers[1].GetAPIURL(), newFenceOption(fence))
		followers[0] = followers[1]
	}
	leader.Kill()
	f.waitUntil(func() error {
		if err := getCallError(f, quotas.SetQuota, newQuotaRequest("initech", 100)); apiserver.GetOutcome(err) != "conflict" {
			return fmt.Errorf("expected a conflict, got %w", err)
		}
		return nil
	})
	require.NotEqualValues(t, 100, f.getResourceQuota(f.dialQuotas(followers[0]), "initech"))
}

func TestMaintenanceCallOnAnotherObjectIsNoConflict(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	slow := f.dial(f.Controllers[0], newFenceOption(f.apply(putHypervisor(0))))
	mustCall(f, f.client.Quotas().SetQuota, newQuotaRequest("acme", 100))
	mustCall(f, f.client.Switches().SetMaintenance, &holdfastv1.SetMaintenanceRequest{Hypervisors: []string{"hv-0"}})
	mustCall(f, slow.Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: "alice"})
	mustCall(f, slow.Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: "bob"})
	mustCall(f, slow.SetWeight, &holdfastv1.SetWeightRequest{Controller: f.Controllers[0].Name, Weight: 7})
	mustCall(f, slow.Adopt, &holdfastv1.AdoptRequest{})
}

// The caller stays connected, as it seems to while its cancellation is delayed too.
func TestSlowReadOfAFenceDoesNotUndoALaterMaintenanceCall(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
	leader, followers := f.findRoles()
	slow, fast := f.dialQuotas(followers[0]), f.dialQuotas(leader)
	mustCall(f, slow.SetQuota, newQuotaRequest("acme", 50))
	unblock := f.BlockOutbound(followers[0])
	errs := make(chan error, 1)
	go func() { errs <- getCallError(f, slow.SetQuota, newQuotaRequest("acme", 100)) }()
	time.Sleep(100 * time.Millisecond)
	mustCall(f, fast.SetQuota, newQuotaRequest("acme", 200))
	time.Sleep(time.Second)
	unblock()
	f.requireOutcome(<-errs, "conflict")
	require.EqualValues(t, 200, f.getResourceQuota(fast, "acme"))
}

func TestResumedLeaderDoesNotUndoALaterMaintenanceCall(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3})
	for round := range 3 {
		f.requireNoError(f.WaitUntilReady(f.ctx, f.Controllers...))
		leader, followers := f.findRoles()
		// Each tenant has one call in progress at the pause, whose caller then gives up.
		ctx, cancel := context.WithCancel(f.ctx)
		var callers sync.WaitGroup
		var successCount atomic.Int64
		var tenants []string
		service := f.dialQuotas(leader)
		for index := range 32 {
			tenant := fmt.Sprintf("tenant-%d-%d", round, index)
			tenants = append(tenants, tenant)
			callers.Go(func() {
				for ctx.Err() == nil {
					if _, err := service.SetQuota(ctx, connect.NewRequest(newQuotaRequest(tenant, 100))); err == nil {
						successCount.Add(1)
					}
				}
			})
		}
		require.Eventually(t, func() bool { return successCount.Load() > 64 }, testTimeout, time.Millisecond)
		leader.Pause()
		cancel()
		callers.Wait()
		time.Sleep(1500 * time.Millisecond)
		survivor := f.dialQuotas(followers[0])
		for _, tenant := range tenants {
			f.waitUntil(func() error { return getCallError(f, survivor.SetQuota, newQuotaRequest(tenant, 200)) })
		}
		leader.Resume()
		// This write follows whatever the former leader had queued.
		f.waitUntil(func() error {
			return getCallError(f, f.dial(leader).Apply, client.NewApplyRequest(putNetwork("a", "10.0.0.0/24")))
		})
		for _, tenant := range tenants {
			require.EqualValues(t, 200, f.getResourceQuota(survivor, tenant), tenant)
		}
	}
}

func TestConcurrentMaintenanceCallsAllSucceed(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	services := []api.QuotaServiceClient{f.client.Quotas(), f.dialQuotas(f.Controllers[0])}
	var calls errgroup.Group
	for index := range 32 {
		calls.Go(func() error {
			return getCallError(f, services[index%2].SetQuota, newQuotaRequest(strconv.Itoa(index%3), 100))
		})
	}
	f.requireNoError(calls.Wait())
	for index := range 3 {
		require.EqualValues(t, 100, f.getResourceQuota(services[0], strconv.Itoa(index)))
	}
}

func TestRevokedIdentityCannotWriteThroughALaggingFollower(t *testing.T) {
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		t.Run(fmt.Sprint("feature version ", featureVersion), func(t *testing.T) {
			clustertest.RunInParallel(t)
			f := startFixture(t, cluster.Options{VoterCount: 3, FeatureVersion: featureVersion})
			for round := range 3 {
				f.requireNoError(f.WaitUntilReady(f.ctx, f.Controllers...))
				leader, followers := f.findRoles()
				name := fmt.Sprint("user-", round)
				user, admin := f.dialAs(followers[0], pki.Identity{Role: pki.RoleOperator, Name: name}), f.dial(leader)
				f.waitUntil(func() error { return getCallError(f, user.List, &holdfastv1.ListRequest{}) })
				followers[0].Pause()
				f.waitUntil(func() error {
					return getCallError(f, admin.Revoke, &holdfastv1.RevokeRequest{Role: "operator", Name: name})
				})
				var writers sync.WaitGroup
				for index := range 8 {
					writers.Go(func() {
						_ = getCallError(f, user.Apply, client.NewApplyRequest(putNetwork(fmt.Sprint(name, "-", index), "10.0.0.0/24")))
					})
				}
				time.Sleep(200 * time.Millisecond)
				followers[0].Resume()
				writers.Wait()
				// This write follows whatever the follower had relayed.
				f.waitUntil(func() error {
					return getCallError(f, f.dial(followers[0]).Apply, client.NewApplyRequest(putHypervisor(0)))
				})
				require.Empty(t, mustCall(f, f.client.Intent().List, &holdfastv1.ListRequest{Kind: "network"}).Resources)
			}
		})
	}
}
