package responder

import (
	"slices"

	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file orders what the agents report about a virtual IP. A claim is a guest's new use of the address. An answer to a
// probe only repeats an earlier one, so it must not displace a claim that it has crossed. See journal/crossed-claims.md.

// claimTickCount is the number of ticks for which a claim outranks answers.
const claimTickCount = 3

// replaceSourceMAC returns a copy of frame.
func replaceSourceMAC(frame []byte, source entry.MAC) []byte {
	frame = slices.Clone(frame)
	copy(frame[len(broadcastMAC.AsSlice()):], source.AsSlice())
	return frame
}

// encodeAnswer converts an announcement into the answer to a probe. Release 4 ignores the frame's source MAC, and takes both for claims.
func encodeAnswer(announcement []byte) []byte { return replaceSourceMAC(announcement, agentMAC) }

// recordClaim follows learnAddress.
func (r *Responder) recordClaim(key flow.LearnedKey) {
	if learned := r.learned[key.Network][key]; learned != nil {
		learned.claimEndTick = r.tickCount + claimTickCount
	}
}

// learnRemoteHolder is learnAddress for packet, in which another agent claims the address of key for mac, or answers a probe.
func (r *Responder) learnRemoteHolder(packet *Packet, key flow.LearnedKey, mac entry.MAC) (isChanged bool, err error) {
	if entry.NewMAC(decodeLayer[*layers.Ethernet](packet.Frame).SrcMAC) != agentMAC {
		isChanged, err = r.learnAddress(key, mac)
		if err == nil {
			r.recordClaim(key)
		}
		return isChanged, err
	}
	if learned := r.learned[key.Network][key]; learned != nil && learned.macs[0] != mac && r.tickCount < learned.claimEndTick {
		learned.conflictingHost = entry.IP(packet.Fields[flow.FieldTunnelSource])
		return false, nil
	}
	return r.learnAddress(key, mac)
}

// repeatIgnoredProbe asks the sender of an ignored answer again, once it has had the time to receive the claim.
// Its guest may have made a later claim, whose announcement was lost.
func (r *Responder) repeatIgnoredProbe(local *localView, key flow.LearnedKey, learned *learnedFlow) error {
	host := learned.conflictingHost
	if host == 0 || r.tickCount < learned.claimEndTick {
		return nil
	}
	learned.conflictingHost = 0
	return r.sendToHosts(local, key.Network, []entry.IP{host}, encodeAgentProbe(key))
}
