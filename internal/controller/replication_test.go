package controller

import (
	"context"
	"errors"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestRefusalRequiresThatNoProposalCanTakeEffect(t *testing.T) {
	refuse := func(cause error) error { return errors.Join(consensus.ErrRefused, cause) }
	lost := consensus.ErrLeaderLost
	for _, test := range []struct {
		proposalErrors []error
		expected       string
	}{
		{[]error{nil}, "ok"},
		{[]error{lost, lost, nil}, "ok"},
		{[]error{refuse(consensus.ErrNoMajority)}, apiserver.ReasonNoMajority},
		{[]error{refuse(consensus.ErrOverloaded)}, apiserver.ReasonOverloaded},
		{[]error{refuse(consensus.ErrClosed)}, apiserver.ReasonShuttingDown},
		{[]error{refuse(consensus.ErrTooLarge)}, "resource_exhausted"},
		{[]error{lost, refuse(consensus.ErrNoMajority)}, "unavailable"},
		{[]error{lost, refuse(consensus.ErrOverloaded)}, "unavailable"},
		{[]error{consensus.ErrClosed}, "unavailable"},
		{[]error{context.DeadlineExceeded}, "deadline_exceeded"},
	} {
		remaining := test.proposalErrors
		_, err := commitCommand(t.Context(), func(context.Context, []byte) (result consensus.Result, err error) {
			err, remaining = remaining[0], remaining[1:]
			return consensus.Result{Index: 7}, err
		}, intent.NewTransactionCommand(intenttest.NewRequest()), "id")
		if outcome := apiserver.GetOutcome(err); outcome != test.expected || len(remaining) > 0 {
			t.Errorf("proposal errors %q: outcome is %s with %d proposals left, expected %s", test.proposalErrors, outcome, len(remaining), test.expected)
		}
	}
}
