// Package apiserver serves Connect handlers over mutual TLS. It authenticates,
// authorizes and admits each call before its request is read.
package apiserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/batchconn"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

// Policy says who may call a procedure, and when.
type Policy struct {
	Roles []pki.Role
	// Pool, if set, bounds the calls in progress.
	Pool *Pool
	// Diagnostic procedures are served even while Config.CheckAvailable fails.
	Diagnostic bool
	// Streaming procedures read requests until the client or Shutdown ends the
	// stream. Their handlers pass each request to Server.Admit.
	Streaming bool
}

// Config configures a Server.
type Config struct {
	Credentials *pki.Credentials
	Handler     http.Handler
	// Policies is keyed by procedure. A procedure without a policy is not served.
	Policies map[string]Policy
	// CheckAvailable returns the error for a call that cannot be served now.
	CheckAvailable func() error
	// OnRejected observes each call that does not reach Handler.
	OnRejected func(caller *Caller, procedure string, err error)
	Logger     *slog.Logger
}

// Server is the API listener of a controller.
type Server struct {
	config      Config
	server      *http.Server
	errorWriter *connect.ErrorWriter
	connections connectionTable
	revoked     atomic.Pointer[map[string]bool]
	// streamContext ends at Shutdown.
	streamContext context.Context
	endStreams    context.CancelFunc
}

// New returns a server that is not yet listening.
func New(config Config) *Server {
	s := &Server{config: config, errorWriter: connect.NewErrorWriter(HandlerOptions)}
	s.connections.open = map[*tls.Conn]*connection{}
	s.streamContext, s.endStreams = context.WithCancel(context.Background())
	s.revoked.Store(&map[string]bool{})
	s.server = &http.Server{
		Handler:           http.HandlerFunc(s.serveCall),
		TLSConfig:         config.Credentials.NewServerConfig(),
		ConnContext:       s.connections.addConnection,
		ConnState:         s.connections.removeClosed,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelInfo),
		ReadHeaderTimeout: 10 * time.Second,
		// A stalled upload must not keep its share of a Pool.
		ReadTimeout:    time.Minute,
		IdleTimeout:    time.Hour,
		MaxHeaderBytes: 64 << 10,
		HTTP2: &http.HTTP2Config{
			// Above the pools' limits, so that excess calls are refused instead of queued in the client.
			MaxConcurrentStreams:          32768,
			MaxReceiveBufferPerConnection: 4<<20 - 1,
			MaxReceiveBufferPerStream:     2 << 20,
			SendPingTimeout:               30 * time.Second,
			WriteByteTimeout:              time.Minute,
		},
	}
	return s
}

// Serve accepts connections until Shutdown, after which it returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.server.ServeTLS(batchconn.WrapListener(listener), "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops accepting calls, waits for those in progress until ctx ends,
// and closes every connection.
func (s *Server) Shutdown(ctx context.Context) {
	s.endStreams()
	if s.server.Shutdown(ctx) != nil {
		_ = s.server.Close() // Its only error is that of closing the listener again.
	}
}

// SetRevoked replaces the revoked identities, each in the form role/name, and
// closes the connections of those that were not revoked before. It does not block.
func (s *Server) SetRevoked(identities []string) {
	revoked, added := map[string]bool{}, map[string]bool{}
	previous := *s.revoked.Load()
	for _, identity := range identities {
		revoked[identity], added[identity] = true, !previous[identity]
	}
	s.revoked.Store(&revoked)
	s.connections.closeCallers(added)
}

func (s *Server) serveCall(response http.ResponseWriter, request *http.Request) {
	caller, err := request.Context().Value(connectionKey{}).(*connection).getCaller()
	if err != nil {
		s.writeError(response, request, connect.NewError(connect.CodeUnauthenticated, err))
		return
	}
	procedure := request.URL.Path
	policy, known := s.config.Policies[procedure]
	if !known {
		s.writeError(response, request, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("unknown procedure %q", procedure)))
		return
	}
	share, err := s.Admit(caller, procedure, min(max(request.ContentLength, 0), MaxRequestBytes))
	if err != nil {
		s.writeError(response, request, err)
		return
	}
	defer share.Release()
	if policy.Streaming {
		_ = http.NewResponseController(response).SetReadDeadline(time.Time{}) // It fails only if the client is gone.
		// The handler's next read fails, and it returns once it has answered what it has read.
		defer context.AfterFunc(s.streamContext, func() { _ = request.Body.Close() })()
	} else if policy.Pool != nil && request.ContentLength < 0 {
		request.Body = meteredBody{request.Body, &share}
	}
	s.config.Handler.ServeHTTP(response, request)
}

// Admit authorizes one call of procedure, and reserves its share of the
// procedure's Pool. The share must be released unless there is an error.
func (s *Server) Admit(caller *Caller, procedure string, byteCount int64) (Reservation, error) {
	var share Reservation
	policy := s.config.Policies[procedure]
	err := s.checkPolicy(caller, procedure, policy)
	if err == nil && policy.Pool != nil {
		share.pool = policy.Pool
		err = share.acquire(byteCount)
	}
	if err != nil {
		share.Release()
		s.config.OnRejected(caller, procedure, err)
		return Reservation{}, err
	}
	return share, nil
}

func (s *Server) checkPolicy(caller *Caller, procedure string, policy Policy) error {
	switch {
	case (*s.revoked.Load())[caller.Text]:
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("identity %s is revoked", caller.Text))
	case !slices.Contains(policy.Roles, caller.Role):
		return connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("identity %s may not call %s: expected a role in %v", caller.Text, procedure, policy.Roles))
	case policy.Diagnostic:
		return nil
	}
	return s.config.CheckAvailable()
}

func (s *Server) writeError(response http.ResponseWriter, request *http.Request, err error) {
	_ = s.errorWriter.Write(response, request, err) // It fails only if the client is gone.
}
