package controller_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestPageOfAVersionThatIsGoneFails(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, featureVersion := range []uint32{intent.FeatureVersion2, intent.SupportedFeatureVersion} {
		t.Run(fmt.Sprint(featureVersion), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: featureVersion, ControllerArguments: []string{"--checkpoint-log-bytes=1024"}})
			f.apply(putNetwork("a", "10.0.0.0/24"), putNetwork("b", "10.0.1.0/24"))
			request := &holdfastv1.ListRequest{Kind: "network", PageSize: 1}
			first := mustCall(f, f.client.Intent().List, request)
			request.PageToken = first.NextPageToken
			f.apply(putNetwork("a", "10.0.1.0/24"), putNetwork("b", "10.0.0.0/24"))
			// A controller keeps the changes since its last checkpoint across a restart.
			f.waitUntil(func() error {
				f.apply(intenttest.PutHypervisors(1000)...)
				f.requireNoError(f.Controllers[0].Stop(f.ctx))
				f.requireNoError(f.Controllers[0].Start())
				f.requireNoError(f.WaitUntilReady(f.ctx))
				page, err := tryCall(f, f.dial(f.Controllers[0]).List, request)
				if err == nil {
					require.Equal(t, first.Version, page.Version)
					return fmt.Errorf("version %d is not compacted", page.Version)
				}
				f.requireOutcome(err, "out_of_range", "compacted")
				return nil
			})
			// Client.List of the previous release would repeat its request for ever after out_of_range.
			earlier := f.dialWithoutSchemaVersion(f.Controllers[0])
			f.requireOutcome(getCallError(f, earlier.List, request), "failed_precondition", "compacted")
			f.requireOutcome(getCallError(f, earlier.List, &holdfastv1.ListRequest{PageToken: request.PageToken, Version: first.Version}), "out_of_range", "compacted")
			f.apply(putHypervisor(0))
			_, err := f.client.List(f.ctx, request)
			require.ErrorIs(t, err, client.ErrCompacted)
			require.ErrorContains(t, f.runHoldfast("get", "networks", "--page-token", request.PageToken, "--config", f.ClientConfigFile), "exit status 3")
			f.requireOutcome(getCallError(f, f.client.Intent().List, &holdfastv1.ListRequest{PageToken: "99999999/network/b"}), "out_of_range", "current version")
		})
	}
}

// Another cluster has the same versions with another history, as a restored one has.
func TestPageTokenOfAnotherHistoryFails(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	original, restored := startFixture(t, cluster.Options{VoterCount: 1}), startFixture(t, cluster.Options{VoterCount: 1})
	original.apply(putHypervisor(0), putHypervisor(1))
	request := &holdfastv1.ListRequest{PageSize: 1}
	first := mustCall(original, original.client.Intent().List, request)
	for restored.apply(putHypervisor(1)) <= first.Version {
	}
	request.PageToken = first.NextPageToken
	restored.requireOutcome(getCallError(restored, restored.client.Intent().List, request), "out_of_range", "restored")
	require.NoError(t, original.runHoldfast("get", "hypervisors", "--page-token", request.PageToken, "--config", original.ClientConfigFile))
}

func TestPageWithStatusStaysWithinItsSizeLimit(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const portCount = 5000
	f, hypervisor := startFixture(t, cluster.Options{VoterCount: 1}), strings.Repeat("h", 250)
	f.apply(intenttest.Put(&holdfastv1.Hypervisor{Id: hypervisor, TunnelIp: "192.0.2.1"}), putNetwork("n", "10.0.0.0/16"))
	f.apply(intenttest.Repeat(portCount, func(index int) any {
		return &holdfastv1.Port{Id: fmt.Sprintf("%0250d", index), Network: "n", Hypervisor: hypervisor, Mac: fmt.Sprintf("02:00:00:00:%02x:%02x", index>>8, index&255)}
	})...)
	request, listedCount := &holdfastv1.ListRequest{PageSize: intent.MaxPageSize, IncludeStatus: true}, 0
	for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
		page := mustCall(f, f.client.Intent().List, request)
		require.LessOrEqual(t, page.SizeVT(), intent.MaxPageBytes)
		statuses := page.PortStatuses
		for _, resource := range page.Resources {
			if port := resource.GetPort(); port != nil {
				require.Equal(t, []string{fmt.Sprintf("%0250d", listedCount), port.Id}, []string{port.Id, statuses[0].Id})
				listedCount, statuses = listedCount+1, statuses[1:]
			}
		}
		require.Empty(t, statuses)
		request.PageToken = page.NextPageToken
	}
	require.Equal(t, portCount, listedCount)
}

