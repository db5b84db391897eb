package controller

import (
	"net"

	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
)

// Network opens a controller's sockets. A nil field means the operating
// system's, and only internal/testbed/convergence sets one.
type Network struct {
	Listen          func(network, address string) (net.Listener, error)
	ListenDatagrams func(listener net.Addr) (datagram.Socket, error)
	DialerAdapter   dial.DialerAdapter
}

func (n *Network) setDefaults() {
	if n.Listen == nil {
		n.Listen = net.Listen
	}
	if n.ListenDatagrams == nil {
		n.ListenDatagrams = datagram.Listen
	}
}
