package apiserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/pki"
)

// Caller is the authenticated client of a connection.
type Caller struct {
	pki.Identity
	// Text is Identity in the form role/name.
	Text    string
	Address string
}

type connectionKey struct{}

// connection caches the caller, so that a request parses no certificate.
type connection struct {
	getCaller func() (*Caller, error) // Valid once the handshake has completed.
}

// GetCaller returns the caller of the request whose context is ctx.
func GetCaller(ctx context.Context) *Caller {
	caller, _ := ctx.Value(connectionKey{}).(*connection).getCaller() // The request was authorized.
	return caller
}

// connectionTable knows the caller of each connection that has sent a request.
type connectionTable struct {
	mutex   sync.Mutex
	callers map[*tls.Conn]string // The value is empty until the first request.
}

// addConnection is an http.Server.ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, raw net.Conn) context.Context {
	secured := raw.(*tls.Conn)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.callers[secured] = ""
	return context.WithValue(ctx, connectionKey{}, &connection{getCaller: sync.OnceValues(func() (*Caller, error) {
		identity, err := pki.GetPeerIdentity(secured.ConnectionState())
		if err != nil {
			return nil, err
		}
		caller := &Caller{Identity: identity, Text: identity.String(), Address: secured.RemoteAddr().String()}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if _, open := t.callers[secured]; open {
			t.callers[secured] = caller.Text
		}
		return caller, nil
	})})
}

// removeClosed is an http.Server.ConnState.
func (t *connectionTable) removeClosed(raw net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.callers, raw.(*tls.Conn))
	}
}

// closeCallers closes the connections of identities, which ends their calls in progress.
func (t *connectionTable) closeCallers(identities map[string]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for secured, identity := range t.callers {
		if identities[identity] {
			_ = secured.NetConn().Close() // Closing the TLS layer would write to the client, and could block.
		}
	}
}
