package controller_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

const blackHoleSize = 1400

// dropLargePackets separates the controllers of site from others by an MTU black hole.
func (f *fixture) dropLargePackets(site, others []*cluster.Controller) {
	var hosts []*underlay.Host
	for _, controller := range others {
		hosts = append(hosts, controller.Host)
	}
	for _, controller := range site {
		_, err := controller.Host.DropLargeWith(hosts, blackHoleSize)
		f.requireNoError(err)
	}
}

// sendLargeTransactions sends controller transactions of several packets, until the test ends.
func (f *fixture) sendLargeTransactions(controller *cluster.Controller) {
	var operations []*holdfastv1.Operation
	for index := range 100 {
		operations = append(operations, putNetwork(fmt.Sprintf("large-%d", index), "10.8.0.0/24"))
	}
	service := f.dial(controller)
	go func() {
		for ; f.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
			_, _ = service.Apply(ctx, connect.NewRequest(client.NewApplyRequest(operations...))) // The black hole decides the outcome.
			cancel()
		}
	}()
}

func TestMajorityBeyondABlackHoleElectsItsOwnLeader(t *testing.T) {
	options := cluster.Options{VoterCount: 5, NonVoterCount: 2, Underlay: buildUnderlayOrRunSubprocess(t, 7)}
	if options.Underlay == nil {
		return
	}
	f := startFixture(t, options)
	f.apply(putNetwork("before", "10.1.0.0/24"))
	leader, others := f.findRoles()
	site, majority := slices.Concat(others[4:], []*cluster.Controller{others[0], leader}), others[1:4]
	f.dropLargePackets(site, majority)
	f.sendLargeTransactions(leader)

	f.waitForStatus(majority[0], func(status *holdfastv1.GetStatusResponse) bool {
		return status.HasQuorum && slices.ContainsFunc(majority, func(controller *cluster.Controller) bool { return controller.Name == status.Leader }) &&
			findController(status, leader.Name).Suspect.GetCause() == "bulk_stalled"
	})
	service := f.dial(majority[0])
	f.waitUntil(func() error {
		return getCallError(f, service.Apply, client.NewApplyRequest(putNetwork("after", "10.2.0.0/24")))
	})
	_, metrics := f.fetchMonitor(majority[0], "/metrics")
	require.Regexp(t, `holdfast_verdicts_total\{cause="[a-z_]+"\} [1-9]`, metrics)
	require.Regexp(t, `holdfast_log_sync_duration_seconds_count [1-9]`, metrics)
	require.Contains(t, metrics, fmt.Sprintf("holdfast_peer_round_trip_seconds{controller=%q}", majority[1].Name))
}

func TestFollowerThatCannotRelayIsNotCurrent(t *testing.T) {
	options := cluster.Options{VoterCount: 3, Underlay: buildUnderlayOrRunSubprocess(t, 3)}
	if options.Underlay == nil {
		return
	}
	f := startFixture(t, options)
	f.apply(putNetwork("before", "10.1.0.0/24"))
	leader, followers := f.findRoles()
	f.dropLargePackets(followers[:1], []*cluster.Controller{leader})
	f.sendLargeTransactions(followers[0])
	service := f.dial(followers[0])
	f.waitUntil(func() error {
		if status := mustCall(f, service.GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}); status.StalenessMs < 1000 && status.Leader == leader.Name {
			return fmt.Errorf("the staleness is %.0f ms, expected it to grow while the proposals are stalled", status.StalenessMs)
		}
		return nil
	})
}

func TestSessionsAndLargeResponsesAreAnnouncedToTheDetector(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	controller, _ := f.findRoles()
	requireGrowth := func(minByteCount float64, action func()) {
		getByteCount := func() float64 {
			_, metrics := f.fetchMonitor(controller, "/metrics")
			value, err := strconv.ParseFloat(regexp.MustCompile(`(?m)^holdfast_announced_transfer_bytes_total (.*)$`).FindStringSubmatch(metrics)[1], 64)
			f.requireNoError(err)
			return value
		}
		before := getByteCount()
		action()
		require.GreaterOrEqual(t, getByteCount()-before, minByteCount)
	}
	for first := 0; first < 5000; first += 250 {
		var operations []*holdfastv1.Operation
		for index := range 250 {
			operations = append(operations, putNetwork(fmt.Sprintf("%060d", first+index), "10.8.0.0/24"))
		}
		f.apply(operations...)
	}
	requireGrowth(128<<10, func() {
		mustCall(f, f.dial(controller).List, &holdfastv1.ListRequest{Kind: "network", PageSize: 5000})
	})
	requireGrowth(3*128<<10, func() { f.startFleet(3) })
}

func TestDrainedVotersDoNotKeepElectingASlowOne(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3, InterceptSyncs: true})
	leader, followers := f.findRoles()
	defer f.startLoad()()
	followers[0].DelaySyncs(30 * time.Millisecond)
	service := f.dial(leader)
	getTerm := func() uint64 { return mustCall(f, service.GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}).Term }
	term := getTerm()
	for _, controller := range []*cluster.Controller{followers[1], leader} {
		mustCall(f, service.Drain, &holdfastv1.DrainRequest{Controller: controller.Name})
	}
	time.Sleep(4 * time.Second)
	require.LessOrEqual(t, getTerm()-term, uint64(8), "elections")
}

// A verdict needs the votes of both followers, which run different releases.
func TestVerdictsFormDuringAnUpgrade(t *testing.T) {
	currentBinary, releasedBinary := clustertest.GetBinary(t), release.GetBinary(t)
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3, Binary: releasedBinary})
	leader, followers := f.findRoles()
	followers[0].Kill()
	followers[0].Command[0] = currentBinary
	f.startControllers(followers[0])
	f.waitForStatus(followers[0], func(status *holdfastv1.GetStatusResponse) bool {
		return !slices.ContainsFunc(status.Controllers, func(c *holdfastv1.ControllerStatus) bool { return c.Suspect != nil || !c.Status.GetCurrent() })
	})
	leader.Pause()
	defer leader.Resume()
	for _, follower := range followers {
		service := f.dial(follower)
		f.waitUntil(func() error {
			suspects := mustCall(f, service.GetLocalStatus, &holdfastv1.GetLocalStatusRequest{}).Suspects
			if len(suspects) != 1 || suspects[0].Name != leader.Name {
				return fmt.Errorf("%s suspects %v, expected %s", follower.Name, suspects, leader.Name)
			}
			return nil
		})
	}
}

func TestStatusWarnsOfARemovedPeerAddress(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	leader, followers := f.findRoles()
	followers[0].Kill()
	f.waitUntil(func() error {
		return getCallError(f, f.dial(leader).RemoveMember, &holdfastv1.RemoveMemberRequest{Name: followers[0].Name})
	})
	f.waitForStatus(leader, func(status *holdfastv1.GetStatusResponse) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), "The peer address "+followers[0].PeerAddress+" is no member's")
	})
}
