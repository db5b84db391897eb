package agent

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/buildinfo"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// duplicateAlarmDuration is how long an agent reports that it was superseded.
const duplicateAlarmDuration = time.Minute

// session is one Hello and what follows it, on one link.
type session struct {
	*link
	// wasBackup means that the controller was asked to be a backup, so the first Hello asks for a continuation.
	isLastResort, wasBackup bool
	// switchLag is Hello.switch_lag_ms.
	switchLag time.Duration
	// started is closed once the previous session has finished, and finished after this one's last write.
	started, finished                          chan struct{}
	background                                 sync.WaitGroup
	isHandlingRead, isSwept, isReportRequested atomic.Bool
	reportedHealth                             atomic.Pointer[vswitch.Health]

	// These fields belong to the link's reader, after started.
	receiver                      *datagram.Receiver
	isGranted                     bool
	helloTime                     time.Time
	snapshotEntries, snapshotSize int
	// viewSize counts the bytes of snapshots and deltas since recordRead.
	viewSize int

	// Agent.mutex guards these fields. probedWriteCount is the switch's counter when probedNonce
	// was first sent, and echoedWriteCount that of the last echoed nonce: the master was alive after those writes.
	probedNonce, probedWriteCount, echoedWriteCount uint64
	isStarting                                      bool
	// probedTime is when probedNonce was first sent.
	probedTime time.Time
}

func newSession(l *link, isLastResort bool) *session {
	return &session{link: l, isLastResort: isLastResort, wasBackup: l.contact.backup.epoch != 0, isStarting: true, started: make(chan struct{}), finished: make(chan struct{})}
}

// DialDatagram returns a UDP socket between the IP addresses of connection, with the same remote port.
func DialDatagram(_ Controller, connection net.Conn) (net.Conn, error) {
	return sockets.System.DialDatagrams(connection)
}

// start sends the Hello after previous has made its last write. This is what fences a superseded epoch.
func (s *session) start(previous *session, probe *protocol.Probe) {
	config := &s.agent.config
	if previous != nil {
		<-previous.finished
	}
	s.helloTime = time.Now()
	hello := protocol.AppendMessage(nil, s.newHello(s.wasBackup))
	close(s.started)
	s.update(func(selector *selector) {
		selector.recordBusy()
		s.isStarting = false
	})
	phasetrace.RecordSwitch(phasetrace.HelloSent, config.Hypervisor, 0)
	s.sendProbe(hello, probe, true)
}

func (s *session) newHello(isForBackup bool) *protocol.Hello {
	a := s.agent
	encoding := a.config.Tuning.SnapshotEncoding
	hello := protocol.NewHello(a.config.Hypervisor, a.expectedEpoch)
	hello.TunnelIp, hello.PhysicalNetworks = uint32(a.config.TunnelIP), a.config.PhysicalNetworks
	hello.AcceptsPatches, hello.LastResort, hello.BuildVersion = encoding == SnapshotPatch, s.isLastResort, buildinfo.GetVersion()
	hello.AcceptsDatagrams, hello.FollowsMismatch, hello.SwitchLagMs = true, a.needsFullSnapshot, uint32(s.switchLag.Milliseconds())
	a.table.fillHello(hello, encoding != SnapshotFull && !a.needsFullSnapshot, isForBackup)
	return hello
}

// finish follows the link's last read. Afterwards nothing that it delivered can be applied any more.
func (s *session) finish(reason error) {
	<-s.started
	a := s.agent
	if s.receiver != nil {
		s.receiver.Stop()
	}
	a.wasLossFree.Store(s.receiver != nil && s.receiver.IsLossFree())
	s.background.Wait()
	a.table.detach()
	a.table.flush(false)
	if s.isSwept.Load() {
		a.updateStatus(func(status *Status) {
			status.Master, status.LeaveReason, status.Abandoned = "", getLeaveReasonName(reason), ""
		})
	} else {
		a.updateStatus(func(status *Status) { status.Abandoned = s.controller.Name })
		s.countSnapshot()
	}
	if errors.Is(reason, reconcile.ErrIncomplete) {
		a.config.Logger.Warn("requesting a full snapshot", "error", reason)
		a.needsFullSnapshot = true
	}
	close(s.finished) // The next Hello does not wait for the log.
	if a.lifetime.Err() == nil {
		a.config.Logger.Info("left the controller", "controller", s.controller.Name, "reason", reason)
	}
}

// recordRead ends the handling of one read. A change of the switch's health is reported at once.
func (s *session) recordRead() {
	s.agent.update(s.link, func(selector *selector) {
		s.isHandlingRead.Store(false) // The selector decides now, even if a refusal has ended the session.
		if !selector.hasContact(s.contact) {
			return
		}
		selector.recordRead(s.viewSize)
		if health := s.agent.table.getHealth(); s.reportedHealth.Swap(health) != health {
			s.contact.nextProbe = 0
		}
	})
	s.viewSize = 0
}

