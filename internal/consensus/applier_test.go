package consensus

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

var errLaterRelease = errors.New("the entry is of a later release")

// outdatedMachine interprets no entry.
type outdatedMachine struct{ StateMachine }

func (outdatedMachine) Apply([]Entry) [][]byte { panic(ApplyError{errLaterRelease}) }

func TestMemberThatCannotApplyAnEntryStopsAndKeepsItsLog(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, nil)
	leader, followers := c.waitForLeader()
	outdated := followers[0]
	c.propose(leader, 5)
	outdated.stop()
	outdated.config.StateMachine = outdatedMachine{}
	outdated.start()
	waitUntil(t, "the member stops", func() bool { return outdated.Err() != nil })
	require.ErrorIs(t, outdated.Err(), errLaterRelease)
	require.NoError(t, outdated.Close())

	outdated.Node, outdated.config.StateMachine = nil, nil
	outdated.start()
	c.checkConvergence()
}