func TestUnknownFilterIsRejected(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	list, watch, filter := new(holdfastv1.ListRequest), new(holdfastv1.WatchRequest), protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "a")
	list.ProtoReflect().SetUnknown(filter)
	watch.ProtoReflect().SetUnknown(filter)
	f.requireOutcome(getCallError(f, f.client.Intent().List, list), "invalid_argument", "unknown field")
	f.requireOutcome(f.client.Watch(f.ctx, watch, func(*holdfastv1.WatchResponse) error { return errStopWatch }), "invalid_argument", "unknown field")
}

// A restore names the history, which feature version 1 has not. A watcher from before it must not take that for its own.
func TestWatchFromAnUnnamedHistoryDoesNotContinueInANamedOne(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	original := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion1})
	restored := startFixture(t, cluster.Options{VoterCount: 1})
	for range 10 {
		original.apply(putHypervisor(0))
	}
	listed := mustCall(original, original.client.Intent().List, &holdfastv1.ListRequest{})
	for restored.apply(putHypervisor(1)) <= listed.Version {
	}
	request := &holdfastv1.WatchRequest{FromVersion: &listed.Version, HistoryId: listed.HistoryId}
	stopWatch := func(*holdfastv1.WatchResponse) error { return errStopWatch }
	require.ErrorIs(t, restored.client.Watch(restored.ctx, request, stopWatch), client.ErrCompacted)
	_, err := original.client.Cluster().RaiseFeatureVersion(original.ctx, connect.NewRequest(&holdfastv1.RaiseFeatureVersionRequest{FeatureVersion: intent.FeatureVersion2}))
	require.NoError(t, err)
	original.apply(putHypervisor(0))
	require.ErrorIs(t, original.client.Watch(original.ctx, request, stopWatch), errStopWatch)
}

func TestListingAndItsWatchOutlastTheHistory(t *testing.T) {
	const groupCount = 2000
	f := startFixture(t, cluster.Options{VoterCount: 1})
	putGroups := func(round int) (version uint64) {
		labels := map[string]string{}
		for index := range 8 {
			labels[fmt.Sprint("key", index)] = strings.Repeat("x", 240) + fmt.Sprint(round)
		}
		return f.apply(intenttest.Repeat(groupCount, func(index int) any {
			return intenttest.Put(&holdfastv1.SecurityGroup{Id: fmt.Sprint("group-", index), Tenant: "acme", Labels: labels})
		})...)
	}
	listedVersion := putGroups(0)
	request := &holdfastv1.ListRequest{PageSize: groupCount / 4}
	first := mustCall(f, f.client.Intent().List, request)
	watchRequest, errFinished := &holdfastv1.WatchRequest{FromVersion: &first.Version, HistoryId: first.HistoryId}, errors.New("finished")
	var lastVersion uint64
	for round := 1; round <= 7; round++ {
		lastVersion = putGroups(round)
	}
	require.ErrorIs(t, f.client.Watch(f.ctx, watchRequest, func(*holdfastv1.WatchResponse) error { return errFinished }), client.ErrCompacted)

	request.PageToken = first.NextPageToken
	rest, err := f.client.List(f.ctx, request)
	require.NoError(t, err)
	require.Len(t, rest.Resources, groupCount-len(first.Resources))
	for _, resource := range rest.Resources {
		require.Equal(t, listedVersion, resource.Version)
	}

	watchRequest.CoalesceBacklog = true
	var transactions []*holdfastv1.WatchedTransaction
	require.Equal(t, errFinished, f.client.Watch(f.ctx, watchRequest, func(response *holdfastv1.WatchResponse) error {
		transactions = append(transactions, response.Transactions...)
		if len(transactions) == 2 {
			return errFinished
		} else if len(response.Transactions) > 0 {
			f.apply(putHypervisor(0))
		}
		return nil
	}))
	require.True(t, transactions[0].IsCoalesced)
	require.Len(t, transactions[0].Changes, groupCount)
	for _, change := range transactions[0].Changes {
		require.Equal(t, lastVersion, change.Resource.Version)
	}
	require.Equal(t, "hypervisor", transactions[1].Changes[0].Kind)
}
