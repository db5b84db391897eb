package packettrace

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// The entry of such a rule depends on the feature version.
func TestRuleWithARangeFromZeroIsNamed(t *testing.T) {
	state := newSnapshot(t).Fork()
	rule := &holdfastv1.SecurityRule{Id: "low", SecurityGroup: "database", Direction: "ingress", Protocol: "tcp", PortMax: 15}
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(intenttest.Put(rule))).Result.Error)
	response, err := TracePacket(state.Snapshot(), newRequest("web-1", "db-1", 7), computeView)
	require.NoError(t, err)
	require.Contains(t, response.String(), "security_rule/low")
}
