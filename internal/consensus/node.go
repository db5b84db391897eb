package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/consensus/transport"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

const (
	inputQueueLength = 4096
	// maxInputsPerStep bounds the time between two checks of the timers.
	maxInputsPerStep = 512
	// closeTimeout bounds Close when the disk is stalled.
	closeTimeout = 10 * time.Second
)

// Node is one member of a cluster. Its methods are safe for concurrent use.
//
// One goroutine, the Raft loop, owns the replica and never waits for a write,
// the network or the state machine. Those have goroutines of their own, which
// report back through inputs.
type Node struct {
	config    Config
	startedAt time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	workers   sync.WaitGroup
	closed    chan struct{}
	closeErr  error

	replica    *replica.Replica
	applier    *applier
	inputs     chan func()
	directory  *dataDirectory
	recordFile *logstore.RecordFile
	writer     *logstore.Writer
	transport  *transport.Transport
	writes     *queue[*replica.Write]
	loads      *queue[*replica.Load]
	tasks      *queue[replica.Task]
	// checkpointSlots limits the checkpoints being sent at once.
	checkpointSlots chan struct{}

	pendingCount, pendingBytes atomic.Int64
	replicaLag                 atomic.Pointer[replica.ReplicaLag]
	hasSlowerDisk              atomic.Bool
	clusterID                  atomic.Pointer[string]
	membership                 atomic.Pointer[schema.Membership]
	leader                     atomic.Pointer[schema.Member]
	lastStatus                 atomic.Pointer[replica.Status]
	membersChanged             atomic.Pointer[chan struct{}]
	leadership                 atomic.Pointer[Leadership]
	suspects                   atomic.Pointer[suspectList]
	// silentSeeds is a set of strings.
	silentSeeds sync.Map
	provenance  Provenance
}

// Start opens the data directory and runs the node. It waits neither for a
// leader nor for the state machine. A corrupt data directory is moved into a
// subdirectory of itself, and the node continues as with an empty one.
func Start(config Config) (*Node, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.setDefaults()
	n := &Node{
		config:          config,
		closed:          make(chan struct{}),
		inputs:          make(chan func(), inputQueueLength),
		writes:          newQueue[*replica.Write](),
		loads:           newQueue[*replica.Load](),
		tasks:           newQueue[replica.Task](),
		checkpointSlots: make(chan struct{}, maxCheckpointTransfers),
	}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	record, err := n.openStorage()
	if err != nil {
		n.cancel(err)
		return nil, errors.Join(err, config.Listener.Close())
	}
	n.replicaLag.Store(&replica.ReplicaLag{})
	n.clusterID.Store(new(n.directory.disk.State.ClusterId))
	n.membersChanged.Store(new(make(chan struct{})))
	n.leadership.Store(&Leadership{Changed: make(chan struct{})})
	n.suspects.Store(&suspectList{changed: make(chan struct{})})
	n.transport = transport.New(transport.Config{
		Listener:      config.Listener,
		Credentials:   config.Credentials,
		Routes:        config.PeerRoutes,
		Handler:       peerHandler{n},
		Logger:        config.Logger,
		Egress:        config.Egress,
		GetReport:     n.buildReport,
		DialerAdapter: config.DialerAdapter,
	})
	n.transport.MemberID.Store(n.directory.disk.State.MemberId)
	n.transport.SetMembership(n.GetClusterID(), nil)
	n.startedAt = time.Now()
	n.replica = replica.New(replica.Config{
		Name:                config.Name,
		Host:                host{n},
		FollowsRelease4:     n.provenance.PreviousRelease == 4,
		Random:              rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:              config.Logger,
		DisableFastElection: config.DisableFastElection,
		DisableCascading:    config.DisableCascading,
		FailureTimeout:      config.FailureTimeout,
		HoldDown:            config.HoldDown,
		GetDeliveryState:    config.GetDeliveryState,
		Seeds:               config.Seeds,
		ResumeOnReceipts:    config.ResumeOnReceipts,
		IsFeatureVersion5:   config.IsFeatureVersion5,
		StateDigests:        config.StateChecker,
		IsPromotable:        (&promotionChecker{Node: n, checks: map[string]*promotionCheck{}}).isPromotable,
	}, n.directory.disk, record)
	n.directory.disk = replica.Disk{}
	n.lastStatus.Store(new(n.replica.GetStatus()))

	n.transport.Serve()
	n.startWorker(n.runLoop)
	n.workers.Go(func() { n.writer.Run(n.ctx) })
	n.startWorker(n.runLoader)
	n.applier = &applier{Node: n}
	n.startWorker(n.applier.run)
	for _, seed := range config.Seeds {
		n.startWorker(func() error { n.runDiscovery(seed); return nil })
	}
	go n.releaseResources()
	return n, nil
}

