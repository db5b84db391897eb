package controller

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// reportRouteInterval is how often the agent addresses of the other controllers are resolved.
const reportRouteInterval = 10 * time.Second

// reportSender sends this controller's progress to the UDP ports at which the others serve their agents.
type reportSender struct {
	socket datagram.Socket
	routes atomic.Pointer[[]*datagram.Route]
}

func (s *reportSender) sendReport(data []byte) {
	routes := s.routes.Load()
	if routes == nil {
		return
	}
	packets := make([]datagram.Packet, len(*routes))
	for index, route := range *routes {
		packets[index] = datagram.Packet{Data: data, Route: route}
	}
	s.socket.WritePackets(packets) // The next report replaces one that is not sent.
}

// newBackupConfig returns the zero value if socket is nil or backups are off.
func (c *controller) newBackupConfig(socket datagram.Socket) session.BackupConfig {
	if socket == nil || !c.config.Tuning.BackupPolicy.IsEnabled() {
		return session.BackupConfig{}
	}
	c.reports.socket = socket
	return session.BackupConfig{SendReport: c.reports.sendReport, GetEpoch: func(hypervisor string) (epoch uint64) {
		c.machine.Inspect(func(snapshot *intent.Snapshot) { epoch = snapshot.GetMastership(hypervisor).Epoch })
		return epoch
	}}
}

// followReportRoutes resolves the members' agent addresses when the members change, and periodically, until ctx ends.
func (c *controller) followReportRoutes(ctx context.Context) {
	for c.reports.socket != nil {
		membersChanged := c.node.MembersChanged()
		others := slices.DeleteFunc(slices.Clone(c.node.GetStatus().Members), func(member consensus.Member) bool { return member.Name == c.config.Name })
		routes := peers.CallMembers(others, func(member consensus.Member) []*datagram.Route { return resolveRoutes(ctx, member.AgentAddress) })
		c.reports.routes.Store(new(slices.Concat(routes...)))
		if !wait.SleepUntilSignal(ctx, reportRouteInterval, membersChanged) {
			return
		}
	}
}

// resolveRoutes returns nil if address does not resolve. That controller is then no backup of this one's agents.
func resolveRoutes(ctx context.Context, address string) (routes []*datagram.Route) {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	addresses, _ := dial.Resolve(ctx, address)
	for _, resolved := range addresses {
		if remote, err := netip.ParseAddrPort(resolved); err == nil {
			routes = append(routes, datagram.NewPeerRoute(remote))
		}
	}
	return routes
}
