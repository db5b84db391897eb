package responder

import (
	"errors"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file keeps the learned flows. They have no timeout, so they keep working while the agent is down.

// Ages are in ticks since a holder was last confirmed.
const (
	// refreshAge is the time between two questions, and so bounds the effect of a lost announcement.
	refreshAge = 30
	// adoptedAge is that of a flow from an earlier agent.
	adoptedAge = 2*refreshAge - 1
	// maxAge applies to the holders that this agent asks itself.
	maxAge = 20 * refreshAge
	// repairInterval is the time between two comparisons with the switch's learned flows.
	repairInterval = 5
	// maxQueryAge is how long packets wait for an answer.
	maxQueryAge = 2

	maxLearnedPerNetwork = 1024
	maxWaitingPackets    = 8
	// maxRepeatedQueries, for each network and tick, bounds the broadcasts for addresses that do not exist.
	maxRepeatedQueries = 16
	maxForgottenCount  = 1 << 15
	maxVRRPPeers       = 32
)

type learnedFlow struct {
	macs []entry.MAC
	age  int
	// questionCount is the number of requests to the holder since its last answer.
	questionCount int
	// packetCount is the switch's counter, which has not changed for idleAge ticks.
	packetCount uint64
	idleAge     int
	// Until tickCount reaches claimEndTick, an answer with another holder is ignored. conflictingHost has sent the last one, or is 0.
	claimEndTick    int
	conflictingHost entry.IP
}

// query is an open question for the holder of an address.
type query struct {
	packets []*Packet
	// askers has the tunnel IPs of the agents that wait for the answer.
	askers []entry.IP
	age    int
}

func getKey(neighbor Neighbor) flow.LearnedKey {
	return flow.LearnedKey{Network: neighbor.Network, IP: neighbor.IP}
}

func (r *Responder) getLearned(network uint32) map[flow.LearnedKey]*learnedFlow {
	if r.learned[network] == nil {
		r.learned[network] = map[flow.LearnedKey]*learnedFlow{}
	}
	return r.learned[network]
}

// putLearned confirms or replaces a flow. A full network loses the flow that was confirmed longest ago.
func (r *Responder) putLearned(key flow.LearnedKey, macs ...entry.MAC) (isChanged bool, err error) {
	flows := r.getLearned(key.Network)
	if existing := flows[key]; existing != nil && slices.Equal(existing.macs, macs) {
		existing.age, existing.questionCount = 0, 0
		return false, nil
	}
	if flows[key] == nil && len(flows) >= maxLearnedPerNetwork {
		err = r.deleteLearned(slices.MaxFunc(slices.Collect(maps.Keys(flows)), func(a, b flow.LearnedKey) int { return flows[a].age - flows[b].age }))
	}
	err = errors.Join(err, r.target.PutLearned(key.NewRule(macs)))
	if err == nil {
		flows[key] = &learnedFlow{macs: macs}
	}
	return true, err
}

func (r *Responder) deleteLearned(key flow.LearnedKey) error {
	if r.learned[key.Network][key] == nil {
		return nil
	}
	delete(r.learned[key.Network], key)
	if key.Slot == 0 && len(r.forgottenAges) < maxForgottenCount {
		r.forgottenAges[key] = 0
	} else if key.Slot == 0 {
		r.arrivalAges[key.Network] = 0 // Another tenant may have filled forgottenAges.
	}
	return r.target.DeleteLearned(key.NewRule(nil))
}

// adoptLearned takes over the flows of the switch that the mirror lacks.
func (r *Responder) adoptLearned(rules []flow.Rule) {
	for _, rule := range rules {
		// Announcements may have been missed, so the next tick asks again, and no probe is answered from the flow.
		if key, macs := flow.ParseLearned(rule); (len(macs) > 0 || key.IsGroup()) && r.learned[key.Network][key] == nil {
			r.getLearned(key.Network)[key] = &learnedFlow{macs: macs, age: adoptedAge}
		}
	}
}

type virtualPrefixKey struct{}

// mayNeedLearned spares a switch without provider networks and address pairs the dumps of repairLearned.
func (r *Responder) mayNeedLearned(local *localView) bool {
	return len(r.learned)+len(local.providers) > 0 || readCached(r, virtualPrefixKey{}, func() (found bool) {
		r.readView(func(id entry.PartitionID) bool { return id.Kind() == entry.PartitionNetwork }, func(record entry.Record) {
			found = found || record.Kind() == entry.KindVirtualPrefix || record.Kind() == entry.KindIPv6VirtualPrefix
		})
		return found
	})
}

// scheduleRepair has an account of its own, because a shard can have the networks of several tenants.
func (r *Responder) scheduleRepair() {
	scheduleJob(r, accountID{}, jobID{kind: jobRepair}, func() []Shard {
		flowCounts := make(map[uint32]int, len(r.learned))
		for network, flows := range r.learned {
			flowCounts[network] = len(flows)
		}
		return ListShards(flowCounts)
	}, r.repairLearned)
}

// repairLearned undoes what another program has changed, and adopts the flows that it has restored. The flow monitor omits both.
func (r *Responder) repairLearned(shard Shard) error {
	rules, packetCounts, err := r.target.ListLearnedWithUse(shard.ListMatches()...)
	if err != nil {
		return err
	}
	r.adoptLearned(rules)
	r.recordUse(packetCounts)
	installed := make(map[flow.LearnedKey][]flow.Action, len(rules))
	for _, rule := range rules {
		key, _ := flow.ParseLearned(rule)
		installed[key] = rule.Actions
	}
	for network, flows := range r.learned {
		if !shard.HasNetwork(network) {
			continue
		}
		for key, learned := range flows {
			expected := key.NewRule(learned.macs)
			if actions, found := installed[key]; !found || !slices.Equal(actions, expected.Actions) {
				err = errors.Join(err, r.target.PutLearned(expected))
			}
		}
	}
	return err
}

// learnHolder writes the flow of holder, and resumes the packets that have waited for it.
func (r *Responder) learnHolder(holder Neighbor) (isChanged bool, err error) {
	return r.learnAddress(getKey(holder), holder.MAC)
}

func (r *Responder) learnAddress(key flow.LearnedKey, mac entry.MAC) (isChanged bool, err error) {
	isChanged, err = r.putLearned(key, mac)
	if err != nil || r.queries[key] == nil {
		return isChanged, err
	}
	for _, packet := range r.queries[key].packets {
		err = errors.Join(err, r.resumePacket(packet, flow.TableLearned))
	}
	delete(r.queries, key)
	return isChanged, err
}

// resolveNextHop handles a packet for which the switch has no learned flow.
func (r *Responder) resolveNextHop(packet *Packet) error {
	key := flow.LearnedKey{Network: packet.getNetwork(), IP: entry.IP(packet.Fields[flow.RegisterNeighborIP])}
	isFromProvider := packet.hasSharedMeter()
	if pending := r.queries[key]; pending != nil && len(pending.packets) > 0 && !isFromProvider {
		if len(pending.packets) < maxWaitingPackets {
			pending.packets = append(pending.packets, packet)
		}
		return nil
	}
	// Every hypervisor gets a physical network's ARP requests, so each answers only for its own ports.
	local := r.readLocalView()
	if isFromProvider && !local.mayHoldAddress(key.Network, key.IP) {
		return nil
	}
	network := r.readNetworkView(key.Network)
	var macs []entry.MAC
	switch port := local.ports[packet.getSlot()]; {
	case key.IP == flow.VRRPGroup && port != nil:
		key.Slot, macs = port.slot, network.getPeers(key, port.mac)
	case r.learned[key.Network][key] != nil:
		// The packet was already on its way, or another program has deleted the flow.
		macs = r.learned[key.Network][key].macs
	case network.getFixedHolder(key.IP) != 0:
		macs = []entry.MAC{network.getFixedHolder(key.IP)}
	case isFromProvider:
		// The holder's reply makes learnFromPort announce it to the physical network.
		return r.probeLocalCandidates(local, network, key)
	default:
		r.getQuery(key).packets = []*Packet{packet}
		return r.askForHolder(local, network, key, broadcastMAC)
	}
	delete(r.learned[key.Network], key)
	if _, err := r.putLearned(key, macs...); err != nil {
		return err
	}
	return r.resumePacket(packet, flow.TableLearned)
}

func (r *Responder) getQuery(key flow.LearnedKey) *query {
	if r.queries[key] == nil {
		r.queries[key] = &query{}
	}
	return r.queries[key]
}

// askForHolder sends ARP requests to the candidates, and to destination on the physical network if the answer may come from there.
func (r *Responder) askForHolder(local *localView, network *networkView, key flow.LearnedKey, destination entry.MAC) error {
	err := errors.Join(r.probeLocalCandidates(local, network, key), r.sendToHosts(local, key.Network, network.listHostsThatMayHold(key), encodeAgentProbe(key)))
	if key.IsIPv6() {
		return errors.Join(err, r.askPhysicalNetwork(local, key, destination))
	}
	// A router may ignore a sender outside its subnet. The longest common prefix selects one in the same CIDR, if there is one.
	var sender entry.FloatingIP
	for _, floating := range local.floatingIPs[key.Network] {
		if !floating.IsVirtual && (sender.IP == 0 || floating.IP^key.IP < sender.IP^key.IP) {
			sender = floating
		}
	}
	if sender.IP == 0 || !isUnicast(key.IP) {
		return errors.Join(err, r.askWithoutAddress(local, network, key, destination))
	}
	err = errors.Join(err, r.sendToProvider(key.Network, encodeDirectedARPRequest(getFloatingNeighbor(sender), Neighbor{IP: key.IP}, destination)))
	if routes := r.readGuestRoutes(key.Network); routes.isNextHop(key.IP) && routes.findCIDR(key.IP) != routes.findCIDR(sender.IP) {
		// Such a router still answers a request without a sender IP (RFC 5227).
		err = errors.Join(err, r.sendToProvider(key.Network, encodeDirectedARPRequest(Neighbor{MAC: getFloatingNeighbor(sender).MAC}, Neighbor{IP: key.IP}, destination)))
	}
	return err
}

// refreshLearned advances all ages.
func (r *Responder) refreshLearned(local *localView) {
	repeated := map[uint32][]flow.LearnedKey{}
	for key, pending := range r.queries {
		pending.age++
		if pending.age > maxQueryAge {
			delete(r.queries, key)
		} else if len(pending.packets) > 0 && len(repeated[key.Network]) < maxRepeatedQueries {
			repeated[key.Network] = append(repeated[key.Network], key)
		}
	}
	for number, keys := range repeated {
		scheduleItems(r, local.getNetworkAccount(number), jobID{kind: jobQueries, network: number}, keys, func(key flow.LearnedKey) error {
			if r.queries[key] == nil {
				return nil
			}
			return r.askForHolder(r.readLocalView(), r.readNetworkView(number), key, broadcastMAC)
		})
	}
	for number, flows := range r.learned {
		if len(flows) == 0 {
			delete(r.learned, number)
			continue
		}
		r.scheduleLearned(local.getNetworkAccount(number), jobID{kind: jobLearnedFlows, network: number}, func(key flow.LearnedKey, learned *learnedFlow) error {
			local := r.readLocalView()
			if !local.host.HasServices {
				return nil
			}
			learned.age, learned.idleAge = learned.age+1, learned.idleAge+1
			return errors.Join(r.repeatIgnoredProbe(local, key, learned), r.refreshFlow(local, r.readNetworkView(number), key, learned))
		})
	}
}

// isRefreshDue repeats an unanswered question at first, also for an adopted flow. The userspace
// datapath drops the first frame to a hypervisor whose MAC it has to resolve.
func isRefreshDue(age int) bool {
	offset := age % refreshAge
	return offset == 0 || age > refreshAge && age < 3*refreshAge && offset <= maxConfirmationAge && isAnnouncementDue(offset)
}

func (r *Responder) refreshFlow(local *localView, network *networkView, key flow.LearnedKey, learned *learnedFlow) (err error) {
	port := local.ports[key.Slot]
	switch {
	case key.IsIPv6():
		return r.refreshIPv6Flow(local, network, key, learned)
	case key.Slot != 0 && (port == nil || port.network != key.Network):
		return r.deleteLearned(key)
	// The agent of a holder on another hypervisor may be down for any time.
	case learned.age > maxAge && (key.Slot != 0 || !network.isCandidate(key.IP, learned.macs[0]) || network.locations[learned.macs[0]] == local.host.TunnelIP):
		return r.deleteLearned(key)
	case key.IsDelivery():
		if !network.isCandidate(key.IP, port.mac) && !local.mayRedirectOwnIP(port, key.IP) {
			break
		}
		// The probes of a holder's flow confirm its deliveries too. There is none for the port's own IP, after a migration, or in a restored table.
		if !key.IsARP && learned.age%refreshAge == 0 && r.learned[key.Network][flow.LearnedKey{Network: key.Network, IP: key.IP}] == nil {
			return r.sendToPort(port.slot, encodeProbe(key.IP))
		}
		return nil
	case key.Slot != 0:
		_, err = r.putLearned(key, network.getPeers(key, port.mac)...)
		return err
	case network.getFixedHolder(key.IP) == learned.macs[0]:
		return nil
	case network.getFixedHolder(key.IP) != 0:
		// A port has taken the address, perhaps only by being bound.
		return errors.Join(r.deleteLearned(key), r.announceToGuests(local, Neighbor{key.Network, key.IP, network.getFixedHolder(key.IP)}))
	case local.host.HasVersion4Flows && learned.macs[0] == entry.GetFloatingMAC(key.IP) && len(network.listCandidateHosts(key.IP)) > 0:
		// The floating IP is gone, and a pair can have its address again.
	case network.isCandidate(key.IP, learned.macs[0]), local.isProvider(key.Network) && local.mayBeHolder(network, Neighbor{key.Network, key.IP, learned.macs[0]}):
		if isRefreshDue(learned.age) {
			return r.confirmHolder(local, network, key, learned)
		}
		return nil
	}
	return r.deleteLearned(key)
}
