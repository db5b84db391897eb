package ovs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/gateway"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file connects a gateway.Elector to the bridge. It has a goroutine and a connection of its own. Others
// read the view and the conntrack table for it, so that neither a write nor a large table delays a failover.

const (
	// gatewayQueueLength admits an ARP packet for each gateway of a large host.
	gatewayQueueLength = 4096
	// gatewayViewInterval finds the changes of the view that write no flow.
	gatewayViewInterval = 500 * time.Millisecond

	taskGateways auxiliaryTask = "use the address of a gateway"
)

// gatewayLink is the part of a Switch that its other goroutines share with the Elector's.
type gatewayLink struct {
	isCurrent atomic.Bool
	// packets is nil while no Elector has a gateway.
	packets atomic.Pointer[chan responder.Packet]
	// writeSignal follows a write to the tables of gateways, and a change of vswitch.Health.DisconnectedNetworks.
	writeSignal chan struct{}
	// retainedZones is sorted.
	retainedZones atomic.Pointer[[]uint16]
	// settled is a result of gateway.Elector.ListSettled. Only the Elector's goroutine writes it, under Switch.healthMutex.
	settled map[uint16]uint64
	owners  translationOwners
}

func (g *gatewayLink) listUnsettled(requirements vswitch.Requirements) (slots []uint16) {
	for _, required := range requirements.Gateways {
		if generation, found := g.settled[required.Slot]; !found || generation != required.Generation {
			slots = append(slots, required.Slot)
		}
	}
	return slots
}

func (s *Switch) reportSettledGateways(settled map[uint16]uint64) {
	if !maps.Equal(settled, s.gateways.settled) {
		s.updateHealth(func() { s.gateways.settled = settled })
	}
}

var _ vswitch.CurrencyFollower = (*Switch)(nil)

// SetCurrent implements vswitch.CurrencyFollower.
func (s *Switch) SetCurrent(isCurrent bool) { s.gateways.isCurrent.Store(isCurrent) }

// forwardPacket does not block. The sender repeats a packet that is dropped.
func (g *gatewayLink) forwardPacket(packet responder.Packet) {
	if packets := g.packets.Load(); packets != nil {
		select {
		case *packets <- packet:
		default:
		}
	}
}

func (g *gatewayLink) isRetained(zone uint16) (found bool) {
	if zones := g.retainedZones.Load(); zones != nil {
		_, found = slices.BinarySearch(*zones, zone)
	}
	return found
}

func (s *Switch) electContinuously(ctx context.Context) {
	for wait.Sleep(ctx, reconnectInterval) == nil {
		// followSwitch reports why there is no connection.
		if s.liveLink.Load() != nil && s.viewReader.Load() != nil && s.isOwned.Load() {
			s.electHolders(ctx)
		}
	}
}

// electHolders returns when its connection has ended, or another agent has taken the bridge.
func (s *Switch) electHolders(parent context.Context) {
	connection, err := openflow.DialWithoutMonitor(parent, s.getManagementSocket(), requestTimeout)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(parent)
	host := &electorHost{Connection: connection, owner: s, ctx: ctx, results: make(chan func(*gateway.Elector))}
	defer host.workers.Wait()
	defer cancel()
	defer s.reportSettledGateways(nil)
	context.AfterFunc(ctx, connection.Close)
	elector, err := gateway.NewElector(host, time.Now())
	if err != nil {
		return
	}
	packets, ticker := make(chan responder.Packet, gatewayQueueLength), time.NewTicker(gateway.TickInterval)
	s.gateways.packets.Store(&packets)
	host.workers.Go(host.readViews)
	var lastWarning time.Time
	for ; s.isOwned.Load(); err = nil {
		ticks, isTick := ticker.C, false
		if elector.IsIdle() {
			ticks = nil
		}
		select {
		case <-connection.Done():
			return
		case packet := <-packets:
			elector.HandlePacket(packet, time.Now())
		case deliver := <-host.results:
			deliver(elector)
			s.reportAuxiliaryTask(taskGateways, describeConflicts(elector.ListConflicts()))
		case <-ticks:
			isTick = true
		}
		for range len(packets) {
			elector.HandlePacket(<-packets, time.Now())
		}
		if isTick {
			err = elector.Tick(time.Now())
			ticker.Reset(gateway.TickInterval) // A late tick must not shorten the time for the next answer.
		}
		if err = errors.Join(err, elector.Flush()); err != nil && ctx.Err() == nil && time.Since(lastWarning) > time.Minute {
			lastWarning = time.Now()
			s.logger.Warn("cannot elect the holder of a gateway", "error", err)
		}
		if isTick && err == nil {
			s.reportSettledGateways(elector.ListSettled())
		}
	}
}

func describeConflicts(addresses []entry.IP) error {
	if len(addresses) == 0 {
		return nil
	}
	return fmt.Errorf("another machine on the physical network answers for %s (%d addresses in all)", addresses[0], len(addresses))
}

