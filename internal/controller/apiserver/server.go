// Package apiserver serves Connect handlers over mutual TLS. It authenticates,
// authorizes and admits each call before its request is read, and bounds the
// memory and the CPU time of requests and responses. See journal/bounded-reads.md.
package apiserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
)

// Policy says who may call a procedure, and when.
type Policy struct {
	Roles []pki.Role
	// Pool bounds the calls in progress.
	Pool *Pool
	// MaxRequestBytes limits one request message, in either encoding. The default is 64 KiB.
	MaxRequestBytes int
	// HoldsDecodeGate is set if the handler calls FinishDecoding, after it has validated the request.
	HoldsDecodeGate bool
	// HasEffect procedures change state. Their responses are never replaced by a refusal, which would deny the change.
	HasEffect bool
	// Diagnostic procedures are served even while Config.CheckAvailable fails.
	Diagnostic bool
	// Streaming procedures read requests until the client or Shutdown ends the
	// stream. Their handlers pass each request to Server.Admit.
	Streaming bool
	// IsWatch procedures stay open while they are idle, so their calls count towards read pacing only until they are admitted.
	IsWatch bool
	// MethodName is that of the registered descriptor, if the procedure has another.
	MethodName protoreflect.FullName
}

// route is a served procedure.
type route struct {
	Policy
	method protoreflect.MethodDescriptor
}

const (
	// maxPendingRejections bounds the rejections that are being sent. Further streams are reset.
	maxPendingRejections = 8192
	// Above maxUndelayedRejectionRate per second, a rejection takes rejectionDelay, or as much longer as keeps
	// the pending ones to maxDelayedRejectionRate.
	maxDelayedRejectionRate   = 4000
	maxUndelayedRejectionRate = 1000
	rejectionDelay            = 250 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	Credentials *pki.Credentials
	Handler     http.Handler
	// Policies is keyed by procedure. A procedure without a policy is not served.
	Policies map[string]Policy
	// CheckAvailable returns the error for a call that cannot be served now.
	CheckAvailable func() error
	// OnAuthenticated, if set, observes the caller of each connection before its first call.
	OnAuthenticated func(*Caller)
	// OnRejected observes each call that does not reach Handler.
	OnRejected func(caller *Caller, procedure string, err error)
	// OnBulkWrite, if set, observes the unsent size of a large response before each of its chunks.
	OnBulkWrite func(byteCount int)
	Logger      *slog.Logger
}

// Server is the API listener of a controller.
type Server struct {
	config      Config
	routes      map[string]route
	server      *http.Server
	errorWriter *connect.ErrorWriter
	connections connectionTable
	revoked     atomic.Pointer[map[string]bool]

	responsePool          Pool
	poolBytes             atomic.Int64
	decodeGates           [len(decodeClasses)]*Gate
	pendingRejectionCount atomic.Int64
	rejectionLimiter      *rate.Limiter

	// streamContext ends at Shutdown.
	streamContext context.Context
	endStreams    context.CancelFunc
}

// New returns a server that is not yet listening.
func New(config Config) *Server {
	s := &Server{config: config, errorWriter: connect.NewErrorWriter(HandlerOptions)}
	s.routes, s.responsePool.MaxBytes = map[string]route{}, maxResponseBytes
	s.responsePool.sharedBytes = &s.poolBytes
	for procedure, policy := range config.Policies {
		policy.Pool.sharedBytes = &s.poolBytes
		policy.MaxRequestBytes = cmp.Or(policy.MaxRequestBytes, defaultMaxRequestBytes)
		// A procedure is the generated name of a registered method.
		method, _ := protoregistry.GlobalFiles.FindDescriptorByName(cmp.Or(policy.MethodName, protoreflect.FullName(strings.ReplaceAll(procedure[1:], "/", "."))))
		s.routes[procedure] = route{policy, method.(protoreflect.MethodDescriptor)}
	}
	for index, class := range decodeClasses {
		s.decodeGates[index] = NewGate("requests of its size", class.maxConcurrent)
	}
	s.rejectionLimiter = rate.NewLimiter(maxUndelayedRejectionRate, maxUndelayedRejectionRate)
	s.connections.open, s.connections.onAuthenticated = map[*tls.Conn]*connection{}, config.OnAuthenticated
	s.connections.credentials, s.connections.logger = config.Credentials, config.Logger
	s.streamContext, s.endStreams = context.WithCancel(context.Background())
	s.revoked.Store(&map[string]bool{})
	s.server = &http.Server{
		Handler:           http.HandlerFunc(s.serveCall),
		TLSConfig:         config.Credentials.NewServerConfig(),
		ConnContext:       s.connections.addConnection,
		ConnState:         s.connections.recordState,
		ErrorLog:          log.New(&errorLog{logger: config.Logger, limiter: rate.NewLimiter(1, errorLogBurst)}, "", 0),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		IdleTimeout:       time.Hour,
		MaxHeaderBytes:    16 << 10,
		HTTP2: &http.HTTP2Config{
			// Above the pools' limits, so that excess calls are refused instead of queued in the client.
			MaxConcurrentStreams:          32768,
			MaxReceiveBufferPerConnection: 4<<20 - 1,
			// No Pool counts these two buffers.
			MaxReceiveBufferPerStream: 256 << 10,
			MaxReadFrameSize:          16 << 10,
			SendPingTimeout:           30 * time.Second,
			WriteByteTimeout:          15 * time.Second,
		},
	}
	return s
}

