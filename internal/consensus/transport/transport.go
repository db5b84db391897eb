// Package transport carries messages and checkpoints between members over mutual TLS.
//
// A member dials two one-way streams to each peer: one for appends and relayed
// proposals, and one for everything else, so that a large entry never delays a
// heartbeat. A third carries padded probes, which test the path's MTU and must not
// wait behind a large entry, and copies of the appends and their acknowledgements
// while another stream is stalled. Any other message is delivered at most once.
package transport

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
)

const (
	dialTimeout = time.Second
	// handshakeTimeout admits a link with a delay of several seconds each way.
	handshakeTimeout = 20 * time.Second
	// unacknowledgedTimeout ends a connection whose data is not acknowledged. A new
	// one works as soon as a partition heals; retransmission would back off for longer.
	unacknowledgedTimeout = 2 * time.Second
)

// Handler receives a transport's input, from many goroutines. Its methods may
// block, which slows down that one connection.
type Handler interface {
	Receive(name string, message schema.Message)
	// ReceiveCheckpoint stores content and handles the snapshot message.
	ReceiveCheckpoint(name string, message *raftpb.Message, content io.Reader) error
	ReportConnected(name string)
	// ReportDisconnected follows the last message of a stream that no newer one has replaced.
	ReportDisconnected(name string)
	// ReportSendFailure reports that accepted messages may have been lost.
	ReportSendFailure(name string)
}

// Config configures a Transport.
type Config struct {
	Listener    net.Listener
	Credentials *pki.Credentials
	// Routes overrides the address dialed for a member name.
	Routes  map[string]string
	Handler Handler
	Logger  *slog.Logger
	// Egress paces checkpoints. A transport that sends none needs none.
	Egress *egress.Scheduler
	// DialerAdapter is optional.
	DialerAdapter dial.DialerAdapter
	// GetReport, if set, describes the replica in the answer to a discovery. It may block.
	GetReport func() *schema.Report
}

// Transport is one member's connections. It is safe for concurrent use.
type Transport struct {
	Config
	// MemberID is the Raft ID of this controller's disk, or 0.
	MemberID atomic.Uint64

	name       string
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex      sync.Mutex
	clusterID  string
	membership *schema.Membership
	// pendingMembers are not in membership yet.
	pendingMembers []*schema.Member
	// peerHellos has the first hello of each connected peer's control lane.
	peerHellos     map[string]*schema.Hello
	senders        map[streamKey]*sender
	inboundStreams map[streamKey]net.Conn
	// inboundNames has the peer of every accepted connection.
	inboundNames map[net.Conn]string
	revokedNames []string
}

type streamKey struct {
	name string
	lane uint32
}

const (
	controlLane = iota
	bulkLane
	paddedLane
	laneCount
)

// New returns a transport that can send. Serve makes it receive.
func New(config Config) *Transport {
	ctx, cancel := context.WithCancel(context.Background())
	return &Transport{
		Config: config, name: config.Credentials.GetIdentity().Name, ctx: ctx, cancel: cancel,
		peerHellos:     map[string]*schema.Hello{},
		senders:        map[streamKey]*sender{},
		inboundStreams: map[streamKey]net.Conn{},
		inboundNames:   map[net.Conn]string{},
	}
}

// Close closes the listener and all connections, and waits for the calls to the handler.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.Listener.Close()
	t.goroutines.Wait()
}

// SetMembership sets the cluster ID and the peers' addresses. Members connect to all members in
// advance, so that neither an election nor a change of upstream needs a handshake. Non-voters exchange no probes.
func (t *Transport) SetMembership(clusterID string, membership *schema.Membership) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.clusterID, t.membership = clusterID, membership
	t.closeRevokedConnections()
	isVoter := membership.FindPeer(t.name).GetVoter()
	for _, member := range membership.ListPeers() {
		for lane := range uint32(laneCount) {
			if member.Name != t.name && (lane != paddedLane || isVoter || member.Voter) {
				t.getSender(streamKey{member.Name, lane})
			}
		}
	}
}

// SetPendingMembers replaces the controllers that Send reaches although the membership lacks them.
func (t *Transport) SetPendingMembers(members []*schema.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pendingMembers = members
}

// findAddress returns the address of name, or "" if it is no member, pending member or outgoing voter, and not connected.
// The mutex must be held.
func (t *Transport) findAddress(name string) string {
	address := t.peerHellos[name].GetPeerAddress()
	if member := t.membership.FindPeer(name); member != nil {
		address = member.PeerAddress
	}
	for _, member := range t.pendingMembers {
		if address == "" && member.Name == name {
			address = member.PeerAddress
		}
	}
	if route := t.Routes[name]; route != "" && address != "" {
		return route
	}
	return address
}

func (t *Transport) getClusterID() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.clusterID
}

func (t *Transport) buildHello(purpose schema.Purpose, lane uint32) schema.Message {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return schema.Message{Control: &schema.Control{Body: &schema.Control_Hello{Hello: &schema.Hello{
		Version:     protocolVersion,
		ClusterId:   t.clusterID,
		Purpose:     purpose,
		Lane:        lane,
		PeerAddress: t.membership.FindPeer(t.name).GetPeerAddress(),
		Origin:      t.membership.GetOrigin(),

		MembershipIndex:     t.membership.GetIndex(),
		MemberId:            t.MemberID.Load(),
		AcceptsHealthProbes: true,
		AcceptsCompression:  true,
	}}}}
}

// connection is a TLS connection that closes with the transport.
type connection struct {
	*tls.Conn
	stopWatching   func() bool
	stopWatchingCA func()
}

// Close skips the TLS close alert, whose write could block.
func (c connection) Close() error {
	c.stopWatching()
	c.stopWatchingCA()
	return c.NetConn().Close()
}

// performHandshake completes the TLS handshake, and closes the connection if that fails.
func (t *Transport) performHandshake(tlsConnection *tls.Conn) (connection, error) {
	conn := connection{tlsConnection, context.AfterFunc(t.ctx, func() { tlsConnection.NetConn().Close() }), func() {}}
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	if err != nil {
		conn.Close()
		return conn, err
	}
	conn.stopWatchingCA = t.Credentials.WatchPeer(conn.ConnectionState(), func() { tlsConnection.NetConn().Close() })
	return conn, nil
}

// Connect opens a TCP connection with the timeouts of one between peers.
func Connect(ctx context.Context, adapter dial.DialerAdapter, address string) (net.Conn, error) {
	dialer := net.Dialer{
		Timeout:         dialTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 3},
		Control:         func(_, _ string, socket syscall.RawConn) error { return setUnacknowledgedTimeout(socket) },
	}
	return dial.Connect(ctx, adapter.Adapt(&dialer), address)
}

// dial connects to the controller called name, or to any controller if name is empty.
func (t *Transport) dial(name, address string) (connection, error) {
	raw, err := Connect(t.ctx, t.DialerAdapter, address)
	if err != nil {
		return connection{}, err
	}
	return t.performHandshake(tls.Client(lossrepair.Wrap(raw), t.Credentials.NewClientConfig(name)))
}
