package session

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
)

// openStream creates c.stream, after the handshake.
func (c *connection) openStream() error {
	secrets, err := datagram.ExportSecrets(c.tls.ConnectionState())
	local, remote := datagram.GetAddrPort(c.transport.LocalAddr()), datagram.GetAddrPort(c.transport.RemoteAddr())
	c.stream = datagram.NewSender(secrets, local.Addr(), remote.Addr(), c.writeConnection)
	return err
}

// startDatagrams follows c's snapshot.
func (srv *Server) startDatagrams(c *connection) {
	usesDatagrams := false
	srv.mutex.Run(func() {
		// Under this lock, the stream is not added after unregister has removed it.
		usesDatagrams = srv.config.DatagramSocket != nil && c.acceptsDatagrams && c.state == stateStreaming
		if usesDatagrams {
			srv.streams.Store(c.stream.GetSessionID(), c)
		}
	})
	if usesDatagrams {
		c.stream.Start()
	}
}

// receiveDatagrams receives the acknowledgements of all sessions, without Server.mutex. It closes the socket when ctx ends.
func (srv *Server) receiveDatagrams(ctx context.Context) {
	socket := srv.config.DatagramSocket
	context.AfterFunc(ctx, func() { socket.Close() })
	var batch datagram.Batch
	buffer := make([]byte, datagram.MaxSize)
	for {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		found, isFound := srv.streams.Load(datagram.GetSessionID(buffer[:max(size, 0)]))
		if err == nil && !isFound {
			srv.ReceiveReport(buffer[:size])
		}
		if err != nil || !isFound {
			continue
		}
		c, now := found.(*connection), time.Now()
		feedback := c.stream.HandleDatagram(now.Add(-datagram.GetReadDelay(socket, now)), buffer[:size], source, &batch)
		if feedback.LostCount > 0 && srv.packetLimiter.IsLossAnswered(feedback.LostAt) {
			feedback.LostCount = 0
		}
		srv.packetLimiter.DetectOverflow(now, feedback.RoundTrip, feedback.CoveredCount, feedback.LostCount)
		c.addFeedback(now, feedback.RoundTrip, feedback.LostCount)
		srv.sender.pacer.ChargePackets(len(batch.Packets))
		srv.flushBatch(&batch)
	}
}

// flushBatch sends and empties batch.
func (srv *Server) flushBatch(batch *datagram.Batch) {
	if len(batch.Packets) > 0 {
		// The socket's buffer is full while any interface of this host queues. A connection has its own.
		for _, unsent := range srv.config.DatagramSocket.WritePackets(batch.Packets) {
			unsent.Stream.FlushToConnection()
		}
	}
	srv.traffic.addBatch(batch)
	batch.Reset()
}
