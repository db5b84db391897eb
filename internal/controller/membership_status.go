package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
)

const (
	// memberSearchTimeout and memberStatusTimeout bound the two steps of requestMemberStatus.
	memberSearchTimeout = peers.ReportTimeout / 2
	memberStatusTimeout = peers.ReportTimeout + peers.ReportTimeout/2
)

// requestMemberStatus returns the cluster's status according to the member with the latest intent, if this
// controller cannot compute it: it has no replica, or it is no member and may not ask for reports. Otherwise it returns nil.
func (c *controller) requestMemberStatus(ctx context.Context) *holdfastv1.GetStatusResponse {
	node, isMember := c.node.GetStatus(), c.node.IsPeer(c.config.Name)
	if isMember && node.ClusterID != "" {
		return nil
	}
	source, found := c.findStatusSource(ctx, node)
	if !found {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, memberStatusTimeout)
	defer cancel()
	response, err := c.peers.GetPublicClient(source).GetStatus(ctx, connect.NewRequest(&holdfastv1.GetStatusRequest{}))
	if err != nil {
		return nil
	}
	if !isMember {
		response.Msg.Warnings = append(response.Msg.Warnings, fmt.Sprintf("%s, which was asked, is not a member. This is the status according to %s.", node.Name, source.Name))
	}
	return response.Msg
}

// findStatusSource selects only a member that computes the status itself.
func (c *controller) findStatusSource(ctx context.Context, node consensus.Status) (source consensus.Member, found bool) {
	ctx, cancel := context.WithTimeout(ctx, memberSearchTimeout)
	defer cancel()
	statuses := peers.CallMembers(node.Members, func(member consensus.Member) *holdfastv1.LocalStatus {
		status, _ := c.requestLocalStatus(ctx, member)
		return status
	})
	var best *holdfastv1.LocalStatus
	for index, status := range statuses {
		isListed := slices.ContainsFunc(status.GetMembers(), func(member *holdfastv1.Member) bool { return member.Name == status.Name })
		if !isListed || status.ClusterId != node.MembersClusterID {
			continue
		}
		if best == nil || (status.HasMajority() && !best.HasMajority()) || (status.HasMajority() == best.HasMajority() && status.AppliedIndex > best.AppliedIndex) {
			best, source = status, node.Members[index]
		}
	}
	return source, best != nil
}

// requestLocalStatus works whether or not either controller is a member.
func (c *controller) requestLocalStatus(ctx context.Context, member consensus.Member) (*holdfastv1.LocalStatus, error) {
	if member.Name == c.config.Name {
		return c.getLocalStatus(), nil
	}
	response, err := c.peers.GetPublicClient(member).GetLocalStatus(ctx, connect.NewRequest(&holdfastv1.GetLocalStatusRequest{}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// describeMembership adds to status what the list of members does not show: members that run in another cluster, and an unfinished change of voters.
func (c *controller) describeMembership(status *holdfastv1.GetStatusResponse, reports []peers.MemberReport) {
	for _, result := range reports {
		if connect.CodeOf(result.Err) == connect.CodePermissionDenied {
			replaceSilenceWarning(status, result.Member.Name, fmt.Sprintf("%s answers, but denies the calls of %s. It may not know the current members: check its `peers`.", result.Member.Name, c.config.Name))
		}
		other, isOther := errors.AsType[*peers.OtherClusterError](result.Err)
		if !isOther {
			continue
		}
		warning := fmt.Sprintf("%s answers, but %v.", result.Member.Name, other)
		if other.Status.HasMajority() {
			warning += " " + holdfastv1.WarningOtherClusterAcceptsWrites
		}
		replaceSilenceWarning(status, result.Member.Name, warning)
	}
	outgoing := c.node.GetStatus().OutgoingVoters
	if len(outgoing) == 0 {
		return
	}
	reason := "a change of voters is in progress, and a quorum also needs a majority of the former voters " + strings.Join(outgoing, ", ")
	status.Warnings = append(status.Warnings, fmt.Sprintf("Keep all voters running: %s.", reason))
	for _, controller := range status.Controllers {
		if controller.Member.Voter {
			controller.SafeToStop, controller.UnsafeReason = false, cmp.Or(controller.UnsafeReason, reason)
		}
	}
}

func describeSilence(name string) string { return name + " does not answer." }

func replaceSilenceWarning(status *holdfastv1.GetStatusResponse, name, warning string) {
	status.Warnings = append(slices.DeleteFunc(status.Warnings, func(text string) bool { return text == describeSilence(name) }), warning)
}
