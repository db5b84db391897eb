package intent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// The label is set after the earlier client's command has been built, as by a concurrent write.
func TestCommandOfAnEarlierClientErasesNoFieldInLogOrder(t *testing.T) {
	state := intent.NewState()
	command := intent.NewTransactionCommand(intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: "g", Tenant: "acme"})))
	command.SchemaVersion = holdfastv1.BaseSchemaVersion
	applyCommand := func() *intent.Error { return state.Apply(state.GetVersion()+1, time.Unix(1, 0), command).Result.Error }
	require.Nil(t, applyCommand())
	require.Nil(t, applyCommand())
	intenttest.Apply(state, intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: "g", Tenant: "acme", Labels: map[string]string{"a": "b"}})))
	rejection := applyCommand()
	require.NotNil(t, rejection)
	require.ErrorContains(t, rejection, `operations[0]: security_group "g": field "labels": would be erased`)
	stored, _ := state.Peek().Get(intent.KindSecurityGroup, "g")
	require.NotEmpty(t, stored.GetLabels())
	command.SchemaVersion = 0
	require.Nil(t, applyCommand())
}