// Serve accepts connections until Shutdown, after which it returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.server.ServeTLS(pacedListener{lossrepair.WrapListener(listener), newReadPacer(readSchedulerMetrics)}, "", ""); !errors.Is(err, http.ErrServerClosed) {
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

// GetShutdownSignal returns a channel that is closed when Shutdown starts. A handler that never ends by itself must watch it.
func (s *Server) GetShutdownSignal() <-chan struct{} { return s.streamContext.Done() }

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
	origin := request.Context().Value(connectionKey{}).(*connection)
	caller, err := origin.getCaller()
	if err != nil {
		s.writeError(response, request, connect.NewError(connect.CodeUnauthenticated, err))
		return
	}
	pacedCount := int64(0)
	if caller.Role != pki.RoleController { // Its calls serve many others, and have short timeouts.
		pacedCount = 1
	}
	origin.transport.addCalls(pacedCount)
	defer func() { origin.transport.addCalls(-pacedCount) }()
	procedure := request.URL.Path
	route, known := s.routes[procedure]
	if !known {
		s.writeError(response, request, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("unknown procedure %q", procedure)))
		return
	}
	share, err := s.Admit(caller, procedure, countHeaderBytes(request))
	if err != nil {
		s.writeError(response, request, err)
		return
	}
	c := &call{
		server: s, caller: caller, procedure: procedure, route: route, controller: http.NewResponseController(response),
		transport: origin.transport, isMultiplexed: request.ProtoMajor > 1,
		requestShare: share, responseShare: &Reservation{pool: &s.responsePool, caller: caller.Text},
	}
	defer c.finish()
	route.Pool.paceCall()
	origin.transport.waitIfPaced()
	if route.IsWatch {
		origin.transport.addCalls(-pacedCount)
		pacedCount = 0
	}
	request = request.WithContext(context.WithValue(request.Context(), callKey{}, c))
	body, writer := newRequestBody(request.Context(), c, request), &responseWriter{ResponseWriter: response, call: c}
	defer func() { body.messageShare.Release() }()
	request.Body = body
	if route.Streaming {
		_ = c.controller.SetReadDeadline(time.Time{}) // It fails only if the client is gone.
		// The handler's next read fails, and it returns once it has answered what it has read.
		defer context.AfterFunc(s.streamContext, func() { _ = body.Close() })()
	}
	if route.method.IsStreamingServer() && !route.Streaming && body.isJSON && !body.isEnveloped {
		s.serveJSONLines(writer, request)
	} else {
		s.config.Handler.ServeHTTP(writer, request)
	}
	// After this function, nothing would count a call that waits for its client. HTTP/1 has one call per connection.
	if writer.needsFlush && c.isMultiplexed {
		writer.Flush()
	}
}

func countHeaderBytes(request *http.Request) (count int64) {
	const overheadBytes = 32
	for name, values := range request.Header {
		for _, value := range values {
			count += int64(len(name) + len(value) + overheadBytes)
		}
	}
	return count + int64(len(request.RequestURI))
}

// Admit authorizes one call of procedure, and reserves its share of the
// procedure's Pool. The share must be released unless there is an error.
func (s *Server) Admit(caller *Caller, procedure string, byteCount int64) (*Reservation, error) {
	policy := s.routes[procedure].Policy
	share := &Reservation{pool: policy.Pool, caller: caller.Text}
	err := s.checkPolicy(caller, procedure, policy)
	if err == nil {
		err = share.reserve(usage{callCount: 1, byteCount: byteCount})
	}
	if err != nil {
		s.config.OnRejected(caller, procedure, err)
		return nil, err
	}
	return share, nil
}

func (s *Server) checkPolicy(caller *Caller, procedure string, policy Policy) error {
	switch {
	case (*s.revoked.Load())[caller.Text]:
		return NewRevocationError(caller.Text)
	case !slices.Contains(policy.Roles, caller.Role):
		return connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("identity %s may not call %s: expected a role in %v", caller.Text, procedure, policy.Roles))
	case policy.Diagnostic:
		return nil
	}
	return s.config.CheckAvailable()
}

func (s *Server) writeError(response http.ResponseWriter, request *http.Request, err error) {
	defer s.pendingRejectionCount.Add(-1)
	if s.pendingRejectionCount.Add(1) > maxPendingRejections {
		panic(http.ErrAbortHandler)
	}
	s.paceRejection()
	request.Context().Value(connectionKey{}).(*connection).transport.waitIfPaced()
	detector := &bodyDetector{ResponseWriter: response}
	_ = s.errorWriter.Write(detector, request, err) // It fails only if the client is gone.
	if detector.hasBody && request.ProtoMajor > 1 {
		response.(http.Flusher).Flush()
	}
}

// paceRejection keeps clients that retry at once from occupying every core with their rejections.
func (s *Server) paceRejection() {
	if !s.rejectionLimiter.Allow() {
		time.Sleep(max(rejectionDelay, time.Duration(s.pendingRejectionCount.Load())*time.Second/maxDelayedRejectionRate))
	}
}

// bodyDetector tells a response with a body from one of gRPC that has only trailers, which a flush would split.
type bodyDetector struct {
	http.ResponseWriter
	hasBody bool
}

func (d *bodyDetector) Write(data []byte) (int, error) {
	d.hasBody = true
	return d.ResponseWriter.Write(data)
}
