// Package sockets selects the network on which a program opens its sockets: the
// operating system's, or a simulated one that a test has put into the program's context.
package sockets

import (
	"context"
	"net"

	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
)

// Network opens the sockets of one program.
type Network interface {
	// Listen is net.Listen.
	Listen(network, address string) (net.Listener, error)
	// ListenDatagrams opens the UDP port with the address of a TCP listener.
	ListenDatagrams(listener net.Addr) (datagram.Socket, error)
	// AdaptDialer returns a dialer with the timeouts and socket options of settings.
	AdaptDialer(settings *net.Dialer) dial.Dialer
	// DialDatagrams returns a UDP socket between the IP addresses of connection, with the same remote port.
	DialDatagrams(connection net.Conn) (net.Conn, error)
}

// System is the operating system's network.
var System Network = systemNetwork{}

type networkKey struct{}

// WithNetwork returns a context for a program that runs on network.
func WithNetwork(ctx context.Context, network Network) context.Context {
	return context.WithValue(ctx, networkKey{}, network)
}

// GetNetwork returns the network of ctx, which is System by default.
func GetNetwork(ctx context.Context) Network {
	if network, isSet := ctx.Value(networkKey{}).(Network); isSet {
		return network
	}
	return System
}

// GetDialer returns a dialer with default settings on the network of ctx.
func GetDialer(ctx context.Context) dial.Dialer { return GetNetwork(ctx).AdaptDialer(&net.Dialer{}) }

type systemNetwork struct{}

func (systemNetwork) Listen(network, address string) (net.Listener, error) {
	return net.Listen(network, address)
}

func (systemNetwork) ListenDatagrams(listener net.Addr) (datagram.Socket, error) {
	return datagram.Listen(listener)
}

func (systemNetwork) AdaptDialer(settings *net.Dialer) dial.Dialer { return settings }

func (systemNetwork) DialDatagrams(connection net.Conn) (net.Conn, error) {
	local := net.UDPAddrFromAddrPort(datagram.GetAddrPort(connection.LocalAddr()))
	local.Port = 0
	return net.DialUDP("udp", local, net.UDPAddrFromAddrPort(datagram.GetAddrPort(connection.RemoteAddr())))
}
