package controller

import (
	"net"

	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// openDatagramSocket returns nil if sessions are to use only TCP. Another program may have
// the UDP port, which the first release did not use, and that must not prevent a start.
func openDatagramSocket(network sockets.Network, config *Config, listener net.Listener) datagram.Socket {
	if config.Tuning.DisableDatagrams {
		return nil
	}
	socket, err := network.ListenDatagrams(listener.Addr())
	if err != nil {
		config.Logger.Warn("cannot open the UDP port for agents; sessions use only TCP", "error", err)
	}
	return socket
}
