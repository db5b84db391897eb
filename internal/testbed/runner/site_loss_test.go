package runner_test

import (
	"os"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// Each survivor can send 15 packets per second and agent, beside the replication of the full load.
func TestSiteLossOnPacketLimitedLinksDelaysNoChange(t *testing.T) {
	if os.Getenv("HOLDFAST_TEST_FULL_SIZE") == "" {
		t.Skip("needs HOLDFAST_TEST_FULL_SIZE=1, 12 GiB and 8 idle cores")
	}
	knownbug.ExpectIntermittentFailure(t, "P1 late_change", func(t *testing.T) {
		runOnUnderlay(t, "--profile", "nalora", "--agent-fraction", "0.25", "--non-voters", "5", "--voter-weight", "0",
			"--scenario", "site-partition", "--link-rate", "300", "--packet-rate", "5000", "--seed", "2")
	})
}
