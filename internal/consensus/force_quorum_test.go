package consensus

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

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
