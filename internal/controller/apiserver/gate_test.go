package apiserver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newCallerContext(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connection{getCaller: func() (*Caller, error) { return &Caller{Text: name}, nil }})
}

func TestGateRefusesABacklogAndLetsAnotherCallerPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workDuration = 300 * time.Millisecond
		gate, outcomes := NewGate("tests", 2), make(chan string, 100)
		var calls sync.WaitGroup
		for range cap(outcomes) {
			calls.Go(func() {
				leave, err := gate.Enter(newCallerContext(t.Context(), "heavy"), 1)
				if outcomes <- GetOutcome(err); err == nil {
					time.Sleep(workDuration)
					leave()
				}
			})
		}
		synctest.Wait()
		started := time.Now()
		leave, err := gate.Enter(newCallerContext(t.Context(), "light"), 1000)
		require.NoError(t, err)
		require.Equal(t, workDuration, time.Since(started))
		leave()
		leave()

		calls.Wait()
		close(outcomes)
		counts := map[string]int{}
		for outcome := range outcomes {
			counts[outcome]++
		}
		admittedCount := 2 * int(maxQueueDuration/workDuration+1)
		require.Equal(t, map[string]int{"ok": admittedCount, ReasonOverloaded: cap(outcomes) - admittedCount}, counts)
	})
}
