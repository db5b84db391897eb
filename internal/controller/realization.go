package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	defaultWaitMilliseconds = 5_000
	maxWaitMilliseconds     = 300_000
	// waitRoundTimeout bounds one round, after which agents that moved are looked up again.
	waitRoundTimeout = 250 * time.Millisecond
	// waitRoundInterval separates the rounds, because a round without a reachable master ends at once.
	waitRoundInterval = 25 * time.Millisecond
	// waitBytesPerHypervisor estimates the memory of one awaited hypervisor. It also bounds the work of all rounds.
	waitBytesPerHypervisor = 256
)

func getWaitDeadline(timeoutMilliseconds uint32) (time.Time, error) {
	if timeoutMilliseconds > maxWaitMilliseconds {
		return time.Time{}, newError(connect.CodeInvalidArgument, "timeout_ms is %d, expected at most %d", timeoutMilliseconds, maxWaitMilliseconds)
	}
	return time.Now().Add(time.Duration(cmp.Or(timeoutMilliseconds, defaultWaitMilliseconds)) * time.Millisecond), nil
}

// WaitForVersion sends each master the names of its own affected hypervisors.
// Each later round carries only those that still lag.
func (s intentService) WaitForVersion(ctx context.Context, call *connect.Request[holdfastv1.WaitForVersionRequest]) (*connect.Response[holdfastv1.WaitForVersionResponse], error) {
	request := call.Msg
	deadline, err := getWaitDeadline(request.TimeoutMs)
	if err != nil {
		return nil, err
	}
	if request.OnlyResources && len(request.Resources) == 0 {
		return nil, newError(connect.CodeInvalidArgument, "only_resources is set, but resources is empty")
	}
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	snapshot := s.machine.GetHypervisorSnapshot()
	if request.Version == 0 || request.Version > snapshot.GetVersion() {
		return nil, newError(connect.CodeInvalidArgument, "version is %d, expected 1 to the current version %d", request.Version, snapshot.GetVersion())
	}
	if skipped := snapshot.GetSettings().FindSkippedVersions(request.Version); skipped != nil {
		if request.Version <= skipped.BackupVersion {
			return nil, newError(connect.CodeOutOfRange, "version %d may be lost: a quorum was forced on a log that was known to be committed only up to version %d; read the resources",
				request.Version, skipped.BackupVersion-skipped.UncertainCount)
		}
		return nil, newError(connect.CodeOutOfRange, "version %d is lost: a restore or a forced quorum has returned the cluster to version %d", request.Version, skipped.BackupVersion)
	}
	if err := s.limits.waitGate.EnterUntilResponse(ctx); err != nil {
		return nil, err
	}
	holders, newResources, err := s.findHolders(ctx, snapshot, request.Resources)
	if err != nil {
		return nil, err
	}
	lagging, duplicates := s.findAffectedHypervisors(snapshot, request, holders), map[string]bool{}
	health := waitHealth{snapshot.CountResources(intent.KindHypervisor) > 1, map[string]*protocol.Health{}, s.newInactivePortTest(request), s.newUnsettledGatewayTest(request)}
	unexplained, requiredVersion := s.findUnexplainedSwitches(snapshot, request.Resources, lagging, newResources)
	apiserver.ReleaseEarly(ctx)
	skipped := slices.Concat(removeInMaintenance(lagging, snapshot.GetSettings()), removeInMaintenance(unexplained, snapshot.GetSettings()))
	slices.Sort(skipped)
	affectedCount := len(lagging)
	if err := apiserver.ReserveMemory(ctx, (affectedCount+len(unexplained))*waitBytesPerHypervisor); err != nil {
		return nil, err
	}
	var confirmation errgroup.Group
	if len(unexplained) > 0 {
		confirmation.Go(func() error {
			return s.repeatWaitRounds(ctx, deadline, unexplained, func(timeout time.Duration) {
				s.runConfirmationRound(ctx, min(requiredVersion, request.Version), unexplained, timeout)
			})
		})
	}
	err = s.repeatWaitRounds(ctx, deadline, lagging, func(timeout time.Duration) {
		s.runWaitRound(ctx, request.Version, lagging, duplicates, health, timeout)
	})
	if err := cmp.Or(err, confirmation.Wait()); err != nil {
		return nil, err
	}
	maps.Copy(lagging, unexplained) // They count as affected only now.
	maps.Copy(lagging, duplicates)
	response := &holdfastv1.WaitForVersionResponse{
		Reached: len(lagging) == 0, AffectedCount: uint32(affectedCount + len(unexplained)), LaggingHypervisors: slices.Sorted(maps.Keys(lagging)),
		DuplicateHypervisors: slices.Sorted(maps.Keys(duplicates)), Problems: health.listProblems(), SkippedHypervisors: skipped,
	}
	s.addDownPorts(response, request, health, lagging)
	s.addIntentProblems(response, request.Resources)
	return connect.NewResponse(response), nil
}

