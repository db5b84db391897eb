package controller

import (
	"cmp"
	"context"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// drainInterval is how often a drained controller checks whether it leads.
	drainInterval   = 100 * time.Millisecond
	minDrainBackoff = 3 * time.Second
	maxDrainBackoff = time.Minute
	// transferTimeout bounds one attempt to transfer leadership.
	transferTimeout = 2 * time.Second
)

// applySettings enforces the revocations and the feature version. It runs on the apply goroutine.
func (c *controller) applySettings(settings *intent.Settings) {
	names := map[pki.Role][]string{}
	for _, text := range settings.RevokedIdentities {
		if identity, err := pki.ParseIdentity(text); err == nil {
			names[identity.Role] = append(names[identity.Role], identity.Name)
		}
	}
	c.sessionServer.SetFeatureVersion(settings.FeatureVersion)
	c.api.SetRevoked(settings.RevokedIdentities)
	c.sessionServer.SetRevoked(names[pki.RoleAgent])
	c.node.SetRevoked(names[pki.RoleController])
	wait.Signal(c.settingsChanged)
}

// followMembers announces the placement to the agents whenever the members or
// their settings change, until ctx ends.
func (c *controller) followMembers(ctx context.Context) {
	for {
		membersChanged := c.node.MembersChanged()
		members := c.node.GetStatus().Members
		c.sessionServer.SetPlacement(computePlacement(members, c.machine.GetSettings()))
		c.peers.RetainMembers(members)
		select {
		case <-membersChanged:
		case <-c.settingsChanged:
		case <-ctx.Done():
			return
		}
	}
}

// computePlacement makes every member, voting or not, a candidate for mastership.
func computePlacement(members []consensus.Member, settings *intent.Settings) []protocol.Controller {
	placement := make([]protocol.Controller, len(members))
	for position, member := range members {
		placement[position] = protocol.Controller{
			Name: member.Name, Address: member.AgentAddress, Weight: float64(getEffectiveWeight(settings, member.Name)),
			Zone: settings.GetController(member.Name).Zone,
		}
	}
	return placement
}

func getEffectiveWeight(settings *intent.Settings, name string) uint32 {
	if controller := settings.GetController(name); !controller.Drained {
		return controller.Weight
	}
	return 0
}

// resignDrainedLeadership keeps a drained controller from leading while a healthy voter can, until ctx ends.
// A successor that cannot keep the leadership returns it, so each attempt doubles the wait for the next.
func (c *controller) resignDrainedLeadership(ctx context.Context) {
	var nextAttemptAt time.Time
	backoff := minDrainBackoff
	runPeriodically(ctx, drainInterval, func(ctx context.Context) {
		settings := c.machine.GetSettings()
		isDrained := settings.GetController(c.config.Name).Drained
		if !isDrained || time.Since(nextAttemptAt) > maxDrainBackoff {
			nextAttemptAt, backoff = time.Time{}, minDrainBackoff
		}
		if !isDrained || time.Now().Before(nextAttemptAt) {
			return
		}
		suspects, _ := c.node.GetSuspects()
		successor := chooseSuccessor(c.node.GetStatus(), suspects, settings)
		if _, isSuspected := health.FindSuspect(suspects, successor); successor != "" && !isSuspected {
			c.transferLeadership(ctx, successor)
			nextAttemptAt, backoff = time.Now().Add(backoff), min(2*backoff, maxDrainBackoff)
		}
	})
}

// chooseSuccessor returns the connected, undrained voter with the longest log. One in its
// hold-down is the last choice, and one that is failing is none.
// It returns "" if there is none, or if the node of status does not lead.
func chooseSuccessor(status consensus.Status, suspects []consensus.Suspect, settings *intent.Settings) string {
	var best, bestSuspect consensus.PeerStatus
	for _, peer := range status.Peers {
		member, _ := peers.FindMember(status.Members, peer.Name)
		if !member.Voter || member.ID != peer.ID || !peer.Connected || peer.Silence >= peers.ReportTimeout || settings.GetController(peer.Name).Drained {
			continue
		}
		suspect, isSuspected := health.FindSuspect(suspects, peer.Name)
		if !isSuspected && peer.MatchIndex > best.MatchIndex {
			best = peer
		} else if suspect.IsRecovering && peer.MatchIndex > bestSuspect.MatchIndex {
			bestSuspect = peer
		}
	}
	return cmp.Or(best.Name, bestSuspect.Name)
}

func (c *controller) transferLeadership(ctx context.Context, successor string) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if err := c.node.TransferLeadership(ctx, successor); err != nil {
		c.logger.Warn("leadership transfer failed", "successor", successor, "error", err)
	}
}
