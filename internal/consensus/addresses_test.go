package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestAnotherSpellingOfAnAddressIsRefused(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	create := func(address string) error {
		members := []Member{{Name: "a", PeerAddress: "127.0.0.1:1", AgentAddress: "127.0.0.1:3"}, {Name: "b", PeerAddress: "127.0.0.1:2", AgentAddress: address}}
		return Create(t.TempDir(), CreateOptions{ClusterID: "test", Name: "a", Members: members})
	}
	for _, address := range []string{"localhost:3", "127.0.0.1:03", "[::ffff:127.0.0.1]:3", "localhost:1"} {
		require.ErrorContains(t, create(address), `already in use by member "a"`, address)
	}
	for _, address := range []string{"localhost:4", "127.0.0.2:3", ""} {
		require.NoError(t, create(address), address)
	}

	c := startTestCluster(t, 1, nil)
	leader, _ := c.waitForLeader()
	require.NoError(t, leader.AddMember(t.Context(), Member{Name: "b", PeerAddress: "127.0.0.1:2", APIAddress: "localhost:3"}))
	duplicate := Member{Name: "c", PeerAddress: "127.0.0.1:4", AgentAddress: "127.0.0.1:3"}
	for _, err := range []error{leader.AddMember(t.Context(), duplicate), leader.ReplaceMember(t.Context(), leader.config.Name, duplicate)} {
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorIs(t, err, ErrInvalidChange)
		require.ErrorContains(t, err, `already in use by member "b"`)
	}
}
