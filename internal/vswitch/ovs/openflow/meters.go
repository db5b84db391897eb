package openflow

import (
	"errors"
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

const (
	typeMeterMod           = 29
	multipartMeterFeatures = 11

	meterAdd    = 0
	meterModify = 1
	meterDelete = 2
)

// GetMeter returns the meter that f uses.
func (f Flow) GetMeter() (meter flow.Meter, found bool) {
	if len(f.Instructions) < 8 || wire.Uint16(f.Instructions) != instructionMeter {
		return meter, false
	}
	return flow.Meter{ID: wire.Uint32(f.Instructions[4:])}, true
}

// AddMeters creates the meters that flows use, or corrects those that another controller has left. A bundle cannot contain that.
func (c *Connection) AddMeters(flows []Flow) error {
	const packetsWithBurst, dropBand, bandLength, meterModFailed, meterExists = 2 | 4, 1, 16, 12, 1
	request := c.newExchange()
	for _, current := range flows {
		if meter, found := current.GetMeter(); found {
			rate, burst := meter.GetLimit()
			for _, command := range [...]uint64{meterAdd, meterModify} {
				body := wire.AppendUint64(nil, command<<48|packetsWithBurst<<32|uint64(meter.ID))
				request.add(typeMeterMod, wire.AppendUint64(wire.AppendUint64(body, dropBand<<48|bandLength<<32|uint64(rate)), uint64(burst)<<32))
			}
		}
	}
	// If that rejection hides another, the switch rejects the flow that lacks its meter.
	err := c.runWithBarrier(request)
	if rejection, ok := errors.AsType[*Error](err); err == nil || ok && rejection.Type == meterModFailed && rejection.Code == meterExists {
		return nil
	}
	return fmt.Errorf("add meters: %w", err)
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
