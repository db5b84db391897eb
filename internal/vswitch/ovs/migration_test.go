package ovs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStationarySlotsEndWithTheirEpoch(t *testing.T) {
	reading := &stationarySlots{slots: map[uint16]bool{1: true}, epoch: 5}
	require.True(t, reading.getSlots(5)[1])
	require.Empty(t, reading.getSlots(6), "the agent may have missed the start of a migration")
	require.Empty(t, (*stationarySlots)(nil).getSlots(0), "an agent without a view")
}
