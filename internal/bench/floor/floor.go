// Package floor measures the least latency that a set of machines allows for a replicated change: one hop to
// every voter, one fdatasync, one hop between the voters, and one hop from each of two voters to every receiver.
// It has no TLS, no state machine and no fan-out beyond one receiver per fleet.
package floor

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// Config is the same for all roles of one probe.
type Config struct {
	// ClusterID tells the probe's packets from stray ones.
	ClusterID         string
	Voters, Receivers []netip.AddrPort
	// SyncDelay is added to each sync, and RoundTrip between two voters.
	SyncDelay, RoundTrip time.Duration
}

// The kinds of messages.
const (
	kindProposal uint8 = iota
	kindDurable
	kindCommitted
	kindArrived
	kindPing
	kindPong
)

// message covers every probe up to Sequence, so the next one repairs a loss.
type message struct {
	Kind        uint8
	ClusterHash uint32
	// Index is that of the sender within its role.
	Index uint32
	// Sequence counts probes from 1. In a ping and its pong, it is the driver's time of sending.
	Sequence int64
	// Time is the receiver's clock.
	Time history.Time
}

// endpoint is the socket of one role.
type endpoint struct {
	Config
	socket *net.UDPConn
	index  int
}

func (e *endpoint) sendMessage(sent message, addresses ...netip.AddrPort) {
	sent.ClusterHash, sent.Index = phasetrace.HashName(e.ClusterID), uint32(e.index)
	packet, _ := binary.Append(nil, binary.LittleEndian, sent) // A message has a fixed size.
	for _, address := range addresses {
		_, _ = e.socket.WriteToUDPAddrPort(packet, address) // A later message repairs a loss.
	}
}

// receiveMessages closes the socket and returns when ctx ends.
func (e *endpoint) receiveMessages(ctx context.Context, handle func(message, netip.AddrPort)) error {
	defer e.socket.Close()
	defer context.AfterFunc(ctx, func() { e.socket.Close() })()
	packet := make([]byte, binary.Size(message{}))
	for {
		length, source, err := e.socket.ReadFromUDPAddrPort(packet)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("read from %s: %w", e.socket.LocalAddr(), err)
		}
		var received message
		if _, err := binary.Decode(packet[:length], binary.LittleEndian, &received); err == nil && received.ClusterHash == phasetrace.HashName(e.ClusterID) {
			handle(received, source)
		}
	}
}

// RunReceiver reports each probe's arrival on socket to the driver, until ctx ends. index is that in config.Receivers.
func RunReceiver(ctx context.Context, config Config, index int, socket *net.UDPConn) error {
	e := &endpoint{config, socket, index}
	var driver []netip.AddrPort
	var lastSequence int64
	return e.receiveMessages(ctx, func(received message, source netip.AddrPort) {
		switch {
		case received.Kind == kindPing:
			driver = append(driver[:0], source)
			e.sendMessage(message{Kind: kindPong, Sequence: received.Sequence, Time: history.Now()}, source)
		case received.Kind == kindCommitted && received.Sequence > lastSequence:
			lastSequence = received.Sequence
			e.sendMessage(message{Kind: kindArrived, Sequence: lastSequence, Time: history.Now()}, driver...)
		}
	})
}