// fillProbe adds the session's report, and returns whether the master waits for it.
func (s *session) fillProbe(probe *protocol.Probe) (isAwaited bool) {
	a := s.agent
	isAwaited = s.isReportRequested.Swap(false) || probe.RequestsStatus
	hasWritten := a.table.hasWritten.Load()
	state := a.config.Switch.GetState()
	a.mutex.Lock()
	if probe.Nonce > s.probedNonce {
		s.probedNonce, s.probedWriteCount, s.probedTime = probe.Nonce, countWrites(state), time.Now()
	}
	echoedWriteCount := s.echoedWriteCount
	probe.DuplicateIdentity = a.hasDuplicate()
	a.mutex.Unlock()
	a.writeCounts.assignWrites(s.controller.Name, s.processID.Load(), echoedWriteCount)
	probe.Writes, probe.FlowCount = convertWrites(state.Writes), state.FlowCount
	probe.Health = a.table.reportHealth() // Read after the version, so that it is at least as new.
	probe.CertificateExpiry = a.certificate.getReportedExpiry(a.config.Credentials)
	probe.HoldReason, probe.SwitchError = a.table.getAlarms()
	if s.isSwept.Load() && hasWritten && probe.HoldReason == "" && probe.SwitchError == "" {
		probe.Version, probe.DeferredVersion = state.Fence.Version, a.table.pacer.getDeferredVersion(state.Fence.Version)
	}
	return isAwaited
}

// handleStatus requires Agent.mutex.
func (s *session) handleStatus(status *protocol.Status) {
	if len(status.Receipt) > 0 && s.isSwept.Load() && !s.agent.table.isHeld() {
		s.agent.versions.recordReceipt(status)
	}
	if status.Nonce == s.probedNonce {
		s.echoedWriteCount = s.probedWriteCount
		if s.isSwept.Load() && !s.agent.table.isHeld() {
			s.agent.table.confirmedTime.Store(new(s.probedTime.Add(-status.GetStaleness())))
		}
	}
	if status.RequestsProbe {
		isSample := status.IsSample
		s.background.Go(func() { s.reportWrite(isSample) })
	}
}

// reportWrite sends a probe once the switch has what has been received.
func (s *session) reportWrite(isSample bool) {
	if s.agent.table.pacer.isActive() {
		s.requestReport() // The master may be measuring the round trip, which a held write must not lengthen.
		if isSample {
			return
		}
	}
	s.agent.table.flushForWait(s.ctx)
	s.requestReport()
}

func (s *session) requestReport() {
	s.isReportRequested.Store(true)
	s.update(func(*selector) { s.contact.nextProbe = 0 })
}

func (s *session) handleFrame(frame protocol.Frame) error {
	<-s.started
	switch frame.Type {
	case protocol.TypeRefusal:
		return s.handleRefusal(frame.Payload)
	case protocol.TypeSegment:
		return s.startDatagrams(frame)
	case protocol.TypeSketchRequest:
		return s.handleSketchRequest(frame)
	case protocol.TypeQuery:
		return s.handleQuery(frame.Payload)
	}
	return s.handleView(frame)
}

// startDatagrams handles the first segment. From here on, the frames come from
// receiver, which is closed with the session, so no later session sees its bytes.
func (s *session) startDatagrams(frame protocol.Frame) error {
	if s.receiver != nil {
		return errors.New("received a segment within the stream")
	}
	secrets, err := datagram.ExportSecrets(s.tls.ConnectionState())
	if err != nil {
		return err
	}
	connectionReader := s.reader
	s.receiver = datagram.NewReceiver(secrets, s.dialDatagrams())
	s.reader = protocol.NewReader(s.receiver, protocol.MaxControllerFrameSize)
	s.receiver.PrefetchList.AddObjects(s.reader, s.link, s, s.started, s.agent, s.contact, s.contact.candidate)
	s.background.Go(func() { s.receiver.ReadSegments(frame, connectionReader) })
	return nil
}

// dialDatagrams follows the snapshot, so a failover does not wait for it.
func (s *session) dialDatagrams() (socket net.Conn) {
	var err error
	config := &s.agent.config
	if config.DialDatagram != nil {
		socket, err = config.DialDatagram(s.controller, s.socket)
	} else {
		socket, err = sockets.GetNetwork(s.ctx).DialDatagrams(s.socket)
	}
	if err != nil {
		config.Logger.Warn("cannot open a UDP socket; the session uses only TCP", "error", err)
		return datagram.NewDisconnectedSocket()
	}
	return socket
}

