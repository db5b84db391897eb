package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

type memberChangeResponse = connect.Response[holdfastv1.MemberChangeResponse]

// ValidateMember checks that member has a name that a certificate can carry,
// and addresses that others can dial.
func ValidateMember(member consensus.Member) error {
	if _, err := pki.ParseIdentity(string(pki.RoleController) + "/" + member.Name); err != nil {
		return fmt.Errorf("invalid member name %q: %w", member.Name, err)
	}
	checkAddress := func(purpose, address string) error {
		host, portText, splitErr := net.SplitHostPort(address)
		port, parseErr := strconv.ParseUint(portText, 10, 16)
		if splitErr != nil || parseErr != nil || port == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("member %q has %s address %q, expected a HOST:PORT that others can dial", member.Name, purpose, address)
		}
		return nil
	}
	return errors.Join(checkAddress("peer", member.PeerAddress), checkAddress("API", member.APIAddress), checkAddress("agent", member.AgentAddress))
}

// prepareMember validates a member that is about to be added, and clears the
// weight and drain settings of an earlier member of the same name.
func (s clusterService) prepareMember(ctx context.Context, requested *holdfastv1.Member) (consensus.Member, error) {
	member := consensus.Member{
		Name: requested.GetName(), PeerAddress: requested.GetPeerAddress(), APIAddress: requested.GetApiAddress(), AgentAddress: requested.GetAgentAddress(),
	}
	if err := ValidateMember(member); err != nil {
		return member, connect.NewError(connect.CodeInvalidArgument, err)
	}
	snapshot, err := s.readSnapshot(ctx)
	if err != nil {
		return member, err
	}
	settings := snapshot.GetSettings()
	if identity := (pki.Identity{Role: pki.RoleController, Name: member.Name}); settings.IsRevoked(identity.String()) {
		return member, newError(connect.CodeFailedPrecondition, "identity %s is revoked: choose another name", identity)
	}
	if _, found := findMember(s.node.GetStatus().Members, member.Name); !found && getEffectiveWeight(settings, member.Name) != intent.DefaultWeight {
		defaults := &intent.ControllerChange{Name: member.Name, Weight: new(uint32(intent.DefaultWeight)), Drained: new(false)}
		_, err = s.commitSettings(ctx, &intent.SettingsChange{Controllers: []*intent.ControllerChange{defaults}})
	}
	return member, err
}

// finishMemberChange audits a membership call and builds its response.
func (s clusterService) finishMemberChange(ctx context.Context, method string, err error, details ...slog.Attr) (*memberChangeResponse, error) {
	if _, converted := errors.AsType[*connect.Error](err); err != nil && !converted {
		err = convertError(err)
	}
	s.auditCall(ctx, method, err, details...)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&holdfastv1.MemberChangeResponse{Members: exportMembers(s.node.GetStatus().Members)}), nil
}

func (s clusterService) AddMember(ctx context.Context, call *connect.Request[holdfastv1.AddMemberRequest]) (*memberChangeResponse, error) {
	member, err := s.prepareMember(ctx, call.Msg.Member)
	if err == nil {
		err = s.node.AddMember(ctx, member)
	}
	return s.finishMemberChange(ctx, "AddMember", err, slog.String("controller", member.Name))
}

func (s clusterService) PromoteMember(ctx context.Context, call *connect.Request[holdfastv1.PromoteMemberRequest]) (*memberChangeResponse, error) {
	err := s.node.PromoteMember(ctx, call.Msg.Name)
	if err == nil {
		err = s.waitUntilVoter(ctx, call.Msg.Name, "")
	}
	return s.finishMemberChange(ctx, "PromoteMember", err, slog.String("controller", call.Msg.Name))
}

func (s clusterService) RemoveMember(ctx context.Context, call *connect.Request[holdfastv1.RemoveMemberRequest]) (*memberChangeResponse, error) {
	return s.finishMemberChange(ctx, "RemoveMember", s.node.RemoveMember(ctx, call.Msg.Name), slog.String("controller", call.Msg.Name))
}

func (s clusterService) ReplaceMember(ctx context.Context, call *connect.Request[holdfastv1.ReplaceMemberRequest]) (*memberChangeResponse, error) {
	member, err := s.prepareMember(ctx, call.Msg.Replacement)
	members := s.node.GetStatus().Members
	_, isOldMember := findMember(members, call.Msg.Name)
	// A repeated call finds the replacement complete.
	if replacement, _ := findMember(members, member.Name); err == nil && (isOldMember || !replacement.Voter) {
		if err = s.node.ReplaceMember(ctx, call.Msg.Name, member); err == nil {
			err = s.waitUntilVoter(ctx, member.Name, call.Msg.Name)
		}
	}
	return s.finishMemberChange(ctx, "ReplaceMember", err, slog.String("controller", call.Msg.Name), slog.String("replacement", member.Name))
}

// waitUntilVoter returns when the leader has promoted the member called name, and removed replacedName.
func (s clusterService) waitUntilVoter(ctx context.Context, name, replacedName string) error {
	for {
		changed := s.node.MembersChanged()
		members := s.node.GetStatus().Members
		member, isMember := findMember(members, name)
		if _, remains := findMember(members, replacedName); member.Voter && !remains {
			return nil
		}
		if !isMember {
			return newError(connect.CodeAborted, "controller %q was removed before it became a voter", name)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("controller %q has not caught up; it becomes a voter when it has: %w", name, ctx.Err())
		}
	}
}
