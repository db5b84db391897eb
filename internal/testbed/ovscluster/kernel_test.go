package ovscluster

import (
	"testing"

	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// TestKernelDatapath repeats tests in one guest, where newSite uses the kernel datapath.
func TestKernelDatapath(t *testing.T) {
	qemutest.Run(t, func(t *testing.T) {
		t.Run("Connectivity", TestConnectivity)
		t.Run("ConnectionsEndWithTheirOwners", testConnectionsEndWithTheirOwners)
		t.Run("TunnelAdmitsOnlyRegisteredAddresses", testTunnelAdmitsOnlyRegisteredAddresses)
	}, clustertest.GetBinaryVariable(t))
}
