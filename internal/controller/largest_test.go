package controller_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/backup"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestLargestResourcesReachAWatchAListingASwitchAndABackup(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.startFleet(1)
	empty, err := f.client.List(f.ctx, &holdfastv1.ListRequest{})
	require.NoError(t, err)
	var version uint64
	for _, operations := range intenttest.ListLargestTransactions() {
		version = f.apply(operations...)
	}
	require.NoError(t, f.fleet.WaitForVersion(f.ctx, version))

	listed, err := f.client.List(f.ctx, &holdfastv1.ListRequest{Kind: "router"})
	require.NoError(t, err)
	require.Len(t, listed.Resources[0].GetRouter().GetRoutes(), intent.MaxRoutesPerRouter)

	errFound := errors.New("the watch has delivered the router")
	require.ErrorIs(t, f.client.Watch(f.ctx, &holdfastv1.WatchRequest{FromVersion: &empty.Version, HistoryId: empty.HistoryId}, func(response *holdfastv1.WatchResponse) error {
		for _, transaction := range response.Transactions {
			for _, change := range transaction.Changes {
				if change.GetResource().GetRouter().EqualVT(listed.Resources[0].GetRouter()) {
					return errFound
				}
			}
		}
		return nil
	}), errFound)

	file, err := os.ReadFile(f.saveBackup())
	require.NoError(t, err)
	_, restored, err := backup.Read(file)
	require.NoError(t, err)
	routers, _, err := restored.Snapshot().List(intent.Filter{Kind: intent.KindRouter}, "", 1)
	require.NoError(t, err)
	require.True(t, routers[0].EqualVT(listed.Resources[0]))
}
