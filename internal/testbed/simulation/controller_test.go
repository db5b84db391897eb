package simulation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// replicatedLog stands for Raft. An appended command is committed.
type replicatedLog struct {
	clusterID string
	// quorum is closed while nothing can be committed.
	quorum gate

	mutex     sync.Mutex
	term      uint64
	state     *intent.State
	entries   []logEntry // The entry at index i is entries[i-1].
	appended  chan struct{}
	snapshots []*intent.Snapshot
}

type logEntry struct {
	command *intent.Command
	time    time.Time
}

func newReplicatedLog(clusterID string) *replicatedLog {
	return &replicatedLog{clusterID: clusterID, state: intent.NewState(), appended: make(chan struct{})}
}

func (l *replicatedLog) append(command *intent.Command) intent.Outcome {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries, logEntry{command, time.Now()})
	named := loghistory.Entry{Index: uint64(len(l.entries))}
	if command == nil {
		l.term++ // An empty entry starts a leadership.
	} else {
		named.Stamp = [...]uint64{1, named.Index, uint64(time.Now().UnixNano())}
	}
	named.Term = l.term
	outcome := l.state.Apply(named.Index, time.Now(), command)
	l.state.AdvanceHistory(named)
	l.snapshots = append(l.snapshots, l.state.Snapshot())
	close(l.appended)
	l.appended = make(chan struct{})
	return outcome
}

// fork returns the log that disks copied at index produce once they have elected a leader.
func (l *replicatedLog) fork(index uint64) *replicatedLog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	forked := newReplicatedLog(l.clusterID)
	forked.entries, forked.snapshots = slices.Clone(l.entries[:index]), slices.Clone(l.snapshots[:index])
	forked.state, forked.term = l.snapshots[index-1].Fork(), l.term
	forked.append(nil)
	return forked
}

func (l *replicatedLog) getHistory() *loghistory.Table {
	return l.getSnapshot(l.getLastIndex()).GetHistory()
}

func (l *replicatedLog) getLastIndex() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return uint64(len(l.entries))
}

func (l *replicatedLog) getSnapshot(index uint64) *intent.Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.snapshots[index-1]
}

func (l *replicatedLog) getEpoch(hypervisor string) uint64 {
	return l.getSnapshot(l.getLastIndex()).GetMastership(hypervisor).Epoch
}

func (l *replicatedLog) waitForEntry(ctx context.Context, index uint64) (logEntry, bool) {
	for {
		l.mutex.Lock()
		entries, appended := l.entries, l.appended
		l.mutex.Unlock()
		if index <= uint64(len(entries)) {
			return entries[index-1], true
		}
		select {
		case <-appended:
		case <-ctx.Done():
			return logEntry{}, false
		}
	}
}

// controller is a real session server on a replica of the simulated log.
type controller struct {
	world       *world
	name        string
	credentials *pki.Credentials
	// running is closed while the process is paused, and peers while it is cut off from the log.
	running, peers gate

	mutex         sync.Mutex
	log           *replicatedLog
	sessionServer *session.Server
	listener      *listener
	stop          context.CancelFunc
	lag           time.Duration
	// hidesLag makes the controller report that it is current.
	hidesLag bool
	// proposalDelay holds each proposal back before it is committed.
	proposalDelay             time.Duration
	lastCurrent, currentSince time.Time
	isKilled                  bool
	// isDegraded is a fault that only the failure detector notices.
	isDegraded bool
	// blocksReports is a firewall that admits no UDP from the other controllers.
	blocksReports bool
	// These plant defects: the session server learns of no epoch, and states the history IDs of the world's log.
	ignoresAcquisitions, hidesFork bool
	// distortVerdicts, unless nil, replaces the verdicts that this controller publishes.
	distortVerdicts func([]*protocol.Suspect) []*protocol.Suspect
}

func (c *controller) configure(change func(*controller)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change(c)
}

func (c *controller) getSessionServer() (sessionServer *session.Server) {
	c.configure(func(c *controller) { sessionServer = c.sessionServer })
	return sessionServer
}

