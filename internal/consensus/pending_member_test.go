package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// appendPendingMember leaves the log of the stopped m as a power cut does before the entry that adds added is committed.
func (m *testMember) appendPendingMember(added *testMember) {
	require.NoError(m.t, rewriteDataDirectory(m.config.DataDirectory, m.config.RuntimeDirectory, func(directory *dataDirectory) (*replica.Write, error) {
		state, parent := directory.disk.State, directory.disk.Membership
		next := &schema.Membership{Members: append(parent.CloneVT().Members, &schema.Member{Name: added.config.Name, PeerAddress: added.address})}
		next.SetParent(parent)
		state.LastIndex++
		entry := schema.NewMembershipEntry(schema.EntryHeader{}, next)
		entry.Index, entry.Term = new(state.LastIndex), new(state.Term)
		return &replica.Write{State: state, Entries: []*raftpb.Entry{entry}}, nil
	}))
}

func TestPowerCutWhileAMemberIsAddedRecoversUnaided(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, test := range []struct{ voterCount, holderCount int }{{1, 1}, {3, 1}, {3, 3}} {
		t.Run(fmt.Sprintf("%d_of_%d_logs", test.holderCount, test.voterCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, test.voterCount, nil)
			voters := c.members
			added := c.newMember()
			for _, holder := range voters[:test.holderCount] {
				holder.appendPendingMember(added)
			}
			for _, voter := range voters {
				voter.removeRuntimeDirectory()
				voter.start()
			}
			voters[0].waitForDetail("waiting for " + added.config.Name)
			added.start()
			c.propose(voters[0], 1)
		})
	}
}
