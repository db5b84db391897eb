package client_test

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func (c *fakeController) WaitForPort(ctx context.Context, _ *connect.Request[holdfastv1.WaitForPortRequest]) (*connect.Response[holdfastv1.PortStatus], error) {
	if behavior := c.behavior.Load(); behavior != nil {
		if err := (*behavior)(ctx); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(&holdfastv1.PortStatus{State: "active"}), nil
}

// resettingDialer opens connections whose next successful read fails as after a TCP reset, once isArmed is set.
type resettingDialer struct{ isArmed atomic.Bool }

func (d *resettingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := virtualtime.GetDialer().DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return resettingConn{connection, d}, nil
}

type resettingConn struct {
	net.Conn
	dialer *resettingDialer
}

func (c resettingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == nil && c.dialer.isArmed.Swap(false) {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", syscall.ECONNRESET)}
	}
	return count, err
}

func (c *fakeCluster) newClientWithDialer(t *testing.T, dialer client.Dialer, seeds ...*fakeController) *client.Client {
	credentials, err := c.authority.Issue(pki.Identity{Role: pki.RoleOperator, Name: "test"})
	require.NoError(t, err)
	config := client.Config{TLS: credentials.NewClientConfig(""), Dialer: dialer}
	for _, seed := range seeds {
		config.Endpoints = append(config.Endpoints, seed.member.ApiAddress)
	}
	apiClient, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(apiClient.Close)
	return apiClient
}

func TestConnectionResetIsUnavailableAndEndsNoWait(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster, dialer := startFakeCluster(t, 1), new(resettingDialer)
	apiClient := cluster.newClientWithDialer(t, dialer, cluster.controllers...)
	var needsReset atomic.Bool
	cluster.setBehavior(func(context.Context) error {
		dialer.isArmed.Store(needsReset.Swap(false))
		return nil
	})
	needsReset.Store(true)
	_, err := apiClient.WaitForPort(t.Context(), "p")
	require.NoError(t, err)
	cluster.setBehavior(func(ctx context.Context) error { dialer.isArmed.Store(true); <-ctx.Done(); return ctx.Err() })
	_, err = apiClient.Intent().Get(t.Context(), connect.NewRequest(&holdfastv1.GetRequest{}))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
}

func TestWaitForVersionLastsUntilItsTimeout(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 3)
	stub := cluster.newClient(t, false).Intent()
	var remainingRefusals atomic.Int32
	remainingRefusals.Store(10)
	cluster.setBehavior(func(ctx context.Context) error {
		if remainingRefusals.Add(-1) < 0 {
			return nil
		}
		return refuseWithReason("shutting_down")(ctx)
	})
	_, err := stub.WaitForVersion(t.Context(), connect.NewRequest(&holdfastv1.WaitForVersionRequest{TimeoutMs: 60_000}))
	require.NoError(t, err)

	cluster.setBehavior(refuseWithReason("no_majority"))
	started := time.Now()
	_, err = stub.WaitForVersion(t.Context(), connect.NewRequest(&holdfastv1.WaitForVersionRequest{TimeoutMs: 300}))
	require.ErrorContains(t, err, "unavailable: no_majority")
	require.GreaterOrEqual(t, time.Since(started), 300*time.Millisecond)
}

func TestCallLeavesAControllerThatLacksItsProcedure(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 2)
	upgraded := cluster.controllers[1]
	cluster.controllers[0].setBehavior(failWithCode(connect.CodeUnimplemented))
	apiClient := cluster.newClientWithDialer(t, delayingDialer{map[string]time.Duration{upgraded.member.ApiAddress: 200 * time.Millisecond}}, cluster.controllers...)
	_, err := apiClient.WaitForPort(t.Context(), "p")
	require.NoError(t, err)
	upgraded.setBehavior(failWithCode(connect.CodeUnimplemented))
	_, err = apiClient.WaitForPort(t.Context(), "p")
	require.Equal(t, connect.CodeUnimplemented, connect.CodeOf(err))
}

func TestClientUsesANonVoterOnceItReachesNoVoter(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 2)
	cluster.controllers[1].member.Voter = false
	apiClient := cluster.newClientWithDialer(t, virtualtime.GetDialer(), cluster.controllers[0])
	require.NoError(t, applyWithTimeout(t, apiClient, 20*time.Second))
	cluster.controllers[0].kill()
	require.Eventually(t, func() bool { return applyWithTimeout(t, apiClient, time.Second) == nil }, 20*time.Second, 10*time.Millisecond)
}

// List ignores its filters, as a controller does whose release does not know them.
func (c *fakeController) List(ctx context.Context, _ *connect.Request[holdfastv1.ListRequest]) (*connect.Response[holdfastv1.ListResponse], error) {
	if err := c.waitWhilePaused(ctx); err != nil {
		return nil, err
	}
	if behavior := c.behavior.Load(); behavior != nil {
		return nil, (*behavior)(ctx)
	}
	port := &holdfastv1.Port{Id: "p", Labels: map[string]string{"owner": "a"}}
	return connect.NewResponse(&holdfastv1.ListResponse{Resources: []*holdfastv1.Resource{{Kind: &holdfastv1.Resource_Port{Port: port}}}}), nil
}

func TestWaitForVersionDoesNotContinueInARestoredCluster(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startFakeCluster(t, 1)
	cluster.controllers[0].clusterID.Store(new("original"))
	stub := cluster.newClient(t, false).Intent()
	cluster.setBehavior(func(ctx context.Context) error {
		cluster.controllers[0].clusterID.Store(new("restored"))
		cluster.setBehavior(func(context.Context) error { return nil })
		return refuseWithReason("shutting_down")(ctx)
	})
	_, err := stub.WaitForVersion(t.Context(), connect.NewRequest(&holdfastv1.WaitForVersionRequest{TimeoutMs: 60_000}))
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(err), "%v", err)
	require.ErrorContains(t, err, `"restored"`)
}
