package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// delaySyncs returns a configuration in which each sync of a log takes delay more, unless isFast holds for its member.
func delaySyncs(delay time.Duration, isFast func(name string) bool) func(*Config) {
	return func(config *Config) {
		name := config.Name
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && isLogFile(operation.Path) && !isFast(name) {
				time.Sleep(delay)
			}
			return nil
		}))
	}
}

// removeMember repeats a removal that was refused, as it is just after an election, or whose outcome is unknown.
func (m *testMember) removeMember(removed *testMember) {
	m.t.Helper()
	waitUntil(m.t, "the removal returns", func() bool {
		err := m.RemoveMember(m.t.Context(), removed.config.Name)
		return err == nil || (errors.Is(err, ErrInvalidChange) && strings.Contains(err.Error(), "does not exist"))
	})
}

func TestRemovedLeaderCanBeStoppedAtOnce(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, voterCount := range []int{2, 4} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			t.Parallel()
			var leaderName atomic.Value
			c := startTestCluster(t, voterCount, delaySyncs(15*time.Millisecond, func(name string) bool { return leaderName.Load() == name }))
			leader, followers := c.waitForLeader()
			leaderName.Store(leader.config.Name)
			// The remaining ones are a majority of the new voters, but not of the former.
			remaining := followers[:voterCount/2]
			stopMembers(followers[voterCount/2:]...)
			c.propose(leader, 1)
			leader.removeMember(leader)
			stopMembers(c.members...)
			startMembers(remaining...)
			c.propose(remaining[0], 1)
			c.checkConvergence()
		})
	}
}

func TestOutgoingVoterIsReachableAfterARestart(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, losesPower := range map[string]bool{"restart": false, "power_cut": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isSlow atomic.Bool
			c := startTestCluster(t, 2, delaySyncs(100*time.Millisecond, func(string) bool { return !isSlow.Load() }))
			leader, followers := c.waitForLeader()
			c.propose(leader, 1)
			isSlow.Store(true)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func(node *Node) {
				for ctx.Err() == nil && node.RemoveMember(ctx, followers[0].config.Name) != nil {
					time.Sleep(removalPollInterval)
				}
			}(leader.Node)
			waitUntil(t, "the leader applies the joint membership", func() bool { return leader.GetRole(followers[0].config.Name).IsRemoved })
			cancel()
			for _, member := range slices.Concat(followers, []*testMember{leader}) {
				member.stop()
				if losesPower {
					member.removeRuntimeDirectory()
				}
			}
			isSlow.Store(false)
			startMembers(c.members...)
			c.propose(leader, 1)
		})
	}
}

func TestMemberIsPromotedOnlyAfterItsCheck(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	var isSupported atomic.Bool
	var checkCount atomic.Int64
	c := startTestCluster(t, 1, func(config *Config) {
		config.CheckPromotion = func(context.Context, Member) error {
			if checkCount.Add(1); !isSupported.Load() {
				return errors.New("the feature version is not supported")
			}
			return nil
		}
	})
	first, added := c.members[0], c.newMember()
	added.start()
	require.NoError(t, first.ReplaceMember(t.Context(), first.config.Name, added.describe(true)))
	waitUntil(t, "the check has failed twice", func() bool { return checkCount.Load() >= 2 })
	c.waitForVoters(first)
	isSupported.Store(true)
	c.waitForVoters(added)
}

func TestDuplicateAddressesAreRefused(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 1, nil)
	first := c.members[0]
	existing := Member{Name: "b", PeerAddress: "127.0.0.1:1", APIAddress: "localhost:2", AgentAddress: "localhost:3"}
	require.NoError(t, first.AddMember(t.Context(), existing))
	for _, addresses := range [][2]string{{"localhost:2", "localhost:6"}, {"localhost:5", "LOCALHOST:3"}, {"localhost:3", "localhost:6"}} {
		duplicate := Member{Name: "a", PeerAddress: "127.0.0.1:4", APIAddress: addresses[0], AgentAddress: addresses[1]}
		require.ErrorContains(t, first.AddMember(t.Context(), duplicate), `already in use by member "b"`)
		require.ErrorContains(t, Create(t.TempDir(), CreateOptions{ClusterID: "test", Name: "a", Members: []Member{existing, duplicate}}), "already in use")
	}
}
