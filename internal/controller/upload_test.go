package controller_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// uploadedPortCount makes a transaction of four slices.
const uploadedPortCount = 5000

// listPortVersions returns the distinct versions of the tenant's ports in one snapshot, and their number.
func listPortVersions(f *fixture, tenant string) (versions []uint64, portCount int, err error) {
	page, err := tryCall(f, f.client.Intent().List, &holdfastv1.ListRequest{Kind: "port", Tenant: tenant, PageSize: 2 * uploadedPortCount})
	for _, resource := range page.GetResources() {
		versions = append(versions, resource.Version)
	}
	slices.Sort(versions)
	return slices.Compact(versions), len(page.GetResources()), err
}

func TestLargeTransactionIsAppliedWholeAndOnceWhenTheLeaderDiesAtAnyStep(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VoterCount: 3})
	tenant := intenttest.Tenant{Name: "large", HypervisorCount: 50, GroupCount: 1, IPsPerPort: 1}
	f.apply(slices.Concat(intenttest.PutHypervisors(tenant.HypervisorCount), tenant.PutTargets())...)
	// Only a cluster that has just applied a small transaction uploads a large one.
	applySmallTransaction := func() { f.apply(putNetwork("small", "10.9.0.0/24")) }
	applySmallTransaction()
	startedAt := time.Now()
	version := f.apply(tenant.PutPorts(0, uploadedPortCount)...)
	duration := time.Since(startedAt)

	const stepCount = 6
	for step := range stepCount {
		leader, _ := f.findRoles()
		tenant.HypervisorCount--
		operations := tenant.PutPorts(0, uploadedPortCount)
		operations[0].ExpectedVersion = new(version) // A second execution would fail.
		request, isApplied := client.NewApplyRequest(operations...), make(chan struct{})
		applySmallTransaction()
		var tasks sync.WaitGroup
		tasks.Go(func() {
			time.Sleep(duration * time.Duration(step+1) / stepCount)
			leader.Kill()
		})
		tasks.Go(func() {
			for {
				if versions, portCount, err := listPortVersions(f, tenant.Name); err == nil && (len(versions) != 1 || portCount != uploadedPortCount) {
					t.Errorf("a List has %d ports with the versions %v", portCount, versions)
				}
				select {
				case <-isApplied:
					return
				case <-time.After(duration / 4):
				}
			}
		})
		err := cluster.WaitUntil(f.ctx, func() (err error) {
			version, err = f.client.Apply(f.ctx, request)
			return err
		})
		close(isApplied)
		tasks.Wait()
		f.requireNoError(err)
		f.requireNoError(leader.Start())
		// The restarted controller has replayed the slices, and any upload that was abandoned.
		f.waitUntil(func() error {
			for _, index := range []int{0, uploadedPortCount - 1} {
				port, err := tryCall(f, f.dial(leader).Get, &holdfastv1.GetRequest{Kind: "port", Id: fmt.Sprint("large-port-", index)})
				if err != nil {
					return err
				}
				require.Equal(t, version, port.Resource.Version)
				require.Equal(t, fmt.Sprint("hv-", index%tenant.HypervisorCount), port.Resource.GetPort().Hypervisor)
			}
			return nil
		})
	}
}

func TestLargeTransactionIsExecutedBesideTheChangesOfItsOwnTenant(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VoterCount: 1})
	tenant := intenttest.Tenant{Name: "acme", HypervisorCount: 50, GroupCount: 1, IPsPerPort: 1}
	f.apply(slices.Concat(intenttest.PutHypervisors(tenant.HypervisorCount), tenant.PutTargets(), []*holdfastv1.Operation{putNetwork("load", "10.9.0.0/24")})...)
	stopLoad := f.startLoad() // It writes to the same tenant, so only a blocked load lets a speculation stay valid.
	f.waitUntil(func() error {
		f.apply(tenant.PutPorts(0, uploadedPortCount)...)
		_, metrics := f.fetchMonitor(f.Controllers[0], "/metrics")
		f.requireContains(metrics, "speculation_hits_total ")
		if strings.Contains(metrics, "speculation_hits_total 0\n") {
			return fmt.Errorf("no speculation was used")
		}
		return nil
	})
	stopLoad()

	invalid := client.NewApplyRequest(append(tenant.PutPorts(uploadedPortCount, uploadedPortCount), intenttest.Delete(intent.KindNetwork, "acme-network"))...)
	for range 2 {
		_, err := f.client.Apply(f.ctx, invalid)
		f.requireOutcome(err, "failed_precondition", "acme-network", "cannot be deleted")
	}
	_, portCount, err := listPortVersions(f, tenant.Name)
	f.requireNoError(err)
	require.Equal(t, uploadedPortCount, portCount)
}

// Otherwise every replica would retain the upload and its speculation.
func TestUploadIsCommittedAfterItsCallerHasLeft(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VoterCount: 1, InterceptSyncs: true})
	tenant := intenttest.Tenant{Name: "large", HypervisorCount: 50, GroupCount: 1, IPsPerPort: 1}
	f.apply(slices.Concat(intenttest.PutHypervisors(tenant.HypervisorCount), tenant.PutTargets(), []*holdfastv1.Operation{putNetwork("load", "10.9.0.0/24")})...)
	defer f.startLoad()()
	f.Controllers[0].DelaySyncs(200 * time.Millisecond)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	// An upload is pending for about one sync, so a stalled test can miss one.
	go func() {
		for err := error(nil); err == nil; {
			_, err = f.client.Apply(ctx, client.NewApplyRequest(tenant.PutPorts(0, uploadedPortCount)...))
		}
	}()
	waitForUploadCount := func(count int) {
		f.waitUntil(func() error {
			if _, metrics := f.fetchMonitor(f.Controllers[0], "/metrics"); !strings.Contains(metrics, fmt.Sprintf("holdfast_pending_uploads %d\n", count)) {
				return fmt.Errorf("holdfast_pending_uploads is not %d", count)
			}
			return nil
		})
	}
	waitForUploadCount(1)
	cancel()
	waitForUploadCount(0)
	f.waitUntil(func() error {
		if _, portCount, err := listPortVersions(f, tenant.Name); portCount != uploadedPortCount {
			return errors.Join(err, fmt.Errorf("the tenant has %d ports, expected %d", portCount, uploadedPortCount))
		}
		return nil
	})
}
