package upgradetest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func putProviderPort(hypervisor string) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Port{
		Id: "appliance", Network: "public", Mac: "02:00:00:00:00:01", Ips: []string{"198.18.0.1"}, Hypervisor: hypervisor,
		AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: "198.18.0.2/32"}, {Cidr: "198.18.0.3/32"}},
	})
}

// startDispute returns a cluster of commit in which release 4 accepts putProviderPort("hv-0"), and release 5 rejects it.
func startDispute(t *testing.T, commit string, voterCount int) *deployment {
	d := startDeploymentOf(t, release.GetBinaryAt(t, commit), cluster.Options{VoterCount: voterCount, FeatureVersion: intent.FeatureVersion4})
	_, err := d.Commit(d.ctx, intenttest.PutHypervisors(1)[0], putProviderPort(""),
		intenttest.Put(&holdfastv1.Network{Id: "public", Tenant: "provider", Cidrs: []string{"198.18.0.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "public"}}),
		intenttest.Put(&holdfastv1.Port{Id: "vm", Network: "public", Mac: "02:00:00:00:00:02", Hypervisor: "hv-0"}))
	require.NoError(t, err)
	d.runCommand(d.Binary, "quota", "set", intent.BudgetViewChanges, "2")
	return d
}

func (d *deployment) dialController(controller *cluster.Controller) holdfastv1connect.IntentServiceClient {
	return holdfastv1connect.NewIntentServiceClient(d.HTTPClient, controller.GetAPIURL())
}

func (d *deployment) requireBinding(isExpected bool) {
	d.t.Helper()
	for _, controller := range d.Controllers {
		response, err := d.dialController(controller).Get(d.ctx, connect.NewRequest(&holdfastv1.GetRequest{Kind: "port", Id: "appliance"}))
		require.NoError(d.t, err)
		require.Equal(d.t, isExpected, response.Msg.Resource.GetPort().Hypervisor != "", controller.Name)
	}
}

func TestUpgradeKeepsTheOutcomeOnWhichReleases4And5Disagree(t *testing.T) {
	t.Parallel()
	for name, commits := range map[string][]string{
		"release 4": {release.FourthCommit}, "release 5": {release.Commit}, "a downgrade to release 4": {release.Commit, release.FourthCommit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, lastCommit := startDispute(t, commits[0], 1), commits[len(commits)-1]
			d.replaceController(0, release.GetBinaryAt(t, lastCommit))
			_, err := d.Commit(d.ctx, putProviderPort("hv-0"))
			require.Equal(t, lastCommit == release.FourthCommit, err == nil, err)
			require.NoError(t, d.Controllers[0].Stop(d.ctx))
			// One in 1,000 runtime records of release 4 looks like one of release 5.
			for len(commits) > 1 && logstore.ReadRecordClock(d.Controllers[0].RuntimeDirectory) == logstore.RecordClockMicroseconds {
				d.startController(release.GetBinaryAt(t, lastCommit))
				require.NoError(t, d.Controllers[0].Stop(d.ctx))
			}
			d.startController(d.current)
			d.requireBinding(err == nil)
			d.replaceController(0, d.current)
			d.requireBinding(err == nil)
		})
	}
}

func TestMembersOfRelease4AndThisReleaseAgreeWhicheverProposes(t *testing.T) {
	t.Parallel()
	d := startDispute(t, release.FourthCommit, 3)
	d.replaceController(0, d.current)
	request := intenttest.NewRequest(putProviderPort("hv-0"))
	_, err := d.dialController(d.Controllers[0]).Apply(d.ctx, connect.NewRequest(request))
	require.ErrorContains(t, err, intent.BudgetViewChanges)
	d.requireBinding(false)
	_, err = d.dialController(d.Controllers[1]).Apply(d.ctx, connect.NewRequest(request))
	require.NoError(t, err)
	d.requireBinding(true)
}

func TestControllerThatCannotTellTheReleaseStopsUntilTheOperatorDecides(t *testing.T) {
	t.Parallel()
	d := startDispute(t, release.Commit, 1)
	d.replaceController(0, release.GetBinaryAt(t, release.FourthCommit))
	version, err := d.Commit(d.ctx, putProviderPort("hv-0"))
	require.NoError(t, err)
	controller := d.Controllers[0]
	require.NoError(t, controller.Stop(d.ctx))
	require.NoError(t, os.Remove(filepath.Join(controller.RuntimeDirectory, logstore.RecordFileName)), "as in a reboot")

	d.requireStopUntilDecision(version, intent.DecisionApplied)
	d.requireBinding(true)
}

func TestForcedQuorumKeepsTheOutcomeOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	d := startDispute(t, release.FourthCommit, 1)
	_, err := d.Commit(d.ctx, putProviderPort("hv-0"))
	require.NoError(t, err)
	d.replaceController(0, d.current)
	controller := d.Controllers[0]
	controller.Kill()
	output, err := exec.Command(d.current, "controller", "force-quorum", "--accept-data-loss", "--cluster-id=forced",
		"--data-directory", controller.DataDirectory, "--runtime-directory", controller.RuntimeDirectory).CombinedOutput()
	require.NoError(t, err, string(output))
	d.startController(d.current)
	d.requireBinding(true)
}

func TestMembersOfRelease4AndThisReleaseAgreeWhileTheBudgetChanges(t *testing.T) {
	t.Parallel()
	d := startDispute(t, release.FourthCommit, 3)
	d.replaceController(0, d.current)
	ctx, stop := context.WithCancel(d.ctx)
	var changer sync.WaitGroup
	defer changer.Wait()
	defer stop()
	changer.Go(func() {
		quotas := holdfastv1connect.NewQuotaServiceClient(d.HTTPClient, d.Controllers[1].GetAPIURL())
		for count := uint64(0); ctx.Err() == nil; count++ {
			_, _ = quotas.SetQuota(ctx, connect.NewRequest(&holdfastv1.SetQuotaRequest{Name: intent.BudgetViewChanges, Action: &holdfastv1.SetQuotaRequest_Limit{Limit: 2 + count%2*1000}}))
		}
	})
	for range 100 {
		_, err := d.dialController(d.Controllers[0]).Apply(d.ctx, connect.NewRequest(intenttest.NewRequest(putProviderPort("hv-0"))))
		d.requireBinding(err == nil)
		_, err = d.dialController(d.Controllers[1]).Apply(d.ctx, connect.NewRequest(intenttest.NewRequest(putProviderPort(""))))
		require.NoError(t, err)
	}
}

// requireStopUntilDecision starts the only controller, which is stopped, with this release.
func (d *deployment) requireStopUntilDecision(version uint64, outcome intent.Decision) {
	t, controller := d.t, d.Controllers[0]
	controller.Command[0] = d.current
	require.NoError(t, controller.Start())
	select {
	case <-controller.GetProcess().Done():
	case <-d.ctx.Done():
		require.FailNow(t, "the controller kept running")
	}
	output, err := os.ReadFile(controller.LogFile)
	require.NoError(t, err)
	decision := fmt.Sprintf("%d=%s", version, outcome)
	require.Contains(t, string(output), "--disputed-entry "+decision)

	controller.Kill()
	controller.Command = append(controller.Command, "--disputed-entry", decision)
	d.startController(d.current)
}

func TestRunOfRelease5AfterADowngradeToRelease4IsNoticed(t *testing.T) {
	t.Parallel()
	d := startDispute(t, release.FourthCommit, 1)
	for _, binary := range []string{d.current, release.GetBinaryAt(t, release.FourthCommit), release.GetBinaryAt(t, release.Commit)} {
		d.replaceController(0, binary)
	}
	previousVersion, err := d.Commit(d.ctx, intenttest.Put(&holdfastv1.SecurityGroup{Id: "web", Tenant: "acme"}))
	require.NoError(t, err)
	_, err = d.Commit(d.ctx, putProviderPort("hv-0"))
	require.ErrorContains(t, err, intent.BudgetViewChanges)
	require.NoError(t, d.Controllers[0].Stop(d.ctx))
	d.requireStopUntilDecision(previousVersion+1, intent.DecisionRejected)
	d.requireBinding(false)
}

func TestIdleRunOfRelease4AfterRelease5IsNotTakenForRelease5(t *testing.T) {
	t.Parallel()
	d := startDispute(t, release.FourthCommit, 1)
	version, err := d.Commit(d.ctx, putProviderPort("hv-0"))
	require.NoError(t, err)
	d.replaceController(0, release.GetBinaryAt(t, release.Commit))
	controller := d.Controllers[0]
	require.NoError(t, controller.Stop(d.ctx))
	// A follower of release 4 that stores nothing opens Pebble, and leaves the runtime record of release 5.
	paths, err := filepath.Glob(filepath.Join(controller.DataDirectory, "log", "OPTIONS-*"))
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(paths[0], time.Time{}, time.Now().Add(time.Second)))
	d.requireStopUntilDecision(version, intent.DecisionApplied)
	d.requireBinding(true)
}
