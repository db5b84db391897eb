package checker

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

func TestProgressNamesTheCurrentPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		c := &checker{options: Options{Logger: slog.New(slog.NewTextHandler(&output, nil))}}
		c.startPhase("replay", 10).doneCount.Add(3)
		ctx, cancel := context.WithTimeout(t.Context(), 2*progressInterval+time.Second)
		defer cancel()
		c.logProgress(ctx, progressInterval)
		require.Equal(t, 2, strings.Count(output.String(), "phase=replay done=3/10"))
	})
}

func TestEarlyDeliveriesAreComplete(t *testing.T) {
	s := newSimulation(t, "hv-0", "hv-1")
	s.applyWorkload(generateWorkload(t, "small", workload.Options{Duration: 100 * time.Millisecond}), func() { s.synchronizeAll() })
	var early []Delivery
	result := Check(s.buildRun(), Options{OnDeliveries: func(deliveries []Delivery) { early = append(early, deliveries...) }})
	require.NotEmpty(t, early)
	require.Equal(t, result.Deliveries, early)
}
