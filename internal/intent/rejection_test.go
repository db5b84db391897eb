package intent_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func newQuotaRejection(tenant string) *intent.Error {
	return &intent.Error{Code: intent.Code_RESOURCE_EXHAUSTED, Field: "tenant", Value: tenant, Reason: "would have 3 resources, which exceeds its quota of 2"}
}

func (f *clockFixture) applyRejection(request *holdfastv1.ApplyRequest, rejection *intent.Error) intent.Outcome {
	return f.state.Apply(f.state.GetVersion()+1, f.now, intent.NewRejectionCommand(request, rejection))
}

func TestRejectionCommandGivesARequestOneOutcome(t *testing.T) {
	for version := intent.FeatureVersion1; version <= intent.SupportedFeatureVersion; version++ {
		f := newClockFixture()
		f.state = intent.NewStateAt(version)
		rejection, rejected, applied := newQuotaRejection("t"), f.newRequest(), f.newRequest()
		require.EqualError(t, f.applyRejection(rejected, rejection).Result.Error, rejection.Error())
		appliedAt := f.applyRequest(applied).Result.Version
		f.state = restoreCopy(t, f.state)

		for _, repeated := range []intent.Outcome{f.applyRequest(rejected), f.applyRejection(rejected, newQuotaRejection("other"))} {
			require.Empty(t, repeated.Changes)
			require.EqualError(t, repeated.Result.Error, rejection.Error())
			require.Equal(t, rejection.Code, repeated.Result.Error.Code)
		}
		require.Equal(t, &intent.Result{Version: appliedAt, Duplicate: true}, f.applyRejection(applied, rejection).Result)

		for _, request := range []*holdfastv1.ApplyRequest{rejected, applied} {
			request.Operations = []*holdfastv1.Operation{intenttest.Delete(intent.KindSecurityGroup, "g")}
			require.ErrorContains(t, f.applyRequest(request).Result.Error, "different payload")
			require.ErrorContains(t, f.applyRejection(request, rejection).Result.Error, "different payload")
		}
	}
}

// The request may have been applied before its record was evicted, so no attempt may get a final rejection.
func TestRejectionCommandOfAnExpiredRequestIsNotFinal(t *testing.T) {
	f := newClockFixture()
	request := f.newRequest()
	f.runLoad(intent.RequestRetention + 5*time.Second)
	require.Equal(t, intent.FieldIssuedAt, f.applyRejection(request, newQuotaRejection("t")).Result.Error.Field)
	require.Equal(t, intent.FieldIssuedAt, f.applyRequest(request).Result.Error.Field)
}

func TestRejectionCommandShortensLongErrors(t *testing.T) {
	for _, repeatCount := range []int{1, 9, 10, 11, 40, 127, 1000} {
		f, text := newClockFixture(), strings.Repeat("é", repeatCount)
		rejection := &intent.Error{
			Code: intent.Code_FAILED_PRECONDITION, OperationIndex: new(uint32(intent.MaxOperations)), Kind: "security_group",
			Id: text, Field: text, Value: text, Reason: "is " + text,
		}
		request := f.newRequest()
		recorded := f.applyRejection(request, rejection).Result.Error
		require.Equal(t, rejection.Code, recorded.Code)
		require.ErrorContains(t, recorded, `operations[20000]: security_group "é`)
		require.EqualError(t, f.applyRequest(request).Result.Error, recorded.Error())
	}
}
