package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
)

func dumpFlows(group *agentGroup) (string, error) {
	output, err := group.host.Run("ovs-ofctl", "-O", "OpenFlow15", "--no-stats", "--no-names", "dump-flows", "br-int")
	return strings.Join(slices.Sorted(strings.Lines(output)), ""), err
}

// restoreSwitchWithoutControllers kills a busy agent under load, and then its Open vSwitch. Only the saved frames can restore the table.
func restoreSwitchWithoutControllers(r *run) {
	group := r.agentGroups[2]
	defer r.beginInterval(&r.record.agentOutages)(startAllowance)
	for range 4 {
		r.restartAgent(group)
		r.sleepBetween(50*time.Millisecond, 900*time.Millisecond)
	}
	r.waitForAgents()
	r.sleepBetween(0, time.Second)
	defer r.beginOutage()(startAllowance)
	r.kill(r.cluster.Controllers...)
	defer r.start(r.cluster.Controllers...)
	r.holdMajorityLoss(2*time.Second, nil)
	expected, err := dumpFlows(group)
	r.expectSuccess(err)

	// No sample is taken while the table is empty because of this fault.
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.process.Kill()
	group.host.KillSwitch()
	r.expectSuccess(group.host.StartSwitch())
	group.bootCount++
	if flows, _ := dumpFlows(group); flows == expected { // The bridge may not exist yet.
		r.expectSuccess(errors.New("the restart of Open vSwitch kept its flows"))
	}
	r.replaceProcess(group)
	r.waitUntil(func(ctx context.Context) error {
		var states []switchState
		body, _ := group.fetchPath(ctx, "/switches")
		if json.Unmarshal(body, &states) != nil || len(states) == 0 || states[0].FlowCount == 0 {
			return fmt.Errorf("%s reports no flows: %s", group.name, body)
		}
		actual, err := dumpFlows(group)
		if err == nil && actual != expected {
			return fmt.Errorf("%s has %d flows that differ from the %d before its restart", group.name, strings.Count(actual, "\n"), strings.Count(expected, "\n"))
		}
		return err
	})
}

// expectCurrentReads requires that each controller answers a read within the 5 s bound, three times in a row.
func (r *run) expectCurrentReads(controllers []*cluster.Controller) {
	var readers sync.WaitGroup
	for _, controller := range controllers {
		readers.Go(func() {
			for range 3 {
				start := r.getTime()
				r.waitUntil(func(ctx context.Context) error {
					_, err := r.directClients[controller.Index].Get(ctx, connect.NewRequest(&holdfastv1.GetRequest{Kind: "port", Id: "port-0"}))
					return err
				})
				var latency time.Duration
				r.updateRecord(func() { latency = r.record.getRunTime(start, r.getTime()) })
				if latency > deliveryBound {
					r.expectSuccess(fmt.Errorf("%s answered a read after %v, expected at most %v", controller.Name, latency, deliveryBound))
				}
				time.Sleep(500 * time.Millisecond)
			}
		})
	}
	readers.Wait()
}

// failRelays fails a follower and a third of the non-voters. Every other member must stay current, whichever upstream it had.
func failRelays(r *run) {
	c := r.drawControllers(0)
	follower := c[1+slices.IndexFunc(c[1:], func(controller *cluster.Controller) bool { return controller.Voter })]
	nonVoters := slices.DeleteFunc(slices.Clone(c), func(controller *cluster.Controller) bool { return controller.Voter })
	targets := append(nonVoters[:len(nonVoters)/3], follower)
	for _, target := range targets {
		switch kind := r.random.IntN(5); {
		case kind == 0:
			defer r.pause(target)()
		case kind == 1:
			defer r.cluster.BlockOutbound(target)()
		case kind == 2:
			defer r.cluster.DelayInbound(target, 3*time.Second)()
		case kind == 3 && !target.Voter:
			r.expectSuccess(target.WipeDisk())
			defer r.start(target)
		default:
			r.kill(target)
			defer r.start(target)
		}
	}
	r.expectCurrentReads(slices.DeleteFunc(c, func(controller *cluster.Controller) bool { return slices.Contains(targets, controller) }))
	time.Sleep(longFault)
}

// cutNonVoterLinks separates two halves of the non-voters, which the leader's plan does not know.
func cutNonVoterLinks(r *run) {
	nonVoters := slices.DeleteFunc(r.drawAnyControllers(), func(controller *cluster.Controller) bool { return controller.Voter })
	half := len(nonVoters) / 2
	defer r.cutLinks(nonVoters[:half], nonVoters[half:])()
	r.expectCurrentReads(r.cluster.Controllers)
	time.Sleep(longFault)
}

// stopWithCheckpoint stops controller, and reports whether its log shows a checkpoint during the stop.
func (r *run) stopWithCheckpoint(controller *cluster.Controller) bool {
	r.stop(controller)
	log, err := os.ReadFile(controller.LogFile)
	r.expectSuccess(err)
	parts := strings.Split(string(log), "handing over before shutdown")
	return len(parts) > 1 && strings.Contains(parts[len(parts)-1], "wrote a checkpoint")
}

// cutPowerDuringStops lets execution accumulate until a planned stop writes a checkpoint. The others then lose power during their stops.
func cutPowerDuringStops(r *run) {
	c := r.drawAnyControllers()
	for round := 0; ; round++ {
		if round == 8 || len(r.failures) > 0 {
			r.expectSuccess(errors.New("no planned stop wrote a checkpoint"))
			return
		}
		for range 10 {
			r.fillLog()
		}
		// A start replays the log, so the execution since the last checkpoint adds up over the rounds.
		hasCheckpoint := r.stopWithCheckpoint(c[0])
		r.start(c[0])
		r.waitUntilReady()
		if hasCheckpoint {
			break
		}
	}
	defer r.beginOutage()(recoveryAllowance)
	for _, controller := range c[1:] {
		var stop sync.WaitGroup
		stop.Go(func() { _ = controller.Stop(r.ctx) }) // The kill makes it fail.
		r.sleepBetween(time.Millisecond, 150*time.Millisecond)
		controller.Kill()
		stop.Wait()
		r.powerOff(controller)
		r.start(controller)
		r.waitUntilReady()
	}
	r.powerOff(c...)
	r.start(c...)
}
