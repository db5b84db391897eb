package ovs

import (
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
)

// The miss flows report the packets that a flow.MissPoint drops. They join the first bundle after the cache has become large,
// and then stay. Like the learned flows, they are no part of the table that listings and counters describe.

const (
	// missRetryInterval follows the refusal of a meter.
	missRetryInterval = time.Minute
	// maxReplayedLength leaves room for the actions in an OpenFlow message. A longer frame would fail its whole exchange.
	maxReplayedLength = 63 << 10
)

func listMissMeters() (meters []flow.MeterConfig) {
	for index := range uint16(flow.MissMeterCount) {
		meters = append(meters, flow.MeterConfig{Meter: flow.GetMissMeter(index)})
	}
	return append(meters, flow.MeterConfig{Meter: flow.TunnelMissMeter})
}

// getMissFlows returns the flows and their digest. The first ones are those in the tables of flow.MissPoints.
var getMissFlows = sync.OnceValues(func() (flows []openflow.Flow, digest tableDigest) {
	for index, point := range flow.MissPoints {
		entrance := openflow.EncodeRule(point.NewRule(flow.FirstMissTable + flow.Table(index)))
		entrance.Cookie = openflow.MissCookie
		flows = append(flows, entrance)
	}
	for index, point := range flow.MissPoints {
		table := flow.FirstMissTable + flow.Table(index)
		if !point.HasSlot() {
			flows = append(flows, openflow.EncodeMissRule(flow.Rule{Table: table}, flow.TunnelMissMeter))
			continue
		}
		for slotBits := range uint16(flow.MissMeterCount) {
			flows = append(flows, openflow.EncodeMissRule(flow.NewMissTableRule(table, uint64(slotBits), flow.MissMeterCount-1), flow.GetMissMeter(slotBits)))
		}
	}
	digest = tableDigest{}
	for _, current := range flows {
		digest[current.ComputeID()] = hashContent(current)
	}
	return flows, digest
})

// isMissFlow takes a flow without its marker. Any other flow with that cookie is foreign.
func isMissFlow(f openflow.Flow) bool {
	if f.Cookie != openflow.MissCookie {
		return false
	}
	_, digest := getMissFlows()
	return digest[f.ComputeID()] == hashContent(f)
}

// recordMissFlowCount follows a read of the whole table.
func (l *link) recordMissFlowCount(count int) {
	flows, _ := getMissFlows()
	l.hasMissFlows.Store(count == len(flows))
}

// prepareMissFlows returns the miss flows that the bundle of change must write, and creates their meters. The caller holds mutex.
func (s *Switch) prepareMissFlows(change *tableChange) ([]openflow.Flow, error) {
	l := s.link
	// A foreign flow is deleted with all others of its table and cookie.
	if slices.ContainsFunc(change.deletes, func(deleted openflow.Flow) bool { return deleted.Cookie == openflow.MissCookie }) {
		l.hasMissFlows.Store(false)
	}
	flows, _ := getMissFlows()
	if l.hasMissFlows.Load() {
		// A stream to a new local port has no connection yet, so the agent replays all of it until the revalidation.
		if s.GetRevalidationCost() > 0 && hasTable(change.puts, flow.TableLocalSwitch) {
			_ = l.RefillMeter(flow.MeterConfig{Meter: flow.TunnelMissMeter}) // The bundle reports a lost connection.
		}
		return s.markMissFlows(flows[:len(flow.MissPoints)], change), nil
	}
	if s.GetRevalidationCost() == 0 || time.Now().Before(l.nextMissAttempt) {
		return nil, nil
	}
	if refused, err := l.AddMeters(listMissMeters()); err != nil || len(refused) > 0 {
		l.nextMissAttempt = time.Now().Add(missRetryInterval)
		return nil, err
	}
	// A later flow replaces an earlier one.
	return slices.Concat(flows, s.markMissFlows(flows[:len(flow.MissPoints)], change)), nil
}

// IsReportingMisses implements vswitch.Cache.
func (s *Switch) IsReportingMisses() bool {
	current := s.liveLink.Load()
	return current != nil && current.hasMissFlows.Load()
}

// Misses implements vswitch.Cache.
func (s *Switch) Misses() <-chan *vswitch.Miss { return s.misses }

// reportMiss does not block.
func (s *Switch) reportMiss(packet *openflow.PacketIn) {
	const ethernetHeaderLength = 14
	if s.GetRevalidationCost() == 0 || len(packet.Frame) < ethernetHeaderLength {
		return
	}
	fields := flow.NewMissValues(packet.Matches, packet.Frame)
	point, found := fields.TakeMissPoint(packet.Table)
	if !found {
		return
	}
	select {
	case s.misses <- &vswitch.Miss{Table: point.Table, Fields: fields, Frame: packet.Frame, Time: time.Now()}:
	default: // The packet's flow waits for the next batch.
	}
}

// ReplayMisses implements vswitch.Cache.
func (s *Switch) ReplayMisses(misses []*vswitch.Miss) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.link == nil {
		return errDisconnected
	}
	var packets []openflow.PacketOut
	for _, miss := range misses {
		packets = s.appendReplay(packets, miss)
	}
	return s.link.SendPackets(packets...)
}

// appendReplay requires mutex.
func (s *Switch) appendReplay(packets []openflow.PacketOut, miss *vswitch.Miss) []openflow.PacketOut {
	point := flow.MissPoints[slices.IndexFunc(flow.MissPoints, func(point flow.MissPoint) bool { return point.Table == miss.Table })]
	if miss.Fields[flow.FieldConntrackState].Low&flow.StateTracked != 0 {
		actions := flow.ConnectionUpdate{Zone: uint16(miss.Fields[flow.FieldConntrackZone].Low), Generation: s.getCacheGeneration(), Owner: miss.Owner}.NewActions()
		if message := responder.EncodePacketError(miss.Frame); message != nil && actions != nil {
			packets = append(packets, openflow.PacketOut{InPort: flow.PortAgent, Actions: actions, Frame: message})
		}
	}
	if point.IsCopy() || len(miss.Frame) > maxReplayedLength {
		return packets
	}
	inPort := uint32(miss.Fields[flow.FieldInPort].Low)
	// A patch port is unknown to the datapath, which would drop the packet when conntrack returns it.
	if input := (*s.boundInterfaces.Load())[inPort]; input != nil && input.isPatch() && miss.Fields[flow.FieldEthType].Low != flow.EthTypeARP {
		inPort = flow.PortAgent
	}
	return append(packets, openflow.PacketOut{InPort: inPort, Actions: point.NewReplayActions(&miss.Fields), Frame: miss.Frame})
}
