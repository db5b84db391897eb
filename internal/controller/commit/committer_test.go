package commit

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
		subject := newCommitter(func(proposals []consensus.Proposal) {
			err := remaining[0]
			remaining = remaining[1:]
			proposals[0].Finish(consensus.Result{Index: 7}, err)
		})
		go subject.run(t.Context(), nil)
		_, err := subject.commitCommand(t.Context(), intent.NewTransactionCommand(intenttest.NewRequest()), "id")
		if outcome := apiserver.GetOutcome(err); outcome != test.expected || len(remaining) > 0 {
			t.Errorf("proposal errors %q: outcome is %s with %d proposals left, expected %s", test.proposalErrors, outcome, len(remaining), test.expected)
		}
	}
}

func TestUnfinishedProposalEndsWithUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var proposals []consensus.Proposal
		subject := newCommitter(func(started []consensus.Proposal) { proposals = append(proposals, started...) })
		nodeDone := make(chan struct{})
		go subject.run(t.Context(), nodeDone)
		var outcomes []string
		startCommit := func() {
			subject.startCommits(&Transaction{ctx: t.Context(), finish: func(_ uint64, err error) { outcomes = append(outcomes, apiserver.GetOutcome(err)) }})
		}

		startCommit()
		time.Sleep(Timeout + expiryInterval)
		synctest.Wait()
		proposals[0].Finish(consensus.Result{Index: 7}, nil) // A result after the timeout must not finish the commit again.
		synctest.Wait()
		startCommit()
		close(nodeDone)
		synctest.Wait()
		startCommit()
		require.Equal(t, []string{"deadline_exceeded", "unavailable", apiserver.ReasonShuttingDown}, outcomes)
		require.Len(t, proposals, 2)
	})
}
