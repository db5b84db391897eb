package controller_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// restoreAs replaces the disk of a cluster of one by the backup at path.
func (f *fixture) restoreAs(path, clusterID string) {
	controller := f.Controllers[0]
	f.requireNoError(controller.WipeDisk())
	flags := f.Topology.BuildInitArguments(0, controller.DataDirectory, controller.RuntimeDirectory)[2:]
	f.requireNoError(f.runHoldfast(append([]string{"restore", path}, append(flags, "--cluster-id", clusterID)...)...))
	f.startControllers(controller)
	f.requireNoError(f.WaitUntilReady(f.ctx))
}

// writeLostVersions puts a network 20 times, and returns its last version.
func (f *fixture) writeLostVersions() (version uint64) {
	for range 20 {
		version = f.apply(putNetwork("edited", "10.1.0.0/24"))
	}
	return version
}

// getFinalError repeats call while the cluster is unavailable, and returns its last result.
func (f *fixture) getFinalError(call func() error) (err error) {
	f.waitUntil(func() error {
		err = call()
		if code := connect.CodeOf(err); code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded {
			return err
		}
		return nil
	})
	return err
}

func (f *fixture) getWaitError(version uint64) error {
	return f.getFinalError(func() error {
		return getCallError(f, f.client.Intent().WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version})
	})
}

// requireUnknownVersion writes as often as writeLostVersions and 20 times more, and requires that no request accepts lostVersion.
func (f *fixture) requireUnknownVersion(lostVersion uint64) {
	stale := putNetwork("edited", "10.1.0.0/24")
	stale.ExpectedVersion = &lostVersion
	for range 40 {
		require.NotEqual(f.t, lostVersion, f.apply(putNetwork("edited", "10.2.0.0/24")), "a lost version is used again")
	}
	require.ErrorContains(f.t, f.getFinalError(func() error {
		_, err := f.client.Apply(f.ctx, client.NewApplyRequest(stale))
		return err
	}), "expected_version")
	require.ErrorIs(f.t, f.client.Watch(f.ctx, &holdfastv1.WatchRequest{FromVersion: &lostVersion}, func(*holdfastv1.WatchResponse) error {
		return errors.New("a lost version is used again: the watch continues from it")
	}), client.ErrCompacted)
}

func TestRestoreReusesNoVersion(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion4})
	keptVersion := f.apply(putNetwork("kept", "10.0.0.0/24"))
	path := f.saveBackup()
	// The second restore discards the log of the first.
	for _, clusterID := range []string{"first", "second"} {
		lostVersion := f.writeLostVersions()
		f.restoreAs(path, clusterID)
		f.requireUnknownVersion(lostVersion)
		// The second incarnation starts above or below the first.
		require.Regexp(t, "is lost|expected 1 to the current version", fmt.Sprint(f.getWaitError(lostVersion)))
		require.NoError(t, f.getWaitError(keptVersion))
		unchanged := putNetwork("kept", "10.0.0.0/24")
		unchanged.ExpectedVersion = &keptVersion
		require.Less(t, f.apply(unchanged), uint64(1<<45))
	}
}

func TestWaitRefusesAVersionThatAnEarlierRestoreHasLost(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion4})
	var keptVersions, lostVersions []uint64
	for _, clusterID := range []string{"first", "second"} {
		keptVersions = append(keptVersions, f.apply(putNetwork("kept", "10.0.0.0/24")))
		path := f.saveBackup()
		lostVersions = append(lostVersions, f.writeLostVersions())
		f.restoreAs(path, clusterID)
	}
	service := f.dial(f.Controllers[0]) // f.client would refuse a wait by itself until it has noticed the restore.
	getWaitError := func(version uint64) error {
		return f.getFinalError(func() error {
			return getCallError(f, service.WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version})
		})
	}
	for index := range keptVersions {
		require.NoError(t, getWaitError(keptVersions[index]))
		require.ErrorContains(t, getWaitError(lostVersions[index]), "is lost")
	}
}

func TestRestoreOfAnEmptyBackupReusesNoVersion(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	requireRestoreReusesNoVersion(t, intent.FeatureVersion4)
}

func requireRestoreReusesNoVersion(t *testing.T, featureVersion uint32) {
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: featureVersion})
	path := f.saveBackup()
	lostVersion := f.writeLostVersions()
	f.restoreAs(path, "restored")
	f.requireUnknownVersion(lostVersion)
}

func TestRestoreBelowFeatureVersion4ReusesNoVersion(t *testing.T) {
	clustertest.RunInParallel(t)
	requireRestoreReusesNoVersion(t, intent.FeatureVersion3)
}

