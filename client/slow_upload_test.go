package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

func TestUnhedgedAttemptHasTimeForItsUpload(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	// The larger request needs one attempt, and the smaller one several with growing timeouts.
	for name, byteCount := range map[string]int{"large": 1 << 20, "small": 8 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startFakeCluster(t, 1)
			cluster.setBehavior(func(ctx context.Context) error { return wait.Sleep(ctx, 2500*time.Millisecond) })
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			request := client.NewApplyRequest(&holdfastv1.Operation{Action: &holdfastv1.Operation_Delete{
				Delete: &holdfastv1.ResourceReference{Kind: "port", Id: strings.Repeat("a", byteCount)},
			}})
			_, err := cluster.newUnaryClient(t, true).Apply(ctx, request)
			require.NoError(t, err)
		})
	}
}
