package flow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Meter drops the packets that exceed the rate of a meter. It is always the first action.
type Meter struct{ ID uint32 }

func (m Meter) appendText(text []byte) []byte { return fmt.Appendf(text, "meter:%d", m.ID) }

// appendWire appends an instruction, because OpenFlow 1.4 has no such action.
func (m Meter) appendWire(buffer []byte) []byte {
	return wire.AppendUint32(wire.AppendUint32(buffer, instructionMeter<<16), m.ID)
}

// The ID of a port's meter is its slot plus one of these. A gateway uses the second for its own address, and the third for its unresolved next hops.
const (
	meterBaseAgent        = 0
	meterBaseARP          = 100000
	meterBaseBroadcast    = 200000
	meterBaseMetadata     = 300000
	meterBaseEgress       = 400000
	meterBaseIngress      = 500000
	meterBaseEgressTotal  = 600000
	meterBaseIngressTotal = 700000
	meterBaseMiss         = 800000
)

// meterBaseTenant precedes the meters of tenantMeterFeature.
const meterBaseTenant = 1000000

// firstMissMeter starts the meters of the flows of a MissPoint.
const firstMissMeter = 900001

// TunnelMissMeter is that of the packets from the tunnel that no local port takes. Its burst covers a stream during a revalidation.
var TunnelMissMeter = Meter{firstMissMeter - 1}

// MissMeterCount is a power of two. The slots that are equal modulo it share a meter, unless they have one of portMissFeature.
const MissMeterCount = 64

// GetMissMeter returns the meter for the packets of the port in slot that a MissPoint reports.
func GetMissMeter(slot uint16) Meter { return Meter{firstMissMeter + uint32(slot%MissMeterCount)} }

// ListPortMeters returns the meters that the flows of the port in slot can use.
func ListPortMeters(slot uint16) (meters []Meter) {
	for base := uint32(meterBaseAgent); base <= meterBaseMiss; base += meterBaseARP {
		meters = append(meters, Meter{base + uint32(slot)})
	}
	return meters
}

// IsReserved reports whether a flow of this package can use the meter.
func (m Meter) IsReserved() bool {
	slot := m.ID % meterBaseARP
	return m.ID <= entry.MaxSlot+SharedMeterCount || m.ID <= meterBaseMiss+entry.MaxSlot && slot >= 1 && slot <= entry.MaxSlot || m.BelongsToTenant()
}

// BelongsToTenant reports whether any number of flows can share the meter, which no slot releases.
func (m Meter) BelongsToTenant() bool {
	return m.ID > meterBaseTenant && m.ID <= meterBaseTenant+entry.MaxNetwork
}

// LimitsBandwidth reports whether the meter counts kilobits instead of packets.
func (m Meter) LimitsBandwidth() bool {
	return m.ID > meterBaseEgress && m.ID < meterBaseMiss && m.IsReserved()
}

// HasMeters reports whether a flow of the table can use a meter.
func (t Table) HasMeters() bool {
	return slices.Contains([]Table{TableAgent, TablePortSecurity, TableOutput, TableDataLimit, TableTotalLimit, TablePortMiss}, t)
}

// Bandwidth follows a Meter that LimitsBandwidth, and states its configuration. It does nothing (NXAST_NOTE).
type Bandwidth struct{ Kbps, BurstKbit uint32 }

var codeNote = declareAction(niciraAction+8, func(e *encodedAction) Action { return Bandwidth{wire.Uint32(e[10:]), wire.Uint32(e[14:])} })

func (b Bandwidth) appendText(text []byte) []byte {
	const headerLength = 10
	return append(text, "note:"+strings.ReplaceAll(fmt.Sprintf("% x", AppendActions(nil, []Action{b})[headerLength:]), " ", ".")...)
}

func (b Bandwidth) appendWire(buffer []byte) []byte {
	return wire.AppendUint32(wire.AppendUint32(codeNote.appendHeader(buffer), b.Kbps), b.BurstKbit)
}

// MeterConfig is a meter with its Bandwidth, which is zero unless it LimitsBandwidth.
type MeterConfig struct {
	Meter
	Bandwidth
}

// DecodeMeterConfig is DecodeMeter with the Bandwidth that follows. It also finds the meter of a Report.
func DecodeMeterConfig(instructions []byte) (config MeterConfig, found bool) {
	if report, isReport := decodeReport(instructions); isReport {
		return MeterConfig{Meter: report.Meter}, true
	}
	if config.Meter, found = DecodeMeter(instructions); config.LimitsBandwidth() {
		if actions := DecodeInstructions(instructions); len(actions) > 1 {
			config.Bandwidth, _ = actions[1].(Bandwidth)
		}
	}
	return config, found
}

// GetLimit returns the packets or kilobits per second, and the burst size.
func (m MeterConfig) GetLimit() (rate, burst uint32) {
	switch {
	case m.LimitsBandwidth():
		return m.Kbps, m.BurstKbit
	case m.Meter == TunnelMissMeter:
		return 50, 1000
	case m.BelongsToTenant():
		return 500, 500
	case m.ID > meterBaseMiss:
		return 50, 100
	case m.ID > meterBaseMetadata:
		return 2000, 2000
	case m.ID <= entry.MaxSlot || m.ID > meterBaseBroadcast:
		return 50, 100
	case m.ID == meterGatewayMessage:
		return 5000, 5000
	case m.ID > meterBaseARP:
		return 1000, 1000
	}
	return 500, 500
}
