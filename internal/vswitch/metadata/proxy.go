// Package metadata passes the HTTP requests of guests to an instance metadata API, such as Nova's,
// with the signed headers in which Neutron's proxies name the instance.
package metadata

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	maxRequestBytes, maxResponseBytes = 16 << 10, 4 << 20
	// readTimeout is for a whole request, and responseTimeout for the wait in the queue and the upstream's response.
	readTimeout, responseTimeout = 10 * time.Second, 30 * time.Second
	// writeTimeout starts with the request.
	writeTimeout    = 2 * responseTimeout
	warningInterval = time.Minute
)

// Any other header of a guest could name another instance, as X-Metadata-Provider does for Nova.
var (
	requestHeaders  = []string{"Accept", "Accept-Encoding", "Content-Type"}
	responseHeaders = []string{"Content-Encoding", "Content-Type"}
)

// Config names the upstream API.
type Config struct {
	URL *url.URL
	// Secret is Nova's metadata_proxy_shared_secret.
	Secret []byte
	// TLS may be nil.
	TLS *tls.Config
	// ConnectionDirectory records the open connections for the next process, unless it is "". Its parent must exist.
	ConnectionDirectory string
}

// Proxy is safe for concurrent use.
type Proxy struct {
	config    Config
	logger    *slog.Logger
	server    *http.Server
	transport *http.Transport
	clients   clientTable
	records   connectionRecords
	warnings  rate.Sometimes
}

type connectionKey struct{}

// NewProxy returns a proxy without clients.
func NewProxy(config Config, logger *slog.Logger) *Proxy {
	p := &Proxy{config: config, logger: logger, warnings: rate.Sometimes{Interval: warningInterval}}
	p.records.directory = config.ConnectionDirectory
	// An idle connection that the upstream closes would fail a POST, which cannot be repeated.
	p.transport = &http.Transport{TLSClientConfig: config.TLS, DisableCompression: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Second}
	p.transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		// The transport lets a dial outlive its request, so the dialer needs its own timeout.
		return dial.Connect(ctx, &net.Dialer{Timeout: responseTimeout}, address)
	}
	p.server = &http.Server{
		Handler: http.HandlerFunc(p.handleRequest), ReadTimeout: readTimeout, WriteTimeout: writeTimeout, MaxHeaderBytes: maxRequestBytes,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug), ConnState: p.records.recordState,
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, accepted)
		},
	}
	// An idle connection would not survive a migration.
	p.server.SetKeepAlivesEnabled(false)
	return p
}

// SetClients replaces the clients, and resets the connections from each address that now stands for another. It does not block.
func (p *Proxy) SetClients(clients vswitch.MetadataClients) { p.clients.replace(clients) }

// Serve returns when listener or the proxy is closed.
func (p *Proxy) Serve(listener *net.TCPListener) {
	_ = p.server.Serve(&limitedListener{listener, &p.clients}) // It always returns an error.
}

// Close ends the listeners and the connections.
func (p *Proxy) Close() {
	p.records.isClosed.Store(true)
	p.clients.close()
	_ = p.server.Close() // It only fails to close a listener.
	p.transport.CloseIdleConnections()
}

func (p *Proxy) handleRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		http.Error(writer, fmt.Sprintf("the request's body exceeds %d bytes", maxRequestBytes), http.StatusRequestEntityTooLarge)
		return
	} else if err != nil {
		http.Error(writer, "the request's body is incomplete", http.StatusBadRequest)
		return
	}
	// A guest may shut down its side after the request, which cancels the request's context.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), responseTimeout)
	defer cancel()
	source := request.Context().Value(connectionKey{}).(*connection)
	client, release, err := source.admitRequest(ctx)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	response, content, err := p.callUpstream(p.newUpstreamRequest(ctx, request, body, client.MetadataIdentity, cmp.Or(source.linkLocal, client.IP.Addr()))) //nolint:bodyclose // callUpstream closes it.
	release()                                                                                                                                               // A guest that reads slowly holds nothing of the upstream.
	if err != nil {
		p.warnings.Do(func() {
			p.logger.Warn("the metadata API does not answer", "url", p.config.URL.Redacted(), "error", err)
		})
		http.Error(writer, "the metadata API does not answer", http.StatusServiceUnavailable)
		return
	}
	if response.StatusCode == http.StatusForbidden {
		p.warnings.Do(func() {
			p.logger.Warn("the metadata API refuses a request; check that its shared secret is that of --metadata-secret-file")
		})
	}
	copyHeaders(writer.Header(), response.Header, responseHeaders)
	if length := max(int64(len(content)), response.ContentLength); length > 0 { // The response to a HEAD has no content.
		writer.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	}
	writer.WriteHeader(response.StatusCode)
	_, _ = writer.Write(content) // The guest repeats its request.
}

func copyHeaders(destination, source http.Header, names []string) {
	for _, name := range names {
		destination[name] = source[name] // A nil value keeps net/http from guessing one.
	}
}

func (p *Proxy) newUpstreamRequest(ctx context.Context, request *http.Request, body []byte, client entry.MetadataIdentity, guestIP netip.Addr) *http.Request {
	// The path stays below that of the upstream's URL.
	target, requested := *p.config.URL, path.Clean("/"+request.URL.Path)
	if requested != "/" && strings.HasSuffix(request.URL.Path, "/") {
		requested += "/"
	}
	target.Path, target.RawPath, target.RawQuery = strings.TrimSuffix(target.Path, "/")+requested, "", request.URL.RawQuery
	signature := hmac.New(sha256.New, p.config.Secret)
	signature.Write([]byte(client.InstanceID))
	upstream := &http.Request{Method: request.Method, URL: &target, Header: http.Header{}}
	if len(body) > 0 {
		upstream.Body, upstream.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
	copyHeaders(upstream.Header, request.Header, requestHeaders)
	upstream.Header.Set("X-Forwarded-For", guestIP.String())
	upstream.Header.Set("X-Instance-ID", client.InstanceID)
	upstream.Header.Set("X-Instance-ID-Signature", hex.EncodeToString(signature.Sum(nil)))
	upstream.Header.Set("X-Tenant-ID", client.Tenant)
	return upstream.WithContext(ctx)
}

func (p *Proxy) callUpstream(request *http.Request) (response *http.Response, content []byte, err error) {
	response, err = p.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1))
	if len(content) > maxResponseBytes {
		err = fmt.Errorf("its response exceeds %d bytes", maxResponseBytes)
	}
	return response, content, err
}
