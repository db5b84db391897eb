// Package baseline gives the benchmark's agents the behavior that Holdfast
// replaces. It wraps the unmodified agent from outside, at its switch and its connections.
package baseline

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// Flush empties the table when the master is lost, and reinstalls it after the next snapshot.
const Flush = "flush"

// Variant alters config, whose Switch is recorder.
type Variant func(config *agent.Config, recorder *history.Recorder)

var variants = map[string]Variant{Flush: NewWipe(0, nil)}

// Register adds a variant to this process. Call it before any ConfigureAgent.
func Register(name string, variant Variant) { variants[name] = variant }

// ConfigureAgent applies the variant name to config, whose Switch is recorder. The empty name changes nothing.
func ConfigureAgent(name string, config *agent.Config, recorder *history.Recorder) error {
	if name == "" {
		return nil
	}
	variant, isKnown := variants[name]
	if !isKnown {
		return fmt.Errorf("baseline %q is unknown", name)
	}
	variant(config, recorder)
	return nil
}

// NewWipe returns a variant that reduces the table to keptFlows delay after the master is lost.
func NewWipe(delay time.Duration, keptFlows []flow.Flow) Variant {
	return func(config *agent.Config, recorder *history.Recorder) {
		observeConnections(config, &wipingSwitch{Recorder: recorder, delay: delay, keptFlows: keptFlows})
	}
}

func observeConnections(config *agent.Config, wiping *wipingSwitch) {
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
