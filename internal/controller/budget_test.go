package controller_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// retryRefused repeats a call that is refused, as docs/api.md tells a client to.
func retryRefused[Request, Response any](invoke method[Request, Response]) method[Request, Response] {
	return func(ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		for {
			response, err := invoke(ctx, connect.NewRequest(request.Msg))
			if holdfastv1.FindRefusal(err) == nil || wait.Sleep(ctx, 250*time.Millisecond) != nil {
				return response, err
			}
		}
	}
}

func TestBudgetsAndQuotasHoldAtEveryFeatureVersion(t *testing.T) {
	for _, version := range []uint32{intent.FeatureVersion1, intent.FeatureVersion2} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			f := startFixture(t, cluster.Options{VoterCount: 3, FeatureVersion: version})
			tenant := intenttest.Tenant{Name: "t", HypervisorCount: 1, GroupCount: 32, IPsPerPort: 256}
			f.apply(slices.Concat(intenttest.PutHypervisors(1), tenant.PutTargets())...)
			_, followers := f.findRoles()
			applyOnFollower := retryRefused(f.dial(followers[0]).Apply)
			requireRejection := func(code, message string, operations ...*holdfastv1.Operation) {
				t.Helper()
				f.requireOutcome(getCallError(f, applyOnFollower, &holdfastv1.ApplyRequest{Operations: operations, DryRun: true}), code, message)
				f.requireOutcome(getCallError(f, applyOnFollower, &holdfastv1.ApplyRequest{Operations: operations}), code, message)
				_, err := f.client.Apply(f.ctx, client.NewApplyRequest(operations...)) // The client streams small requests.
				require.ErrorContains(t, err, message)
			}
			requireRejection("resource_exhausted", `transaction_work "78520500": exceeds the budget of 750000`, tenant.PutPorts(0, 1500)...)
			port := &holdfastv1.Port{Id: "p", Network: "t-network", Mac: "06:00:00:00:00:01", Ips: []string{"10.255.255.255"}}
			requireRejection("failed_precondition", "is the broadcast address", intenttest.Put(port))

			// Concurrent transactions cannot pass the quota together. It admits 59 of these ports.
			var callers sync.WaitGroup
			errs := make([]error, 8)
			for index := range errs {
				callers.Go(func() {
					errs[index] = getCallError(f, applyOnFollower, &holdfastv1.ApplyRequest{Operations: tenant.PutPorts(10*index, 10)})
				})
			}
			callers.Wait()
			var deletions []*holdfastv1.Operation
			for index, err := range errs {
				if err != nil {
					f.requireOutcome(err, "resource_exhausted", "exceeds its quota of 1000000")
					continue
				}
				for _, put := range tenant.PutPorts(10*index, 10) {
					deletions = append(deletions, intenttest.Delete(intent.KindPort, put.GetPut().GetPort().Id))
				}
			}
			require.Len(t, deletions, 50)
			requireRejection("resource_exhausted", "transaction_work", deletions...)

			// A retry gets its recorded outcome, although the transaction would now exceed the quota, or fit it.
			retried := client.NewApplyRequest(tenant.PutPorts(100, 9)...)
			appliedAt := mustCall(f, applyOnFollower, retried).Version
			rejected := client.NewApplyRequest(tenant.PutPorts(300, 1)...)
			rejection := getCallError(f, applyOnFollower, rejected)
			f.requireOutcome(rejection, "resource_exhausted", "exceeds its quota")
			f.apply(intenttest.Delete(intent.KindPort, "t-port-100"))
			for _, controller := range f.Controllers {
				require.EqualError(t, getCallError(f, retryRefused(f.dial(controller).Apply), rejected), rejection.Error())
			}
			f.apply(tenant.PutPorts(200, 1)...)
			require.Equal(t, appliedAt, mustCall(f, applyOnFollower, retried).Version)

			change := &holdfastv1.SetQuotaRequest{Tenant: new("t"), Name: intent.QuotaEntries, Action: &holdfastv1.SetQuotaRequest_Limit{Limit: 1_100_000}}
			err := getCallError(f, f.client.Quotas().SetQuota, change)
			if version == intent.FeatureVersion1 {
				f.requireOutcome(err, "failed_precondition", "needs feature version 2")
				return
			}
			f.requireNoError(err)
			f.apply(tenant.PutPorts(201, 1)...)
		})
	}
}

