package client_test

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestMain(m *testing.M) { virtualtime.Main(m) }

// applyBehavior returns the error of one attempt, or nil to apply it.
type applyBehavior func(ctx context.Context) error

// fakeController serves the API with scripted behavior.
type fakeController struct {
	holdfastv1connect.UnimplementedIntentServiceHandler
	holdfastv1connect.UnimplementedClusterServiceHandler
	cluster  *fakeCluster
	member   *holdfastv1.Member
	server   *http.Server
	behavior atomic.Pointer[applyBehavior]
	isPaused atomic.Bool
	// isCompacted makes Watch fail at once.
	isCompacted atomic.Bool
	clusterID   atomic.Pointer[string]

	// editStatus, if set, changes each LocalStatus.
	editStatus atomic.Pointer[func(*holdfastv1.LocalStatus)]

	// routing feeds the controller's WatchRouting streams.
	routing chan *holdfastv1.Routing

	attemptCount, streamedCount atomic.Int64
	// streamError, if set, ends a stream when its next message arrives.
	streamError atomic.Pointer[error]
}

// fakeCluster's leader is controllers[0].
type fakeCluster struct {
	authority   *pki.Authority
	controllers []*fakeController

	mutex    sync.Mutex
	attempts []*holdfastv1.ApplyRequest
}

func startFakeCluster(t testing.TB, controllerCount int) *fakeCluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	cluster := &fakeCluster{authority: authority}
	var listeners []net.Listener
	for index := range controllerCount {
		listener, err := virtualtime.GetNetwork().Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners = append(listeners, listener)
		cluster.controllers = append(cluster.controllers, &fakeController{cluster: cluster, routing: make(chan *holdfastv1.Routing), member: &holdfastv1.Member{
			Name: "controller-" + strconv.Itoa(index), ApiAddress: listener.Addr().String(), Voter: true,
		}})
	}
	for index, controller := range cluster.controllers {
		credentials, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: controller.member.Name})
		require.NoError(t, err)
		mux := http.NewServeMux()
		mux.Handle(holdfastv1connect.NewIntentServiceHandler(controller))
		mux.Handle(holdfastv1connect.NewClusterServiceHandler(controller))
		controller.server = &http.Server{
			Handler: mux, TLSConfig: credentials.NewServerConfig(), ErrorLog: log.New(io.Discard, "", 0),
			HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 10000},
		}
		go func() { _ = controller.server.ServeTLS(listeners[index], "", "") }()
		t.Cleanup(controller.kill)
	}
	return cluster
}

// newClient returns a client that has a stream to every controller.
func (c *fakeCluster) newClient(t testing.TB, disableHedging bool) *client.Client {
	apiClient := c.newUnaryClient(t, disableHedging)
	apiClient.StartStreaming()
	require.Eventually(t, apiClient.AreAllStreamsOpen, 20*time.Second, time.Millisecond)
	return apiClient
}

// newUnaryClient returns a client that is seeded with the last controller only and
// has connected to all of them.
func (c *fakeCluster) newUnaryClient(t testing.TB, disableHedging bool) *client.Client {
	apiClient := c.newConnectingClient(t, disableHedging)
	require.Eventually(t, func() bool { return apiClient.CountHealthyEndpoints() == len(c.controllers) }, 20*time.Second, time.Millisecond)
	return apiClient
}

// newConnectingClient knows only the last controller.
func (c *fakeCluster) newConnectingClient(t testing.TB, disableHedging bool) *client.Client {
	credentials, err := c.authority.Issue(pki.Identity{Role: pki.RoleOperator, Name: "test"})
	require.NoError(t, err)
	apiClient, err := client.New(client.Config{
		Endpoints:      []string{"https://" + c.controllers[len(c.controllers)-1].member.ApiAddress},
		TLS:            credentials.NewClientConfig(""),
		DisableHedging: disableHedging,
		Dialer:         virtualtime.GetDialer(),
	})
	require.NoError(t, err)
	t.Cleanup(apiClient.Close)
	return apiClient
}

func (c *fakeCluster) setBehavior(behavior applyBehavior) {
	for _, controller := range c.controllers {
		controller.setBehavior(behavior)
	}
}

func (c *fakeCluster) getAttempts() []*holdfastv1.ApplyRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.attempts
}

func (c *fakeController) setBehavior(behavior applyBehavior) { c.behavior.Store(&behavior) }

