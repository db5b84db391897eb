package controller_test

import (
	"bufio"
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

var errStopWatch = errors.New("the test has ended the watch")

func TestWatchResumesOnEveryController(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.apply(putNetwork("first", "10.0.0.0/24"))
	listed, err := f.client.List(f.ctx, &holdfastv1.ListRequest{})
	require.NoError(t, err)
	transactions, result := make(chan *holdfastv1.WatchedTransaction, 100), make(chan error, 1)
	go func() {
		defer close(transactions)
		result <- f.client.Watch(f.ctx, &holdfastv1.WatchRequest{FromVersion: &listed.Version, HistoryId: listed.HistoryId}, func(response *holdfastv1.WatchResponse) error {
			for _, transaction := range response.Transactions {
				transactions <- transaction
				if transaction.Changes[0].Action == "delete" {
					return errStopWatch
				}
			}
			return nil
		})
	}()
	requireTransaction := func(version uint64, changeCount int) {
		t.Helper()
		transaction := <-transactions
		require.Equal(t, version, transaction.GetVersion())
		require.Len(t, transaction.GetChanges(), changeCount)
	}
	requireTransaction(f.apply(intenttest.PutHypervisors(5000)...), 5000)
	for index, controller := range f.Controllers {
		before := f.apply(putNetwork(fmt.Sprint("before-", index), "10.0.0.0/24"))
		controller.Kill()
		after := f.apply(putNetwork(fmt.Sprint("after-", index), "10.0.0.0/24"))
		requireTransaction(before, 1)
		requireTransaction(after, 1)
		require.NoError(t, controller.Start())
		require.NoError(t, f.WaitUntilReady(f.ctx))
	}
	requireTransaction(f.apply(intenttest.Delete(intent.KindNetwork, "first")), 1)
	require.ErrorIs(t, <-result, errStopWatch)

	for _, request := range []*holdfastv1.WatchRequest{{FromVersion: new(uint64(1 << 40))}, {FromVersion: &listed.Version, HistoryId: listed.HistoryId + 2}} {
		require.ErrorIs(t, f.client.Watch(f.ctx, request, func(*holdfastv1.WatchResponse) error { return errStopWatch }), client.ErrCompacted)
	}
	f.requireOutcome(f.client.Watch(f.ctx, &holdfastv1.WatchRequest{Kind: "gateway"}, nil), "invalid_argument", "gateway")
}

func TestListPagesAndWatchesOfOneCluster(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	first, second := f.dial(f.Controllers[0]), f.dial(f.Controllers[1])
	version := f.apply(putNetwork("a", "10.0.0.0/24"), putNetwork("b", "10.0.0.0/24"), putNetwork("d", "10.0.0.0/24"))

	// A watcher that reads nothing must not delay what follows.
	stalled, err := f.dial(f.Controllers[0]).Watch(f.ctx, connect.NewRequest(&holdfastv1.WatchRequest{}))
	require.NoError(t, err)
	require.True(t, stalled.Receive())
	for round := range 12 {
		f.apply(intenttest.Repeat(1000, func(index int) any {
			return &holdfastv1.SecurityGroup{Id: fmt.Sprint("g", index), Tenant: "other", Labels: map[string]string{"a": strings.Repeat(fmt.Sprint(round%10), 250), "b": strings.Repeat("b", 250)}}
		})...)
	}

	page := mustCall(f, first.List, &holdfastv1.ListRequest{Kind: "network", PageSize: 1})
	changed := f.apply(intenttest.Delete(intent.KindNetwork, "b"), putNetwork("c", "10.0.0.0/24"), putNetwork("d", "10.1.0.0/24"))
	rest := mustCall(f, second.List, &holdfastv1.ListRequest{Kind: "network", PageToken: page.NextPageToken})
	require.Equal(t, page.Version, rest.Version)
	require.Len(t, rest.Resources, 2)
	require.Equal(t, []any{"b", version}, []any{rest.Resources[0].GetNetwork().GetId(), rest.Resources[1].Version})
	rest = mustCall(f, second.List, &holdfastv1.ListRequest{Kind: "network", PageToken: "network/b"})
	require.Equal(t, "c", rest.Resources[0].GetNetwork().GetId(), "a token of the first release reads the current version")
	f.requireOutcome(getCallError(f, second.List, &holdfastv1.ListRequest{Version: 1 << 40}), "out_of_range", "current version")

	response, err := first.httpClient.Post(f.Controllers[0].GetAPIURL()+api.IntentServiceWatchProcedure, "application/json",
		strings.NewReader(fmt.Sprintf(`{"from_version": "%d", "id": "d"}`, version)))
	require.NoError(t, err)
	defer response.Body.Close()
	var line string
	// Earlier responses may only advance the version.
	for lines := bufio.NewReader(response.Body); !strings.Contains(line, "transactions"); {
		line, err = lines.ReadString('\n')
		require.NoError(t, err)
	}
	f.requireContains(strings.ReplaceAll(line, " ", ""), fmt.Sprintf(`{"transactions":[{"version":"%d","changes":[{"kind":"network","id":"d","action":"update"`, changed), "10.1.0.0/24")
	_, body := f.postJSON(first.httpClient, f.Controllers[0], api.IntentServiceWatchProcedure, `{"tenant": null}`)
	f.requireContains(body, `{"error":`, "invalid_argument", "tenant", "is blank")
	_, body = f.postJSON(first.httpClient, f.Controllers[0], api.IntentServiceWatchProcedure, `{"from_version": "99999999", "history_id": null}`)
	f.requireContains(body, "history_id", "is blank")
}
