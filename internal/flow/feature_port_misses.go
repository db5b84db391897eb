package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// TablePortMiss reports the packet of a local port that a MissPoint has taken.
const TablePortMiss Table = 97

// Report sends the packet to the agent, as far as Meter admits it (NXAST_CONTROLLER2). Unlike a Meter, it has no effect on later actions.
// It is always the first action.
type Report struct{ Meter Meter }

const propertyMeterID, propertyMeterIDLength = 5, 8

var codeReport = declareAction(niciraAction+37, func(e *encodedAction) Action { return Report{Meter{wire.Uint32(e[20:])}} })

func (a Report) appendText(text []byte) []byte {
	return fmt.Appendf(text, "controller(meter_id=%d)", a.Meter.ID)
}

func (a Report) appendWire(buffer []byte) []byte {
	buffer = append(codeReport.appendHeader(buffer), 0, 0, 0, 0, 0, 0)
	return wire.AppendUint64(buffer, propertyMeterID<<48|propertyMeterIDLength<<32|uint64(a.Meter.ID))
}

// decodeReport returns the Report with which instructions start, if they do.
func decodeReport(instructions []byte) (report Report, found bool) {
	const actionLength, subtypeOffset = 24, 8
	if len(instructions) < instructionHeaderLength+actionLength || wire.Uint16(instructions) == instructionMeter {
		return report, false
	}
	action := instructions[instructionHeaderLength:]
	if wire.Uint16(action) != actionExperimenter || niciraAction+actionCode(wire.Uint16(action[subtypeOffset:])) != codeReport {
		return report, false
	}
	return Report{Meter{wire.Uint32(action[20:])}}, wire.Uint16(action[16:]) == propertyMeterID
}

// registerMissPoint is 0 outside the tables of the miss flows. There it is 1 plus the index in MissPoints, and then perhaps missReported.
const registerMissPoint = fieldMissPoint

const missReported = 15

// portMissFeature gives each port its own meter for the packets that a MissPoint reports, so that its dropped stream hides no other port's
// packet. These flows outrank the agent's miss flows, which keep the packets of no port. Without those, no packet reaches them.
var portMissFeature = feature{
	option: entry.OptionMissesMeteredByPort,
	staticRules: func() []Rule {
		rules := []Rule{{Table: TablePortMiss}}
		for index, point := range MissPoints {
			if table := FirstMissTable + Table(index); point.HasSlot() {
				rules = append(rules, Rule{table, priorityOverride, []Match{matchExact(registerMissPoint, missReported)}, nil},
					Rule{table, priorityOverride, []Match{matchExact(registerMissPoint, 0)}, []Action{
						SetField{registerMissPoint, uint64(1 + index)}, Resubmit{TablePortMiss}, Resubmit{table}, SetField{registerMissPoint, 0},
					}})
			}
		}
		return rules
	}(),
	successors: map[shape][]shape{shapePortZone: {shapePortZone, shapePortMiss}},
	templates: map[shape]template{
		shapePortMiss: func(slot, _, _ uint64) Rule {
			return Rule{TablePortMiss, priorityNormal, []Match{matchExact(RegisterSlot, slot)}, []Action{Report{Meter{meterBaseMiss + uint32(slot)}}, SetField{registerMissPoint, missReported}}}
		},
	},
}

// TakeMissPoint returns the point of a packet that a flow of table has reported, and removes its number from v.
func (v *Values) TakeMissPoint(table Table) (point MissPoint, found bool) {
	index := int(table) - int(FirstMissTable)
	if table == TablePortMiss {
		index = int(v.Get(registerMissPoint).Low) - 1
	}
	if v.Set(registerMissPoint, Bits{}); index < 0 || index >= len(MissPoints) {
		return point, false
	}
	return MissPoints[index], true
}