// repeatWaitRounds calls runRound until that has emptied lagging, or until deadline.
func (s intentService) repeatWaitRounds(ctx context.Context, deadline time.Time, lagging map[string]bool, runRound func(timeout time.Duration)) error {
	for len(lagging) > 0 {
		runRound(max(min(time.Until(deadline), waitRoundTimeout), 0))
		if len(lagging) == 0 || !time.Now().Before(deadline) {
			break
		}
		if err := cmp.Or(wait.Sleep(ctx, waitRoundInterval), s.checkAvailable()); err != nil {
			return err
		}
	}
	return nil
}

// findAffectedHypervisors returns every registered hypervisor for a version
// that is older than the session server's history. The result includes the registered holders.
func (s intentService) findAffectedHypervisors(snapshot *intent.Snapshot, request *holdfastv1.WaitForVersionRequest, holders map[string]bool) map[string]bool {
	var hypervisors []string
	isKnown := !request.AllHypervisors
	if isKnown && !request.OnlyResources {
		hypervisors, isKnown = s.sessionServer.GetAffectedHypervisors(request.Version)
	}
	if !isKnown {
		hypervisors = listHypervisors(snapshot)
	}
	affected := make(map[string]bool, len(hypervisors))
	for _, hypervisor := range slices.AppendSeq(hypervisors, maps.Keys(holders)) {
		// A deleted hypervisor is not waited for: its host may be gone for good.
		if snapshot.FindResource(intent.KindHypervisor, hypervisor) != nil {
			affected[hypervisor] = true
		}
	}
	return affected
}

// runWaitRound removes from lagging the hypervisors that reach version within timeout and can forward,
// and moves those whose identity two agents use to duplicates.
func (s intentService) runWaitRound(ctx context.Context, version uint64, lagging, duplicates map[string]bool, health waitHealth, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout+peers.ReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	listLagging := func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Collect(maps.Keys(lagging))
	}
	record := func(hypervisors []string, response *peerapi.WaitForSwitchesResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, hypervisor := range response.Duplicates {
			duplicates[hypervisor] = true
			delete(lagging, hypervisor)
		}
		health.record(hypervisors, response.Conditions)
		s.machine.Switches.ConfirmVersion(version, response.Reached...)
		for _, hypervisor := range response.Reached {
			if health.canForward(hypervisor) && !health.isPending(hypervisor) {
				delete(lagging, hypervisor)
			}
		}
		if len(lagging) == 0 {
			cancel() // A stalled master has not answered yet.
		}
	}
	var backups sync.WaitGroup
	backups.Go(func() {
		s.waitThroughBackups(ctx, version, listLagging, func(response *peerapi.WaitForSwitchesResponse) { record(response.Reached, response) })
	})
	s.peers.CallMasters(ctx, listLagging(), func(ctx context.Context, master peers.Client, hypervisors []string) {
		if master == nil {
			return
		}
		response, err := master.WaitForSwitches(ctx, connect.NewRequest(&peerapi.WaitForSwitchesRequest{
			Version: version, Hypervisors: hypervisors, TimeoutMs: uint32(timeout.Milliseconds()),
		}))
		if err == nil { // Otherwise these hypervisors keep lagging until a later round finds their master.
			record(hypervisors, response.Msg)
		}
	})
	cancel()
	backups.Wait()
}

// listHypervisors returns the IDs of the registered hypervisors, sorted.
func listHypervisors(snapshot *intent.Snapshot) []string {
	hypervisors := make([]string, 0, snapshot.CountResources(intent.KindHypervisor))
	for resource := range snapshot.ScanResources(intent.KindHypervisor) {
		hypervisors = append(hypervisors, resource.GetMetadata().ID)
	}
	return hypervisors
}
