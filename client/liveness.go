package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/nalora-cloud/holdfast/internal/transport/dial"
)

const (
	// A connection that has received nothing for pingDelay sends a PING, and is closed after silenceTimeout more without a byte.
	pingDelay      = time.Second
	silenceTimeout = 2 * time.Second
	// pingTimeout is long, because net/http accepts only the PING's own answer, and on a slow link an upload is queued before it.
	pingTimeout = time.Minute
)

// newTransport returns an HTTP/2 transport whose connections close when the controller is silent.
func newTransport(tlsConfig *tls.Config, dialer Dialer) *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	dialSocket := dial.NewHTTPDialer(dialer)
	return &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := dialSocket(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &livenessConn{Conn: socket}, nil
		},
		TLSClientConfig:    tlsConfig.Clone(),
		Protocols:          &protocols,
		DisableCompression: true,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingDelay, PingTimeout: pingTimeout},
	}
}

// livenessConn fails a Read that receives nothing for pingDelay and silenceTimeout.
type livenessConn struct {
	net.Conn
	// hasReceived exempts the wait for the controller's part of the handshake, which has no PING.
	hasReceived bool
}

func (c *livenessConn) Read(buffer []byte) (byteCount int, err error) {
	if !c.hasReceived {
		c.hasReceived = true
		return c.Conn.Read(buffer)
	}
	// With two deadlines, a pause of this process leaves time for the PING.
	for _, timeout := range [...]time.Duration{pingDelay, silenceTimeout} {
		if err = c.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			break
		}
		if byteCount, err = c.Conn.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return byteCount, err
}

// NetConn returns the wrapped connection.
func (c *livenessConn) NetConn() net.Conn { return c.Conn }
