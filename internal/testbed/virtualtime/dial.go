package virtualtime

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/nalora-cloud/holdfast/internal/transport/dial"
)

// GetDialer returns a dialer on the network of the test's own sockets.
func GetDialer() dial.Dialer { return GetNetwork().AdaptDialer(&net.Dialer{}) }

// NewTransport returns a transport for HTTP/2 or HTTP/1.1 that uses GetDialer.
func NewTransport(config *tls.Config) *http.Transport {
	return &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, DialContext: GetDialer().DialContext}
}

// DialTLS is tls.Dial for TCP with GetDialer.
func DialTLS(address string, config *tls.Config) (*tls.Conn, error) {
	socket, err := GetDialer().DialContext(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(socket, config)
	if err := connection.Handshake(); err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}
