package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// memberProbeTimeout covers a handshake with a distant controller.
	memberProbeTimeout = 2 * time.Second
	memberPollInterval = 100 * time.Millisecond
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

// prepareMember validates a member that is about to be added, and commits its settings.
func (s clusterService) prepareMember(ctx context.Context, requested *holdfastv1.Member) (consensus.Member, error) {
	member := consensus.Member{
		Name: requested.GetName(), PeerAddress: requested.GetPeerAddress(), APIAddress: requested.GetApiAddress(), AgentAddress: requested.GetAgentAddress(),
	}
	if err := errors.Join(ValidateMember(member), intent.ValidateZone(requested.GetZone())); err != nil {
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
	if requested.GetZone() != "" && settings.FeatureVersion < intent.FeatureVersion5 {
		return member, newError(connect.CodeFailedPrecondition, "zone %q needs feature version %d; see \"holdfast feature-version raise\"", requested.Zone, intent.FeatureVersion5)
	}
	if _, err := s.probeMember(ctx, member); err != nil {
		return member, err
	}
	if changes := s.listSettingsChanges(settings, member, requested.GetZone()); len(changes) > 0 {
		_, err = s.commitSettings(ctx, &intent.SettingsChange{Controllers: changes})
	}
	return member, err
}

// listSettingsChanges gives added its zone, and clears the settings that former members have left, which count towards a limit.
func (s clusterService) listSettingsChanges(settings *intent.Settings, added consensus.Member, zone string) (changes []*intent.ControllerChange) {
	for _, stored := range settings.Controllers {
		// An unknown name can be one that a concurrent call is about to add.
		role := s.node.GetRole(stored.Name)
		if role.IsMember || !role.IsRemoved && stored.Name != added.Name && len(settings.Controllers) < intent.MaxControllerSettings {
			continue
		}
		reset := &intent.ControllerChange{Name: stored.Name, Weight: new(uint32(intent.DefaultWeight)), Drained: new(false)}
		if stored.Name == added.Name && stored.Zone != zone {
			reset.Zone, zone = new(zone), ""
		} else if stored.Name != added.Name && stored.Zone != "" {
			reset.Zone = new("")
		}
		changes = append(changes, reset)
	}
	if zone != "" && zone != settings.GetController(added.Name).Zone && (s.hasMember(added) || !s.node.GetRole(added.Name).IsMember) {
		changes = append(changes, &intent.ControllerChange{Name: added.Name, Zone: &zone})
	}
	return changes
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
	return connect.NewResponse(&holdfastv1.MemberChangeResponse{Members: exportMembers(s.node.GetStatus().Members, s.machine.GetSettings())}), nil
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
		err = s.checkPendingReplacement(call.Msg.Name, "")
	}
	if err == nil {
		err = s.promoteMember(ctx, call.Msg.Name)
	}
	return s.finishMemberChange(ctx, "PromoteMember", err, slog.String("controller", call.Msg.Name))
}

func (s clusterService) RemoveMember(ctx context.Context, call *connect.Request[holdfastv1.RemoveMemberRequest]) (*memberChangeResponse, error) {
	return s.finishMemberChange(ctx, "RemoveMember", s.removeMember(ctx, call.Msg.Name), slog.String("controller", call.Msg.Name))
}

