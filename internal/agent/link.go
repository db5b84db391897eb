package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// The sockets to a lost controller stay open for closeDelay plus up to closeSpread. Closing them is a
// quarter of a failover's CPU time, which on a machine with many agents delays all of them. See journal/cheaper-takeover.md.
const closeDelay, closeSpread = 50 * time.Millisecond, 500 * time.Millisecond

// link performs the I/O of one contact. One goroutine dials and then reads it.
type link struct {
	agent   *Agent
	contact *contact
	// controller has the certificate's name after the handshake.
	controller Controller
	ctx        context.Context
	cancel     context.CancelCauseFunc

	socket net.Conn
	tls    *tls.Conn
	reader *protocol.Reader
	// pendingWelcome has a placement that the agent has not accepted yet.
	pendingWelcome  *protocol.Welcome
	processID       atomic.Uint64
	protocolVersion atomic.Uint32
	// session is nil on a standby. It is set under Agent.mutex.
	session atomic.Pointer[session]

	// stopInterrupt and stopWatch are nil until connect has got that far.
	stopInterrupt func() bool
	stopWatch     func()

	// writeLock has the capacity 1. A mutex that is held during a blocked write would stop a simulation's clock.
	writeLock chan struct{}
}

// The following four methods implement transport. Their caller holds Agent.mutex.

func (a *Agent) dial(c *contact) {
	c.link = &link{agent: a, contact: c, controller: c.Controller, writeLock: make(chan struct{}, 1)}
	c.link.ctx, c.link.cancel = context.WithCancelCause(a.lifetime)
	a.background.Go(c.link.run)
}

func (a *Agent) sendProbe(c *contact, probe *protocol.Probe) {
	// In a longer outage the next probe repairs a loss. Behind a queue, tail loss probes would double the packets.
	isUrgent := a.selector.getOutageAge() < minBackoff && !a.selector.isCongested(c) && !probe.RequestsStatus
	a.background.Go(func() { c.link.sendProbe(nil, probe, isUrgent) })
}

func (a *Agent) startSession(c *contact, probe *protocol.Probe, isLastResort bool) {
	previous, next := a.session, newSession(c.link, isLastResort)
	next.switchLag = a.selector.master.previousLag
	a.session = next
	c.link.session.Store(next)
	a.background.Go(func() { next.start(previous, probe) })
}

func (a *Agent) closeContact(c *contact, reason error) {
	c.link.cancel(reason)
	if s := a.selector; s.master.contact == nil && s.getOutageAge() >= maxBackoff && c.confirmedTime == 0 && !errors.Is(reason, errEvicted) {
		a.unreachableLog.Do(func() {
			a.config.Logger.Warn("no controller is reachable; keeping the table", "address", c.Address, "error", reason)
		})
	}
}

// update is Agent.update for an event of this link. It ignores one that follows the link's end.
func (l *link) update(record func(*selector)) {
	l.agent.update(l, func(s *selector) {
		if s.hasContact(l.contact) {
			record(s)
		}
	})
}

func (l *link) run() {
	err := l.connect()
	for err == nil {
		err = l.readFrames()
	}
	needsInterrupt := l.socket != nil && l.stopInterrupt() // Otherwise the cancellation would start a goroutine for it.
	l.cancel(err)
	if needsInterrupt {
		l.interruptCalls()
	}
	reason := context.Cause(l.ctx)
	isControllerLost := errors.Is(reason, io.EOF) || errors.Is(reason, syscall.ECONNRESET) || errors.Is(reason, errSuspected)
	if !isControllerLost {
		l.closeSocket()
	}
	l.update(func(s *selector) { s.close(l.contact, reason, 0) })
	session := l.session.Load()
	if session != nil {
		phasetrace.RecordSwitch(phasetrace.SessionEnded, l.agent.config.Hypervisor, 0)
		session.finish(reason)
	}
	if isControllerLost {
		_ = wait.Sleep(l.agent.lifetime, closeDelay+rand.N(closeSpread)) // The agent's end closes the sockets at once.
		l.closeSocket()
	}
	if session != nil && session.receiver != nil {
		session.receiver.Close()
	}
}

// interruptCalls ends the reads and writes in progress, and leaves the socket open.
func (l *link) interruptCalls() {
	_ = l.socket.SetDeadline(time.Unix(1, 0)) // It fails only on a closed socket.
}

// closeSocket skips the TLS closure alert, because that could block on a stalled controller.
func (l *link) closeSocket() {
	if l.stopWatch != nil {
		l.stopWatch()
	}
	if l.socket != nil {
		l.socket.Close()
	}
}

func (l *link) connect() (err error) {
	config := &l.agent.config
	if config.Dial != nil {
		l.socket, err = config.Dial(l.ctx, l.controller)
	} else {
		l.socket, err = dial.Connect(l.ctx, sockets.GetNetwork(l.ctx).AdaptDialer(&net.Dialer{KeepAlive: -1}), l.controller.Address)
	}
	if err != nil {
		return err
	}
	l.stopInterrupt = context.AfterFunc(l.ctx, l.interruptCalls)
	l.update(func(s *selector) { s.recordConnection(l.contact) })
	l.tls = tls.Client(lossrepair.Wrap(l.socket), config.Credentials.NewClientConfig(l.getRequiredName()))
	if err := l.tls.Handshake(); err != nil {
		return err
	}
	identity, err := pki.GetPeerIdentity(l.tls.ConnectionState())
	if err != nil {
		return err
	}
	l.stopWatch = config.Credentials.WatchPeer(l.tls.ConnectionState(), func() { l.cancel(errors.New("the controller's CA has been removed")) })
	l.controller.Name, l.reader = identity.Name, protocol.NewReader(l.tls, protocol.MaxControllerFrameSize)
	l.update(func(s *selector) { s.recordHandshake(l.contact, identity.Name) })
	return nil
}

