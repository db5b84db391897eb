package session

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/connlimit"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// agentTimeout limits a handshake, the time between two frames of an agent, and a blocked write.
const agentTimeout = 15 * time.Second

// silenceTimeout exceeds the longest time between two probes in a session, which is 1.25 s.
const silenceTimeout = 1500 * time.Millisecond

type state uint8

const (
	stateStandby   state = iota // The connection only answers probes.
	stateAcquiring              // A Hello is open.
	stateSnapshot               // The epoch is granted; the snapshot is not taken yet.
	stateStreaming
	stateEnded
)

// connection is one agent's connection, which carries at most one session.
type connection struct {
	server *Server
	// ctx ends with the connection.
	ctx        context.Context
	hypervisor string
	address    string
	transport  *queuedConn
	tls        *tls.Conn
	// stream orders all that is written after the handshake.
	stream    *datagram.Sender
	repair    *lossrepair.Conn
	querySlot *semaphore.Weighted
	pathState
	// hasTurn means that a transfer has begun, and does not wait for the budget.
	hasTurn atomic.Bool
	// queuedSince is nil unless a transfer waits for its first turn.
	queuedSince atomic.Pointer[time.Time]
	// remainingTransferSize is Status.remaining_transfer_size.
	remainingTransferSize atomic.Uint64
	// lastFrame is the time of the agent's last frame, or nil before the first.
	lastFrame atomic.Pointer[time.Time]
	// hasSentHello belongs to the goroutine that reads the connection.
	hasSentHello bool
	standby      standbyState
	// binding is nil unless the connection is a backup. The goroutine that reads it sets this field, and Server.mutex is held to clear it.
	binding atomic.Pointer[binding]

	// Server.mutex guards the following fields.
	state       state
	subscriber  *view.Subscriber
	sentVersion uint64
	// job is nil unless the connection is in sender.changes, and scheduledTime is then the earliest release of its changes.
	job           *job
	scheduledTime time.Time
	isUrgent      bool // The connection is in sender.urgent.
	// isWriting means that a round has an output for the connection, and isSkipped that another has been due meanwhile.
	isWriting, isSkipped bool
	// lossProbeTime identifies the valid entry of sender.lossProbes.
	lossProbeTime time.Time
	// needsReliableStatus means that the agent has missed messages, perhaps because UDP is blocked.
	needsReliableStatus, isStatusRequested bool
	acceptsDatagrams                       bool
	transferring                           bool // A goroutine is sending a snapshot or a large delta.
	leaving, announcesLeaving              bool
	leavingSince                           time.Time
	// The last Status has reported a transfer, and has told an agent that understands it that the transfer is queued.
	hasReportedTransfer, isKnownAsQueued bool
	// hasPendingStatus makes a heartbeat due.
	hasPendingStatus bool
	// frames holds the encoded control frames that the sender has yet to send.
	frames           []byte
	lastStatus       time.Time
	reportedSuspects []*protocol.Suspect
	probe            *protocol.Probe // The agent's last one.
	lastProbe        time.Time
	waiters          []*waiter
	// probedVersion is sentVersion as of the last request for a probe.
	probedVersion uint64
	// sampleStart is zero unless a round trip is being measured.
	sampleStart, nextSample time.Time
	// lostCount is the number of lost segments at the last sample.
	lostCount int
	lag       lagState
	idle      idleState

	release          Release // From the last Hello.
	tunnelIP         uint32
	physicalNetworks []string
	inventory        *view.Inventory
	acquireNonce     uint64
	// isContinuation means that subscriber is from a binding, and has no snapshot.
	isContinuation bool
	// awaitsSubscription means that the connection is in Server.subscriptionQueue, and awaitsSnapshot that no round has started its snapshot.
	awaitsSubscription, awaitsSnapshot bool
	// sketchAnswers is nil until a SketchRequest has been queued.
	sketchAnswers chan *protocol.Sketches
	// switchVersion is from the last Hello, and receiptVersion is that of the last receipt sent.
	switchVersion, receiptVersion uint64
	epoch                         uint64
	// previousEpoch is the expected epoch of the last Hello.
	previousEpoch uint64
	// finishQuery is nil unless the query with queryID awaits its reply.
	finishQuery func(*protocol.Reply)
	queryID     uint64
}

