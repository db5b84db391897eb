package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

const testTimeout = 20 * time.Second

type receivedMessage struct {
	name string
	schema.Message
}

// endpoint is a transport that records its input.
type endpoint struct {
	*Transport
	messages       chan receivedMessage
	disconnections chan string
	// bulkGate blocks the delivery of appends until it is closed.
	bulkGate chan struct{}
}

func (e *endpoint) Receive(name string, message schema.Message) {
	if message.IsBulk() {
		<-e.bulkGate
	}
	e.messages <- receivedMessage{name, message}
}

func (e *endpoint) ReceiveCheckpoint(string, *raftpb.Message, io.Reader) error {
	return io.ErrUnexpectedEOF
}
func (e *endpoint) ReportConnected(string)         {}
func (e *endpoint) ReportDisconnected(name string) { e.disconnections <- name }
func (e *endpoint) ReportSendFailure(string)       {}

func startEndpoint(t *testing.T, authority *pki.Authority, role pki.Role, name string) *endpoint {
	credentials, err := authority.Issue(pki.Identity{Role: role, Name: name})
	require.NoError(t, err)
	return startEndpointWith(t, credentials)
}

func startEndpointWith(t *testing.T, credentials *pki.Credentials) *endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	e := &endpoint{messages: make(chan receivedMessage, 100), disconnections: make(chan string, 100), bulkGate: make(chan struct{})}
	e.Transport = New(Config{Listener: listener, Credentials: credentials, Handler: e, Egress: egress.NewScheduler(), Logger: slog.New(slog.DiscardHandler)})
	e.SetMembership("test", nil)
	e.Serve()
	t.Cleanup(e.Close)
	return e
}

func startConnectedPair(t *testing.T) (authority *pki.Authority, sender, receiver *endpoint) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	sender, receiver = startEndpoint(t, authority, pki.RoleController, "a"), startEndpoint(t, authority, pki.RoleController, "b")
	sender.SetMembership("test", &schema.Membership{Members: []*schema.Member{{Name: "b", PeerAddress: receiver.Listener.Addr().String(), Voter: true}}})
	return authority, sender, receiver
}

func newRaftMessage(messageType raftpb.MessageType, entries ...*raftpb.Entry) schema.Message {
	for i, entry := range entries {
		entry.Index, entry.Term = new(uint64(i+1)), new(uint64(1))
	}
	return schema.Message{Raft: &raftpb.Message{Type: messageType.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(1)), Entries: entries}}
}

func (e *endpoint) sendToB(t *testing.T, message schema.Message) {
	require.Eventually(t, func() bool { return e.Send("b", message) }, testTimeout, time.Millisecond)
}

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.Fail(t, "nothing was received")
	}
	return value
}

func encodeFrames(t testing.TB, messages ...schema.Message) []byte {
	var buffer bytes.Buffer
	require.NoError(t, writeFrames(&buffer, messages...))
	return buffer.Bytes()
}

func TestHeartbeatOvertakesABlockedAppend(t *testing.T) {
	_, sender, receiver := startConnectedPair(t)
	sender.sendToB(t, newRaftMessage(raftpb.MsgApp, schema.NewCommandEntry(schema.EntryHeader{}, make([]byte, 1<<20))))
	sender.sendToB(t, newRaftMessage(raftpb.MsgHeartbeat))
	first := receiveValue(t, receiver.messages)
	close(receiver.bulkGate)
	require.Equal(t, "a", first.name)
	require.Equal(t, raftpb.MsgHeartbeat, first.Raft.GetType())
	require.Equal(t, raftpb.MsgApp, receiveValue(t, receiver.messages).Raft.GetType())
	sender.Close()
	require.Equal(t, "a", receiveValue(t, receiver.disconnections))
}

func TestQueueToABlockedPeerIsBounded(t *testing.T) {
	_, sender, receiver := startConnectedPair(t)
	defer close(receiver.bulkGate)
	message := newRaftMessage(raftpb.MsgApp, schema.NewCommandEntry(schema.EntryHeader{}, make([]byte, 8<<20)))
	sender.sendToB(t, message)
	for acceptedCount := 0; sender.Send("b", message); acceptedCount++ {
		require.Less(t, acceptedCount, 50)
	}
}

