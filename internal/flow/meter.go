package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Meter drops the packets that exceed the rate of a meter. It is always the first action.
type Meter struct{ ID uint32 }

func (m Meter) appendText(text []byte) []byte { return fmt.Appendf(text, "meter:%d", m.ID) }

// appendWire appends an instruction, because OpenFlow 1.4 has no such action.
func (m Meter) appendWire(buffer []byte) []byte {
	return wire.AppendUint32(wire.AppendUint32(buffer, instructionMeter<<16), m.ID)
}

// The ID of a port's meter is its slot plus one of these.
const (
	meterBaseAgent     = 0
	meterBaseARP       = 100000
	meterBaseBroadcast = 200000
)

// ListPortMeters returns the meters that the flows of the port in slot can use.
func ListPortMeters(slot uint16) []Meter {
	return []Meter{{meterBaseAgent + uint32(slot)}, {meterBaseARP + uint32(slot)}, {meterBaseBroadcast + uint32(slot)}}
}

// IsReserved reports whether a flow of this package can use the meter.
func (m Meter) IsReserved() bool {
	slot := m.ID % meterBaseARP
	return m.ID <= entry.MaxSlot+SharedMeterCount || m.ID <= meterBaseBroadcast+entry.MaxSlot && slot >= 1 && slot <= entry.MaxSlot
}

// GetLimit returns the packets per second and the burst size of the meter.
func (m Meter) GetLimit() (rate, burst uint32) {
	switch {
	case m.ID <= entry.MaxSlot || m.ID > meterBaseBroadcast:
		return 50, 100
	case m.ID == meterGatewayMessage:
		return 5000, 5000
	case m.ID > meterBaseARP:
		return 1000, 1000
	}
	return 500, 500
}
