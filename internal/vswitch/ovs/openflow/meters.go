package openflow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

const (
	typeMeterMod             = 29
	multipartMeterStatistics = 9
	multipartMeterConfig     = 10
	multipartMeterFeatures   = 11

	meterAdd    = 0
	meterModify = 1
	meterDelete = 2

	allMeters = 0xffffffff
)

// GetMeter returns the meter that f uses.
func (f Flow) GetMeter() (meter flow.MeterConfig, found bool) {
	return flow.DecodeMeterConfig(f.Instructions)
}

// RemoveMeter returns f without its meter, which it must have. A flow that starts with a flow.Report loses all its actions.
func (f Flow) RemoveMeter() Flow {
	if _, isInstruction := flow.DecodeMeter(f.Instructions); isInstruction {
		f.Instructions = f.Instructions[instructionHeaderLength:]
	} else {
		f.Instructions = nil
	}
	return f
}

// AddMeters creates meters, or corrects those that another controller has left. A bundle cannot contain that.
// It returns those that the switch has refused.
func (c *Connection) AddMeters(meters []flow.MeterConfig) (refused []flow.MeterConfig, err error) {
	const meterModFailed = 12
	request := c.newExchange()
	for _, meter := range meters {
		for _, command := range [...]uint16{meterAdd, meterModify} {
			request.add(typeMeterMod, appendMeterConfig(wire.AppendUint16(nil, command), meter))
		}
	}
	err = c.runWithBarrier(request)
	// The addition of a meter that exists is rejected too, and may hide a later rejection.
	if rejection, ok := errors.AsType[*Error](err); ok && rejection.Type == meterModFailed {
		var isCorrect map[flow.MeterConfig]bool
		isCorrect, err = c.ListMeters()
		refused = slices.DeleteFunc(slices.Clone(meters), func(meter flow.MeterConfig) bool { return isCorrect[meter] })
	}
	if err != nil {
		return nil, fmt.Errorf("add meters: %w", err)
	}
	return refused, nil
}

// RefillMeter lets an existing meter pass a whole burst, because both datapaths fill the bucket of a modified one. That causes no revalidation.
func (c *Connection) RefillMeter(meter flow.MeterConfig) error {
	request := c.newExchange()
	request.add(typeMeterMod, appendMeterConfig(wire.AppendUint16(nil, meterModify), meter))
	return c.runWithBarrier(request)
}

// appendMeterConfig appends what follows the command in struct ofp_meter_mod, and the length in struct ofp_meter_config.
func appendMeterConfig(buffer []byte, meter flow.MeterConfig) []byte {
	const kilobitsWithBurst, packetsWithBurst, dropBand, bandLength = 1 | 4, 2 | 4, 1, 16
	flags := uint16(packetsWithBurst)
	if meter.LimitsBandwidth() {
		flags = kilobitsWithBurst
	}
	rate, burst := meter.GetLimit()
	buffer = wire.AppendUint32(wire.AppendUint16(buffer, flags), meter.ID)
	return wire.AppendUint64(wire.AppendUint64(buffer, dropBand<<48|bandLength<<32|uint64(rate)), uint64(burst)<<32)
}

// ListMeters returns all meters, and whether each has the configuration that AddMeters gives it.
func (c *Connection) ListMeters() (isCorrect map[flow.MeterConfig]bool, err error) {
	const minLength, rateOffset = 8, 12
	replies, err := c.call(typeMultipartRequest, wire.AppendUint64(newMultipartHeader(multipartMeterConfig), allMeters<<32))
	isCorrect = map[flow.MeterConfig]bool{}
	for _, body := range replies {
		for len(body) > 0 {
			if len(body) < minLength {
				return nil, errTruncated
			}
			length, meter := int(wire.Uint16(body)), flow.MeterConfig{Meter: flow.Meter{ID: wire.Uint32(body[4:])}}
			if length < minLength || length > len(body) {
				return nil, errTruncated
			}
			if meter.LimitsBandwidth() && length >= rateOffset+8 {
				meter.Kbps, meter.BurstKbit = wire.Uint32(body[rateOffset:]), wire.Uint32(body[rateOffset+4:])
			}
			isCorrect[meter], body = bytes.Equal(body[2:length], appendMeterConfig(nil, meter)), body[length:]
		}
	}
	return isCorrect, err
}

// ListMetersWithoutOpenFlow14 is ListMeters for the bridge at path, whose protocols
// lack OpenFlow 1.4. It returns nothing if they have no version with meters.
func ListMetersWithoutOpenFlow14(ctx context.Context, path string, timeout time.Duration, protocols []string) (isCorrect map[flow.MeterConfig]bool, err error) {
	c := &Connection{timeout: timeout}
	switch {
	case slices.Contains(protocols, "OpenFlow15"):
		c.otherVersion = version + 1
	case slices.Contains(protocols, "OpenFlow13"):
		c.otherVersion = version - 1
	default:
		return nil, nil
	}
	if _, err := c.start(ctx, path, typeBarrierRequest, nil); err != nil {
		return nil, err
	}
	defer c.Close()
	return c.ListMeters()
}

// CountMeterFlows returns the number of flows whose instructions use meter, which must exist.
func (c *Connection) CountMeterFlows(meter flow.Meter) (uint32, error) {
	const flowCountOffset = 12
	replies, err := c.call(typeMultipartRequest, wire.AppendUint64(newMultipartHeader(multipartMeterStatistics), uint64(meter.ID)<<32))
	if err != nil {
		return 0, err
	}
	if len(replies[0]) < flowCountOffset+4 {
		return 0, errTruncated
	}
	return wire.Uint32(replies[0][flowCountOffset:]), nil
}

// DeleteMeters also deletes the flows that use the meters. A meter need not exist.
func (c *Connection) DeleteMeters(meters []flow.Meter) error {
	request := c.newExchange()
	for _, meter := range meters {
		request.add(typeMeterMod, wire.AppendUint64(nil, meterDelete<<48|uint64(meter.ID)))
	}
	return c.runWithBarrier(request)
}

// GetMeterCapacity returns the number of meters that the datapath supports.
func (c *Connection) GetMeterCapacity() (uint32, error) {
	replies, err := c.call(typeMultipartRequest, newMultipartHeader(multipartMeterFeatures))
	if err != nil {
		return 0, err
	}
	if len(replies[0]) < 4 {
		return 0, errTruncated
	}
	return wire.Uint32(replies[0]), nil
}
