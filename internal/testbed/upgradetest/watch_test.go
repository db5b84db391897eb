package upgradetest

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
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
