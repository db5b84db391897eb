package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/buildinfo"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	// duplicateAlarmDuration is how long an agent reports that it was superseded.
	duplicateAlarmDuration = time.Minute
)

// session is one Hello and what follows it, on one link.
type session struct {
	agent        *Agent
	link         *link
	health       health
	isLastResort bool
	// granted is set once the snapshot has begun.
	granted   bool
	sweepTime time.Time
	nextProbe time.Time
	// reportedHealth is that of the last Probe. A change is reported at once.
	reportedHealth *vswitch.Health
	// snapshotEntries counts the entries of the snapshot.
	snapshotEntries int
	background      sync.WaitGroup
	// probedWriteCount is the switch's counter when the current nonce was first sent, and
	// echoedWriteCount that of the last echoed nonce: the master was alive after those writes.
	probedWriteCount, echoedWriteCount uint64
	// pendingQueryCount counts the queries whose reply has not been sent.
	pendingQueryCount atomic.Int32

	// These fields connect the read loop and searchAlternatives.
	searchMode       atomic.Int32
	escalationSignal chan struct{}
	cancelSearch     atomic.Pointer[context.CancelFunc]
	alternative      atomic.Pointer[offer]
	// end ends the session from any goroutine.
	end context.CancelCauseFunc
}

// runSession returns why the session ended, and for how long it streamed. By
// then the link is closed and nothing that it delivered can be applied any more.
func (a *Agent) runSession(ctx context.Context, link *link, isLastResort bool) (time.Duration, error) {
	s := &session{agent: a, link: link, isLastResort: isLastResort, escalationSignal: make(chan struct{}, 1)}
	ctx, s.end = context.WithCancelCause(ctx)
	link.openDatagrams(&a.config)
	context.AfterFunc(ctx, link.close)
	err := s.sendHello()
	if err == nil {
		s.background.Go(func() { s.searchAlternatives(ctx) })
		err = s.readFrames(ctx)
	}
	link.close()
	link.closeDatagrams()
	s.end(err)
	err = context.Cause(ctx)
	s.background.Wait()
	a.table.detach()
	if !s.health.swept {
		s.countSnapshot()
		return 0, err
	}
	a.updateStatus(func(status *Status) { status.Master = "" })
	return time.Since(s.sweepTime), err
}

func (s *session) sendHello() error {
	a := s.agent
	encoding := a.config.Tuning.SnapshotEncoding
	hello := protocol.NewHello(a.config.Hypervisor, a.expectedEpoch)
	hello.AcceptsPatches, hello.LastResort, hello.BuildVersion = encoding == SnapshotPatch, s.isLastResort, buildinfo.GetVersion()
	hello.SwitchVersion = a.table.getVersion()
	hello.AcceptsDatagrams = s.link.receiver != nil
	hello.FollowsMismatch = a.needsFullSnapshot
	if encoding != SnapshotFull && !a.needsFullSnapshot {
		hello.Partitions, hello.Digests = a.table.getInventory()
	}
	now, acceptsRareHeartbeats := time.Now(), a.selector.suspects.isEnabled && !a.config.Tuning.DisableStandby
	s.health = health{
		masterTimeout: cmp.Or(a.config.Tuning.MasterTimeout, DefaultMasterTimeout), helloSent: now, snapshotTimeout: snapshotTimeout,
		silenceState:          silenceState{lastHeard: now},
		acceptsRareHeartbeats: acceptsRareHeartbeats, isMonitored: acceptsRareHeartbeats && s.link.detectsFailures,
	}
	if a.lastMaster == "" {
		s.health.snapshotTimeout = firstSnapshotTimeout
	}
	return s.link.sendAwaited(s.appendProbe(protocol.AppendMessage(nil, hello), now))
}

func (s *session) appendProbe(frames []byte, now time.Time) []byte {
	state := s.agent.config.Switch.GetState()
	if !s.health.echoPending {
		s.link.nonce++
		s.health.echoPending, s.probedWriteCount = s.health.swept, countWrites(state)
	}
	if s.link.protocolVersion < protocol.Version2 {
		s.echoedWriteCount = countWrites(state) // That master counts Probe.writes itself.
	}
	s.agent.ledger.assignWrites(s.link, s.echoedWriteCount)
	s.nextProbe = now.Add(s.agent.jitter.apply(s.health.getProbeInterval()))
	probe := &protocol.Probe{
		Nonce: s.link.nonce, Writes: convertWrites(state.Writes), FlowCount: state.FlowCount,
		RequestsStatus: s.health.startStatusRequest(now), AcceptsRareHeartbeats: s.health.isMonitored,
		DuplicateIdentity: s.agent.hasDuplicate(now), WriteReport: s.agent.ledger.getReport(s.link),
	}
	s.agent.witness.fillProbe(probe)
	s.reportedHealth = s.agent.table.getHealth() // Read after the version, so that it is at least as new.
	probe.Health = convertHealth(s.reportedHealth)
	probe.HoldReason, probe.SwitchError = s.agent.table.getAlarms()
	if s.health.swept && probe.HoldReason == "" && probe.SwitchError == "" {
		probe.Version = state.Fence.Version
	}
	return protocol.AppendMessage(frames, probe)
}

