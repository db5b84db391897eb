package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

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
