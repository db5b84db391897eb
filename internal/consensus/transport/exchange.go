package transport

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
)

// transferIdleTimeout ends a checkpoint transfer that makes no progress.
const transferIdleTimeout = 20 * time.Second

// progressConnection extends the deadline with every read and write.
type progressConnection struct {
	conn   net.Conn
	reader io.Reader
}

func (c progressConnection) Read(data []byte) (int, error) {
	if err := c.conn.SetDeadline(time.Now().Add(transferIdleTimeout)); err != nil {
		return 0, err
	}
	return c.reader.Read(data)
}

func (c progressConnection) Write(data []byte) (int, error) {
	if err := c.conn.SetDeadline(time.Now().Add(transferIdleTimeout)); err != nil {
		return 0, err
	}
	return c.conn.Write(data)
}

// SendCheckpoint sends a snapshot message and size bytes of content on a new
// connection. It returns once the receiver has stored them.
func (t *Transport) SendCheckpoint(name string, message *raftpb.Message, content io.Reader, size int64) error {
	t.mutex.Lock()
	address := t.findAddress(name)
	t.mutex.Unlock()
	if address == "" {
		return fmt.Errorf("member %q has no known address", name)
	}
	conn, err := t.dial(name, address)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream := progressConnection{conn, conn}
	if err := writeFrames(stream, t.buildHello(schema.Purpose_PURPOSE_CHECKPOINT, 0), schema.Message{Raft: message}); err != nil {
		return err
	}
	if err := binary.Write(stream, binary.LittleEndian, size); err != nil {
		return err
	}
	paced := t.Egress.NewWriter(t.ctx, stream, lossrepair.Find(conn).GetSocket())
	if count, err := io.CopyBuffer(paced, io.LimitReader(content, size), make([]byte, egress.SliceSize)); count < size {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	_, err = io.ReadFull(stream, make([]byte, 1))
	return err
}

func (t *Transport) serveCheckpoint(conn connection, reader *frameReader, name string, hello *schema.Hello) error {
	if isSameCluster, err := t.compareClusterID(hello); !isSameCluster {
		return err
	}
	message, err := reader.readMessage()
	if err != nil {
		return err
	}
	if message.Raft.GetType() != raftpb.MsgSnap {
		return fmt.Errorf("%w: checkpoint without its snapshot message", errMalformedFrame)
	}
	stream := progressConnection{conn, reader.reader}
	var size int64
	if err := binary.Read(stream, binary.LittleEndian, &size); err != nil {
		return err
	}
	if err := t.Handler.ReceiveCheckpoint(name, message.Raft, io.LimitReader(stream, size)); err != nil {
		return err
	}
	_, err = stream.Write([]byte{0})
	return err
}

// Discover asks the controller at address for its report, which has no cluster ID if its disk is empty.
func (t *Transport) Discover(address string) (*schema.Report, error) {
	return t.requestReport("", address)
}

// RequestMemberReport asks the member called name for its report.
func (t *Transport) RequestMemberReport(name string) (*schema.Report, error) {
	t.mutex.Lock()
	address := t.findAddress(name)
	t.mutex.Unlock()
	return t.requestReport(name, address)
}

// QueryMember asks a member of any cluster for its report, from a process that runs no transport.
func QueryMember(credentials *pki.Credentials, adapter dial.DialerAdapter, member *schema.Member, timeout time.Duration) (*schema.Report, error) {
	t := New(Config{Credentials: credentials, DialerAdapter: adapter})
	defer t.cancel()
	defer time.AfterFunc(timeout, t.cancel).Stop()
	return t.requestReport(member.Name, member.PeerAddress)
}

func (t *Transport) requestReport(name, address string) (*schema.Report, error) {
	conn, err := t.dial(name, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	stream := progressConnection{conn, conn}
	if err := writeFrames(stream, t.buildHello(schema.Purpose_PURPOSE_DISCOVERY, 0)); err != nil {
		return nil, err
	}
	message, err := (&frameReader{reader: stream}).readMessage()
	if err != nil {
		return nil, err
	}
	if message.Control.GetReport() == nil {
		return nil, fmt.Errorf("%w: the controller at %s did not answer with a report", errMalformedFrame, address)
	}
	return message.Control.GetReport(), nil
}

func (t *Transport) serveDiscovery(conn connection) error {
	report := &schema.Report{}
	if t.GetReport != nil {
		report = t.GetReport()
		if report == nil {
			return net.ErrClosed
		}
	}
	t.mutex.Lock()
	report.ClusterId, report.Membership = t.clusterID, t.membership
	t.mutex.Unlock()
	return writeFrames(progressConnection{conn, conn}, schema.Message{Control: &schema.Control{Body: &schema.Control_Report{Report: report}}})
}