func (c *fakeController) kill() { _ = c.server.Close() }

func (c *fakeController) waitWhilePaused(ctx context.Context) error {
	for c.isPaused.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return ctx.Err()
}

func (c *fakeController) Apply(ctx context.Context, request *connect.Request[holdfastv1.ApplyRequest]) (*connect.Response[holdfastv1.ApplyResponse], error) {
	c.attemptCount.Add(1)
	c.cluster.mutex.Lock()
	c.cluster.attempts = append(c.cluster.attempts, request.Msg)
	c.cluster.mutex.Unlock()
	if err := c.waitWhilePaused(ctx); err != nil {
		return nil, err
	}
	if behavior := c.behavior.Load(); behavior != nil {
		if err := (*behavior)(ctx); err != nil {
			return nil, err
		}
	}
	response := connect.NewResponse(&holdfastv1.ApplyResponse{Version: 7})
	if leader := c.cluster.controllers[0]; leader != c {
		response.Header().Set("Holdfast-Leader", leader.member.ApiAddress)
	}
	return response, nil
}

// ApplyStream runs Apply for each call.
func (c *fakeController) ApplyStream(ctx context.Context, stream *connect.BidiStream[holdfastv1.ApplyStreamRequest, holdfastv1.ApplyStreamResponse]) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	var sendMutex sync.Mutex
	err := stream.Send(&holdfastv1.ApplyStreamResponse{})
	for err == nil {
		var message *holdfastv1.ApplyStreamRequest
		message, err = stream.Receive()
		if streamError := c.streamError.Swap(nil); streamError != nil {
			return *streamError
		}
		for _, call := range message.GetCalls() {
			c.streamedCount.Add(1)
			calls.Go(func() {
				response := c.runStreamedCall(ctx, call)
				sendMutex.Lock()
				defer sendMutex.Unlock()
				_ = stream.Send(response) // Receive fails too.
			})
		}
	}
	return err
}

func (c *fakeController) runStreamedCall(ctx context.Context, call *holdfastv1.ApplyCall) *holdfastv1.ApplyStreamResponse {
	result := &holdfastv1.ApplyResult{CallId: call.CallId}
	message := &holdfastv1.ApplyStreamResponse{Results: []*holdfastv1.ApplyResult{result}}
	if response, err := c.Apply(ctx, connect.NewRequest(call.Request)); err != nil {
		result.Error = &holdfastv1.ApplyError{Code: uint32(connect.CodeOf(err)), Message: err.Error(), Refused: holdfastv1.FindRefusal(err)}
	} else {
		result.Version, message.LeaderAddress = response.Msg.Version, response.Header().Get("Holdfast-Leader")
	}
	return message
}

func (c *fakeController) Get(ctx context.Context, _ *connect.Request[holdfastv1.GetRequest]) (*connect.Response[holdfastv1.GetResponse], error) {
	if err := c.waitWhilePaused(ctx); err != nil {
		return nil, err
	}
	if behavior := c.behavior.Load(); behavior != nil {
		return nil, (*behavior)(ctx)
	}
	return connect.NewResponse(&holdfastv1.GetResponse{Version: 7}), nil
}

func (c *fakeController) GetLocalStatus(ctx context.Context, _ *connect.Request[holdfastv1.GetLocalStatusRequest]) (*connect.Response[holdfastv1.LocalStatus], error) {
	status := &holdfastv1.LocalStatus{Name: c.member.Name, Leader: "controller-0", Ready: true, Current: true}
	if clusterID := c.clusterID.Load(); clusterID != nil {
		status.ClusterId = *clusterID
	}
	for _, controller := range c.cluster.controllers {
		status.Members = append(status.Members, controller.member)
	}
	if editStatus := c.editStatus.Load(); editStatus != nil {
		(*editStatus)(status)
	}
	return connect.NewResponse(status), c.waitWhilePaused(ctx)
}

func failWithCode(code connect.Code) applyBehavior {
	return func(context.Context) error { return connect.NewError(code, errors.New("scripted failure")) }
}

func refuseWithReason(reason string) applyBehavior {
	return func(context.Context) error {
		detail, err := connect.NewErrorDetail(&holdfastv1.Refused{Reason: reason})
		if err != nil {
			return err
		}
		refusal := connect.NewError(connect.CodeUnavailable, errors.New(reason))
		refusal.AddDetail(detail)
		return refusal
	}
}
