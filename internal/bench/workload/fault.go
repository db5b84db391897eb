package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Action is the type of a Fault.
type Action string

// The actions on a controller.
const (
	ActionKill           Action = "kill"
	ActionPause          Action = "pause"
	ActionIsolate        Action = "isolate"
	ActionLag            Action = "lag"
	ActionReboot         Action = "reboot"
	ActionWipeDisk       Action = "wipe_disk"
	ActionRestoreOldDisk Action = "restore_old_disk"
)

// The actions on a range of agents.
const (
	ActionRestartAgent    Action = "restart_agent"
	ActionPartitionAgents Action = "partition_agents"
)

// The targets of an action on a controller.
const (
	TargetLeader   = "leader"
	TargetFollower = "follower"
	TargetBusiest  = "busiest"
)

var (
	controllerActions = []Action{ActionKill, ActionPause, ActionIsolate, ActionLag, ActionReboot, ActionWipeDisk, ActionRestoreOldDisk}
	agentActions      = []Action{ActionRestartAgent, ActionPartitionAgents}
	controllerTargets = []string{TargetLeader, TargetFollower, TargetBusiest}
)

// Fault is one line of faults.jsonl.
type Fault struct {
	// At is the time from the start of the load, and Duration the time from
	// there until the restart, resume or heal.
	At, Duration time.Duration
	Action       Action
	Target       string
}

// Validate returns an error unless the action is known and accepts the target.
func (f Fault) Validate() error {
	switch {
	case slices.Contains(agentActions, f.Action):
		_, _, err := ParseHypervisorRange(f.Target)
		return err
	case !slices.Contains(controllerActions, f.Action):
		return fmt.Errorf("action %q is not one of %q", f.Action, slices.Concat(controllerActions, agentActions))
	case !slices.Contains(controllerTargets, f.Target):
		return fmt.Errorf("target %q of action %q is not one of %q", f.Target, f.Action, controllerTargets)
	}
	return nil
}

// ParseHypervisorRange returns the inclusive bounds of the target "hypervisors:A-B".
func ParseHypervisorRange(target string) (first, last int, err error) {
	bounds, hasPrefix := strings.CutPrefix(target, "hypervisors:")
	firstText, lastText, _ := strings.Cut(bounds, "-")
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	if !hasPrefix || firstErr != nil || lastErr != nil || first > last {
		return 0, 0, fmt.Errorf("target %q is not hypervisors:A-B with 0 <= A <= B", target)
	}
	return first, last, nil
}
