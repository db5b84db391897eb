package cluster

import (
	"context"
	"net"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/link"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/consensus/transport"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// peerQueueLength holds several seconds of replication traffic on a delayed link.
const peerQueueLength = 16384

// startProxies routes every controller's connections to each peer through a proxy.
func (c *Cluster) startProxies(ctx context.Context, sleep func(time.Duration)) error {
	c.links = make([][]link.Link, len(c.Controllers))
	for index := range c.links {
		c.links[index] = make([]link.Link, len(c.Controllers))
	}
	for _, source := range c.Controllers {
		for _, destination := range c.Controllers {
			if source == destination {
				continue
			}
			address, err := c.ports.ReserveFreeAddress()
			if err != nil {
				return err
			}
			if source.Host != nil {
				address = underlay.RouterAddress + address[strings.LastIndex(address, ":"):]
			}
			listener, err := sockets.GetNetwork(ctx).Listen("tcp", address)
			if err != nil {
				return err
			}
			path := link.Path{Forward: c.GetLink(source, destination), Backward: c.GetLink(destination, source), QueueLength: peerQueueLength, Sleep: sleep}
			if source.Host != nil {
				// The proxy acknowledges what an underlay then drops. With TCP's default backoff, it would outlast a partition by seconds.
				path.Connect = func(ctx context.Context, address string) (net.Conn, error) {
					return transport.Connect(ctx, nil, address)
				}
			}
			c.proxies.Go(func() { path.Serve(ctx, listener, destination.PeerAddress) })
			source.Command = append(source.Command, "--peer-route", destination.Name+"="+address)
		}
	}
	return nil
}

// GetLink returns the link that carries peer traffic from source to
// destination, whichever of them dialed. It requires Options.ProxyPeers, as
// do the other methods in this file.
func (c *Cluster) GetLink(source, destination *Controller) *link.Link {
	return &c.links[source.Index][destination.Index]
}

// BlockInbound holds the peer traffic to target: a one-way partition.
func (c *Cluster) BlockInbound(target *Controller) (undo func()) {
	return c.applyToPeers(target, func(peer *Controller) func() { return c.GetLink(peer, target).Block() })
}

// BlockOutbound holds the peer traffic from target: a one-way partition.
func (c *Cluster) BlockOutbound(target *Controller) (undo func()) {
	return c.applyToPeers(target, func(peer *Controller) func() { return c.GetLink(target, peer).Block() })
}

// Isolate cuts target off from its peers. Agents and clients still reach it.
func (c *Cluster) Isolate(target *Controller) (undo func()) {
	undoInbound, undoOutbound := c.BlockInbound(target), c.BlockOutbound(target)
	return func() { undoInbound(); undoOutbound() }
}

// DelayInbound delays the peer traffic to target, and with it replication, by delay.
func (c *Cluster) DelayInbound(target *Controller, delay time.Duration) (undo func()) {
	return c.applyToPeers(target, func(peer *Controller) func() { return c.GetLink(peer, target).AddDelay(delay) })
}

func (c *Cluster) applyToPeers(target *Controller, apply func(peer *Controller) (undo func())) (undo func()) {
	var undos []func()
	for _, peer := range c.Controllers {
		if peer != target {
			undos = append(undos, apply(peer))
		}
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}
