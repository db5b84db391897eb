package fault

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countingAgents counts the faults that are in force.
type countingAgents struct{ activeCount int }

func (a *countingAgents) InjectFault(context.Context, Action, []string, []string) (func() error, error) {
	a.activeCount++
	return func() error { a.activeCount--; return nil }, nil
}

func TestInterruptedFaultIsUndoneAndRecorded(t *testing.T) {
	agents := &countingAgents{}
	injector := NewInjector(nil, nil, agents, 1, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorIs(t, injector.InjectAgents(ctx, PartitionAgents, []string{"hv-0"}, nil, time.Hour), context.DeadlineExceeded)
	require.Zero(t, agents.activeCount)
	require.Len(t, injector.GetEvents(), 1)
}