func (s clusterService) removeMember(ctx context.Context, name string) error {
	// A repeated call succeeds. The read shows that the name has not been added again.
	if s.node.GetRole(name).IsRemoved && s.waitForRead(ctx) == nil && s.node.GetRole(name).IsRemoved {
		return s.node.WaitUntilRemoved(ctx, name)
	}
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

// replaceMember gives replacement the role of the controller oldName, and returns once that can be stopped.
// It continues where an earlier call with the same arguments ended.
func (s clusterService) replaceMember(ctx context.Context, oldName string, replacement consensus.Member) (err error) {
	old, isAdded := s.node.GetRole(oldName), s.hasMember(replacement)
	oldMember, _ := peers.FindMember(s.node.GetStatus().Members, oldName)
	switch {
	case oldName == replacement.Name:
		return newError(connect.CodeInvalidArgument, "the replacement has the name %q of the old controller, expected a new name", oldName)
	case !old.IsMember && (!isAdded || (!old.IsRemoved && !old.MayBeRemoved)):
		return newError(connect.CodeFailedPrecondition, "controller %q to replace is not a member", oldName)
	case old.MayBeRemoved && !s.node.GetRole(replacement.Name).HasVote:
		return newError(connect.CodeFailedPrecondition, "controller %q to replace is not a member", oldName)
	case isAdded:
		err = s.checkPendingReplacement(replacement.Name, oldName)
	case oldMember.Voter:
		err = s.node.ReplaceMember(ctx, oldName, replacement)
	default:
		added := replacement
		added.Voter = old.HasVote
		err = s.node.AddMember(ctx, added)
	}
	switch {
	case err != nil:
	case !old.HasVote:
		err = s.waitUntilReady(ctx, replacement)
	case isAdded:
		err = s.promoteMember(ctx, replacement.Name)
	default:
		err = s.waitUntilVoter(ctx, replacement.Name)
	}
	if err != nil {
		return err
	}
	// The promotion has removed a voter, unless AddMember registered the replacement.
	if s.node.GetRole(oldName).IsMember {
		return s.removeMember(ctx, oldName)
	}
	return s.node.WaitUntilRemoved(ctx, oldName)
}

// checkPendingReplacement fails if the promotion of the member called name would remove another voter than oldName.
func (s clusterService) checkPendingReplacement(name, oldName string) error {
	if replaced := s.node.GetRole(name).Replaces; replaced != "" && replaced != oldName {
		return newError(connect.CodeFailedPrecondition, "controller %q replaces %q once it has caught up: repeat that replacement, or remove %q to cancel it", name, replaced, name)
	}
	return nil
}

// waitUntilReady returns when member has caught up.
func (s clusterService) waitUntilReady(ctx context.Context, member consensus.Member) error {
	for {
		status, err := s.probeMember(ctx, member)
		if err != nil || (status.GetReady() && status.ClusterId == s.node.GetClusterID()) {
			return err
		}
		if err := wait.Sleep(ctx, memberPollInterval); err != nil {
			return fmt.Errorf("controller %q has not caught up: %w", member.Name, err)
		}
	}
}

// probeMember returns the status of member, or nil if it does not answer. It fails if member cannot run the active feature version.
func (c *controller) probeMember(ctx context.Context, member consensus.Member) (*holdfastv1.LocalStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	status, _ := c.requestLocalStatus(ctx, member)
	supported, active := max(status.GetSupportedFeatureVersion(), intent.FeatureVersion1), c.machine.GetSettings().FeatureVersion
	if status != nil && supported < active {
		return nil, newError(connect.CodeFailedPrecondition, "controller %q supports feature versions up to %d, but %d is active: upgrade it", member.Name, supported, active)
	}
	return status, nil
}

// checkPromotion is consensus.Config.CheckPromotion. A member has caught up once it has stored the log,
// so one of an earlier release could become a voter and then exit at the entry that raised the feature version.
func (c *controller) checkPromotion(ctx context.Context, member consensus.Member) error {
	if err := c.waitForRead(ctx); err != nil {
		return err
	}
	status, err := c.probeMember(ctx, member)
	if status == nil && err == nil {
		return fmt.Errorf("controller %q does not answer at its API address %s", member.Name, member.APIAddress)
	}
	return err
}

func (s clusterService) promoteMember(ctx context.Context, name string) error {
	isVoter := func() bool {
		member, _ := peers.FindMember(s.node.GetStatus().Members, name)
		return member.Voter
	}
	if member, found := peers.FindMember(s.node.GetStatus().Members, name); found && !member.Voter {
		if _, err := s.probeMember(ctx, member); err != nil {
			return err
		}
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
		case <-time.After(memberPollInterval):
			if _, err := s.probeMember(ctx, member); err != nil {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("controller %q has not caught up, or does not answer at its API address; it becomes a voter when it does: %w", name, ctx.Err())
		}
	}
}
