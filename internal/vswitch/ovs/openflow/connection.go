// Package openflow is a client for the part of OpenFlow 1.4 that an agent
// needs: bundles, flow dumps, roles, meters, packets and the flow monitor, with the Open vSwitch
// extensions for registers, connection tracking and conjunctive matches.
package openflow

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	version      = 5 // OpenFlow 1.4.
	headerLength = 8
)

// Message types.
const (
	typeHello            = 0
	typeError            = 1
	typeEchoRequest      = 2
	typeEchoReply        = 3
	typeExperimenter     = 4
	typeFlowMod          = 14
	typeMultipartRequest = 18
	typeMultipartReply   = 19
	typeBarrierRequest   = 20
	typeRoleRequest      = 24
	typeRoleStatus       = 30
	typeBundleControl    = 33
	typeBundleAdd        = 34
)

var wire = binary.BigEndian

// Error is an error message from the switch. The connection remains usable.
type Error struct {
	Type, Code uint16
	// index is the position of the rejected message in its exchange.
	index uint32
}

func (e *Error) Error() string {
	names := map[uint16]string{0: "HELLO_FAILED", 1: "BAD_REQUEST", 2: "BAD_ACTION", 3: "BAD_INSTRUCTION",
		4: "BAD_MATCH", 5: "FLOW_MOD_FAILED", 11: "ROLE_REQUEST_FAILED", 12: "METER_MOD_FAILED", 17: "BUNDLE_FAILED"}
	if name, found := names[e.Type]; found {
		return fmt.Sprintf("OpenFlow error OFPET_%s, code %d", name, e.Code)
	}
	return fmt.Sprintf("OpenFlow error type %d, code %d", e.Type, e.Code)
}

// IsSuperseded reports whether err means that another connection claimed a later generation.
func IsSuperseded(err error) bool {
	rejection, ok := errors.AsType[*Error](err)
	const badRequest, isSecondary, roleRequestFailed, stale = 1, 10, 11, 0
	return ok && (rejection.Type == badRequest && rejection.Code == isSecondary ||
		rejection.Type == roleRequestFailed && rejection.Code == stale)
}

// Connection is a connection to a bridge's management socket. Except for Done,
// Close and IsMaster, its methods must not be called concurrently.
type Connection struct {
	socket           net.Conn
	timeout          time.Duration
	onOtherWriter    func()
	onPacket         func(*PacketIn)
	isMaster         atomic.Bool
	hasLearnedChange atomic.Bool
	lastXID          uint32
	bundleID         uint32
	// otherVersion replaces version unless it is 0.
	otherVersion uint8

	done      chan struct{}
	closeOnce sync.Once
	cause     error

	mutex   sync.Mutex
	current *exchange
}

// exchange is a sequence of requests with consecutive transaction IDs. The
// reply to the last request completes it.
type exchange struct {
	firstXID, count uint32
	version         uint8
	requests        []byte
	bodies          [][]byte // Of the replies to the last request, or with keepsAllReplies of all multipart replies.
	keepsAllReplies bool
	rejection       *Error // The first one.
	complete        chan struct{}
}

// Dial connects to the Unix socket at path and starts a flow monitor, which
// calls onOtherWriter when another connection changes the table. A request
// that takes longer than timeout closes the connection.
func Dial(ctx context.Context, path string, timeout time.Duration, onOtherWriter func()) (*Connection, error) {
	c := &Connection{timeout: timeout, onOtherWriter: onOtherWriter}
	if _, err := c.start(ctx, path, typeMultipartRequest, newMonitorRequest()); err != nil {
		return nil, err
	}
	return c, nil
}

// DialWithoutMonitor is Dial for a connection that only sends packets.
func DialWithoutMonitor(ctx context.Context, path string, timeout time.Duration) (*Connection, error) {
	c := &Connection{timeout: timeout}
	if _, err := c.start(ctx, path, typeBarrierRequest, nil); err != nil {
		return nil, err
	}
	return c, nil
}

// start connects, and returns the reply to the first request.
func (c *Connection) start(ctx context.Context, path string, messageType uint8, body []byte) ([]byte, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	c.socket, c.done = socket, make(chan struct{})
	defer context.AfterFunc(ctx, c.Close)()
	go func() { c.closeWithCause(c.readMessages()) }()
	request := c.newExchange()
	request.add(typeHello, nil)
	request.add(messageType, body)
	replies, err := c.runExchange(request)
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("start an OpenFlow 1.4 connection on %s: %w", path, err)
	}
	return replies[0], nil
}

// Done is closed when the connection has ended.
func (c *Connection) Done() <-chan struct{} { return c.done }

// Close ends the connection. The switch discards an uncommitted bundle and keeps its flows.
func (c *Connection) Close() { c.closeWithCause(net.ErrClosed) }

func (c *Connection) closeWithCause(cause error) {
	c.closeOnce.Do(func() {
		c.cause = fmt.Errorf("OpenFlow connection ended: %w", cause)
		_ = c.socket.Close()
		close(c.done)
	})
}

