package controller

import (
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/session"
)

func TestOnlyASwitchThatMissesAnOldChangeIsStale(t *testing.T) {
	var tracker progressTracker
	var sessions []session.Info
	now := time.Unix(0, 0)
	for second := range uint64(10) {
		now = now.Add(time.Second)
		sessions = []session.Info{
			{Hypervisor: "trailing", SentVersion: 100*second + 100, Version: 100 * second},
			{Hypervisor: "idle", SentVersion: 5, Version: 5},
			{Hypervisor: "just-changed", SentVersion: 5 + 900*(second/9), Version: 5},
			{Hypervisor: "stalled", SentVersion: 100*second + 100, Version: 50},
			{Hypervisor: "silent", ReportAge: 2 * staleAfter},
			{Hypervisor: "failing", SwitchError: "connection refused"},
			{Hypervisor: "held", SentVersion: 5, HoldReason: "another cluster"},
		}
		tracker.record(now, 0, 0, sessions)
	}
	for index, expected := range []string{agentCurrent, agentCurrent, agentCurrent, agentStale, agentStale, agentStale, agentHeld} {
		if state := tracker.classifyAgent(now, sessions[index], 0); state != expected {
			t.Errorf("%s is %s, expected %s", sessions[index].Hypervisor, state, expected)
		}
	}
	if state := tracker.classifyAgent(now, sessions[1], 2*staleAfter); state != agentStale {
		t.Errorf("the agent of a stale replica is %s, expected %s", state, agentStale)
	}
}

func TestSwitchThatAdvancesTooSlowlyStaysStale(t *testing.T) {
	var tracker progressTracker
	for second := range uint64(60) {
		now := time.Unix(int64(second), 0)
		sessions := []session.Info{
			{Hypervisor: "slow", SentVersion: 100 * second, Version: 50 * second},
			{Hypervisor: "without-snapshot", Epoch: 7},
		}
		tracker.record(now, 0, 0, sessions)
		for _, info := range sessions {
			if state := tracker.classifyAgent(now, info, 0); second >= 14 && state != agentStale || second <= 5 && state != agentCurrent {
				t.Fatalf("after %d s, %s is %s", second, info.Hypervisor, state)
			}
		}
	}
}

func TestOnlyAStalledApplyLoopIsUnhealthy(t *testing.T) {
	var tracker progressTracker
	now := time.Unix(0, 0)
	for _, step := range []struct {
		appliedIndex, commitIndex uint64
		healthy                   bool
	}{{5, 5, true}, {5, 5, true}, {5, 900, true}, {6, 900, true}, {6, 900, false}, {7, 900, true}} {
		now = now.Add(2 * applyStallTimeout)
		tracker.record(now, step.appliedIndex, step.commitIndex, nil)
		if err := tracker.checkReplica(now, step.appliedIndex); (err == nil) != step.healthy {
			t.Fatalf("step %+v: health check returned %v", step, err)
		}
	}
}
