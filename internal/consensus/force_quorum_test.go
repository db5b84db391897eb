package consensus

import (
	"context"
	"errors"
	"math"
	"net"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/checkpoint"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
)

// cutDialer fails for one address.
type cutDialer struct {
	dial.Dialer
	cutAddress string
}

func (d cutDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if address == d.cutAddress {
		return nil, errors.New("the link is cut")
	}
	return d.Dialer.DialContext(ctx, network, address)
}

func TestForceQuorumRefusesBesideAFollowerOfALeaderThatItCannotReach(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	leader, followers := startTestCluster(t, 3, nil).waitForLeader()
	stopped := followers[0]
	stopped.stop()
	_, err := ForceQuorum(stopped.config.DataDirectory, ForceOptions{
		ClusterID: "forced", Credentials: stopped.config.Credentials,
		DialerAdapter: func(dialer *net.Dialer) dial.Dialer {
			return cutDialer{stopped.config.DialerAdapter(dialer), leader.address}
		},
	})
	require.ErrorIs(t, err, ErrHasQuorum)
}

// skippingMachine continues at skippedIndex.
type skippingMachine struct{ StateMachine }

const skippedIndex = math.MaxUint32

func (skippingMachine) SkipIndexes(KeptLog) uint64 { return skippedIndex }

func TestStartRemovesOnlyTheCheckpointOfAnInterruptedForcedQuorum(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 1, nil)
	member := c.members[0]
	c.propose(member, 5)
	member.stop()
	checkpointDirectory := filepath.Join(member.config.DataDirectory, checkpointDirectoryName)
	listFiles := func() []string {
		names, err := vfs.Default.List(checkpointDirectory)
		require.NoError(t, err)
		return names
	}
	var expectedNames []string
	errInterrupted := errors.New("interrupted before the write of the log")
	require.ErrorIs(t, rewriteDataDirectory(member.config.DataDirectory, t.TempDir(), func(directory *dataDirectory) (*replica.Write, error) {
		// This one may hold entries that the log has lost.
		_, err := directory.checkpoints.Write(t.Context(), checkpoint.Header{Index: 1000, Term: 1, IsInitial: true}, nil)
		require.NoError(t, err)
		expectedNames = listFiles()
		require.NoError(t, directory.skipIndexes(&replica.Write{State: directory.disk.State.CloneVT()}, skippingMachine{&listMachine{t: t, lastIndex: 1}}))
		require.EqualValues(t, skippedIndex, directory.checkpoints.FindLatest())
		return nil, errInterrupted
	}), errInterrupted)
	member.start()
	c.checkConvergence()
	require.ElementsMatch(t, expectedNames, listFiles())

	member.stop()
	_, err := ForceQuorum(member.config.DataDirectory, ForceOptions{ClusterID: "forced", NewMachine: func(Provenance) SkippingMachine { return skippingMachine{&listMachine{t: t, lastIndex: 1}} }})
	require.NoError(t, err)
	member.start()
	c.checkConvergence()
}
