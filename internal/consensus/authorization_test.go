package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// removeOrigin leaves the data directory as an earlier release creates it.
func (m *testMember) removeOrigin() {
	require.NoError(m.t, rewriteDataDirectory(m.config.DataDirectory, m.config.RuntimeDirectory, func(directory *dataDirectory) (*replica.Write, error) {
		directory.disk.Membership.Origin = 0
		return &replica.Write{State: directory.disk.State, Membership: directory.disk.Membership}, nil
	}))
}

func TestControllerOfAnotherFoundingIsIgnored(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const earlierFoundingName, foreignCommand = "member_of_an_earlier_founding_initialized_again", "foreign"
	for name, isMember := range map[string]bool{"spare": false, "member_initialized_again": true, earlierFoundingName: true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, useFrequentCheckpoints)
			voters, foreign := slices.Clone(c.members), c.members[2]
			if isMember {
				voters = voters[:2]
				foreign.removeDataDirectory()
			} else {
				foreign = c.newMember()
			}
			options := c.getCreateOptions(foreign)
			for index := range options.Members {
				options.Members[index].Voter = options.Members[index].Name == foreign.config.Name
			}
			require.NoError(t, Create(foreign.config.DataDirectory, options))
			for range 6 {
				foreign.start()
				c.propose(foreign, 20)
				waitUntil(t, "the foreign command is applied", func() bool {
					_, err := foreign.Propose(t.Context(), []byte(foreignCommand))
					return err == nil
				})
				foreign.stop()
			}
			c.acknowledged = nil
			for _, voter := range voters {
				if name == earlierFoundingName {
					voter.removeOrigin()
				}
				voter.start()
			}
			c.propose(voters[0], 5)

			foreign.start()
			for startedAt := time.Now(); time.Since(startedAt) < time.Second; {
				c.propose(voters[0], 1)
				// Without an origin, only the first append shows the other founding, and a heartbeat precedes it.
				if name != earlierFoundingName {
					require.NotEqual(t, foreign.config.Name, voters[0].GetStatus().Leader)
				}
			}
			for _, voter := range voters {
				waitUntil(t, voter.config.Name+" follows a leader of its own founding", func() bool {
					leader := voter.GetStatus().Leader
					return leader != "" && leader != foreign.config.Name
				})
			}
			foreign.stop()
			require.NotContains(t, c.checkConvergence(), foreignCommand)
		})
	}
}

func TestLaggingMemberAcceptsALeaderThatJoinedLater(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, useFrequentCheckpoints)
	lagging, founders := c.members[0], slices.Clone(c.members[1:])
	c.propose(lagging, 5)
	lagging.stop()
	c.propose(founders[0], 1)
	// Afterwards no controller that the lagging one knows is a member.
	for _, old := range founders {
		replacement := c.newMember()
		replacement.config.Seeds = []string{old.address}
		replacement.start()
		require.NoError(t, old.ReplaceMember(t.Context(), old.config.Name, replacement.describe(true)))
		waitUntil(t, "the replacement is promoted", func() bool { return old.GetRole(old.config.Name).IsRemoved })
		require.NoError(t, old.WaitUntilRemoved(t.Context(), old.config.Name))
		old.stop()
		c.propose(replacement, 60)
	}
	// The quorum needs the lagging member.
	c.members[3].stop()
	lagging.start()
	c.propose(c.members[4], 1)
	c.checkConvergence()
}
