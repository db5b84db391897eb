package session

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/datagram"
)

// datagramServer receives the acknowledgements of all sessions. It never takes Hub.mutex.
type datagramServer struct {
	// socket is nil if sessions use only TCP.
	socket datagram.Socket

	mutex   sync.Mutex
	streams map[uint64]*datagram.Sender
}

// openStream creates c.stream, after the handshake.
func (c *connection) openStream() error {
	secrets, err := datagram.ExportSecrets(c.tls.ConnectionState())
	local, remote := datagram.GetAddrPort(c.transport.LocalAddr()), datagram.GetAddrPort(c.transport.RemoteAddr())
	c.stream = datagram.NewSender(secrets, local.Addr(), remote.Addr(), c.writeConnection)
	return err
}

// startDatagrams follows c's snapshot.
func (h *Hub) startDatagrams(c *connection) {
	h.mutex.Lock()
	// Under this lock, the stream is not added after unregister has removed it.
	usesDatagrams := h.datagrams.socket != nil && c.acceptsDatagrams && c.state == stateStreaming
	if usesDatagrams {
		h.datagrams.addStream(c.stream)
	}
	h.mutex.Unlock()
	if usesDatagrams {
		c.stream.Start()
	}
}

func (d *datagramServer) addStream(stream *datagram.Sender) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.streams[stream.GetSessionID()] = stream
}

func (d *datagramServer) removeStream(stream *datagram.Sender) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.streams, stream.GetSessionID())
}

func (d *datagramServer) getStream(sessionID uint64) *datagram.Sender {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.streams[sessionID]
}

// receiveDatagrams closes the socket when ctx ends.
func (h *Hub) receiveDatagrams(ctx context.Context) {
	d := &h.datagrams
	context.AfterFunc(ctx, func() { d.socket.Close() })
	var batch datagram.Batch
	buffer := make([]byte, datagram.MaxSize)
	for {
		size, source, err := d.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		stream := d.getStream(datagram.GetSessionID(buffer[:max(size, 0)]))
		if err != nil || stream == nil {
			continue
		}
		now := time.Now()
		feedback := stream.HandleDatagram(now.Add(-datagram.GetReadDelay(d.socket, now)), buffer[:size], source, &batch)
		h.packetLimiter.AddFeedback(now, feedback.RoundTrip, feedback.LostCount)
		h.flushBatch(&batch)
	}
}

// flushBatch sends and empties batch.
func (h *Hub) flushBatch(batch *datagram.Batch) {
	if len(batch.Packets) > 0 {
		// The socket's buffer is full while any interface of this host queues. A connection has its own.
		for _, unsent := range h.datagrams.socket.WritePackets(batch.Packets) {
			unsent.Stream.FlushToConnection()
		}
	}
	h.traffic.addBatch(batch)
	batch.Reset()
}
