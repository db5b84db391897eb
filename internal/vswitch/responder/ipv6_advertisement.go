package responder

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file sends router advertisements (RFC 4861, section 6.2). Each port gets its own, which follow from the view alone, so
// a migration or a restart changes none. Their lifetimes are the lease time, and an agent that stops withdraws nothing.

const (
	// maxAdvertisementInterval is in ticks. A port's first ones come sooner, in case its interface was not ready.
	maxAdvertisementInterval = 200
	initialAdvertisementAge  = 4

	flagManaged, flagOtherOptions = 0x80, 0x40
	flagOnLink, flagAutonomous    = 0x80, 0x40
	optionDNSServers              = 25 // RFC 8106.
)

type advertisedPrefix struct {
	entry.IPv6Prefix
	flags    uint8
	lifetime uint32
}

// routerAdvertisement is the content of one.
type routerAdvertisement struct {
	// source has no MAC if the guest must ask for it.
	source         endpoint
	flags          uint8
	routerLifetime uint16
	mtu            uint16
	prefixes       []advertisedPrefix
	dnsServers     []entry.IPv6
	dnsLifetime    uint32
}

// newRouterAdvertisement returns nil if no IP of port is in a subnet with an address mode.
func (o *ipv6Options) newRouterAdvertisement(port *localPort) *routerAdvertisement {
	own := o.findPortSubnet(port)
	if own == nil {
		return nil
	}
	a := &routerAdvertisement{source: endpoint{ip: flow.AgentIPv6}, mtu: own.MTU, dnsServers: own.dnsServers, dnsLifetime: own.LeaseSeconds}
	mac := o.routerMACs[port.network]
	if !own.Gateway.IsZero() {
		mac = o.gatewayMACs[flow.LearnedKey{Network: port.network, IPv6: own.Gateway}]
	}
	if mac != 0 {
		a.source = endpoint{mac.ComputeLinkLocal(), mac}
	} else if entry.LinkLocalRange.Contains(own.Gateway) {
		a.source.ip = own.Gateway
	}
	if mac != 0 || !own.Gateway.IsZero() {
		a.routerLifetime = uint16(min(own.LeaseSeconds, math.MaxUint16))
	}
	ips := port.listOwnIPv6()
	for _, subnet := range o.subnets[port.network] {
		prefix := advertisedPrefix{subnet.CIDR, flagOnLink, subnet.LeaseSeconds}
		// A guest would prefer an address that it has formed, also if port security drops its packets.
		if subnet.Mode != entry.ModeStatefulDHCPv6 && port.mayUseAddress(entry.IPv6{High: subnet.CIDR.IP.High, Low: port.ipv6Sources[0].MAC.ComputeInterfaceID()}.Addr()) {
			prefix.flags |= flagAutonomous
		}
		if slices.ContainsFunc(ips, subnet.CIDR.Contains) {
			a.flags |= [...]uint8{entry.ModeStatelessDHCPv6: flagOtherOptions, entry.ModeStatefulDHCPv6: flagManaged | flagOtherOptions}[subnet.Mode]
		}
		a.prefixes = append(a.prefixes, prefix)
	}
	return a
}

// newWithdrawal returns what a guest must forget of a when it gets next, which may be nil, or nil if there is nothing.
func (a *routerAdvertisement) newWithdrawal(next *routerAdvertisement) *routerAdvertisement {
	if next == nil {
		next = &routerAdvertisement{}
	}
	withdrawal := &routerAdvertisement{source: a.source, flags: next.flags}
	for _, prefix := range a.prefixes {
		if !slices.ContainsFunc(next.prefixes, func(kept advertisedPrefix) bool {
			return kept.IPv6Prefix == prefix.IPv6Prefix && kept.flags&prefix.flags == prefix.flags
		}) {
			withdrawal.prefixes = append(withdrawal.prefixes, advertisedPrefix{prefix.IPv6Prefix, prefix.flags, 0})
		}
	}
	withdrawal.dnsServers = slices.DeleteFunc(slices.Clone(a.dnsServers), func(server entry.IPv6) bool { return slices.Contains(next.dnsServers, server) })
	if a.source.ip == next.source.ip {
		withdrawal.routerLifetime = next.routerLifetime
	}
	if len(withdrawal.prefixes)+len(withdrawal.dnsServers) == 0 && (a.source.ip == next.source.ip || a.routerLifetime == 0) {
		return nil
	}
	return withdrawal
}

