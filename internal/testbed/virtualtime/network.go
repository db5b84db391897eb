package virtualtime

import (
	"net"

	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// AdaptProcess returns the network whose sockets belong to process.
func AdaptProcess(process *simnet.Process) sockets.Network { return processNetwork{process} }

type processNetwork struct{ *simnet.Process }

func (n processNetwork) AdaptDialer(settings *net.Dialer) dial.Dialer { return n.NewDialer(settings) }

func (n processNetwork) ListenDatagrams(listener net.Addr) (datagram.Socket, error) {
	socket, err := n.Process.ListenDatagrams(datagram.GetAddrPort(listener).Port())
	if err != nil {
		return nil, err
	}
	return packetSocket{socket}, nil
}

func (n processNetwork) DialDatagrams(connection net.Conn) (net.Conn, error) {
	socket, err := n.Process.DialDatagrams(datagram.GetAddrPort(connection.RemoteAddr()))
	if err != nil {
		return nil, err
	}
	return socket, nil
}

// packetSocket is a datagram.Socket.
type packetSocket struct{ *simnet.DatagramSocket }

func (s packetSocket) WritePackets(packets []datagram.Packet) (unsent []datagram.Packet) {
	for _, packet := range packets {
		_, _ = s.WriteToUDPAddrPort(packet.Data, packet.Route.Remote) // A closed socket loses the packet.
	}
	return nil
}
