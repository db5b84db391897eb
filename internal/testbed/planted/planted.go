// Package planted gives a run one known defect, to prove that the checker
// catches it. Each defect wraps the unmodified product from outside, at the
// switch, the API or the disk, so none is reachable from the agent or controller commands.
package planted

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/testbed/history"
)

// Defect names a planted defect. The empty Defect is none.
type Defect string

// The defects.
const (
	// Flush empties the table when the master is lost, and reinstalls it after
	// the next snapshot. It is the baseline that Holdfast replaces.
	Flush Defect = "flush"
	// SweepOnTimer sweeps the marked flows if no snapshot follows within 500 ms.
	SweepOnTimer Defect = "sweep-on-timer"
	// ApplyBeforeEnd writes the entries of a snapshot before its end marker.
	ApplyBeforeEnd Defect = "apply-before-end"
	// LaggingReplica takes each new master's snapshot from a replica that lags by a second or more.
	LaggingReplica Defect = "lagging-replica"
	// NoFencing applies the old master's last delta again after the new master's snapshot.
	NoFencing Defect = "no-fencing"
	// AcknowledgeBeforeCommit acknowledges a write that the cluster has not committed. See StartAPIProxy.
	AcknowledgeBeforeCommit Defect = "acknowledge-before-commit"
)

// ConfigureAgent plants defect in config, whose Switch must be a *history.Recorder.
// It leaves config unchanged for a defect that is not an agent's.
func ConfigureAgent(defect Defect, config *agent.Config) error {
	if defect == "" || defect.isInController() {
		return nil
	}
	recorder, isRecorder := config.Switch.(*history.Recorder)
	if !isRecorder {
		return fmt.Errorf("defect %q needs a *history.Recorder as the switch, got %T", defect, config.Switch)
	}
	switch defect {
	case Flush:
		plantWipe(config, &wipingSwitch{Recorder: recorder})
	case SweepOnTimer:
		plantWipe(config, &wipingSwitch{Recorder: recorder, delay: sweepDelay, keepsStatic: true})
	case ApplyBeforeEnd:
		config.Switch = &eagerSwitch{recorder}
	case LaggingReplica:
		config.Switch = &laggingSwitch{Recorder: recorder}
	case NoFencing:
		config.Switch = &unfencedSwitch{Recorder: recorder}
	default:
		return fmt.Errorf("defect %q is unknown", defect)
	}
	return nil
}

func plantWipe(config *agent.Config, wiping *wipingSwitch) {
	dial := config.Dial
	if dial == nil {
		dial = func(ctx context.Context, controller agent.Controller) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", controller.Address)
		}
	}
	dialDatagram := config.DialDatagram
	if dialDatagram == nil {
		dialDatagram = agent.DialDatagram
	}
	config.DialDatagram = func(controller agent.Controller, connection net.Conn) (net.Conn, error) {
		socket, err := dialDatagram(controller, connection)
		if err != nil {
			return nil, err
		}
		return observedSocket{socket, connection.(*observedConnection)}, nil
	}
	config.Switch = wiping
	config.Dial = func(ctx context.Context, controller agent.Controller) (net.Conn, error) {
		connection, err := dial(ctx, controller)
		if err != nil {
			return nil, err
		}
		return &observedConnection{Conn: connection, wiping: wiping}, nil
	}
}

// observedConnection tells a wipingSwitch when the agent loses its master.
type observedConnection struct {
	net.Conn
	wiping *wipingSwitch
	closed atomic.Bool
}

func (c *observedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.wiping.lastReader.Store(c)
	}
	return count, err
}

// observedSocket attributes a session's datagrams to its connection.
type observedSocket struct {
	net.Conn
	connection *observedConnection
}

func (s observedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.connection.wiping.lastReader.Store(s.connection)
	}
	return count, err
}

func (c *observedConnection) Close() error {
	err := c.Conn.Close()
	if !c.closed.Swap(true) {
		c.wiping.handleClose(c)
	}
	return err
}
