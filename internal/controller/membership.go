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
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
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
	snapshot, err := s.readHypervisorSnapshot(ctx)
	if err != nil {
		return member, err
	}
	settings := snapshot.GetSettings()
	if identity := (pki.Identity{Role: pki.RoleController, Name: member.Name}); settings.IsRevoked(identity.String()) {
		return member, newError(connect.CodeFailedPrecondition, "identity %s is revoked: choose another name", identity)
	}
	if _, found := peers.FindMember(s.node.GetStatus().Members, member.Name); !found && getEffectiveWeight(settings, member.Name) != intent.DefaultWeight {
		defaults := &intent.ControllerChange{Name: member.Name, Weight: new(uint32(intent.DefaultWeight)), Drained: new(false)}
		_, err = s.commitSettings(ctx, &intent.SettingsChange{Controllers: []*intent.ControllerChange{defaults}})
	}
	return member, err
}

// finishMemberChange audits a membership call and builds its response.
func (s clusterService) finishMemberChange(ctx context.Context, method string, err error, details ...slog.Attr) (*memberChangeResponse, error) {
	if _, converted := errors.AsType[*connect.Error](err); err != nil && !converted {
		err = apiserver.ConvertError(err)
	}
	s.auditCall(ctx, method, err, details...)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&holdfastv1.MemberChangeResponse{Members: exportMembers(s.node.GetStatus().Members)}), nil
}

// hasMember reports whether an earlier call has added member with the same addresses.
func (s clusterService) hasMember(member consensus.Member) bool {
	existing, _ := peers.FindMember(s.node.GetStatus().Members, member.Name)
	existing.ID, existing.Voter = member.ID, member.Voter
	return existing == member
}

func (s clusterService) AddMember(ctx context.Context, call *connect.Request[holdfastv1.AddMemberRequest]) (*memberChangeResponse, error) {
	member, err := s.prepareMember(ctx, call.Msg.Member)
	if err == nil && !s.hasMember(member) {
		err = s.node.AddMember(ctx, member)
	}
	return s.finishMemberChange(ctx, "AddMember", err, slog.String("controller", member.Name))
}

func (s clusterService) PromoteMember(ctx context.Context, call *connect.Request[holdfastv1.PromoteMemberRequest]) (*memberChangeResponse, error) {
	err := s.waitForRead(ctx)
	if err == nil {
		err = s.promoteMember(ctx, call.Msg.Name)
	}
	return s.finishMemberChange(ctx, "PromoteMember", err, slog.String("controller", call.Msg.Name))
}

func (s clusterService) RemoveMember(ctx context.Context, call *connect.Request[holdfastv1.RemoveMemberRequest]) (*memberChangeResponse, error) {
	return s.finishMemberChange(ctx, "RemoveMember", s.removeMember(ctx, call.Msg.Name), slog.String("controller", call.Msg.Name))
}

func (s clusterService) removeMember(ctx context.Context, name string) error {
	if err := s.checkRemovable(ctx, name); err != nil {
		return err
	}
	return s.node.RemoveMember(ctx, name)
}

func (s clusterService) ReplaceMember(ctx context.Context, call *connect.Request[holdfastv1.ReplaceMemberRequest]) (*memberChangeResponse, error) {
	member, err := s.prepareMember(ctx, call.Msg.Replacement)
	if err == nil {
		err = s.replaceMember(ctx, call.Msg.Name, member)
	}
	return s.finishMemberChange(ctx, "ReplaceMember", err, slog.String("controller", call.Msg.Name), slog.String("replacement", member.Name))
}

// replaceMember continues where an earlier call with the same arguments ended.
func (s clusterService) replaceMember(ctx context.Context, oldName string, replacement consensus.Member) (err error) {
	switch {
	case oldName == replacement.Name:
		return newError(connect.CodeInvalidArgument, "the replacement has the name %q of the old controller, expected a new name", oldName)
	case s.hasMember(replacement):
		err = s.promoteMember(ctx, replacement.Name)
	default:
		if err = s.node.ReplaceMember(ctx, oldName, replacement); err == nil {
			err = s.waitUntilVoter(ctx, replacement.Name)
		}
	}
	// The promotion has removed the old member, unless AddMember registered the replacement.
	if _, remains := peers.FindMember(s.node.GetStatus().Members, oldName); err == nil && remains {
		return s.removeMember(ctx, oldName)
	}
	return err
}

func (s clusterService) promoteMember(ctx context.Context, name string) error {
	isVoter := func() bool {
		member, _ := peers.FindMember(s.node.GetStatus().Members, name)
		return member.Voter
	}
	if !isVoter() {
		// The leader may complete an earlier promotion meanwhile, and then rejects this one.
		if err := s.node.PromoteMember(ctx, name); err != nil && !isVoter() {
			return err
		}
	}
	return s.waitUntilVoter(ctx, name)
}

// waitUntilVoter returns when the leader has promoted the member called name.
func (s clusterService) waitUntilVoter(ctx context.Context, name string) error {
	for {
		changed := s.node.MembersChanged()
		member, isMember := peers.FindMember(s.node.GetStatus().Members, name)
		if member.Voter {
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
