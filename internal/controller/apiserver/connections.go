package apiserver

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/connlimit"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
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
	transport *pacedConn
	// identity, expiryTimer and stopWatch are set by the first call of getCaller, under connectionTable.mutex.
	identity    string
	expiryTimer *time.Timer
	stopWatch   func()
}

// GetCaller returns the caller of the request whose context is ctx.
func GetCaller(ctx context.Context) *Caller {
	caller, _ := ctx.Value(connectionKey{}).(*connection).getCaller() // The request was authorized.
	return caller
}

// connectionTable closes a connection when its caller is revoked, its certificate
// expires or its CA is removed. TLS checks a certificate only during the handshake.
type connectionTable struct {
	onAuthenticated func(*Caller)
	credentials     *pki.Credentials
	logger          *slog.Logger

	mutex sync.Mutex
	open  map[*tls.Conn]*connection
}

// addConnection is an http.Server.ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, raw net.Conn) context.Context {
	secured := raw.(*tls.Conn)
	added := &connection{getCaller: sync.OnceValues(func() (*Caller, error) { return t.authenticateCaller(secured) })}
	added.transport = secured.NetConn().(*pacedConn)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.open[secured] = added
	return context.WithValue(ctx, connectionKey{}, added)
}

func (t *connectionTable) authenticateCaller(secured *tls.Conn) (*Caller, error) {
	state := secured.ConnectionState()
	identity, err := pki.GetPeerIdentity(state)
	if err != nil {
		return nil, err
	}
	// An HTTP/1 client takes any byte on an idle connection for its end.
	if state.NegotiatedProtocol == "h2" {
		lossrepair.Find(secured).EnableRepair()
	}
	caller := &Caller{Identity: identity, Text: identity.String(), Address: secured.RemoteAddr().String()}
	if t.onAuthenticated != nil {
		t.onAuthenticated(caller)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known := t.open[secured]; known != nil {
		known.identity = caller.Text
		known.expiryTimer = time.AfterFunc(time.Until(state.PeerCertificates[0].NotAfter), func() { abortConnection(secured) })
		known.stopWatch = t.credentials.WatchPeer(state, func() { abortConnection(secured) })
	}
	return caller, nil
}

// recordState is an http.Server.ConnState. A connection is protected from eviction while it has a call.
func (t *connectionTable) recordState(raw net.Conn, state http.ConnState) {
	t.mutex.Lock()
	known := t.open[raw.(*tls.Conn)]
	if state == http.StateClosed {
		if known != nil && known.expiryTimer != nil {
			known.expiryTimer.Stop()
			known.stopWatch()
		}
		delete(t.open, raw.(*tls.Conn))
	}
	t.mutex.Unlock()
	switch {
	case known == nil:
	case state == http.StateClosed:
		// Handshake returns the result of the connection's only one.
		t.credentials.GetRefusalLog().Record(t.logger, "API", raw.RemoteAddr().String(), raw.(*tls.Conn).Handshake())
	case state == http.StateIdle:
		connlimit.Unprotect(raw)
	case state == http.StateActive: // The handshake has completed.
		if caller, err := known.getCaller(); err == nil {
			connlimit.Protect(raw, caller.Text)
		}
	}
}

// closeCallers closes the connections of identities, which ends their calls in progress.
func (t *connectionTable) closeCallers(identities map[string]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for secured, known := range t.open {
		if identities[known.identity] {
			abortConnection(secured)
		}
	}
}

func abortConnection(secured *tls.Conn) {
	_ = secured.NetConn().Close() // Closing the TLS layer would write to the client, and could block.
}
