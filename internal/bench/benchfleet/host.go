package benchfleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/link"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// relayQueueLength is small, to keep thousands of relays cheap. A partitioned
// agent's writes therefore block sooner than on a real socket.
const relayQueueLength = 16

// host is one simulated hypervisor: a switch, the agents that successively
// program it, and their network.
type host struct {
	config   agent.Config
	recorder *history.Recorder
	// lifetime ends with the fleet. fail ends the fleet with an error.
	lifetime context.Context
	fail     func(error)
	// link carries both directions of every connection. It is nil if the host cannot be partitioned.
	link *link.Link

	agentMutex sync.Mutex
	agent      *agent.Agent // nil while stopped.
	stopAgent  func()
	stopCount  int          // The number of active RestartAgent faults.
	lastStatus agent.Status // Of the current agent, at its last snapshot.
	lastMaster string
	snapshots  []Snapshot
	// earlierBytes sums over the agents that were stopped.
	earlierBytes SnapshotTotals

	networkMutex sync.Mutex
	// restrictions holds each active RestrictAgents fault's reachable controllers.
	restrictions map[uint64][]string
	connections  []hostConnection
}

type hostConnection struct {
	controller string
	tcpConnection
}

// tcpConnection is a *net.TCPConn, or a connection of a simulated network.
type tcpConnection interface {
	net.Conn
	SetNoDelay(bool) error
}

// startAgent requires agentMutex.
func (h *host) startAgent() error {
	started, err := agent.New(h.config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(h.lifetime)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := started.Run(ctx); ctx.Err() == nil {
			h.fail(errors.Join(fmt.Errorf("the agent of %s exited", h.config.Hypervisor), err))
		}
	}()
	h.agent, h.lastStatus = started, agent.Status{}
	h.stopAgent = func() { cancel(); <-done }
	return nil
}

// observeAgent records a snapshot that the agent has completed since the last
// call, and reports whether the agent has a master.
func (h *host) observeAgent() (hasMaster bool) {
	h.agentMutex.Lock()
	defer h.agentMutex.Unlock()
	if h.agent == nil {
		return false
	}
	status := h.agent.GetStatus()
	if status.Master != "" && status.Snapshots > h.lastStatus.Snapshots {
		h.snapshots = append(h.snapshots, Snapshot{
			Hypervisor:     h.config.Hypervisor,
			SweptAt:        history.Now().Add(-time.Since(status.LastSweep)),
			PreviousMaster: h.lastMaster,
			Master:         status.Master,
			Reason:         status.LeaveReason,
			Abandoned:      status.Abandoned,
			EntryCount:     status.SnapshotEntries - h.lastStatus.SnapshotEntries,
			ByteCount:      status.SnapshotBytes - h.lastStatus.SnapshotBytes,
		})
		h.lastStatus, h.lastMaster = status, status.Master
	}
	return status.Master != ""
}

// sumSnapshotBytes requires agentMutex.
func (h *host) sumSnapshotBytes() SnapshotTotals {
	totals := h.earlierBytes
	if h.agent != nil {
		status := h.agent.GetStatus()
		totals.add(SnapshotTotals{ReceivedBytes: status.SnapshotBytes, DiscardedBytes: status.WastedSnapshotBytes})
	}
	return totals
}

func (h *host) getSnapshotTotals() SnapshotTotals {
	h.agentMutex.Lock()
	defer h.agentMutex.Unlock()
	return h.sumSnapshotBytes()
}

func (h *host) listSnapshots() []Snapshot {
	h.observeAgent()
	h.agentMutex.Lock()
	defer h.agentMutex.Unlock()
	return slices.Clone(h.snapshots)
}

func (h *host) injectFault(request faultRequest) (undo func(), err error) {
	hasInjectedFault.Store(true)
	switch {
	case request.Action == fault.RestartAgent:
		h.observeAgent()
		h.addStopCount(1)
		return func() { h.addStopCount(-1) }, nil
	case request.Action == fault.PartitionAgents && h.link != nil:
		return h.link.Block(), nil
	case request.Action == fault.RestrictAgents:
		return h.restrictControllers(request.ID, request.Reachable), nil
	}
	return nil, fmt.Errorf("action %q cannot be applied to %s", request.Action, h.config.Hypervisor)
}

// addStopCount keeps an agent running exactly while the count is 0.
func (h *host) addStopCount(delta int) {
	h.agentMutex.Lock()
	defer h.agentMutex.Unlock()
	h.stopCount += delta
	switch {
	case h.stopCount > 0 && h.agent != nil:
		h.stopAgent()
		h.earlierBytes = h.sumSnapshotBytes()
		h.agent = nil
	case h.stopCount == 0 && h.agent == nil:
		if err := h.startAgent(); err != nil {
			h.fail(err)
		}
	}
}

func (h *host) restrictControllers(id uint64, reachable []string) (undo func()) {
	h.networkMutex.Lock()
	defer h.networkMutex.Unlock()
	h.restrictions[id] = reachable
	for _, connection := range h.connections {
		if !h.canReach(connection.controller) {
			connection.Close()
		}
	}
	return func() {
		h.networkMutex.Lock()
		defer h.networkMutex.Unlock()
		delete(h.restrictions, id)
	}
}

// canReach requires networkMutex.
func (h *host) canReach(controller string) bool {
	for _, reachable := range h.restrictions {
		if !slices.Contains(reachable, controller) {
			return false
		}
	}
	return true
}

// dialController is the agent's Dial. Unless the host is partitionable, the
// agent gets the plain TCP connection.
func (h *host) dialController(ctx context.Context, controller agent.Controller) (net.Conn, error) {
	if h.link != nil {
		if err := h.link.WaitForDelivery(ctx, time.Time{}); err != nil {
			return nil, err
		}
	}
	errUnreachable := fmt.Errorf("dial %s: %w", controller.Name, syscall.EHOSTUNREACH)
	h.networkMutex.Lock()
	reachable := h.canReach(controller.Name)
	h.networkMutex.Unlock()
	if !reachable {
		return nil, errUnreachable
	}
	connection, err := dial.Connect(ctx, sockets.GetDialer(ctx), controller.Address)
	if err != nil {
		return nil, err
	}
	if !h.trackConnection(hostConnection{controller.Name, connection.(tcpConnection)}) {
		connection.Close()
		return nil, errUnreachable
	}
	if h.link == nil {
		return connection, nil
	}
	agentSide, relaySide := net.Pipe()
	go link.Path{Forward: h.link, Backward: h.link, QueueLength: relayQueueLength}.Relay(h.lifetime, relaySide, connection)
	return relayedConnection{agentSide, connection}, nil
}

// trackConnection returns false if a restriction arrived during the dial.
func (h *host) trackConnection(connection hostConnection) bool {
	h.networkMutex.Lock()
	defer h.networkMutex.Unlock()
	// SetNoDelay restates the default, and fails on a closed connection.
	h.connections = slices.DeleteFunc(h.connections, func(old hostConnection) bool { return old.SetNoDelay(true) != nil })
	h.connections = append(h.connections, connection)
	return h.canReach(connection.controller)
}
