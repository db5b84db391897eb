package upgradetest

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

func TestWatchOfAnUnnamedHistoryResumesOnThePreviousRelease(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion1})
	listed, err := d.Client.List(d.ctx, &holdfastv1.ListRequest{})
	require.NoError(t, err)
	// An upgraded controller would have given this history_id.
	request, errStop := &holdfastv1.WatchRequest{FromVersion: &listed.Version, HistoryId: holdfastv1.UnnamedHistoryID}, errors.New("the test has ended the watch")
	require.ErrorIs(t, d.Client.Watch(d.ctx, request, func(*holdfastv1.WatchResponse) error { return errStop }), errStop)
}

func TestWatchOfAGeneratedStubResumesOnThePreviousReleaseAtFeatureVersion1(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion1})
	previous := d.Controllers[0].Command[0]
	listWith := func(binary string) (listed *holdfastv1.ListResponse) {
		d.replaceController(0, binary)
		require.NoError(t, cluster.WaitUntil(d.ctx, func() (err error) {
			listed, err = d.Client.List(d.ctx, &holdfastv1.ListRequest{})
			return err
		}))
		return listed
	}
	listed := listWith(d.current)
	listWith(previous)
	stream, err := d.Client.Intent().Watch(d.ctx, connect.NewRequest(&holdfastv1.WatchRequest{FromVersion: &listed.Version, HistoryId: listed.HistoryId}))
	require.NoError(t, err)
	defer stream.Close()
	stream.Receive()
	require.NoError(t, stream.Err())
}
