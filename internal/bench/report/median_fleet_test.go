package report

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMedianWindowsLeaveOutFleetsWithoutChanges(t *testing.T) {
	median := ComputeMedianWindows([]Windows{{}, {}, {Fault: Distribution{1, 9, 30, 300}}, {Fault: Distribution{2, 5, 20, 900}}, {Fault: Distribution{3, 7, 10, 100}}})
	require.Equal(t, Windows{Fault: Distribution{2, 7, 20, 300}}, median)
}