func TestBadConnectionIsClosedAndOthersContinue(t *testing.T) {
	authority, sender, receiver := startConnectedPair(t)
	otherAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	controller := startEndpoint(t, authority, pki.RoleController, "c")
	hello, heartbeat := controller.buildHello(schema.Purpose_PURPOSE_STREAM, controlLane), newRaftMessage(raftpb.MsgHeartbeat)
	alterHello := func(alter func(*schema.Hello)) []byte {
		control := hello.Control.CloneVT()
		alter(control.GetHello())
		return encodeFrames(t, schema.Message{Control: control})
	}
	for name, c := range map[string]struct {
		from *endpoint
		data []byte
	}{
		"oversized_frame":   {controller, append(binary.LittleEndian.AppendUint32(encodeFrames(t, hello), maxFrameSize+1), kindRaft)},
		"unknown_kind":      {controller, append(encodeFrames(t, hello), 0, 0, 0, 0, 9)},
		"invalid_protobuf":  {controller, append(encodeFrames(t, hello), 1, 0, 0, 0, kindRaft, 0xff)},
		"local_message":     {controller, encodeFrames(t, hello, newRaftMessage(raftpb.MsgHup))},
		"invalid_entry":     {controller, encodeFrames(t, hello, newRaftMessage(raftpb.MsgApp, &raftpb.Entry{Data: []byte("short")}))},
		"no_hello":          {controller, nil},
		"other_version":     {controller, alterHello(func(hello *schema.Hello) { hello.Version++ })},
		"other_cluster":     {controller, alterHello(func(hello *schema.Hello) { hello.ClusterId = "other" })},
		"agent_certificate": {startEndpoint(t, authority, pki.RoleAgent, "c"), encodeFrames(t, hello)},
		"other_authority":   {startEndpoint(t, otherAuthority, pki.RoleController, "c"), encodeFrames(t, hello)},
	} {
		t.Run(name, func(t *testing.T) {
			// The handshake or the write may fail already, which is a rejection too.
			if conn, err := c.from.dial("b", receiver.Listener.Addr().String()); err == nil {
				defer conn.Close()
				_, _ = conn.Write(append(c.data, encodeFrames(t, heartbeat)...))
				require.NoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
				_, err = conn.Read(make([]byte, 1))
				require.Error(t, err)
				require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			}
			sender.sendToB(t, heartbeat)
			require.Equal(t, "a", receiveValue(t, receiver.messages).name)
		})
	}
	_, err = controller.dial("a", receiver.Listener.Addr().String())
	require.Error(t, err, "the server's name must be checked")
}

func TestRevokedPeerIsDisconnectedAndRejected(t *testing.T) {
	_, sender, receiver := startConnectedPair(t)
	receiver.SetMembership("test", &schema.Membership{Members: []*schema.Member{{Name: "a", PeerAddress: sender.Listener.Addr().String()}}})
	receiver.SetRevoked([]string{"a"})
	sender.sendToB(t, newRaftMessage(raftpb.MsgHeartbeat))
	require.Equal(t, "a", receiveValue(t, receiver.messages).name, "a member is exempt")

	receiver.SetMembership("test", &schema.Membership{Members: []*schema.Member{{Name: "b", PeerAddress: receiver.Listener.Addr().String(), Id: 2, Voter: true}}})
	require.Equal(t, "a", receiveValue(t, receiver.disconnections))
	_, err := sender.Discover(receiver.Listener.Addr().String())
	require.Error(t, err)
	receiver.SetRevoked(nil)
	_, err = sender.Discover(receiver.Listener.Addr().String())
	require.NoError(t, err)
}

