package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

func TestOnlyAChosenRequestIDIsDatedBeforeTheReads(t *testing.T) {
	for requestID, isDated := range map[string]bool{"": false, "chosen": true} {
		request, err := newTransactionRequest(intentfile.Content{}, transactionOptions{requestID: requestID, wait: waitOptions{timeout: maximumWaitTimeout}})
		require.NoError(t, err)
		require.Equal(t, isDated, request.IssuedAt != nil, "request ID %q", requestID)
	}
}

func TestRepeatedSecurityGroupIsNoDifference(t *testing.T) {
	newPort := func(groups ...string) *holdfastv1.Resource {
		return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Port{Port: &holdfastv1.Port{SecurityGroups: groups}}}
	}
	require.True(t, isSameResource(newPort("b", "a", "b"), newPort("b", "a")))
	require.False(t, isSameResource(newPort("b", "b"), newPort("b", "a")))
}

func TestAdvisedRequestIDRepeatsTheIssueTime(t *testing.T) {
	var first operator
	first.lastIssuedAt.Store(timestamppb.New(time.Unix(1.8e9, 123456789)))
	advised := first.formatRequestID(&holdfastv1.ApplyRequest{RequestId: "generated"})
	repeated, err := newTransactionRequest(intentfile.Content{}, transactionOptions{requestID: advised, wait: waitOptions{timeout: maximumWaitTimeout}})
	require.NoError(t, err)
	require.Equal(t, "generated", repeated.RequestId)
	require.Equal(t, first.lastIssuedAt.Load().AsTime(), repeated.IssuedAt.AsTime())
	require.Equal(t, advised, new(operator).formatRequestID(repeated))

	_, err = newTransactionRequest(intentfile.Content{}, transactionOptions{requestID: advised[:len(advised)-1]})
	require.ErrorContains(t, err, "RFC 3339")
}