// start restores a checkpoint from the middle of log and replays the rest.
func (c *controller) start(log *replicatedLog) {
	ctx, stop := context.WithCancel(c.world.ctx)
	listener := newListener()
	backupConfig, backupPolicy := c.newBackupConfig(log)
	sessionServer := session.NewServer(session.Config{
		DatagramSocket: listener.port, Backup: backupConfig,
		Name: c.name, Credentials: c.credentials, Logger: c.world.logger.With("controller", c.name),
		GetClusterID: func() string { return log.clusterID }, GetHistory: c.getHistory, GetReplicaLag: c.getReplicaLag,
		ProposeAcquire: func(ctx context.Context, requests []session.Acquire) error { return c.propose(ctx, log, requests) },
		Tuning:         session.Tuning{HoldDown: holdDown, BackupPolicy: backupPolicy},
	})
	if c.world.hasBackups {
		sessionServer.SetFeatureVersion(intent.SupportedFeatureVersion)
	}
	var placement []protocol.Controller
	for _, member := range c.world.controllers {
		placement = append(placement, protocol.Controller{Name: member.name, Address: member.name, Weight: 1})
	}
	sessionServer.SetPlacement(placement)
	c.configure(func(c *controller) {
		c.log, c.sessionServer, c.listener, c.stop, c.isKilled = log, sessionServer, listener, stop, false
		c.lastCurrent, c.currentSince = time.Now(), time.Now()
	})
	checkpointIndex := (log.getLastIndex() + 1) / 2
	sessionServer.Reset(checkpointIndex, view.DeriveState(log.getSnapshot(checkpointIndex)))
	c.world.group.Go(func() { c.applyLog(ctx, log, sessionServer, checkpointIndex) })
	c.world.group.Go(func() {
		if err := sessionServer.Serve(ctx, listener); err != nil {
			c.world.t.Error(err)
		}
	})
}

func (c *controller) getHistory() *loghistory.Table {
	var log *replicatedLog
	c.configure(func(c *controller) {
		if log = c.log; c.hidesFork {
			log = c.world.log
		}
	})
	return log.getHistory()
}

// switchLog makes a running controller follow forked from the next entry on, as a non-voter can under another majority.
func (c *controller) switchLog(forked *replicatedLog, hidesFork bool) {
	c.configure(func(c *controller) { c.log, c.hidesFork = forked, hidesFork })
}

func (c *controller) kill() {
	c.configure(func(c *controller) { c.stop(); c.isKilled = true })
}

func (c *controller) applyLog(ctx context.Context, log *replicatedLog, sessionServer *session.Server, checkpointIndex uint64) {
	state := intent.NewState()
	for index := uint64(1); ; index++ {
		committed, found := log.waitForEntry(ctx, index)
		if !found {
			return
		}
		var lag time.Duration
		var ignoresAcquisitions bool
		previousLog := log
		c.configure(func(c *controller) { lag, ignoresAcquisitions, log = c.lag, c.ignoresAcquisitions, c.log })
		if log != previousLog {
			index--
			continue
		}
		time.Sleep(time.Until(committed.time.Add(lag + time.Millisecond)))
		if !waitForGates(ctx.Done(), &c.running, &c.peers) {
			return
		}
		outcome := state.Apply(index, committed.time, committed.command)
		if index <= checkpointIndex {
			continue
		}
		var update view.Update
		view.DeriveUpdate(outcome.Changes, &update)
		var acquisitions []session.Acquisition
		for _, acquisition := range outcome.Acquisitions {
			acquisitions = append(acquisitions, session.Acquisition(acquisition))
		}
		if ignoresAcquisitions {
			acquisitions = nil
		}
		sessionServer.Publish(session.Publication{Version: index, Update: &update, Acquisitions: acquisitions})
	}
}

// getReplicaLag is called by the session server at least every 10 ms.
func (c *controller) getReplicaLag() (staleness, currentFor time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if !c.hidesLag && (c.lag > 0 || c.peers.isClosed() || c.running.isClosed() || c.log.quorum.isClosed()) {
		c.currentSince = now
		return now.Sub(c.lastCurrent), 0
	}
	c.lastCurrent = now
	return 0, now.Sub(c.currentSince)
}

var errUnknownOutcome = errors.New("unknown outcome")

// propose sometimes loses the proposal or its answer. One that times out may still be committed much later.
func (c *controller) propose(ctx context.Context, log *replicatedLog, requests []session.Acquire) error {
	var acquires []*intent.Acquire
	for _, request := range requests {
		acquires = append(acquires,
			&intent.Acquire{Hypervisor: request.Hypervisor, Controller: c.name, ExpectedEpoch: request.ExpectedEpoch, Nonce: request.Nonce})
	}
	random := c.world.newRandom(c.name)
	outcome, delay := random.IntN(10), time.Duration(random.Int64N(int64(3*time.Millisecond)))
	c.configure(func(c *controller) { delay += c.proposalDelay })
	if outcome == 0 {
		return errUnknownOutcome
	}
	committed := make(chan struct{})
	c.world.group.Go(func() {
		time.Sleep(delay)
		if waitForGates(c.world.ctx.Done(), &c.running, &c.peers, &log.quorum) {
			log.append(intent.NewAcquireCommand(acquires...))
			close(committed)
		}
	})
	select {
	case <-committed:
	case <-ctx.Done():
		return ctx.Err()
	}
	if outcome == 1 {
		return errUnknownOutcome
	}
	return nil
}
