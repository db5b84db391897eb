package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// A removal is refused only after removalCheckTimeout, so that a restart or a stall just before it does not fail it.
	removalCheckTimeout  = 2 * time.Second
	removalCheckInterval = 100 * time.Millisecond
)

// memberHealth tells which members could keep the cluster working.
type memberHealth struct {
	controllers []*holdfastv1.ControllerStatus
	// unreachableVoters has the report of each member. That of an earlier release
	// is empty, so a link between two such members is not checked.
	unreachableVoters map[string][]string
}

// newMemberHealth takes controllers after markSuspects.
func newMemberHealth(controllers []*holdfastv1.ControllerStatus, reports []peers.MemberReport) memberHealth {
	health := memberHealth{controllers, map[string][]string{}}
	for _, result := range reports {
		health.unreachableVoters[result.Member.Name] = result.Report.GetUnreachableVoters()
	}
	return health
}

// isUsable is true during a hold-down, in which a controller is healthy again.
func isUsable(controller *holdfastv1.ControllerStatus) bool {
	return controller.Status.GetReady() && (controller.Suspect == nil || controller.Suspect.Recovering)
}

func (h memberHealth) areConnected(first, second string) bool {
	return !slices.Contains(h.unreachableVoters[first], second) && !slices.Contains(h.unreachableVoters[second], first)
}

// hasConnectedSet reports whether size of voters are all connected to each other. One voter that
// reaches a majority is not enough: it cannot be elected while another of them has a longer log.
func (h memberHealth) hasConnectedSet(voters []string, size int) bool {
	for ; size > 0 && len(voters) >= size; voters = voters[1:] {
		connected := slices.DeleteFunc(slices.Clone(voters[1:]), func(other string) bool { return !h.areConnected(voters[0], other) })
		if h.hasConnectedSet(connected, size-1) {
			return true
		}
	}
	return size == 0
}

func (h memberHealth) countVoters() (count int) {
	for _, controller := range h.controllers {
		if controller.Member.Voter {
			count++
		}
	}
	return count
}

// explainMissingQuorum returns "" if a majority of voterCount voters can commit without the one called excluded.
func (h memberHealth) explainMissingQuorum(excluded string, voterCount int) string {
	var voters, causes []string
	for _, controller := range h.controllers {
		switch name := controller.Member.Name; {
		case !controller.Member.Voter || name == excluded:
		case isUsable(controller):
			voters = append(voters, name)
		case controller.Status.GetReady():
			causes = append(causes, fmt.Sprintf("%s is suspected (%s)", name, controller.Suspect.Cause))
		}
	}
	majority := voterCount/2 + 1
	if len(voters) < majority {
		return strings.Join(slices.Insert(causes, 0, fmt.Sprintf("%d ready voters would remain, and a majority is %d", len(voters), majority)), "; ")
	}
	if h.hasConnectedSet(voters, majority) {
		return ""
	}
	for index, first := range voters {
		for _, second := range voters[index+1:] {
			if !h.areConnected(first, second) {
				causes = append(causes, fmt.Sprintf("%s and %s cannot replicate to each other", first, second))
			}
		}
	}
	return fmt.Sprintf("no %d of the remaining voters could commit together: %s", majority, strings.Join(causes, "; "))
}

// explainUnsafeStop returns "" if the cluster keeps working without candidate.
func (h memberHealth) explainUnsafeStop(candidate *holdfastv1.ControllerStatus) string {
	if candidate.Member.Voter {
		if reason := h.explainMissingQuorum(candidate.Member.Name, h.countVoters()); reason != "" {
			return reason
		}
	}
	hasOtherMaster := slices.ContainsFunc(h.controllers, func(other *holdfastv1.ControllerStatus) bool {
		return other != candidate && isUsable(other) && other.Weight > 0 && !other.Drained
	})
	if candidate.Status.GetSessionCount() > 0 && !hasOtherMaster {
		return "no other ready controller accepts agents"
	}
	return ""
}

// explainUnsafeRemoval returns "" unless removing the member called name would end a working quorum.
// Without a majority that is healthy and fully connected, a removal may be the repair. It is then
// refused only if the remaining voters could have no leader.
func (h memberHealth) explainUnsafeRemoval(name string) string {
	voterCount := h.countVoters()
	isVoter := slices.ContainsFunc(h.controllers, func(controller *holdfastv1.ControllerStatus) bool {
		return controller.Member.Name == name && controller.Member.Voter
	})
	if !isVoter || voterCount == 1 {
		return ""
	}
	reason := h.explainMissingQuorum(name, voterCount-1)
	if h.explainMissingQuorum("", voterCount) != "" && h.hasPossibleLeader(name, voterCount-1) {
		return ""
	}
	return reason
}

// hasPossibleLeader reports whether a majority of voterCount voters, suspected or not, could commit without the one called
// excluded. They must be connected to the leader, or to each other if they would have to elect one.
func (h memberHealth) hasPossibleLeader(excluded string, voterCount int) bool {
	var voters []string
	leader := ""
	for _, controller := range h.controllers {
		if name := controller.Member.Name; controller.Member.Voter && name != excluded && controller.Status != nil && controller.Status.RecoveryState == "" {
			voters = append(voters, name)
			if controller.Status.Leader == name {
				leader = name
			}
		}
	}
	majority := voterCount/2 + 1
	if leader == "" {
		return h.hasConnectedSet(voters, majority)
	}
	return len(slices.DeleteFunc(voters, func(voter string) bool { return !h.areConnected(leader, voter) })) >= majority
}

// checkRemovable complements the leader's check, which knows only its own links and only small packets.
func (c *controller) checkRemovable(ctx context.Context, name string) error {
	for deadline := time.Now().Add(removalCheckTimeout); ; {
		reports := c.peers.GatherReports(ctx, false)
		status := summarizeControllers(c.getLocalStatus(), reports, c.machine.GetSettings())
		reason := newMemberHealth(status.Controllers, reports).explainUnsafeRemoval(name)
		if reason == "" {
			return nil
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, removalCheckInterval) != nil {
			return newError(connect.CodeFailedPrecondition, "removing controller %q would end the quorum: %s", name, reason)
		}
	}
}
