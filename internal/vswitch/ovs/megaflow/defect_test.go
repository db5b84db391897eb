package megaflow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMegaflowDefectFollowsTheReleaseBranches(t *testing.T) {
	for version, expected := range map[string]bool{
		"3.0.4": true, "3.0.5": false, "3.1.0": true, "3.1.2": true, "3.1.3": false,
		"3.2.0": true, "3.2.1": false, "3.3.0": false, "3.10.0": false, "4.0.0": false,
	} {
		actual, err := hasMegaflowDefect("ovs-vswitchd (Open vSwitch) " + version + "\nDPDK 22.11.1\n")
		require.NoError(t, err)
		require.Equal(t, expected, actual, version)
	}
}