// electorHost implements gateway.Host.
type electorHost struct {
	*openflow.Connection
	owner   *Switch
	ctx     context.Context
	workers sync.WaitGroup
	// results has the calls with which the workers pass their results to the Elector.
	results chan func(*gateway.Elector)
}

func (h *electorHost) deliverResult(deliver func(*gateway.Elector)) {
	select {
	case h.results <- deliver:
	case <-h.ctx.Done():
	}
}

func (h *electorHost) readViews() {
	for isRunning := true; isRunning; isRunning = wait.SleepUntilSignal(h.ctx, gatewayViewInterval, h.owner.gateways.writeSignal) {
		start, view := time.Now(), gateway.ReadView(h.owner.readView)
		duration := time.Since(start)
		if len(view.Gateways) > 0 {
			h.owner.addSwitchState(view)
		}
		h.deliverResult(func(elector *gateway.Elector) { elector.SetView(view, time.Now()) })
		// A read delays changes of the view, so reads take at most a tenth of the time.
		_ = wait.Sleep(h.ctx, 10*duration)
	}
}

// addSwitchState waits for a write that is under way.
func (s *Switch) addSwitchState(view *gateway.View) {
	health := s.GetHealth()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	link := s.liveLink.Load()
	isUsable := link != nil && !link.needsSynchronize && s.loadLedger(false) == nil
	for _, current := range view.Gateways {
		_, isUsed := s.zones.used[current.Slot]
		current.IsInstalled = isUsed && isUsable
		current.IsUnmapped = slices.Contains(health.UnmappedNetworks, current.Network) ||
			len(current.Candidates) > 1 && slices.Contains(health.DisconnectedNetworks, current.Network)
	}
}

// SendPackets implements gateway.Host.
func (h *electorHost) SendPackets(packets []vswitch.PacketOut) error {
	// The switch forwards and answers probes between two exchanges.
	const packetsPerExchange = 256
	for part := range slices.Chunk(packets, packetsPerExchange) {
		if err := h.SendPacketBatch(len(part), func(index int) ([]flow.Action, []byte) { return part[index].Actions, part[index].Frame }); err != nil {
			return err
		}
	}
	return nil
}

// ListDomainHosts implements gateway.Host.
func (h *electorHost) ListDomainHosts(routers []uint32) map[uint32][]entry.IP {
	return gateway.ListDomainHosts(h.owner.readView, routers)
}

// IsCurrent implements gateway.Host.
func (h *electorHost) IsCurrent() bool { return h.owner.gateways.isCurrent.Load() }

// StartListing implements gateway.Host.
func (h *electorHost) StartListing(zones []uint16) {
	h.workers.Go(func() {
		translations, err := h.owner.listOwnedTranslations(zones)
		if err != nil {
			h.owner.logger.Warn("cannot transfer the connections of a gateway", "error", err)
		}
		h.deliverResult(func(elector *gateway.Elector) { elector.HandleListing(translations) })
	})
}

// listTranslations walks the conntrack table once.
func (d datapath) listTranslations(zones []uint16) (conntrack.Translations, error) {
	translations := conntrack.NewTranslations(zones)
	if d.kind == kernelDatapath {
		return translations, control.RunInNamespace(d.runDirectory, translations.ReadKernel)
	}
	var arguments []string
	if len(zones) == 1 {
		arguments = []string{fmt.Sprint("zone=", zones[0])}
	}
	output, err := d.runCommand("dump-conntrack", arguments...)
	translations.ParseDump(output)
	return translations, err
}

// StartFlush implements gateway.Host.
func (h *electorHost) StartFlush(zones []uint16) {
	h.workers.Go(func() {
		err := h.owner.flushGatewayZones(zones)
		if err != nil && h.ctx.Err() == nil {
			h.owner.logger.Warn("cannot flush the conntrack zone of a gateway, and claims it only afterwards", "error", err)
		}
		h.deliverResult(func(elector *gateway.Elector) { elector.HandleFlush(zones, err == nil) })
	})
}

// flushGatewayZones lets writes pass between the walks of the userspace datapath.
func (s *Switch) flushGatewayZones(zones []uint16) (err error) {
	target := s.getDatapath()
	if target.kind == kernelDatapath && target.deleteKernelEntries(zones) == nil {
		return nil
	}
	zones = s.removeEmptyZones(target, zones)
	for index := 0; index < len(zones) && err == nil; index++ {
		err = s.flushZone(zones[index])
	}
	return err
}

// GetSourceOwner implements gateway.Host.
func (h *electorHost) GetSourceOwner(zone uint16, source entry.IP) uint32 {
	return h.owner.gateways.owners.getOwner(zone, source)
}

// AcceptAnySequence implements gateway.Host.
func (h *electorHost) AcceptAnySequence(zones []uint16) error {
	return connectionTracker{h.owner.getDatapath(), h.owner}.AcceptAnySequence(zones)
}

// RetainZones implements gateway.Host.
func (h *electorHost) RetainZones(zones []uint16) {
	slices.Sort(zones)
	h.owner.gateways.retainedZones.Store(&zones)
}
