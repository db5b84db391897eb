package gateway

import (
	"encoding/binary"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// This file has all ARP for a gateway's address. Only a confirmed holder sends from the gateway's MAC.

const (
	// maxProbeCount is the number of unanswered probes after which an address counts as unused.
	maxProbeCount = 3
	// probePauseAge follows an answer.
	probePauseAge = 2 * ticksPerSecond
	// lastDoublingAge ends the announcements at doubling intervals.
	lastDoublingAge = 32 * ticksPerSecond
)

// physicalState is the part of a state that concerns the physical network.
type physicalState struct {
	// announcementAge is the ticks since the first announcement.
	announcementAge int
	// probeCount counts the unanswered probes. nextProbe is a tickCount.
	probeCount, nextProbe int
	// hasForeignHolder says that a machine which is no gateway's holder has answered the last probe.
	hasForeignHolder bool
}

func (s *state) getEndpoint() endpoint { return endpoint{s.IP, entry.GetFloatingMAC(s.IP)} }

func (e *Elector) sendToProvider(current *state, frame []byte) {
	actions := []flow.Action{flow.SetField{Field: flow.RegisterNetwork, Value: uint64(current.Network)}, flow.Resubmit{Table: flow.TableRemoteSwitch}}
	e.packets = append(e.packets, vswitch.PacketOut{Actions: actions, Frame: frame})
}

// probeAddress asks for the address, at most once in a tick and without a sender IP (RFC 5227). It reports whether nobody answers.
func (e *Elector) probeAddress(current *state) (isUnused bool) {
	if e.tickCount < current.nextProbe {
		return false
	}
	if current.probeCount >= maxProbeCount {
		return true
	}
	// The first probe finds a holder without a broadcast.
	source, destination := flow.GetGatewayHostMAC(e.tunnelIP), broadcastMAC
	if current.probeCount == 0 && !current.hasForeignHolder {
		destination = current.getEndpoint().mac
	}
	e.sendToProvider(current, encodeARP(source, destination, flow.ARPRequest, endpoint{mac: source}, endpoint{ip: current.IP}))
	current.probeCount, current.nextProbe = current.probeCount+1, e.tickCount+1
	return false
}

func (e *Elector) restartAnnouncements(current *state) {
	current.announcementAge = -1
	e.repeatAnnouncements(current)
}

// repeatAnnouncements advances the announcementAge of a confirmed holder. The first frame to a hypervisor is often lost.
func (e *Elector) repeatAnnouncements(current *state) {
	if !current.isReady() || current.isStopped() {
		return
	}
	current.announcementAge++
	age, seconds := current.announcementAge, current.announcementAge/ticksPerSecond
	isEarly := age%ticksPerSecond == 0 && seconds&(seconds-1) == 0 && age <= lastDoublingAge
	if isEarly && seconds <= 2 {
		e.announceIPv6(current)
	}
	if isEarly || age == 1 || age == 3 {
		e.claimed[current.router] = true
	}
	if address := current.getEndpoint(); isEarly || age == 2 || age%(current.BroadcastInterval*ticksPerSecond) == 0 {
		e.sendToProvider(current, encodeARP(address.mac, broadcastMAC, flow.ARPRequest, address, endpoint{address.ip, flow.OwnAnnouncementMAC},
			physicalClaim{claimMagic, current.holder, current.term}))
	}
}

func (e *Elector) handleARP(current *state, packet arpPacket) {
	if packet.sender.ip == current.IP {
		e.handleOtherSender(current, packet)
		return
	}
	source, mayAnswer := e.selectAnswerMAC(current)
	if mayAnswer && packet.operation == flow.ARPRequest && packet.target.ip == current.IP && packet.sender.mac>>40&1 == 0 {
		e.sendToProvider(current, encodeARP(source, packet.sender.mac, flow.ARPReply, current.getEndpoint(), packet.sender, physicalClaim{claimMagic, current.holder, current.term}))
	}
}

// selectAnswerMAC returns the source of an answer. While only the holder's agent is down, the other candidates answer, from MACs of their own.
func (e *Elector) selectAnswerMAC(current *state) (source entry.MAC, mayAnswer bool) {
	if holder := e.peers[current.holder]; holder != nil && holder.hasAnswered && holder.switchAge <= 2 && !e.hasAgent(current.holder) {
		return flow.GetGatewayHostMAC(e.tunnelIP), true
	}
	return current.getEndpoint().mac, current.isConfirmed
}

// handleOtherSender takes a packet from another machine that uses the address.
func (e *Elector) handleOtherSender(current *state, packet arpPacket) {
	var claim physicalClaim
	if _, err := binary.Decode(packet.content, binary.BigEndian, &claim); err != nil || claim.Magic != claimMagic {
		claim = physicalClaim{}
	}
	switch isHolder := current.holder == e.tunnelIP; {
	case claim.Holder == e.tunnelIP:
		return
	case claim.Holder != 0:
		current.hasForeignHolder = false
		e.handleClaim(current, claim.Holder, claim.Term)
	case isHolder && e.isCurrent && current.isConfirmed:
		return // The intent says that the address is the gateway's.
	case isHolder && packet.sender.mac != current.getEndpoint().mac && current.isConfirmed:
		return // Only a floating IP or another gateway shows that the intent has changed.
	default:
		current.hasForeignHolder = true
		if isHolder {
			e.setHolder(current, 0, 0)
		}
	}
	if current.holder != e.tunnelIP {
		current.probeCount, current.nextProbe = 0, e.tickCount+probePauseAge
		if e.peers[current.holder].isReachable() {
			current.nextProbe = 0
		}
	}
}