func (s *session) handleRefusal(payload []byte) error {
	var refusal protocol.Refusal
	if err := refusal.UnmarshalVT(payload); err != nil {
		return err
	}
	a, err := s.agent, fmt.Errorf("refused: %s", refusal.Detail)
	switch {
	case refusal.Reason == protocol.Refusal_REASON_EPOCH && !s.isGranted:
		a.expectedEpoch = refusal.Epoch
		fallthrough
	case refusal.Reason == protocol.Refusal_REASON_NO_CONTINUATION && !s.isGranted:
		s.sendMessage(s.newHello(false))
		s.update((*selector).recordBusy)
		return nil
	case refusal.Reason == protocol.Refusal_REASON_SUPERSEDED:
		err = fmt.Errorf("%w: %s", errSuperseded, refusal.Detail)
		a.config.Logger.Error("another agent uses this hypervisor's identity", "error", err)
	case refusal.Reason == protocol.Refusal_REASON_INVALID:
		a.config.Logger.Error("the controller rejects this agent", "controller", s.controller.Name, "detail", refusal.Detail)
	}
	s.update(func(selector *selector) {
		selector.close(s.contact, err, time.Duration(refusal.RetryAfterMs)*time.Millisecond)
		if refusal.Reason != protocol.Refusal_REASON_SUPERSEDED {
			return
		}
		// The first time, only this agent knows of the duplicate, and waits succeed until its next session reports it.
		if a.hasDuplicate() {
			selector.nextHello = selector.now + selector.addJitter(maxBackoff)
		}
		a.lastSuperseded = time.Now()
	})
	return err
}

func (s *session) handleSketchRequest(frame protocol.Frame) error {
	var request protocol.SketchRequest
	if err := request.UnmarshalVT(frame.Payload); err != nil {
		return err
	}
	s.viewSize, s.snapshotSize = s.viewSize+frame.GetSize(), s.snapshotSize+frame.GetSize()
	s.sendMessage(s.agent.table.answerSketchRequest(&request))
	return nil
}

// handleView passes a frame of a snapshot or a delta to the table.
func (s *session) handleView(frame protocol.Frame) error {
	a := s.agent
	if frame.Type == protocol.TypeSnapshotBegin && !s.isGranted {
		var begin protocol.SnapshotBegin
		if err := begin.UnmarshalVT(frame.Payload); err != nil {
			return err
		}
		s.isGranted, a.expectedEpoch = true, begin.Epoch
		a.table.pacer.setMasterVersion(s.protocolVersion.Load())
		isFork := a.table.prepareSnapshot(&begin)
		s.update(func(selector *selector) {
			selector.pinnedClusterHash = a.getPinnedClusterHash()
			selector.recordSnapshotBegin(&begin, isFork)
		})
	}
	s.viewSize += frame.GetSize()
	entryCount, err := a.table.receive(frame)
	if err != nil || s.isSwept.Load() {
		return err
	}
	s.snapshotEntries, s.snapshotSize = s.snapshotEntries+entryCount, s.snapshotSize+frame.GetSize()
	if frame.Type == protocol.TypeSnapshotEnd {
		a.needsFullSnapshot = false
		s.isSwept.Store(true)
		a.wasLossFree.Store(false)
		s.update((*selector).recordSweep)
		s.background.Go(s.recordSweep)
	}
	return nil
}

// recordSweep follows the snapshot's end marker, and waits for its write.
func (s *session) recordSweep() {
	a, master := s.agent, s.controller.Name
	a.table.flush(true)
	a.update(nil, func(selector *selector) { selector.pinnedClusterHash = a.getPinnedClusterHash() })
	s.countSnapshot()
	a.updateStatus(func(status *Status) {
		status.Master, status.LastSweep = master, time.Now()
		status.Snapshots++
		if a.lastMaster != "" && a.lastMaster != master {
			status.Moves++
		}
	})
	a.lastMaster = master
	a.config.Logger.Info("verified a snapshot", "controller", master, "epoch", a.expectedEpoch,
		"entries", s.snapshotEntries, "bytes", s.snapshotSize, "duration", time.Since(s.helloTime))
}

func (s *session) countSnapshot() {
	wastedSize := s.agent.table.takeWastedSize()
	s.agent.updateStatus(func(status *Status) {
		status.SnapshotEntries += uint64(s.snapshotEntries)
		status.SnapshotBytes += uint64(s.snapshotSize)
		status.WastedSnapshotBytes += wastedSize
	})
}

// handleQuery answers in the background, since reading a table back takes time.
func (s *session) handleQuery(payload []byte) error {
	query := &protocol.Query{}
	if err := query.UnmarshalVT(payload); err != nil {
		return err
	}
	s.update(func(selector *selector) { selector.master.queryCount++ })
	s.background.Go(func() {
		if reply := s.agent.queries.runQuery(s.ctx, query); reply != nil {
			s.sendMessage(reply)
		}
		s.update(func(selector *selector) {
			selector.master.queryCount--
			selector.pinnedClusterHash = s.agent.getPinnedClusterHash()
		})
	})
	return nil
}
