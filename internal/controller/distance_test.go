package controller_test

import (
	"fmt"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestDistantControllersServeClientsAndAgents(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	const roundTrip = 120 * time.Millisecond
	f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
	for _, controller := range f.Controllers {
		controller.Kill()
		f.DelayInbound(controller, roundTrip/2)
	}
	f.startControllers(f.Controllers...)
	for index, controller := range f.Controllers {
		request := &holdfastv1.ApplyRequest{Operations: []*holdfastv1.Operation{putNetwork(fmt.Sprint("network-", index), "10.0.0.0/24")}}
		f.waitUntil(func() error { return getCallError(f, f.dial(controller).Apply, request) })
	}
	f.startFleet(12)
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool {
		for _, controller := range status.Controllers {
			if !controller.Status.GetCurrent() || controller.Suspect != nil {
				return false
			}
		}
		return status.Agents.ConnectedCount == 12 && status.Agents.StaleCount == 0
	})

	// A return needs a controller that is current, and has not lagged for its hold-down.
	restarted := f.Controllers[1]
	f.waitForSessions(restarted.Name, true)
	restarted.Kill()
	f.waitForSessions(restarted.Name, false)
	f.startControllers(restarted)
	f.waitForSessions(restarted.Name, true)
}
