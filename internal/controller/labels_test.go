package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestLabelsBeforeTheRaiseHaveARecordedRejection(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion2})
	labels := map[string]string{"owner": "nova"}
	put := intenttest.Put(&holdfastv1.SecurityGroup{Id: "g", Tenant: "t", Labels: labels})
	request := &holdfastv1.ApplyRequest{RequestId: "early", Operations: []*holdfastv1.Operation{putHypervisor(0), put}}
	apply := retryRefused(f.client.Intent().Apply)
	const message = `operations[1]: security_group "g": labels "owner": needs feature version 3`
	f.requireOutcome(getCallError(f, apply, request), "failed_precondition", message)
	mustCall(f, f.client.Cluster().RaiseFeatureVersion, &holdfastv1.RaiseFeatureVersionRequest{FeatureVersion: intent.FeatureVersion3})
	f.requireOutcome(getCallError(f, apply, request), "failed_precondition", message)

	f.apply(request.Operations...)
	listed := mustCall(f, f.client.Intent().List, &holdfastv1.ListRequest{Labels: labels}).Resources
	require.Len(t, listed, 1)
	require.Equal(t, labels, listed[0].GetLabels())
}