func (srv *Server) serveConnection(ctx context.Context, raw net.Conn) {
	transport := newQueuedConn(raw)
	defer transport.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { transport.Close() })
	repair := lossrepair.Wrap(transport)
	c := &connection{
		server: srv, ctx: ctx, address: raw.RemoteAddr().String(), transport: transport, repair: repair, tls: tls.Server(repair, srv.tlsConfig),
		probe: &protocol.Probe{}, lastProbe: time.Now(), querySlot: semaphore.NewWeighted(1),
	}
	err := c.register()
	if err == nil {
		connlimit.Protect(raw, c.hypervisor)
		defer srv.config.Credentials.WatchPeer(c.tls.ConnectionState(), cancel)()
		err = c.readFrames()
		srv.mutex.Run(c.unregister)
	}
	srv.config.Credentials.GetRefusalLog().Record(srv.config.Logger, "agent", c.address, err, "hypervisor", c.hypervisor)
}

// register authenticates the agent and welcomes it.
func (c *connection) register() error {
	if err := c.tls.SetReadDeadline(time.Now().Add(agentTimeout)); err != nil {
		return err
	}
	if err := c.tls.Handshake(); err != nil {
		return err
	}
	identity, err := pki.GetPeerIdentity(c.tls.ConnectionState())
	if err != nil {
		return err
	}
	if err := c.openStream(); err != nil {
		return err
	}
	srv := c.server
	c.hypervisor = identity.Name
	srv.mutex.Run(func() {
		if srv.revoked[c.hypervisor] {
			err = errors.New("the agent's identity is revoked")
			return
		}
		srv.sender.connections = append(srv.sender.connections, c)
		c.write(srv.encodeWelcome())
	})
	return err
}

// unregister requires Server.mutex.
func (c *connection) unregister() {
	srv := c.server
	c.end(nil)
	c.releaseSubscriber()
	srv.streams.Delete(c.stream.GetSessionID())
	index := slices.Index(srv.sender.connections, c)
	srv.sender.connections = slices.Delete(srv.sender.connections, index, index+1)
}

func (c *connection) readFrames() error {
	source := &budgetedReader{source: c.tls, budget: &c.server.frameBudget, hypervisor: c.hypervisor}
	defer source.release()
	reader := protocol.NewReader(source, protocol.MaxAgentFrameSize)
	for ; ; source.release() {
		if err := c.tls.SetReadDeadline(time.Now().Add(agentTimeout)); err != nil {
			return err
		}
		frame, err := reader.ReadFrame()
		if err != nil {
			return err
		}
		c.lastFrame.Store(new(time.Now()))
		c.server.sender.pacer.ChargePackets(1) // Its acknowledgement, or a standby's answer.
		if err := c.handleFrame(frame); err != nil {
			return err
		}
	}
}

// isSilent reports whether the agent of a session has missed a probe. Such a session lasts until
// agentTimeout, but must not delay the others meanwhile. It takes no lock.
func (c *connection) isSilent(now time.Time) bool {
	lastFrame := c.lastFrame.Load()
	return lastFrame != nil && now.Sub(*lastFrame) > silenceTimeout
}

func (c *connection) handleFrame(frame protocol.Frame) error {
	switch frame.Type {
	case protocol.TypeProbe:
		probe, err := decodeProbe(frame.Payload)
		if err != nil {
			return err
		}
		c.server.recordVersionReport(c.hypervisor, probe)
		c.server.switchWrites.addReport(c.hypervisor, probe.WriteReport)
		if !c.hasSentHello {
			c.updateBinding(probe)
			return c.answerProbe(probe)
		}
		c.server.mutex.Run(func() { c.recordProbe(probe) })
	case protocol.TypeHello:
		hello := &protocol.Hello{}
		if err := hello.UnmarshalVT(frame.Payload); err != nil {
			return err
		}
		inventory := view.NewInventory(hello.Partitions, hello.Digests, hello.AcceptsPatches)
		inventory.SetLastKeys(hello.ResumedPartitions, hello.LastKeys)
		c.hasSentHello = true
		c.standby.mutex.Lock() // After this, SetSuspects writes to c no more.
		c.standby.master = ""
		c.standby.mutex.Unlock()
		var err error
		c.server.mutex.Run(func() { err = c.server.handleHello(c, hello, inventory) })
		return err
	case protocol.TypeSketches:
		return c.handleSketches(frame.Payload)
	case protocol.TypeReply:
		reply := &protocol.Reply{}
		if err := reply.UnmarshalVT(frame.Payload); err != nil {
			return err
		}
		c.handleReply(reply)
	default:
		return fmt.Errorf("unexpected frame type %d", frame.Type)
	}
	return nil
}

