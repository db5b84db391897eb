package openflow

import (
	"fmt"
	"slices"
)

// FlushZones deletes the conntrack entries of zones (NXT_CT_FLUSH_ZONE), and returns when they are gone.
func (c *Connection) FlushZones(zones []uint16) error {
	const niciraFlushZone = 29
	// The switch walks all entries for each zone, and the timeout applies to each exchange.
	const zonesPerExchange = 16
	for part := range slices.Chunk(zones, zonesPerExchange) {
		request := c.newExchange()
		for _, zone := range part {
			// Six bytes of padding precede the zone.
			request.add(typeExperimenter, wire.AppendUint64(wire.AppendUint64(nil, experimenterNicira<<32|niciraFlushZone), uint64(zone)))
		}
		request.add(typeBarrierRequest, nil)
		if _, err := c.runExchange(request); err != nil {
			return fmt.Errorf("flush conntrack zones %v: %w", part, err)
		}
	}
	return nil
}