func TestForcedQuorumReusesNoVersion(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion4})
	controller, oldDirectory := f.Controllers[0], filepath.Join(t.TempDir(), "old")
	keptVersion := f.apply(putNetwork("kept", "10.0.0.0/24"))
	controller.Kill()
	f.requireNoError(os.CopyFS(oldDirectory, os.DirFS(controller.DataDirectory)))
	f.startControllers(controller)
	lostVersion := f.writeLostVersions()
	f.requireNoError(controller.WipeDisk())
	f.requireNoError(os.CopyFS(controller.DataDirectory, os.DirFS(oldDirectory)))
	f.requireNoError(f.runHoldfast("controller", "force-quorum", "--data-directory", controller.DataDirectory, "--cluster-id", "forced", "--accept-data-loss"))
	f.startControllers(controller)
	f.requireNoError(f.WaitUntilReady(f.ctx))
	f.requireUnknownVersion(lostVersion)
	require.ErrorContains(t, f.getWaitError(lostVersion), "is lost")
	require.NoError(t, f.getWaitError(keptVersion))
	unchanged := putNetwork("kept", "10.0.0.0/24")
	unchanged.ExpectedVersion = &keptVersion
	f.apply(unchanged)
}

// forceQuorumAfterKills returns a wait by a stub, which unlike f.client does not know the former incarnation.
func (f *fixture) forceQuorumAfterKills(survivor *cluster.Controller) (getWaitError func(version uint64) error) {
	survivor.Kill()
	for _, controller := range f.Controllers {
		controller.Kill()
	}
	f.requireNoError(f.runHoldfast("controller", "force-quorum", "--data-directory", survivor.DataDirectory, "--cluster-id", "forced", "--accept-data-loss"))
	f.startControllers(survivor)
	f.requireNoError(f.WaitUntilReady(f.ctx, survivor))
	service := f.dial(survivor)
	return func(version uint64) error {
		return getCallError(f, service.WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version})
	}
}

// The isolated leader appends entries at the indexes at which the other voters acknowledge another change.
func TestWaitRefusesAVersionThatALostLeaderHasReplaced(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
	survivor, _ := f.findRoles()
	service := f.dial(survivor)
	keptVersion := mustCall(f, service.Apply, client.NewApplyRequest(putNetwork("kept", "10.0.0.0/24"))).Version
	f.Isolate(survivor)
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	var puts sync.WaitGroup
	for index := range 50 {
		puts.Go(func() { _, _ = service.Apply(ctx, connect.NewRequest(client.NewApplyRequest(putHypervisor(index)))) }) // None commits.
	}
	puts.Wait()
	replacedVersion := f.apply(putNetwork("lost", "10.1.0.0/24"))
	getWaitError := f.forceQuorumAfterKills(survivor)
	f.requireOutcome(getWaitError(replacedVersion), "out_of_range", "may be lost")
	require.NoError(t, getWaitError(keptVersion))
}

func TestExpectedVersionThatALostLeaderHasReplacedMatchesNoResource(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "the put has matched a lost version", func(t *testing.T) {
		f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
		survivor, _ := f.findRoles()
		service := f.dial(survivor)
		putContended := func(index int) *holdfastv1.Operation {
			return putNetwork("contended", fmt.Sprintf("10.%d.0.0/24", index))
		}
		mustCall(f, service.Apply, client.NewApplyRequest(putNetwork("kept", "10.0.0.0/24")))
		f.Isolate(survivor)
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		var puts sync.WaitGroup
		for index := range 20 {
			puts.Go(func() { _, _ = service.Apply(ctx, connect.NewRequest(client.NewApplyRequest(putContended(index)))) }) // None commits.
		}
		puts.Wait()
		var lostVersions []uint64
		for index := range 30 {
			lostVersions = append(lostVersions, f.apply(putContended(100+index)))
		}
		f.forceQuorumAfterKills(survivor)
		service = f.dial(survivor)
		for _, version := range lostVersions {
			put := putContended(200)
			put.ExpectedVersion = &version
			require.Error(t, getCallError(f, service.Apply, client.NewApplyRequest(put)), "the put has matched a lost version")
		}
	})
}

// No later write has stored the commit index of the last change.
func TestWaitAcceptsTheLastCommittedVersionAfterAForcedQuorum(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	_, followers := f.findRoles()
	keptVersion := f.apply(putNetwork("kept", "10.0.0.0/24"))
	time.Sleep(time.Second)
	require.NoError(t, f.forceQuorumAfterKills(followers[0])(keptVersion))
}
