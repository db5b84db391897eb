package lossrepair

import (
	"context"
	"net"
	"time"
)

// The kernel repeats a lost SYN after 1 s. Dial starts further attempts after 25, 125 and 525 ms.
const (
	firstRedialDelay  = 25 * time.Millisecond
	redialDelayFactor = 4
	maxDialCount      = 4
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
		socket, err := Dial(ctx, dialer, address)
		if err != nil {
			return nil, err
		}
		conn := Wrap(socket)
		conn.EnableRepair()
		return conn, nil
	}
}

// Dial connects to a TCP address. It returns the result of the attempt that ends first.
func Dial(ctx context.Context, dialer Dialer, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type dialResult struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan dialResult), make(chan struct{})
	defer close(returned)
	for dialCount, delay := 1, firstRedialDelay; ; dialCount, delay = dialCount+1, redialDelayFactor*delay {
		go func() {
			conn, err := dialer.DialContext(ctx, "tcp", address)
			select {
			case results <- dialResult{conn, err}:
			case <-returned:
				if err == nil {
					_ = conn.Close() // It carries no data.
				}
			}
		}()
		var redial <-chan time.Time
		if dialCount < maxDialCount {
			redial = time.After(delay)
		}
		select {
		case result := <-results:
			return result.conn, result.err
		case <-redial:
		}
	}
}
