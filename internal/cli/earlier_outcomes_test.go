package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// earlierController deduplicates like the previous release. It puts all ports again before each of its first putCount requests.
type earlierController struct {
	api.UnimplementedIntentServiceHandler
	api.UnimplementedClusterServiceHandler
	mutex             sync.Mutex
	version, putCount uint64
	deleteCount       int
	// operations and failures are by request ID.
	operations map[string][]*holdfastv1.Operation
	failures   map[string]error
}

func (c *earlierController) GetLocalStatus(context.Context, *connect.Request[holdfastv1.GetLocalStatusRequest]) (*connect.Response[holdfastv1.LocalStatus], error) {
	return connect.NewResponse(&holdfastv1.LocalStatus{SupportedFeatureVersion: intent.FeatureVersion3}), nil
}

func (c *earlierController) Apply(_ context.Context, call *connect.Request[holdfastv1.ApplyRequest]) (*connect.Response[holdfastv1.ApplyResponse], error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id, operations := call.Msg.RequestId, call.Msg.Operations
	if recorded, found := c.operations[id]; !found {
		c.operations[id], c.version = operations, min(c.version+1, c.putCount)
		if index := slices.IndexFunc(operations, func(o *holdfastv1.Operation) bool { return o.GetExpectedVersion() != c.version }); index < 0 {
			c.deleteCount++
		} else {
			c.failures[id] = fmt.Errorf(`operations[%d]: port "p": expected_version "%d": the resource exists with version %d`, index, operations[index].GetExpectedVersion(), c.version)
		}
	} else if !slices.EqualFunc(recorded, operations, (*holdfastv1.Operation).EqualVT) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("was already used for a request with a different payload"))
	}
	if failure := c.failures[id]; failure != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, failure)
	}
	return connect.NewResponse(&holdfastv1.ApplyResponse{Version: c.version + 1}), nil
}

// startEarlierController returns the controller, and a function that runs one command on it, always with the same request ID.
func startEarlierController(t *testing.T, portCount int, putCount uint64) (*earlierController, func(timeout time.Duration) (writeResult, error)) {
	controller := &earlierController{putCount: putCount, operations: map[string][]*holdfastv1.Operation{}, failures: map[string]error{}}
	o := newTestOperator(t, controller, controller)
	return controller, func(timeout time.Duration) (writeResult, error) {
		o.timeout = timeout
		items := make([]intentfile.Item, portCount)
		for index := range items {
			items[index].Operation = newDeleteOperation(intentfile.Name{Kind: "port", ID: fmt.Sprint("p", index)})
		}
		return o.deleteAllOrFail(&holdfastv1.ApplyRequest{RequestId: "first"}, items, true)
	}
}

func TestRepeatedDeleteRebuildsItsAttemptsOnAnEarlierController(t *testing.T) {
	_, runDelete := startEarlierController(t, 1, 10)
	for range 2 {
		result, err := runDelete(time.Minute)
		require.NoError(t, err)
		require.EqualValues(t, 11, result.Version)
	}
}

func TestOnePutOfManyTargetsCostsFewAttemptsOnAnEarlierController(t *testing.T) {
	const portCount = 100
	controller, runDelete := startEarlierController(t, portCount, portCount+2) // The last put follows all first reads.
	for range 2 {
		result, err := runDelete(time.Minute)
		require.NoError(t, err)
		require.EqualValues(t, portCount+3, result.Version)
	}
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	maps.DeleteFunc(controller.operations, func(_ string, operations []*holdfastv1.Operation) bool { return len(operations) == 1 })
	require.LessOrEqual(t, len(controller.operations), 6, "transactions with all targets")
}

func TestDeleteThatTimedOutStaysFailedOnAnEarlierController(t *testing.T) {
	controller, runDelete := startEarlierController(t, 1, 1<<60)
	_, err := runDelete(3 * time.Second)
	require.ErrorContains(t, err, "the resources kept changing")
	controller.mutex.Lock()
	controller.putCount = controller.version
	controller.mutex.Unlock()
	_, err = runDelete(time.Minute)
	require.ErrorContains(t, err, "has failed and changed nothing")
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	require.Zero(t, controller.deleteCount)
}
