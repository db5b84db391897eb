package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestObsoleteMajorityAndForcedQuorumReportEachOther(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	forced := f.Controllers[0]
	for _, controller := range f.Controllers {
		controller.Kill()
	}
	f.requireNoError(f.forceQuorum(forced, "forced"))
	f.startControllers(f.Controllers...)
	for _, obsolete := range f.Controllers[1:] {
		f.waitUntil(func() error {
			status, err := tryCall(f, f.dial(obsolete).GetLocalStatus, &holdfastv1.GetLocalStatusRequest{})
			if err != nil {
				return err
			}
			if !status.HasMajority() || !slices.Equal(status.MembersInOtherCluster, []string{forced.Name}) {
				return fmt.Errorf("%s has not found the forced quorum: %v", obsolete.Name, status)
			}
			return nil
		})
	}
	f.waitUntil(func() error {
		if err := f.runHoldfast("status", "--config", f.ClientConfigFile, "--endpoints", forced.APIAddress); !strings.Contains(fmt.Sprint(err), "exit status 7") {
			return fmt.Errorf("status did not report two clusters: %w", err)
		}
		return nil
	})
}