// getRequiredName returns "", which admits any controller, unless the address is configured with a name. A learned
// name is only a hint: another member may have taken over the address, and only a connection can tell the agent so.
func (l *link) getRequiredName() string {
	if slices.ContainsFunc(l.agent.config.Controllers, func(seed Controller) bool { return seed.Address == l.controller.Address && seed.Name != "" }) {
		return l.controller.Name
	}
	return ""
}

// readFrames reads once, and handles the frames that are then complete.
func (l *link) readFrames() error {
	if err := l.reader.Fill(); err != nil {
		return err
	}
	session := l.session.Load()
	if session != nil {
		session.isHandlingRead.Store(true)
		defer session.recordRead()
	}
	for {
		frame, found, err := l.reader.GetBufferedFrame()
		switch {
		case !found:
			return err
		case frame.Type == protocol.TypeStatus:
			err = l.handleStatus(frame.Payload, session)
		case frame.Type == protocol.TypeWelcome:
			err = l.handleWelcome(frame.Payload)
		case frame.Type == protocol.TypeBackupDelta:
			err = l.handleBackupDelta(frame.Payload)
		case session != nil:
			err = session.handleFrame(frame)
		default:
			err = fmt.Errorf("unexpected frame type %d on a standby connection", frame.Type)
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) handleWelcome(payload []byte) error {
	l.pendingWelcome = &protocol.Welcome{}
	if err := l.pendingWelcome.UnmarshalVT(payload); err != nil {
		return err
	}
	if version := l.pendingWelcome.ProtocolVersion; version < protocol.MinVersion {
		return fmt.Errorf("the controller has protocol version %d, expected at least %d: upgrade it first", version, protocol.MinVersion)
	}
	l.processID.Store(l.pendingWelcome.ProcessId)
	l.protocolVersion.Store(l.pendingWelcome.ProtocolVersion)
	l.update(func(s *selector) {
		s.hypervisorCount = cmp.Or(int(l.pendingWelcome.HypervisorCount), s.hypervisorCount)
	})
	return nil
}

// handleStatus also accepts the placement, unless the controller lags or is of another incarnation. One
// that recovers from an empty or old disk does not know the current members.
func (l *link) handleStatus(payload []byte, session *session) (err error) {
	l.update(func(s *selector) {
		status := &l.contact.status
		suspects := status.Suspects
		*status = protocol.Status{Receipt: status.Receipt[:0]}
		if err = status.UnmarshalVT(payload); err != nil {
			return
		}
		if status.RepeatsSuspects {
			status.Suspects = suspects
		}
		s.recordStatus(l.contact)
		if l.pendingWelcome != nil && !protocol.IsLagging(status.GetStaleness()) && !s.isOtherCluster(l.contact.candidate) {
			l.agent.setControllers(l.agent.learned.recordPlacement(l.pendingWelcome.Controllers))
			l.pendingWelcome = nil
		}
		if session != nil {
			session.handleStatus(status)
		}
	})
	return err
}

// sendProbe completes probe and sends it after frames. It reads the switch's
// state under writeLock, so that an older report never follows a newer one.
func (l *link) sendProbe(frames []byte, probe *protocol.Probe, isUrgent bool) {
	l.writeLock <- struct{}{}
	defer func() { <-l.writeLock }()
	isAwaited := true
	if session := l.session.Load(); session != nil {
		isAwaited = session.fillProbe(probe) || len(frames) > 0
	} else if probe.ReportsSwitch {
		l.agent.fillSwitchReport(probe)
	}
	l.agent.versions.fillProbe(probe)
	probe.WriteReport = l.agent.writeCounts.getReport(l.controller.Name, l.processID.Load())
	l.write(protocol.AppendMessage(frames, probe), isAwaited && isUrgent)
}

func (l *link) sendMessage(message protocol.Message) {
	l.writeLock <- struct{}{}
	defer func() { <-l.writeLock }()
	l.write(protocol.AppendMessage(nil, message), true)
}

// write requires writeLock. An error ends the link. If isAwaited, a loss is repaired in a round trip.
func (l *link) write(frames []byte, isAwaited bool) {
	// In this order, the new deadline cannot replace that of interruptCalls unnoticed.
	err := cmp.Or(l.tls.SetWriteDeadline(time.Now().Add(contactTimeout)), l.ctx.Err())
	if err == nil {
		_, err = l.tls.Write(frames)
	}
	if err != nil {
		l.cancel(err)
	} else if isAwaited {
		lossrepair.Find(l.tls).ScheduleTailLossProbe(lossrepair.GetTailLossProbeDelay(!l.agent.wasLossFree.Load()))
	}
}
