package controller_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// The request without the field stands for a copy at a controller whose release accepts that field.
func TestRejectionOfAnUnsupportedFieldIsFinalForEveryRelease(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, featureVersion := range []uint32{intent.FeatureVersion1, intent.FeatureVersion4} {
		t.Run(fmt.Sprint("feature version ", featureVersion), func(t *testing.T) {
			clustertest.RunInParallel(t)
			f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: featureVersion})
			service := f.dial(f.Controllers[0])
			request := client.NewApplyRequest(putNetwork("binary", "10.0.0.0/24"))
			network := request.Operations[0].GetPut().GetNetwork().ProtoReflect()
			network.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
			for range 2 {
				f.requireOutcome(getCallError(f, service.Apply, request), "invalid_argument", "unknown field number 99")
			}
			network.SetUnknown(nil)
			f.requireOutcome(getCallError(f, service.Apply, request), "invalid_argument", "which was rejected")

			applyJSON := func(identity, field string) (int, string) {
				return f.postJSON(service.httpClient, f.Controllers[0], api.IntentServiceApplyProcedure,
					fmt.Sprintf(`{%s, "operations": [{"put": {"security_group": {"id": "json", %s "tenant": "acme"}}}]}`, identity, field))
			}
			retriable := fmt.Sprintf(`"request_id": "retriable", "issued_at": %q`, time.Now().Format(time.RFC3339))
			for _, identity := range []string{retriable, `"request_id": "typed"`} {
				status, body := applyJSON(identity, `"later_field": 1,`)
				require.Equal(t, http.StatusBadRequest, status, body)
				require.Contains(t, body, "invalid_argument")
				require.Contains(t, body, "later_field")
			}
			_, body := applyJSON(retriable, "")
			require.Contains(t, body, "which was rejected")
			f.requireOutcome(getCallError(f, service.Get, &holdfastv1.GetRequest{Kind: "security_group", Id: "json"}), "not_found")
			status, body := applyJSON(`"request_id": "typed"`, "")
			require.Equal(t, http.StatusOK, status, body)
		})
	}
}