func (n *Node) openStorage() (*replica.Record, error) {
	options := logstore.Options{FileSystem: n.config.FileSystem, Logger: n.config.Logger, OnFailure: n.fail}
	machine, _ := n.config.StateMachine.(IncrementalMachine)
	evidence := readReleaseEvidence(n.config.FileSystem, n.config.DataDirectory, n.config.RuntimeDirectory)
	directory, err := openDataDirectory(n.config.DataDirectory, options, n.shouldReplaceDirectory, machine)
	if err != nil {
		return nil, err
	}
	if owner := directory.disk.State.Name; owner != "" && owner != n.config.Name {
		return nil, errors.Join(fmt.Errorf("data directory %s belongs to member %q, not %q", directory.path, owner, n.config.Name), directory.close())
	}
	if n.provenance, err = directory.loadProvenance(evidence); err != nil {
		return nil, errors.Join(err, directory.close())
	}
	directory.selectIncrements()
	n.writer, err = directory.log.NewWriter(logstore.WriterConfig{
		TakeWrites: n.takeWrites, CompleteWrites: n.completeWrites, IsRingAllowed: n.config.IsFeatureVersion5,
	})
	if err != nil {
		return nil, errors.Join(err, directory.close())
	}
	recordFile, record, err := n.openRecord(directory)
	if err != nil {
		return nil, errors.Join(err, directory.close())
	}
	n.directory, n.recordFile = directory, recordFile
	return record, nil
}

func (n *Node) startWorker(run func() error) {
	n.workers.Go(func() {
		if err := run(); err != nil {
			n.fail(err)
		}
	})
}

// convertPanic turns a panic into an error: Raft and Pebble report a failing disk that way.
func convertPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("consensus: %v\n%s", value, debug.Stack())
	}
}

// fail stops the node. Its connections close at once, which starts an election if it leads.
func (n *Node) fail(err error) {
	if n.ctx.Err() == nil {
		n.config.Logger.Error("consensus node failed", "error", err)
	}
	n.cancel(err)
}

func (n *Node) releaseResources() {
	defer close(n.closed)
	<-n.ctx.Done()
	n.transport.Close()
	n.workers.Wait()
	defer convertPanic(&n.closeErr)
	n.closeErr = errors.Join(n.recordFile.Close(), n.directory.close())
}

func (n *Node) runLoop() (err error) {
	defer convertPanic(&err)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var armedDeadline time.Duration
	for {
		select {
		case <-n.ctx.Done():
			return nil
		case input := <-n.inputs:
			n.replica.SetTime(time.Since(n.startedAt))
			input()
		case <-timer.C:
			n.replica.SetTime(time.Since(n.startedAt))
			armedDeadline = 0
		}
		for range min(len(n.inputs), maxInputsPerStep) {
			(<-n.inputs)()
		}
		if deadline := n.replica.Flush(); armedDeadline == 0 || deadline < armedDeadline {
			timer.Reset(deadline - time.Since(n.startedAt))
			armedDeadline = deadline
		}
		if replicaLag := n.replica.GetReplicaLag(); replicaLag != *n.replicaLag.Load() {
			n.replicaLag.Store(new(replicaLag))
		}
		if leader := n.replica.GetLeader(); leader != n.leader.Load() {
			n.leader.Store(leader)
		}
		n.publishLeadership(n.leader.Load().GetName(), n.replica.GetTerm())
		n.publishSuspects(n.replica.GetSuspects())
		n.hasSlowerDisk.Store(n.replica.HasSlowerDisk())
	}
}

// submit runs input in the Raft loop. It drops input if the node has stopped.
func (n *Node) submit(input func()) {
	select {
	case n.inputs <- input:
		return
	default:
	}
	select {
	case n.inputs <- input:
	case <-n.ctx.Done():
	}
}

// query returns the result of read, run in the Raft loop, or false if the node has stopped.
func query[T any](n *Node, read func() T) (result T, ok bool) {
	results := make(chan T, 1)
	n.submit(func() { results <- read() })
	select {
	case result = <-results:
		return result, true
	case <-n.ctx.Done():
		return result, false
	}
}

func (n *Node) takeWrites(ctx context.Context) []*replica.Write {
	writes := n.writes.takeAll(ctx)
	if writes != nil {
		phasetrace.RecordLog(phasetrace.WriteStarted, writes[len(writes)-1].State.LastIndex)
	}
	return writes
}

func (n *Node) completeWrites(writes []*replica.Write, duration time.Duration) error {
	state, writeCount := writes[len(writes)-1].State, len(writes)
	phasetrace.RecordLog(phasetrace.WriteSynced, state.LastIndex)
	if err := n.recordFile.Update(state); err != nil {
		return fmt.Errorf("update the runtime record: %w", err)
	}
	n.submit(func() {
		for range writeCount {
			n.replica.CompleteWrite()
		}
	})
	n.config.ObserveSync(duration)
	return nil
}

// Done is closed when the node stops, by Close or by a failure.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns the failure that stopped the node, or nil.
func (n *Node) Err() error {
	if err := context.Cause(n.ctx); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

// Close stops the node and releases its directories. It does not transfer leadership.
func (n *Node) Close() error {
	n.cancel(ErrClosed)
	select {
	case <-n.closed:
		return n.closeErr
	case <-time.After(closeTimeout):
		return fmt.Errorf("the disk or the state machine did not finish within %v", closeTimeout)
	}
}
