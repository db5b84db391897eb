// Package dial opens the TCP connections of agents, controllers and clients. A lost
// SYN costs it milliseconds, and an outage of DNS nothing for a name that it has resolved.
package dial

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
)

// The kernel repeats a lost SYN after 1 s. Connect starts further attempts after 25 and 125 ms, and then every 400 ms.
const (
	firstRedialDelay  = 25 * time.Millisecond
	redialDelayFactor = 4
	maxRedialDelay    = 400 * time.Millisecond
)

// Dialer is a *net.Dialer, or that of a simulated network.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// DialerAdapter returns the Dialer to use in place of a *net.Dialer, with its settings.
type DialerAdapter func(*net.Dialer) Dialer

// Adapt returns dialer itself if a is nil.
func (a DialerAdapter) Adapt(dialer *net.Dialer) Dialer {
	if a == nil {
		return dialer
	}
	return a(dialer)
}

// NewHTTPDialer returns an http.Transport.DialContext for HTTPS, whose connections have repair enabled.
func NewHTTPDialer(dialer Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		socket, err := Connect(ctx, dialer, address)
		if err != nil {
			return nil, err
		}
		conn := lossrepair.Wrap(socket)
		conn.EnableRepair()
		return conn, nil
	}
}

// Connect connects to a TCP address, with at most two sockets: the first attempt, and the
// latest. The attempts rotate through the results of Resolve. The dialer's timeout starts after that.
func Connect(ctx context.Context, dialer Dialer, address string) (net.Conn, error) {
	addresses, err := Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type dialResult struct {
		conn net.Conn
		err  error
	}
	results := make(chan dialResult)
	attempt := func(ctx context.Context, address string) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if ctx.Err() == nil {
			select {
			case results <- dialResult{conn, err}:
				return
			case <-ctx.Done():
			}
		}
		if err == nil {
			_ = conn.Close() // It carries no data.
		}
	}
	go attempt(ctx, addresses[0])
	failureCount, cancelLatest := 0, func() {}
	for dialCount, delay := 1, firstRedialDelay; ; dialCount, delay = dialCount+1, min(redialDelayFactor*delay, maxRedialDelay) {
		select {
		case result := <-results:
			failureCount++
			if result.err == nil || failureCount == len(addresses) || os.IsTimeout(result.err) {
				return result.conn, result.err
			}
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("%s: %w", address, ctx.Err())}
		}
		cancelLatest()
		latestCtx, cancelNext := context.WithCancel(ctx)
		cancelLatest = cancelNext
		go attempt(latestCtx, addresses[dialCount%len(addresses)])
	}
}