// At feature version 1 only the controller's preflight check enforces a quota.
func TestConcurrentPreflightChecksCannotPassAQuotaTogether(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion1, InterceptSyncs: true})
	const callerCount, freePortCount = 6, 1
	tenant := intenttest.Tenant{Name: "t", HypervisorCount: 1, GroupCount: 32, IPsPerPort: 256}
	putGroup := func(index int) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.SecurityGroup{Id: fmt.Sprint("caller-", index), Tenant: fmt.Sprint("caller-", index)})
	}
	f.apply(slices.Concat(intenttest.PutHypervisors(1), tenant.PutTargets(), intenttest.Repeat(callerCount, func(index int) any { return putGroup(index) }))...)
	for batch := range slices.Chunk(tenant.PutPorts(0, 59-freePortCount), 12) { // The quota admits 59 of these ports.
		f.apply(batch...)
	}

	// With slow commits, a check that did not wait for the previous commit would precede it.
	f.Controllers[0].DelaySyncs(300 * time.Millisecond)
	apply := retryRefused(f.dial(f.Controllers[0]).Apply)
	var callers sync.WaitGroup
	var appliedCount atomic.Int32
	for index := range callerCount {
		// Fair admission would serialize the transactions of one tenant. It charges this one to that of the group.
		operations := []*holdfastv1.Operation{putGroup(index), tenant.PutPorts(100+index, 1)[0], putGroup(index), putGroup(index)}
		callers.Go(func() {
			if err := getCallError(f, apply, client.NewApplyRequest(operations...)); err == nil {
				appliedCount.Add(1)
			} else {
				assert.ErrorContains(t, err, "exceeds its quota of 1000000")
			}
		})
	}
	callers.Wait()
	require.EqualValues(t, freePortCount, appliedCount.Load())
}

func TestChangedWorkBudgetChangesNoOutcome(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
	tenant := intenttest.Tenant{Name: "t", HypervisorCount: 1, GroupCount: 32, IPsPerPort: 256}
	f.apply(slices.Concat(intenttest.PutHypervisors(1), tenant.PutTargets())...)
	leader, followers := f.findRoles()
	quotas := api.NewQuotaServiceClient(f.dial(leader).httpClient, leader.GetAPIURL())
	setBudget := func(limit uint64) {
		mustCall(f, quotas.SetQuota, &holdfastv1.SetQuotaRequest{Name: intent.BudgetWork, Action: &holdfastv1.SetQuotaRequest_Limit{Limit: limit}})
	}
	// Each request has 419,000 units of work.
	newRequest := func(firstPort int) *holdfastv1.ApplyRequest {
		return client.NewApplyRequest(tenant.PutPorts(firstPort, 8)...)
	}
	applied, rejected := newRequest(0), newRequest(8)
	appliedAt, err := f.client.Apply(f.ctx, applied)
	require.NoError(t, err)

	setBudget(300_000)
	for _, controller := range f.Controllers {
		require.Equal(t, appliedAt, mustCall(f, retryRefused(f.dial(controller).Apply), applied).Version)
	}
	_, rejection := f.client.Apply(f.ctx, rejected)
	f.requireOutcome(rejection, "resource_exhausted", "exceeds the budget of 300000")

	// This follower learns of the higher budget only after the requests have arrived.
	lagging := f.dial(followers[0])
	mustCall(f, lagging.Get, &holdfastv1.GetRequest{Kind: "network", Id: "t-network"})
	unblock := f.BlockInbound(followers[0])
	setBudget(750_000)
	time.AfterFunc(300*time.Millisecond, unblock)
	var callers sync.WaitGroup
	for _, request := range []*holdfastv1.ApplyRequest{newRequest(16), {Operations: tenant.PutPorts(24, 8), DryRun: true}} {
		callers.Go(func() { assert.NoError(t, getCallError(f, retryRefused(lagging.Apply), request)) })
	}
	callers.Wait()

	_, err = f.client.Apply(f.ctx, rejected)
	require.EqualError(t, err, rejection.Error())
}
