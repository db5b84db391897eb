package ovs

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/pacing"
)

// A guest that announces an address can make the agent write a learned flow, and the switch revalidate
// its cache. While that is large, the writes of a network that has used up its credit are held for a batch.

const maxHeldPacketCount = 256

// learnedWriter writes the learned flows on one connection.
type learnedWriter struct {
	*openflow.Connection
	target  *Switch
	limiter pacing.Limiter
	// timer fires when writeHeld is due.
	timer *time.Timer
	held  map[openflow.FlowID]heldWrite
	// heldPackets need the held flows.
	heldPackets []func() error
	// markers has the marker bit of each flow that was written on this connection. A first write has none.
	markers map[openflow.FlowID]uint8
}

type heldWrite struct {
	flow       openflow.Flow
	isDeletion bool
}

func newLearnedWriter(target *Switch, connection *openflow.Connection) *learnedWriter {
	return &learnedWriter{Connection: connection, target: target, timer: time.NewTimer(0),
		held: map[openflow.FlowID]heldWrite{}, markers: map[openflow.FlowID]uint8{}}
}

// writeRule puts rule or deletes its flow. isInstalled says whether the switch has that flow.
func (w *learnedWriter) writeRule(rule flow.Rule, isDeletion, isInstalled bool) error {
	encoded, cost, now := openflow.EncodeLearned(rule), w.target.GetRevalidationCost(), time.Now()
	id := encoded.ComputeID()
	switch _, isHeld := w.held[id]; {
	case isDeletion:
		delete(w.markers, id)
	case isInstalled && w.target.needsMarkers():
		if !isHeld {
			w.markers[id] = (w.markers[id] + 1) % markerBitCount
		}
		encoded, _ = encoded.AddMarker(firstLearnedMarkerBit + w.markers[id])
	}
	w.held[id] = heldWrite{encoded, isDeletion}
	if key, _ := flow.ParseLearned(rule); cost > 0 {
		if due := w.limiter.AddChange(now, key.Network, cost); due.After(now) {
			w.timer.Reset(due.Sub(now))
			return nil
		}
	}
	return w.writeHeld()
}

func (w *learnedWriter) writeHeld() error {
	if len(w.held) == 0 {
		return nil
	}
	var deletes, puts []openflow.Flow
	for _, write := range w.held {
		if write.isDeletion {
			deletes = append(deletes, write.flow)
		} else {
			puts = append(puts, write.flow)
		}
	}
	clear(w.held)
	w.limiter.RecordWrite(time.Now())
	err := w.WriteLearned(deletes, puts)
	for _, send := range w.heldPackets {
		err = errors.Join(err, send())
	}
	w.heldPackets = nil
	return err
}

// SendPacket implements responder.Switch. A packet for flow.TableLearned would return to the agent until its flow is written.
func (w *learnedWriter) SendPacket(inPort uint32, actions []flow.Action, frame []byte) error {
	send := func() error { return w.Connection.SendPacket(inPort, actions, frame) }
	if len(w.held) == 0 || !slices.Contains(actions, flow.Action(flow.Resubmit{Table: flow.TableLearned})) {
		return send()
	}
	if len(w.heldPackets) < maxHeldPacketCount {
		actions, frame = slices.Clone(actions), slices.Clone(frame)
		w.heldPackets = append(w.heldPackets, send)
	}
	return nil
}

// ListLearnedWithUse implements responder.Switch.
func (w *learnedWriter) ListLearnedWithUse(filter ...flow.Match) ([]flow.Rule, map[flow.LearnedKey]uint64, error) {
	if err := w.writeHeld(); err != nil {
		return nil, nil, err
	}
	return w.Connection.ListLearnedWithUse(filter...)
}
