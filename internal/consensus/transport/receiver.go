package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/connlimit"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// rejectionDelay slows the redialing of a peer that is rejected every time.
const rejectionDelay = time.Second

var (
	errOtherCluster = errors.New("peer belongs to another cluster")
	errFormerMember = errors.New("peer has the name of a connected member")
)

// Serve starts accepting connections.
func (t *Transport) Serve() {
	serverConfig := t.Credentials.NewServerConfig(pki.RoleController)
	t.goroutines.Go(func() {
		for t.ctx.Err() == nil {
			raw, err := t.Listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				t.Logger.Warn("cannot accept a peer connection", "error", err)
				_ = wait.Sleep(t.ctx, maxRedialDelay)
				continue
			}
			t.goroutines.Go(func() { t.serveConnection(tls.Server(lossrepair.Wrap(raw), serverConfig)) })
		}
	})
}

func (t *Transport) serveConnection(tlsConnection *tls.Conn) {
	conn, err := t.performHandshake(tlsConnection)
	if err != nil {
		t.Credentials.GetRefusalLog().Record(t.Logger, "peer", conn.RemoteAddr().String(), err)
		return
	}
	defer conn.Close()
	identity, err := pki.GetPeerIdentity(conn.ConnectionState())
	if err == nil {
		err = t.admitConnection(conn.NetConn(), identity.Name)
	}
	if err == nil {
		connlimit.Protect(conn.NetConn(), identity.Name)
		defer t.releaseConnection(conn.NetConn())
		err = t.servePeer(conn, identity.Name)
	}
	isRejected := errors.Is(err, errOtherCluster) || errors.Is(err, errFormerMember) || errors.Is(err, errRevoked)
	if isRejected || errors.Is(err, errMalformedFrame) {
		t.Credentials.GetRefusalLog().Record(t.Logger, "peer", conn.RemoteAddr().String(), err, "peer", identity.Name)
	}
	if isRejected {
		_ = wait.Sleep(t.ctx, rejectionDelay)
	}
}

func (t *Transport) servePeer(conn connection, name string) error {
	reader := &frameReader{reader: bufio.NewReaderSize(conn, 16<<10)}
	if err := conn.SetReadDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	message, err := reader.readMessage()
	if err != nil {
		return err
	}
	hello := message.Control.GetHello()
	if hello.GetVersion() != protocolVersion || hello.Lane >= laneCount {
		return fmt.Errorf("%w: expected a hello of version %d, received version %d", errMalformedFrame, protocolVersion, hello.GetVersion())
	}
	if _, err := t.compareClusterID(hello); err != nil {
		return err
	}
	switch hello.Purpose {
	case schema.Purpose_PURPOSE_STREAM:
		return t.serveStream(conn, reader, name, hello)
	case schema.Purpose_PURPOSE_CHECKPOINT:
		return t.serveCheckpoint(conn, reader, name, hello)
	case schema.Purpose_PURPOSE_DISCOVERY:
		return t.serveDiscovery(conn)
	default:
		return fmt.Errorf("%w: unknown purpose %d", errMalformedFrame, hello.Purpose)
	}
}

// compareClusterID reports whether a peer is in this member's cluster. It is not
// an error if either has no cluster yet.
func (t *Transport) compareClusterID(hello *schema.Hello) (isSameCluster bool, err error) {
	t.mutex.Lock()
	clusterID, membership, peerClusterID := t.clusterID, t.membership, hello.ClusterId
	t.mutex.Unlock()
	if clusterID == "" || peerClusterID == "" {
		return false, nil
	}
	if clusterID != peerClusterID {
		return false, fmt.Errorf("%w: its cluster ID is %q, expected %q", errOtherCluster, peerClusterID, clusterID)
	}
	if membership.HasOtherOrigin(hello.Origin) {
		return false, fmt.Errorf("%w: it has the cluster ID %q too, but was founded with other members", errOtherCluster, clusterID)
	}
	return true, nil
}

func (t *Transport) serveStream(conn connection, reader *frameReader, name string, hello *schema.Hello) error {
	if err := conn.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	key, repair := streamKey{name, hello.Lane}, lossrepair.Find(conn)
	prioritizeLane(repair.GetSocket(), key.lane) // This end sends the acknowledgements.
	if err := t.registerStream(key, conn.Conn, hello); err != nil {
		return err
	}
	if key.lane != paddedLane {
		t.Handler.ReportConnected(name)
	}
	defer func() {
		if t.unregisterStream(key, conn.Conn) && key.lane != paddedLane {
			t.Handler.ReportDisconnected(name)
		}
	}()
	for {
		message, err := reader.readMessage()
		if err != nil {
			return err
		}
		if key.lane == bulkLane {
			repair.SendAcknowledgement()
		}
		if repeated := message.Control.GetHello(); repeated != nil {
			hello = repeated
			continue
		}
		if message.Raft.GetType() == raftpb.MsgSnap {
			return fmt.Errorf("%w: snapshot message without its checkpoint", errMalformedFrame)
		}
		isSameCluster, err := t.compareClusterID(hello)
		if err != nil {
			return err
		}
		// A member with an empty disk can only ask for reports.
		if isSameCluster || message.Control.GetProbe() != nil || message.Control.GetReport() != nil {
			t.Handler.Receive(name, message)
		}
	}
}

// registerStream replaces the previous stream of key, unless conn is from a removed host whose name a connected member has now.
func (t *Transport) registerStream(key streamKey, conn *tls.Conn, hello *schema.Hello) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if member := t.membership.FindPeer(key.name); member.HasID(t.peerHellos[key.name].GetMemberId()) &&
		hello.MemberId != 0 && !member.HasID(hello.MemberId) && hello.MembershipIndex <= t.membership.GetIndex() {
		return fmt.Errorf("%w: its member ID is %x, expected %x; stop the removed controller", errFormerMember, hello.MemberId, member.Id)
	}
	if previous := t.inboundStreams[key]; previous != nil {
		previous.Close()
	}
	t.inboundStreams[key] = conn.NetConn()
	if key.lane == controlLane {
		t.peerHellos[key.name] = hello
	}
	// The peer is up, so the reverse stream need not wait for its redial delay.
	if s := t.getSender(key); s != nil {
		s.acceptsCompression.Store(hello.AcceptsCompression)
		wait.Signal(s.wakeUp)
	}
	return nil
}

// unregisterStream returns false if a newer stream has replaced conn.
func (t *Transport) unregisterStream(key streamKey, conn *tls.Conn) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.inboundStreams[key] != conn.NetConn() {
		return false
	}
	delete(t.inboundStreams, key)
	if s := t.senders[key]; s != nil {
		s.acceptsCompression.Store(false)
	}
	if key.lane == controlLane {
		delete(t.peerHellos, key.name)
	}
	return true
}