func TestPeerOfARemovedCAIsDisconnected(t *testing.T) {
	saveCredentials := func(authority *pki.Authority) pki.Files {
		credentials, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: "b"})
		require.NoError(t, err)
		files, err := credentials.Save(t.TempDir())
		require.NoError(t, err)
		return files
	}
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	other, err := pki.NewAuthority()
	require.NoError(t, err)
	files := saveCredentials(authority)
	credentials, err := pki.LoadCredentials(files)
	require.NoError(t, err)
	sender, receiver := startEndpoint(t, authority, pki.RoleController, "a"), startEndpointWith(t, credentials)
	sender.SetMembership("test", &schema.Membership{Members: []*schema.Member{{Name: "b", PeerAddress: receiver.Listener.Addr().String(), Voter: true}}})
	sender.sendToB(t, newRaftMessage(raftpb.MsgHeartbeat))
	receiveValue(t, receiver.messages)

	require.NoError(t, os.Rename(saveCredentials(other).CAFile, files.CAFile))
	require.Equal(t, "a", receiveValue(t, receiver.disconnections))
}

func FuzzReadMessage(f *testing.F) {
	membership := &schema.Membership{Members: []*schema.Member{{Name: "a", PeerAddress: "a:1", Id: 1, Voter: true}}}
	f.Add(encodeFrames(f, newRaftMessage(raftpb.MsgHeartbeat)))
	f.Add(encodeFrames(f, newRaftMessage(raftpb.MsgApp, schema.NewCommandEntry(schema.EntryHeader{}, []byte("x")), schema.NewMembershipEntry(schema.EntryHeader{}, membership))))
	f.Add(encodeFrames(f, schema.Message{Control: &schema.Control{Body: &schema.Control_Report{Report: &schema.Report{Membership: membership}}}}))
	f.Add(encodeFrames(f, schema.Message{Control: &schema.Control{Body: &schema.Control_Relay{Relay: &schema.Relay{
		Proposals: []*schema.RelayedProposal{{Command: []byte("x")}, {Change: &schema.Change{Action: &schema.Change_Remove{Remove: "a"}}}},
	}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := (&frameReader{reader: bytes.NewReader(data)}).readMessage()
		if err != nil {
			return
		}
		if message.Raft.GetType() == raftpb.MsgApp {
			for _, entry := range message.Raft.Entries {
				schema.MustDecodeEntry(entry).Membership.BuildConfState()
			}
		}
		again, err := (&frameReader{reader: bytes.NewReader(encodeFrames(t, message))}).readMessage()
		require.NoError(t, err)
		require.True(t, proto.Equal(message.Raft, again.Raft) && proto.Equal(message.Control, again.Control))
	})
}

func TestRemovedHostDoesNotDisplaceTheMemberWithItsName(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	member, receiver := startEndpoint(t, authority, pki.RoleController, "a"), startEndpoint(t, authority, pki.RoleController, "b")
	current := &schema.Membership{Index: 9, Members: []*schema.Member{
		{Name: "a", Id: 7, PeerAddress: member.Listener.Addr().String(), Voter: true}, {Name: "b", PeerAddress: receiver.Listener.Addr().String(), Voter: true},
	}}
	member.MemberID.Store(7)
	member.SetMembership("test", current)
	receiver.SetMembership("test", current)
	member.sendToB(t, newRaftMessage(raftpb.MsgHeartbeat))
	receiveValue(t, receiver.messages)

	// isAccepted opens a stream as another host called a, which knows the membership at index.
	isAccepted := func(index uint64) bool {
		other := startEndpoint(t, authority, pki.RoleController, "a")
		other.MemberID.Store(5)
		other.membership = &schema.Membership{Index: index, Members: current.Members}
		conn, err := other.dial("b", receiver.Listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, writeFrames(conn, other.buildHello(schema.Purpose_PURPOSE_STREAM, controlLane), newRaftMessage(raftpb.MsgPreVote)))
		require.NoError(t, conn.CloseWrite())
		_, _ = io.Copy(io.Discard, conn) // It ends when the receiver has read everything, or has rejected the stream.
		return len(receiver.messages) > 0
	}
	require.False(t, isAccepted(3))
	require.False(t, isAccepted(9), "a removed host learns the current membership from its seeds")
	require.True(t, isAccepted(12), "the receiver may be the one with the outdated membership")
}
