package controller_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// retryThrottled repeats a call that fair admission refuses, as docs/api.md tells a client to.
func retryThrottled[Request, Response any](invoke method[Request, Response]) method[Request, Response] {
	return func(ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		for {
			response, err := invoke(ctx, connect.NewRequest(request.Msg))
			if apiserver.GetOutcome(err) != apiserver.ReasonOverloaded || wait.Sleep(ctx, 250*time.Millisecond) != nil {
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
			applyOnFollower := retryThrottled(f.dial(followers[0]).Apply)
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

			// A retry gets its recorded outcome, although the transaction would now exceed the quota.
			retried := client.NewApplyRequest(tenant.PutPorts(100, 9)...)
			appliedAt := mustCall(f, applyOnFollower, retried).Version
			f.apply(intenttest.Delete(intent.KindPort, "t-port-100"))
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