func (c *Connection) newExchange() *exchange {
	// Transaction ID 0 marks asynchronous messages, so the IDs restart before they wrap.
	c.lastXID %= 1 << 31
	return &exchange{firstXID: c.lastXID + 1, version: c.getVersion(), complete: make(chan struct{})}
}

func (e *exchange) getNextXID() uint32 { return e.firstXID + e.count }

func (e *exchange) add(messageType uint8, body []byte) {
	e.requests = append(appendVersionedHeader(e.requests, e.version, messageType, len(body), e.getNextXID()), body...)
	e.count++
}

func appendHeader(buffer []byte, messageType uint8, bodyLength int, xid uint32) []byte {
	return appendVersionedHeader(buffer, version, messageType, bodyLength, xid)
}

func appendVersionedHeader(buffer []byte, wireVersion, messageType uint8, bodyLength int, xid uint32) []byte {
	return wire.AppendUint32(wire.AppendUint16(append(buffer, wireVersion, messageType), uint16(headerLength+bodyLength)), xid)
}

func (c *Connection) getVersion() uint8 { return cmp.Or(c.otherVersion, version) }

func (c *Connection) runExchange(request *exchange) ([][]byte, error) {
	c.lastXID += request.count
	c.mutex.Lock()
	c.current = request
	c.mutex.Unlock()
	timer := time.AfterFunc(c.timeout, func() { c.closeWithCause(fmt.Errorf("no reply within %s", c.timeout)) })
	defer timer.Stop()
	if _, err := c.socket.Write(request.requests); err != nil {
		c.closeWithCause(err)
	}
	select {
	case <-c.done:
		return nil, c.cause
	case <-request.complete:
	}
	if request.rejection != nil {
		return nil, request.rejection
	}
	return request.bodies, nil
}

// runWithBarrier runs requests that have no replies, unless there are none.
func (c *Connection) runWithBarrier(request *exchange) error {
	if request.count == 0 {
		return nil
	}
	request.add(typeBarrierRequest, nil)
	_, err := c.runExchange(request)
	return err
}

func (c *Connection) call(messageType uint8, body []byte) ([][]byte, error) {
	request := c.newExchange()
	request.add(messageType, body)
	return c.runExchange(request)
}

// readMessages never waits for a writer: Open vSwitch stops reading while its replies are unread.
func (c *Connection) readMessages() error {
	reader := bufio.NewReaderSize(c.socket, 1<<16)
	var header [headerLength]byte
	for isFirst := true; ; isFirst = false {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		messageType, length, xid := header[1], int(wire.Uint16(header[2:])), wire.Uint32(header[4:])
		if header[0] == version && messageType == typePacketIn {
			if err := c.readPacketIn(reader, length); err != nil {
				return err
			}
			continue
		}
		if length < headerLength {
			return fmt.Errorf("message length %d is below the header length", length)
		}
		body := make([]byte, length-headerLength)
		if _, err := io.ReadFull(reader, body); err != nil {
			return err
		}
		switch {
		case messageType == typeHello && isFirst:
		case messageType == typeHello:
			return errors.New("the bridge sent a hello that is not its first message")
		case header[0] != c.getVersion():
			return fmt.Errorf("the bridge uses protocol version %#x, expected %#x", header[0], c.getVersion())
		case messageType == typeError && len(body) < 4, messageType == typeMultipartReply && len(body) < multipartHeaderLength:
			return fmt.Errorf("message of type %d is truncated at %d bytes", messageType, length)
		case messageType == typeEchoRequest:
			// A net.Conn does not interleave concurrent writes, and readMessages notices a failure.
			reply := append(appendVersionedHeader(nil, header[0], typeEchoReply, len(body), xid), body...)
			go func() { _, _ = c.socket.Write(reply) }()
		case messageType == typeRoleStatus:
			c.isMaster.Store(false)
		case messageType == typeMultipartReply && xid == 0:
			hasTableWriter, hasAnyWriter := hasOtherWriter(body[multipartHeaderLength:])
			if hasAnyWriter {
				c.hasLearnedChange.Store(true)
			}
			if hasTableWriter {
				c.onOtherWriter()
			}
		default:
			c.deliverReply(messageType, xid, body)
		}
	}
}

func (c *Connection) deliverReply(messageType uint8, xid uint32, body []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request := c.current
	if request == nil {
		return
	}
	// The cause of a failed commit has the transaction ID of a staged message, from an earlier exchange.
	if messageType == typeError && request.rejection == nil {
		request.rejection = &Error{wire.Uint16(body), wire.Uint16(body[2:]), xid - request.firstXID}
	}
	if xid+1 != request.getNextXID() {
		if request.keepsAllReplies && messageType == typeMultipartReply {
			request.bodies = append(request.bodies, body[multipartHeaderLength:])
		}
		return
	}
	if messageType == typeMultipartReply {
		request.bodies = append(request.bodies, body[multipartHeaderLength:])
		if wire.Uint16(body[2:])&multipartMore != 0 {
			return
		}
	} else {
		request.bodies = append(request.bodies, body)
	}
	c.current = nil
	close(request.complete)
}
