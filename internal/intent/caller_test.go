package intent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestTransactionOfARevokedCallerIsDenied(t *testing.T) {
	for _, isUploaded := range []bool{false, true} {
		state := intent.NewState()
		applyCommand := func(command *intent.Command) *intent.Result {
			return state.Apply(state.GetVersion()+1, time.Unix(1e9, 0), command).Result
		}
		submitGroup := func(caller, id string) *intent.Result {
			request := intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: id, Tenant: "acme"}))
			request.RequestId = id
			command := intent.NewTransactionCommand(request)
			command.Caller = caller
			if isUploaded {
				encoded, err := command.MarshalVT()
				require.NoError(t, err)
				command = intent.NewCommitUploadCommand(applyCommand(intent.NewUploadSliceCommand(intent.SplitUpload(encoded)[0])).Version, nil)
			}
			return applyCommand(command)
		}
		early := submitGroup("operator/alice", "early")
		require.Nil(t, early.Error)
		require.Nil(t, applyCommand(intent.NewSettingsCommand(&intent.SettingsChange{RevokeIdentities: []string{"operator/alice"}})).Error)

		require.Equal(t, intent.Code_PERMISSION_DENIED, submitGroup("operator/alice", "late").Error.GetCode())
		require.Nil(t, state.Snapshot().FindResource(intent.KindSecurityGroup, "late"))
		require.Equal(t, early.Version, submitGroup("operator/alice", "early").Version, "a repetition keeps its outcome")
		require.Nil(t, submitGroup("operator/bob", "late").Error, "the denial does not use up the request_id")
	}
}
