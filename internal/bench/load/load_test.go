package load

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

type applyFunc func(*holdfastv1.ApplyRequest) (uint64, error)

func (f applyFunc) Apply(_ context.Context, request *holdfastv1.ApplyRequest) (uint64, error) {
	return f(request)
}

func TestOnlyOrderingKeysDelayChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime = time.Second
		generator := NewGenerator(applyFunc(func(*holdfastv1.ApplyRequest) (uint64, error) {
			time.Sleep(serviceTime)
			return 1, nil
		}))
		changes := []workload.Change{
			{At: 0, OrderingKey: "a"}, {At: 10 * time.Millisecond}, {At: 20 * time.Millisecond},
			{At: 30 * time.Millisecond, OrderingKey: "a"}, {At: 40 * time.Millisecond, OrderingKey: "b"},
			{At: time.Hour},
		}
		stop := make(chan struct{})
		time.AfterFunc(50*time.Millisecond, func() { close(stop) })
		start := history.Now()
		calls := generator.Run(t.Context(), NewSchedule(changes), start, stop)

		expectedSendTimes := []time.Duration{0, changes[1].At, changes[2].At, serviceTime, changes[4].At}
		if len(calls) != len(expectedSendTimes) {
			t.Fatalf("%d calls, expected %d", len(calls), len(expectedSendTimes))
		}
		for index, call := range calls {
			if call.Scheduled.Sub(start) != changes[index].At || call.Sent.Sub(start) != expectedSendTimes[index] || call.Outcome != history.Acknowledged {
				t.Errorf("call %d: scheduled at %v, sent at %v, %s; expected %v, %v, acknowledged",
					index, call.Scheduled.Sub(start), call.Sent.Sub(start), call.Outcome, changes[index].At, expectedSendTimes[index])
			}
		}
	})
}

func TestQueueOfALargeTenantDelaysNoOtherChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator := NewGenerator(applyFunc(func(*holdfastv1.ApplyRequest) (uint64, error) {
			time.Sleep(time.Minute)
			return 1, nil
		}))
		changes := append(slices.Repeat([]workload.Change{{IsOfLargeTenant: true}}, 2*maxAttemptsInFlight), workload.Change{At: time.Second})
		if last := generator.Run(t.Context(), NewSchedule(changes), history.Now(), nil)[len(changes)-1]; last.Sent != last.Scheduled {
			t.Errorf("the small tenant's change was sent %v late, expected 0", last.Sent.Sub(last.Scheduled))
		}
	})
}

func TestRetriesKeepTheRequestID(t *testing.T) {
	results := []error{client.ErrRefused, client.ErrOutcomeUnknown, client.ErrRefused, nil}
	requestIDs := make(map[string]bool)
	generator := NewGenerator(applyFunc(func(request *holdfastv1.ApplyRequest) (uint64, error) {
		requestIDs[request.RequestId] = true
		err := results[0]
		results = results[1:]
		return 7, err
	}))
	call := generator.Run(t.Context(), NewSchedule([]workload.Change{{}}), history.Now(), nil)[0]
	if call.Outcome != history.Acknowledged || call.Version != 7 || call.RefusedAttempts != 2 || call.UnknownAttempts != 1 || len(requestIDs) != 1 {
		t.Errorf("call is %+v with %d request IDs; expected version 7 after 2 refused and 1 unknown attempts with one ID", call, len(requestIDs))
	}
}

func TestConflictIsRepeatedAsNewRequestUntilTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for conflictCount, expected := range map[int]history.Outcome{3: history.Acknowledged, 1000: history.Rejected} {
			requestIDs := make(map[string]bool)
			generator := NewGenerator(applyFunc(func(request *holdfastv1.ApplyRequest) (uint64, error) {
				if requestIDs[request.RequestId] = true; len(requestIDs) <= conflictCount {
					return 0, connect.NewError(connect.CodeFailedPrecondition, errors.New("the network does not exist"))
				}
				return 7, nil
			}))
			generator.ConflictTimeout = time.Second
			if call := generator.Run(t.Context(), NewSchedule([]workload.Change{{}}), history.Now(), nil)[0]; call.Outcome != expected {
				t.Errorf("after %d conflicts the call is %+v, expected outcome %v", conflictCount, call, expected)
			}
		}
	})
}

func TestImportStopsAtARejectedTransaction(t *testing.T) {
	callCount := 0
	generator := NewGenerator(applyFunc(func(*holdfastv1.ApplyRequest) (uint64, error) {
		if callCount++; callCount == 2 {
			return 0, errors.New("invalid")
		}
		return 1, nil
	}))
	if _, err := generator.Import(t.Context(), make([]*holdfastv1.Operation, 3*importOperationCount)); err == nil || callCount != 2 {
		t.Errorf("Import returned %v after %d calls, expected an error after 2", err, callCount)
	}
}
