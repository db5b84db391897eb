package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// A leader applies a membership entry only after its own sync, so with a slow
// disk it still answers a member that has already applied its removal.
func TestRemovedMemberRefusesRequestsBeforeTheLeaderAppliesTheRemoval(t *testing.T) {
	s := newSimulation(1, 3, 1)
	s.startAll()
	s.runFor(time.Second)
	leader, removed := s.findLeader(), s.nodes[3]
	leader.diskStalledUntil = s.now + diskStallTimeout/2
	s.propose(leader, &schema.Change{Action: &schema.Change_Remove{Remove: removed.name}})
	require.True(t, s.runUntil(time.Second, removed.replica.isRemoved))
	require.NotNil(t, leader.replica.membership.FindMember(removed.name))

	read, proposal := s.read(removed), s.propose(removed, nil)
	require.ErrorIs(t, s.waitForOutcome(read), ErrRefused)
	require.ErrorIs(t, s.waitForOutcome(proposal), ErrRefused)
}