func (s *session) readFrames(ctx context.Context) error {
	for {
		if err := s.handleBufferedFrames(ctx); err != nil {
			return err
		}
		now := time.Now()
		mode, reason := s.health.decide(now, s.alternative.Load())
		// A return is not urgent, so it waits for the replies to queries.
		if reason != nil && (!errors.Is(reason, errReturning) || s.pendingQueryCount.Load() == 0) {
			return reason
		}
		s.setSearchMode(mode)
		if !now.Before(s.nextProbe) || s.health.isStatusRequestDue(now) || s.agent.table.getHealth() != s.reportedHealth {
			send := s.link.send
			if s.nextProbe.IsZero() || s.health.isStatusRequestDue(now) {
				send = s.link.sendAwaited
			}
			if err := send(s.appendProbe(nil, now)); err != nil {
				return err
			}
			now = time.Now()
		}
		if err := s.link.setReadDeadline(s.health.getReadDeadline(now)); err != nil {
			return err
		}
		err := s.link.reader.Fill()
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		s.health.recordRead(now, time.Now(), err != nil)
	}
}

func (s *session) handleBufferedFrames(ctx context.Context) error {
	for {
		frame, found, err := s.link.reader.GetBufferedFrame()
		if !found {
			return err
		}
		switch frame.Type {
		case protocol.TypeStatus:
			err = s.handleStatus(frame.Payload)
		case protocol.TypeWelcome:
			err = s.link.handleWelcome(frame.Payload)
		case protocol.TypeRefusal:
			err = s.handleRefusal(frame.Payload)
		case protocol.TypeSegment:
			err = s.startDatagrams(frame)
		case protocol.TypeQuery:
			err = s.handleQuery(ctx, frame.Payload)
		default:
			err = s.handleView(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) handleStatus(payload []byte) error {
	var status protocol.Status
	if err := s.link.decodeStatus(payload, &status); err != nil {
		return err
	}
	s.health.recordStatus(&status, status.Nonce == s.link.nonce)
	suspects := s.agent.selector.suspects
	suspects.recordStatus(sourceMaster, &status)
	s.health.isFailing = suspects.shouldLeave(&status, s.link.controller.Name)
	if len(status.Receipt) > 0 && s.health.swept && !s.agent.table.isHeld() {
		s.agent.witness.setReceipt(status.Receipt)
	}
	if status.Nonce == s.link.nonce {
		s.echoedWriteCount = s.probedWriteCount
	}
	if status.RequestsProbe {
		s.nextProbe = time.Time{}
	}
	return nil
}

func (s *session) handleRefusal(payload []byte) error {
	var refusal protocol.Refusal
	if err := refusal.UnmarshalVT(payload); err != nil {
		return err
	}
	switch {
	case refusal.Reason == protocol.Refusal_REASON_EPOCH && !s.granted:
		s.agent.expectedEpoch = refusal.Epoch
		return s.sendHello()
	case refusal.Reason == protocol.Refusal_REASON_SUPERSEDED:
		return fmt.Errorf("%w: %s", errSuperseded, refusal.Detail)
	case refusal.Reason == protocol.Refusal_REASON_INVALID:
		s.agent.config.Logger.Error("the controller rejects this agent", "controller", s.link.controller.Name, "detail", refusal.Detail)
	}
	return fmt.Errorf("refused: %s", refusal.Detail)
}

// handleView passes a frame of a snapshot or a delta to the table.
func (s *session) handleView(frame protocol.Frame) error {
	a := s.agent
	if frame.Type == protocol.TypeSnapshotBegin && !s.granted {
		var begin protocol.SnapshotBegin
		if err := begin.UnmarshalVT(frame.Payload); err != nil {
			return err
		}
		s.granted, a.expectedEpoch = true, begin.Epoch
		s.health.diverged = a.table.prepareSnapshot(&begin)
	}
	if frame.Type == protocol.TypeDelta {
		s.health.lastAdvance = s.health.lastHeard
	}
	entryCount, err := a.table.receive(frame)
	if err != nil || s.health.swept {
		return err
	}
	s.snapshotEntries += entryCount
	s.health.snapshotSize += frame.GetSize()
	if frame.Type == protocol.TypeSnapshotEnd {
		s.recordSweep()
	}
	return nil
}

func (s *session) recordSweep() {
	a, master := s.agent, s.link.controller.Name
	s.health.swept, s.sweepTime, a.needsFullSnapshot = true, time.Now(), false
	s.countSnapshot()
	a.updateStatus(func(status *Status) {
		status.Master, status.LastSweep = master, s.sweepTime
		status.Snapshots++
		if a.lastMaster != "" && a.lastMaster != master {
			status.Moves++
		}
	})
	a.lastMaster = master
	a.config.Logger.Info("verified a snapshot", "controller", master, "epoch", a.expectedEpoch,
		"entries", s.snapshotEntries, "bytes", s.health.snapshotSize, "duration", s.sweepTime.Sub(s.health.helloSent))
}

func (s *session) countSnapshot() {
	s.agent.updateStatus(func(status *Status) {
		status.SnapshotEntries += uint64(s.snapshotEntries)
		status.SnapshotBytes += uint64(s.health.snapshotSize)
	})
}

// handleQuery answers in the background, since reading a table back takes time.
func (s *session) handleQuery(ctx context.Context, payload []byte) error {
	query := &protocol.Query{}
	if err := query.UnmarshalVT(payload); err != nil {
		return err
	}
	s.pendingQueryCount.Add(1)
	s.background.Go(func() {
		defer s.pendingQueryCount.Add(-1)
		reply := s.agent.queries.runQuery(ctx, query)
		if reply != nil && s.link.sendAwaited(protocol.AppendMessage(nil, reply)) != nil {
			s.link.close()
		}
	})
	return nil
}
