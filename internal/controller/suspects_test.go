package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestLeaderWithASlowDiskIsReplacedAndNamed(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3, InterceptSyncs: true})
	slow, followers := f.findRoles()
	defer f.startLoad()()
	undo := slow.DelaySyncs(time.Second)
	f.waitForStatus(followers[0], func(status *holdfastv1.GetStatusResponse) bool {
		return status.Leader != "" && status.Leader != slow.Name && findController(status, slow.Name).Suspect.GetCause() == "slow_disk"
	})
	f.waitUntil(func() error {
		_, metrics := f.fetchMonitor(followers[0], "/metrics")
		output, err := f.RunCommand(f.ctx, "status", "--config", f.ClientConfigFile)
		text := metrics + string(output)
		for _, expected := range []string{
			fmt.Sprintf(`holdfast_suspected{cause="slow_disk",controller=%q} 1`, slow.Name),
			"suspected:slow_disk", "warning: " + slow.Name + " is suspected (slow_disk)",
		} {
			if !strings.Contains(text, expected) {
				return fmt.Errorf("neither the metrics nor the status contain %q: %s", expected, output)
			}
		}
		return err
	})
	f.requireNoError(undo())
	f.waitForStatus(followers[0], func(status *holdfastv1.GetStatusResponse) bool {
		return findController(status, slow.Name).Suspect == nil
	})
}