// getStatus returns the fields of a Status that are the same for all agents.
func (srv *Server) getStatus() *protocol.Status { return srv.fillStatus(new(protocol.Status)) }

// fillStatus is getStatus in the memory of status.
func (srv *Server) fillStatus(status *protocol.Status) *protocol.Status {
	staleness, currentFor := srv.config.GetReplicaLag()
	if !srv.hasState.Load() {
		staleness, currentFor = time.Hour, 0
	}
	var backlog time.Duration
	if staleness > reportedStaleness && srv.config.GetBacklog != nil {
		backlog, _ = srv.config.GetBacklog()
		backlog = min(backlog, staleness, time.Hour)
	}
	verdicts, load := srv.verdicts.Load(), srv.getLoad()
	*status = protocol.Status{
		IsSaturated:        load.IsSaturated,
		IsSaturationShared: load.IsSharedAt(staleness),
		IsCongested:        srv.isLinkOverloaded.Load(),
		BacklogMs:          uint32(backlog.Milliseconds()),
		Suspects:           verdicts.GetSuspects(),
		DetectsFailures:    verdicts.GetDetectsFailures(),
		StalenessMs:        uint32(min(staleness, time.Hour).Milliseconds()),
		CurrentMs:          uint32(min(currentFor, time.Hour).Milliseconds()),
	}
	return status
}

// queueFrames has the sender send frames. The caller holds Server.mutex.
func (c *connection) queueFrames(frames []byte) {
	const maxQueuedSize = 1 << 20
	if len(c.frames) > maxQueuedSize {
		// The agent sends requests and reads no answers.
		go c.transport.Close()
		return
	}
	c.frames = append(c.frames, frames...)
	c.scheduleUrgently()
}

// refuse rejects the open Hello and makes the connection a standby again. The caller holds Server.mutex.
func (c *connection) refuse(refusal *protocol.Refusal) {
	delete(c.server.acquiring, c.acquireNonce)
	c.state, c.inventory = stateStandby, nil
	c.releaseSubscriber()
	c.server.statistics.HellosRefused++
	c.queueFrames(protocol.AppendMessage(nil, refusal))
}

// end stops the session or the open Hello for good, and sends refusal unless
// it is nil. The agent then closes the connection. The caller holds Server.mutex.
func (c *connection) end(refusal *protocol.Refusal) {
	if c.state == stateEnded {
		return
	}
	c.state = stateEnded
	c.endBinding()
	delete(c.server.acquiring, c.acquireNonce)
	if c.server.sessions[c.hypervisor] == c {
		delete(c.server.sessions, c.hypervisor)
		c.server.sessionCount.Add(-1)
		c.server.paths.RemoveSession(c.path)
		c.markChanged()
	}
	c.releaseWaiters()
	c.endQuery(nil)
	if refusal != nil {
		c.queueFrames(protocol.AppendMessage(nil, refusal))
	}
}

// write sends frames without blocking, over TCP, and reports success. A loss is repaired in a round trip.
func (c *connection) write(frames []byte) bool {
	defer c.scheduleTailLossProbe()
	return c.stream.WriteReliably(frames)
}

// writeConnection lies below stream. An error closes the connection, which its reader then notices.
func (c *connection) writeConnection(frames []byte) bool {
	_, err := c.tls.Write(frames)
	if err != nil {
		c.transport.Close()
	}
	return err == nil
}
