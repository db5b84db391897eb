package agent

import (
	"errors"
	"net"
	"time"

	"github.com/nalora-cloud/holdfast/internal/datagram"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// DialDatagram returns a UDP socket between the IP addresses of connection, with the same remote port.
func DialDatagram(_ Controller, connection net.Conn) (net.Conn, error) {
	local := net.UDPAddrFromAddrPort(datagram.GetAddrPort(connection.LocalAddr()))
	local.Port = 0
	return net.DialUDP("udp", local, net.UDPAddrFromAddrPort(datagram.GetAddrPort(connection.RemoteAddr())))
}

// openDatagrams precedes the first Hello. Without a socket, the session uses only the connection.
func (l *link) openDatagrams(config *Config) {
	if l.protocolVersion < protocol.Version2 {
		return
	}
	secrets, err := datagram.ExportSecrets(l.tls.ConnectionState())
	var socket net.Conn
	if err == nil {
		socket, err = config.DialDatagram(l.controller, l.transport)
	}
	if err != nil {
		config.Logger.Warn("cannot open a UDP socket; the session uses only TCP", "error", err)
		return
	}
	l.receiver = datagram.NewReceiver(secrets, socket)
}

// startDatagrams handles the first segment. From here on, the frames come from
// link.receiver, which is closed with the session, so no later session sees its bytes.
func (s *session) startDatagrams(frame protocol.Frame) error {
	l := s.link
	if l.receiver == nil || l.usesReceiver {
		return errors.New("received a segment without an offer of datagrams")
	}
	if err := l.tls.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	connectionReader := l.reader
	l.reader = protocol.NewReader(l.receiver, protocol.MaxControllerFrameSize)
	l.usesReceiver = true
	s.background.Go(func() { l.receiver.ReadSegments(frame, connectionReader) })
	return nil
}

// setReadDeadline applies to the source of link.reader.
func (l *link) setReadDeadline(deadline time.Time) error {
	if l.usesReceiver {
		return l.receiver.SetReadDeadline(deadline)
	}
	return l.tls.SetReadDeadline(deadline)
}

func (l *link) closeDatagrams() {
	if l.receiver != nil {
		l.receiver.Close()
	}
}