// encodeFrame returns a multicast, which also answers a solicitation from the unspecified address.
func (a *routerAdvertisement) encodeFrame() []byte {
	message, source := &layers.ICMPv6RouterAdvertisement{HopLimit: defaultTTL, Flags: a.flags, RouterLifetime: a.routerLifetime}, a.source
	if source.mac != 0 {
		message.Options = newMACOption(layers.ICMPv6OptSourceAddress, source.mac)
	} else {
		source.mac = agentMAC
	}
	if a.mtu != 0 {
		message.Options = append(message.Options, layers.ICMPv6Option{Type: layers.ICMPv6OptMTU, Data: binary.BigEndian.AppendUint32([]byte{0, 0}, uint32(a.mtu))})
	}
	for _, prefix := range a.prefixes {
		lifetime := binary.BigEndian.AppendUint32(nil, prefix.lifetime)
		message.Options = append(message.Options, layers.ICMPv6Option{
			Type: layers.ICMPv6OptPrefixInfo, Data: slices.Concat([]byte{prefix.Length, prefix.flags}, lifetime, lifetime, make([]byte, 4), encodeIPv6(prefix.IP)),
		})
	}
	if len(a.dnsServers) > 0 {
		message.Options = append(message.Options, layers.ICMPv6Option{Type: optionDNSServers, Data: appendIPv6List(binary.BigEndian.AppendUint32([]byte{0, 0}, a.dnsLifetime), a.dnsServers)})
	}
	return encodeICMPv6(source, allNodes, discoveryHopLimit, flow.ICMPv6RouterAdvertisement, message)
}

func appendIPv6List(buffer []byte, ips []entry.IPv6) []byte {
	for _, ip := range ips {
		buffer = append(buffer, encodeIPv6(ip)...)
	}
	return buffer
}

// getInterval leaves room for two lost advertisements within the shortest lifetime.
func (a *routerAdvertisement) getInterval() int {
	interval := uint32(maxAdvertisementInterval)
	for _, prefix := range a.prefixes {
		interval = min(interval, prefix.lifetime/3)
	}
	return max(1, int(interval))
}

// ipv6Guest identifies a local port with IPv6 for as long as its guest's state stays valid.
type ipv6Guest struct {
	slot    uint16
	name    entry.NameHash
	network uint32
}

// ipv6GuestState is what has been sent to and for an ipv6Guest. The ages are in ticks.
type ipv6GuestState struct {
	advertisement    *routerAdvertisement
	frame            []byte
	advertisementAge int
	placement        ipv6Placement
}

// tickIPv6 schedules the periodic messages of the local ports with IPv6.
func (r *Responder) tickIPv6(local *localView) {
	guests := make(map[ipv6Guest]*ipv6GuestState, len(r.ipv6Guests))
	for _, port := range local.ports {
		if !port.hasIPv6() {
			continue
		}
		guest := port.getIPv6Guest()
		guests[guest] = cmp.Or(r.ipv6Guests[guest], new(ipv6GuestState))
		scheduleItems(r, port.getAccount(), jobID{kind: jobAdvertisement, slot: port.slot}, []ipv6Guest{guest}, r.tickIPv6Guest)
	}
	r.ipv6Guests = guests
}

func (p *localPort) getIPv6Guest() ipv6Guest { return ipv6Guest{p.slot, p.name, p.network} }

func (r *Responder) tickIPv6Guest(guest ipv6Guest) error {
	local, state := r.readLocalView(), r.ipv6Guests[guest]
	port := local.ports[guest.slot]
	if state == nil || port == nil || !port.hasIPv6() || port.getIPv6Guest() != guest {
		return nil
	}
	r.announceIPv6Placement(local, port, &state.placement)
	return r.advertiseIfDue(port, state, r.readIPv6Options().newRouterAdvertisement(port))
}

// advertiseIfDue sends next, which may be nil, at once if it differs from the previous advertisement.
func (r *Responder) advertiseIfDue(port *localPort, state *ipv6GuestState, next *routerAdvertisement) (err error) {
	var frame []byte
	if next != nil {
		frame = next.encodeFrame()
	}
	state.advertisementAge++
	if !bytes.Equal(frame, state.frame) {
		if state.advertisement != nil {
			if withdrawal := state.advertisement.newWithdrawal(next); withdrawal != nil {
				err = r.sendToPort(port.slot, withdrawal.encodeFrame())
			}
		}
		state.advertisement, state.frame, state.advertisementAge = next, frame, 0
	}
	if next != nil && (state.advertisementAge%next.getInterval() == 0 || state.advertisementAge == initialAdvertisementAge) {
		err = errors.Join(err, r.sendToPort(port.slot, frame))
	}
	return err
}

// answerConfigurationRequest handles flow.RequestIPv6Configuration.
func (r *Responder) answerConfigurationRequest(packet *Packet) (err error) {
	local := r.readLocalView()
	port := local.ports[packet.getSlot()]
	if port == nil || !port.hasIPv6() {
		return nil
	}
	if decodeLayer[*layers.ICMPv6](packet.Frame) == nil {
		return r.answerDHCPv6(port, packet.Frame)
	}
	if advertisement := r.readIPv6Options().newRouterAdvertisement(port); advertisement != nil {
		err = r.sendToPort(port.slot, advertisement.encodeFrame())
	}
	// The guest's own solicitation may have any source, so the physical routers get another.
	if local.isProvider(port.network) {
		err = errors.Join(err, r.sendToProvider(port.network, encodeICMPv6(port.getLinkLocal(), allRouters, discoveryHopLimit, flow.ICMPv6RouterSolicitation,
			&layers.ICMPv6RouterSolicitation{Options: newMACOption(layers.ICMPv6OptSourceAddress, port.mac)})))
	}
	return err
}
