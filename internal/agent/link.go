package agent

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/datagram"
	"github.com/nalora-cloud/holdfast/internal/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// linkTimeout limits a dial with its handshake, the answer to a probe, and a write.
const linkTimeout = 5 * time.Second

// link is a connection to a controller: a standby, or the carrier of one session.
type link struct {
	controller Controller
	transport  net.Conn
	tls        *tls.Conn
	reader     *protocol.Reader
	// onWelcome receives the placement. pendingWelcome is one that it has yet to receive.
	onWelcome      func(*protocol.Welcome)
	pendingWelcome *protocol.Welcome
	nonce          uint64
	// protocolVersion is the highest that both ends speak. The first probe sets it, before any Hello.
	protocolVersion uint32
	// processID is Welcome.process_id, and 0 for protocol version 1.
	processID uint64
	// receiver is nil unless a session has offered datagrams. usesReceiver means that reader reads from it.
	receiver     *datagram.Receiver
	usesReceiver bool
	// detectsFailures is from the last Status.
	detectsFailures bool

	writeMutex sync.Mutex
}

// dialLink connects to controller, whose name it takes from the certificate.
func dialLink(ctx context.Context, config *Config, controller Controller, onWelcome func(*protocol.Welcome)) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	var transport net.Conn
	var err error
	if config.Dial != nil {
		transport, err = config.Dial(ctx, controller)
	} else {
		transport, err = lossrepair.Dial(ctx, &net.Dialer{KeepAlive: -1}, controller.Address)
	}
	if err != nil {
		return nil, err
	}
	conn := tls.Client(lossrepair.Wrap(transport), config.Credentials.NewClientConfig(controller.Name))
	var identity pki.Identity
	if err = conn.HandshakeContext(ctx); err == nil {
		identity, err = pki.GetPeerIdentity(conn.ConnectionState())
	}
	if err != nil {
		transport.Close()
		return nil, err
	}
	controller.Name = identity.Name
	return &link{
		controller: controller, transport: transport, tls: conn,
		reader: protocol.NewReader(conn, protocol.MaxControllerFrameSize), onWelcome: onWelcome,
	}, nil
}

// close skips the TLS closure alert, which could block on a stalled controller.
func (l *link) close() { l.transport.Close() }

func (l *link) send(frames []byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.tls.SetWriteDeadline(time.Now().Add(linkTimeout)); err != nil {
		return err
	}
	_, err := l.tls.Write(frames)
	return err
}

// sendAwaited is send for frames that something waits for. A loss is repaired in a round trip.
func (l *link) sendAwaited(frames []byte) error {
	defer lossrepair.Find(l.tls).ScheduleFollowUp(lossrepair.PromptDelay)
	return l.send(frames)
}

func (l *link) handleWelcome(payload []byte) error {
	welcome := &protocol.Welcome{}
	if err := welcome.UnmarshalVT(payload); err != nil {
		return err
	}
	if welcome.ProtocolVersion < protocol.MinVersion {
		return fmt.Errorf("the controller has protocol version %d, expected at least %d", welcome.ProtocolVersion, protocol.MinVersion)
	}
	l.processID = welcome.ProcessId
	l.pendingWelcome, l.protocolVersion = welcome, min(welcome.ProtocolVersion, protocol.Version)
	return nil
}

// decodeStatus also passes on the placement, unless the controller lags. One
// that recovers from an empty or old disk does not know today's members.
func (l *link) decodeStatus(payload []byte, status *protocol.Status) error {
	if err := status.UnmarshalVT(payload); err != nil {
		return err
	}
	l.detectsFailures = status.DetectsFailures
	if l.pendingWelcome != nil && status.GetStaleness() <= protocol.LagLimit {
		l.onWelcome(l.pendingWelcome)
		l.pendingWelcome = nil
	}
	return nil
}

// probe asks a standby for its status. If ctx ends first, the link stays usable.
func (l *link) probe(ctx context.Context, probe *protocol.Probe) (*protocol.Status, error) {
	l.nonce++
	probe.Nonce = l.nonce
	if err := l.sendAwaited(protocol.AppendMessage(nil, probe)); err != nil {
		return nil, err
	}
	return l.readStatus(ctx, time.Now().Add(linkTimeout), func(status *protocol.Status) bool { return status.Nonce == l.nonce })
}

// readStatus reads a standby until a Status satisfies isExpected. If ctx ends
// or deadline passes first, the error is os.ErrDeadlineExceeded and the link stays usable.
func (l *link) readStatus(ctx context.Context, deadline time.Time, isExpected func(*protocol.Status) bool) (*protocol.Status, error) {
	if err := l.tls.SetReadDeadline(deadline); err != nil {
		return nil, err
	}
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = l.tls.SetReadDeadline(time.Now()) // It fails only on a closed connection.
	})
	defer func() {
		if !stop() {
			<-interrupted
		}
	}()
	for {
		frame, err := l.reader.ReadFrame()
		if err != nil {
			return nil, err
		}
		status := &protocol.Status{}
		switch frame.Type {
		case protocol.TypeWelcome:
			err = l.handleWelcome(frame.Payload)
		case protocol.TypeStatus:
			err = l.decodeStatus(frame.Payload, status)
		default:
			err = fmt.Errorf("unexpected frame type %d on a standby connection", frame.Type)
		}
		if err != nil || frame.Type == protocol.TypeStatus && isExpected(status) {
			return status, err
		}
	}
}
