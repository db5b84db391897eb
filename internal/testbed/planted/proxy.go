package planted

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// commitTimeout is how long the proxy waits for a commit before it acknowledges without one.
const commitTimeout = 500 * time.Millisecond

// startAPIProxy plants AcknowledgeBeforeCommit. Like a leader that acknowledges what
// is only in its own log, it is right as long as the commit follows, and loses
// the write when no majority exists. It serves Apply and Get on a loopback
// address with a controller's credentials, and forwards to cluster.
func startAPIProxy(ctx context.Context, cluster *client.Client, running *topology.Topology) (address string, proxy io.Closer, err error) {
	credentials, err := pki.LoadCredentials(running.GetServerFiles(running.Controllers[0].Name))
	if err != nil {
		return "", nil, err
	}
	listener, err := sockets.GetNetwork(ctx).Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	handler := http.NewServeMux()
	handler.Handle(holdfastv1connect.NewIntentServiceHandler(&prematureService{cluster: cluster}))
	// A client's status call gets an error, so that it discovers no way around the proxy.
	handler.Handle(holdfastv1connect.NewClusterServiceHandler(holdfastv1connect.UnimplementedClusterServiceHandler{}))
	config := credentials.NewServerConfig(pki.RoleAdmin)
	config.NextProtos = []string{"h2"}
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(tls.NewListener(listener, config)) }() // Serve returns after Close.
	return listener.Addr().String(), server, nil
}

type prematureService struct {
	holdfastv1connect.UnimplementedIntentServiceHandler
	cluster *client.Client

	mutex       sync.Mutex
	lastVersion uint64
}

func (s *prematureService) Apply(ctx context.Context, request *connect.Request[holdfastv1.ApplyRequest]) (*connect.Response[holdfastv1.ApplyResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	version, err := s.cluster.Apply(ctx, request.Msg)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrOutcomeUnknown) {
		version = s.lastVersion + 1
	} else if err != nil {
		return nil, relayError(err)
	}
	s.lastVersion = max(s.lastVersion, version)
	return connect.NewResponse(&holdfastv1.ApplyResponse{Version: version}), nil
}

func (s *prematureService) Get(ctx context.Context, request *connect.Request[holdfastv1.GetRequest]) (*connect.Response[holdfastv1.GetResponse], error) {
	response, err := s.cluster.Intent().Get(ctx, connect.NewRequest(request.Msg))
	if err != nil {
		return nil, relayError(err)
	}
	return connect.NewResponse(response.Msg), nil
}

// relayError keeps the code of an upstream error and drops its headers.
func relayError(err error) error {
	return connect.NewError(connect.CodeOf(err), errors.New(err.Error()))
}
