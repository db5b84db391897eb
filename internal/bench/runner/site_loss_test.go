package runner_test

import (
	"os"
	"testing"
)

// Replication and one cycle of deltas need about 85% of a survivor's link.
func TestSiteLossOnPacketLimitedLinksDelaysNoChange(t *testing.T) {
	if os.Getenv("HOLDFAST_TEST_FULL_SIZE") == "" {
		t.Skip("needs HOLDFAST_TEST_FULL_SIZE=1, 32 idle cores and 32 GiB")
	}
	runOnUnderlay(t, "--profile", "nalora", "--non-voters", "5", "--voter-weight", "0",
		"--scenario", "site-partition", "--link-rate", "300", "--packet-rate", "13000", "--seed", "2")
}
