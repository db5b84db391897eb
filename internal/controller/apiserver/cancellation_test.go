package apiserver

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

// delayedConn holds the result of each Read while readLock is held, like a reader that is not scheduled.
type delayedConn struct {
	net.Conn
	readLock *sync.Mutex
	// onHeld receives once a result is held.
	onHeld chan struct{}
}

func (c delayedConn) NetConn() net.Conn { return c.Conn }

func (c delayedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.readLock.TryLock() {
		c.onHeld <- struct{}{}
		c.readLock.Lock()
	}
	c.readLock.Unlock()
	return count, err
}

type delayedListener struct {
	net.Listener
	template delayedConn
}

func (l delayedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	l.template.Conn = accepted
	return l.template, err
}

func TestCancellationIsFoundBeforeTheConnectionHasReadIt(t *testing.T) {
	for name, isMultiplexed := range map[string]bool{"HTTP 1": false, "HTTP 2": true} {
		t.Run(name, func(t *testing.T) {
			authority, err := pki.NewAuthority()
			require.NoError(t, err)
			serverCredentials, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: "controller-0"})
			require.NoError(t, err)
			clientCredentials, err := authority.Issue(pki.Identity{Role: pki.RoleAdmin, Name: "test"})
			require.NoError(t, err)
			callContexts := make(chan context.Context, 1)
			server := New(Config{
				Credentials: serverCredentials, Logger: slog.Default(), CheckAvailable: func() error { return nil },
				Policies: map[string]Policy{api.QuotaServiceSetQuotaProcedure: {Roles: []pki.Role{pki.RoleAdmin}, Pool: &Pool{MaxCalls: 1, MaxBytes: 1 << 20}}},
				Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					response.(http.Flusher).Flush()
					callContexts <- request.Context()
					<-t.Context().Done()
				}),
			})
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			reader := delayedConn{readLock: new(sync.Mutex), onHeld: make(chan struct{}, 1)}
			go func() { _ = server.Serve(delayedListener{listener, reader}) }()
			t.Cleanup(func() { server.Shutdown(t.Context()) })

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+listener.Addr().String()+api.QuotaServiceSetQuotaProcedure, nil)
			require.NoError(t, err)
			response, err := (&http.Transport{TLSClientConfig: clientCredentials.NewClientConfig(""), ForceAttemptHTTP2: isMultiplexed}).RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, isMultiplexed, response.ProtoMajor == 2)
			callContext := <-callContexts
			require.NoError(t, CheckCancellation(callContext))

			reader.readLock.Lock()
			cancel()
			<-reader.onHeld
			if !isMultiplexed {
				defer reader.readLock.Unlock()
				// The FIN follows the alert of TLS.
				require.Eventually(t, func() bool { return CheckCancellation(callContext) != nil }, time.Minute, time.Millisecond)
				require.NoError(t, callContext.Err())
				return
			}
			require.NoError(t, callContext.Err())
			time.AfterFunc(20*time.Millisecond, reader.readLock.Unlock)
			require.ErrorIs(t, CheckCancellation(callContext), context.Canceled)
		})
	}
}
