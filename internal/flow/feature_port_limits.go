package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	priorityDisabled    = 1000
	priorityEgressLimit = 900
	// priorityIngressLimit follows the flows of TableOutput that restore a multicast MAC, and precedes those that deliver.
	priorityIngressLimit = priorityService + 50
)

// Values of registerMetered.
const (
	meteredEgress  = 1
	meteredIngress = 2
)

// portLimitFeature disables a port, or limits its bandwidth with a meter for each direction. The flow of a meter states
// its rate, so a new rate is a write like any other. See journal/bandwidth-limits.md.
var portLimitFeature = feature{
	templates: map[shape]template{
		shapePortDisabled: func(slot, table, _ uint64) Rule {
			return Rule{Table(table), priorityDisabled, []Match{matchExact(RegisterSlot, slot)}, nil}
		},
		// ARP is exempt, so that a guest at its limit keeps its neighbors.
		shapeEgressLimit: func(slot, ethType, limit uint64) Rule {
			return Rule{TablePortSecurity, priorityEgressLimit, []Match{matchExact(FieldEthType, ethType), matchExact(RegisterSlot, slot), matchExact(registerMetered, 0)},
				[]Action{Meter{meterBaseEgress + uint32(slot)}, unpackBandwidth(limit), SetField{registerMetered, meteredEgress}, Resubmit{TablePortSecurity}}}
		},
		// Multicast is exempt too, because a meter also drops the packet for all later receivers.
		shapeIngressLimit: func(slot, ethType, limit uint64) Rule {
			return Rule{TableOutput, priorityIngressLimit,
				[]Match{matchExact(FieldEthType, ethType), matchExact(RegisterSlot, slot), matchMasked(registerMetered, 0, meteredIngress), matchMasked(FieldEthDestination, 0, multicastBit)},
				[]Action{Meter{meterBaseIngress + uint32(slot)}, unpackBandwidth(limit), SetField{registerMetered, meteredIngress}, Resubmit{TableOutput}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindPortDisabled: {
			func(record entry.Record) flowList {
				slot := uint64(record.PortDisabled().Slot)
				// A packet for the port must leave no connection in its zone. Those of the agent enter at TableOutput.
				return flowList{
					newFlow(shapePortDisabled, slot, uint64(TablePortSecurity), 0), newFlow(shapePortDisabled, slot, uint64(TablePortContext), 0), newFlow(shapePortDisabled, slot, uint64(TableOutput), 0),
				}
			},
			func(record entry.Record, names Names) string {
				return names.Port(record.PortDisabled().Slot) + ": is disabled"
			},
		},
		entry.KindPortBandwidth: {
			func(record entry.Record) flowList {
				port, kind := record.PortBandwidth(), shapeEgressLimit
				if port.IsIngress {
					kind = shapeIngressLimit
				}
				slot, limit := uint64(port.Slot), packWords(port.Kbps, port.BurstKbit)
				return flowList{newFlow(kind, slot, EthTypeIPv4, limit), newFlow(kind, slot, EthTypeIPv6, limit)}
			},
			func(record entry.Record, names Names) string {
				port, verb := record.PortBandwidth(), "sends"
				if port.IsIngress {
					verb = "receives"
				}
				return fmt.Sprintf("%s: %s at most %d kbit/s, with a burst of %d kbit", names.Port(port.Slot), verb, port.Kbps, port.BurstKbit)
			},
		},
	},
}

func unpackBandwidth(packed uint64) Bandwidth { return Bandwidth{uint32(packed >> 32), uint32(packed)} }
