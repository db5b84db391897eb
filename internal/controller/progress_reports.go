package controller

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/dial"
)

// reportRouteInterval is how often the agent addresses of the other controllers are resolved.
const reportRouteInterval = time.Second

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

// newBackupConfig returns the zero value if socket is nil.
func (c *controller) newBackupConfig(socket datagram.Socket) session.BackupConfig {
	if c.reports.socket = socket; socket == nil {
		return session.BackupConfig{}
	}
	return session.BackupConfig{SendReport: c.reports.sendReport, GetEpoch: func(hypervisor string) (epoch uint64) {
		c.machine.Inspect(func(snapshot *intent.Snapshot) { epoch = snapshot.GetMastership(hypervisor).Epoch })
		return epoch
	}}
}

// resolveReportRoutes leaves out a controller whose address does not resolve. It is then no backup of this one's agents.
func (c *controller) resolveReportRoutes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reportRouteInterval)
	defer cancel()
	var routes []*datagram.Route
	for _, other := range c.node.GetStatus().Members {
		if other.Name == c.config.Name {
			continue
		}
		addresses, _ := dial.Resolve(ctx, other.AgentAddress)
		for _, address := range addresses {
			if remote, err := netip.ParseAddrPort(address); err == nil {
				routes = append(routes, datagram.NewPeerRoute(remote))
			}
		}
	}
	c.reports.routes.Store(&routes)
}
