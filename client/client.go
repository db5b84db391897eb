// Package client is the Go client of the Holdfast API.
//
// A Client discovers the controllers from any one of them and keeps HTTP/2
// connections to each. Apply sends a transaction to the leader, and retries or
// hedges it on the other controllers under one request_id, so that it takes
// effect at most once. Concurrent calls share the messages of one stream.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
)

// DefaultTimeout bounds an Apply whose context has no deadline.
const DefaultTimeout = 30 * time.Second

// Config configures a Client.
type Config struct {
	// Endpoints are API addresses of one or more controllers, each as
	// "host:port" or "https://host:port". The other controllers are discovered.
	Endpoints []string
	// TLS holds the client certificate and verifies the controllers. See LoadTLSConfig.
	TLS *tls.Config
	// DisableHedging limits Apply to one attempt at a time. A silent controller
	// that the others do not suspect then costs each call sent to it a timeout of 2 s,
	// and 1 s per 25 kB up to 15 s, instead of about 25 ms. Set it for bulk loads, where a duplicate is expensive
	// and latency is irrelevant. See journal/client-hedging.md.
	DisableHedging bool
	// Dialer, if set, opens the TCP connections in place of a net.Dialer, for example through a proxy.
	Dialer Dialer
}

// Dialer is implemented by *net.Dialer.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// Client calls a Holdfast cluster. It is safe for concurrent use, and one
// Client is enough for a process.
type Client struct {
	pool           *pool
	disableHedging bool
	hedgeBudget    *hedgeBudget

	callCount, retryCount, hedgeCount atomic.Uint64
}

// New validates config and starts connecting in the background.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no endpoints are configured")
	}
	if config.TLS == nil {
		return nil, errors.New("no TLS configuration: the API requires a client certificate")
	}
	addresses := make([]string, len(config.Endpoints))
	for index, text := range config.Endpoints {
		addresses[index] = strings.TrimSuffix(strings.TrimPrefix(text, "https://"), "/")
		if _, port, err := net.SplitHostPort(addresses[index]); err != nil || port == "" || strings.Contains(addresses[index], "/") {
			return nil, fmt.Errorf("invalid endpoint %q: expected host:port or https://host:port", text)
		}
	}
	return &Client{
		pool:           newPool(addresses, config.TLS, config.Dialer),
		disableHedging: config.DisableHedging,
		hedgeBudget:    newHedgeBudget(),
	}, nil
}

// Close closes all connections. Calls in progress fail.
func (c *Client) Close() { c.pool.close() }

// Statistics counts the work of Apply since New.
type Statistics struct {
	// Calls is the number of Apply calls.
	Calls uint64
	// Retries is the number of attempts that followed a failed one.
	Retries uint64
	// Hedges is the number of attempts started while another was pending.
	Hedges uint64
}

// GetStatistics returns the current counters.
func (c *Client) GetStatistics() Statistics {
	return Statistics{Calls: c.callCount.Load(), Retries: c.retryCount.Load(), Hedges: c.hedgeCount.Load()}
}

// Intent returns a stub whose calls fail over to the next controller when one
// is unreachable or unavailable, and whose reads also leave one that is stuck.
// Write with Client.Apply, not with the stub's Apply, which sets no
// request_id and so is not repeated after an unknown outcome. Its ApplyStream stays with one controller.
func (c *Client) Intent() holdfastv1connect.IntentServiceClient {
	return newStub(c, holdfastv1connect.NewIntentServiceClient)
}

// Cluster returns a stub that fails over like the one from Intent.
func (c *Client) Cluster() holdfastv1connect.ClusterServiceClient {
	return newStub(c, holdfastv1connect.NewClusterServiceClient)
}

// Quotas returns a stub that fails over like the one from Intent.
func (c *Client) Quotas() holdfastv1connect.QuotaServiceClient {
	return newStub(c, holdfastv1connect.NewQuotaServiceClient)
}

// Switches returns a stub that fails over like the one from Intent.
func (c *Client) Switches() holdfastv1connect.SwitchServiceClient {
	return newStub(c, holdfastv1connect.NewSwitchServiceClient)
}

func newStub[Stub any](client *Client, construct func(connect.HTTPClient, string, ...connect.ClientOption) Stub) Stub {
	// failoverTransport replaces the URL's host.
	return construct(failoverTransport{client}, "https://holdfast.invalid", connectOptions, connect.WithInterceptors(connect.UnaryInterceptorFunc(restoreOutcome)))
}
