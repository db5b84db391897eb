package differential

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// maxCertainIdleTime is half of the shortest conntrack timeout of either datapath.
const maxCertainIdleTime = 15 * time.Second

// maxQueuedFragmentCount is the capacity of the userspace datapath's reassembly queue, which all tenants share.
const maxQueuedFragmentCount = 1000

// maxReleasedFragmentCount is how many fragments one conntrack action of Open vSwitch 3.1's userspace datapath returns.
const maxReleasedFragmentCount = 32

// maxTransferDuration is the 48 s for which an agent keeps the connections of a port that has left, and some slack.
const maxTransferDuration = time.Minute

// verdict is the set of a packet's permitted outcomes.
type verdict struct{ mayPass, mayDrop bool }

func (v verdict) mustPass() bool { return v.mayPass && !v.mayDrop }

// origins is the set of states that a port may have for a connection.
type origins uint8

const (
	untracked origins = 1 << iota
	// openedForward and openedBackward are relative to the tuple in the connectionKey.
	openedForward
	openedBackward
)

// connectionKey has the lower address and port as the client. A connection is one between two
// ports, so it does not continue with another owner of one of its addresses.
type connectionKey struct {
	portID string
	tuple
	owners [2]string
}

type connectionState struct {
	origins
	lastSeen time.Time
	// isHalfOpen is set from a TCP SYN until its SYN-ACK. Whether an ACK is valid then is unspecified.
	isHalfOpen bool
}

// movedConnection is a state that the former hypervisor's agent may install until deadline, which is zero until the move has ended.
type movedConnection struct {
	origins
	deadline time.Time
}

// delivery is a frame that a VM receives.
type delivery struct {
	vif
	frame string
}

// prediction lists the deliveries that a packet may cause. Any other delivery is a violation.
type prediction struct {
	deliveries []delivery
	isRequired bool
	// needsState is set if the packet passes only because its connection is established.
	needsState bool
}

// oracle predicts deliveries from the intent and the packets sent so far.
type oracle struct {
	// worlds holds one world, or during a change each combination of the old and new intent and bindings.
	worlds      []world
	connections map[connectionKey]connectionState
	// abandonedHandshakes has the connections, without owners, that were half-open when an
	// address changed its owner. Conntrack rejects an ACK for them before it sees the new owner.
	abandonedHandshakes map[connectionKey]bool
	// movedConnections has the states from before a move without a migration target.
	movedConnections map[connectionKey][]movedConnection
	// translations says whether a gateway has each connection, as the outside sees it.
	translations map[tuple]verdict
	// announcements may arrive at any time after the change that has caused them.
	announcements map[delivery]bool
	// isUserspace selects which of the datapaths' limits in docs/internals/pipeline.md apply.
	isUserspace bool
	// heldHosts is not empty during a staged adoption. Packets between a held and an adopted switch may be lost.
	heldHosts []int
	// queuedFragmentCounts bounds the fragments of incomplete datagrams that each userspace datapath holds.
	queuedFragmentCounts [hostCount]int
}

// beginChange makes the oracle accept any mixture of its world and next, until endChange.
func (o *oracle) beginChange(next world) {
	previous := o.worlds[0]
	oldIntent, newIntent := previous, next
	oldIntent.bindings, newIntent.bindings = next.bindings, previous.bindings
	o.worlds = []world{previous, oldIntent, newIntent, next}
	o.permitAnnouncements()
	for key := range o.movedConnections {
		o.permitTransfer(key)
	}
	for key, state := range o.connections {
		before, after := previous.ports[key.portID], next.ports[key.portID]
		tenant := next.getTenant(after)
		if state.isHalfOpen && state.origins != untracked && o.isReassigned(tenant, key.tuple) {
			o.abandonedHandshakes[connectionKey{portID: key.portID, tuple: key.tuple}] = true
		}
		switch {
		case before.GetMigrationTarget() != "" && before.MigrationTarget == after.GetHypervisor():
			// The target has some of the state: transferred, or from copies of packets.
			state.origins = untracked | openedForward | openedBackward
			o.connections[key] = state
		case before.GetHypervisor() != after.GetHypervisor() || tenant != previous.getTenant(before):
			delete(o.connections, key)
			if after != nil && tenant == previous.getTenant(before) && (key.protocol == "tcp" || key.protocol == "udp") {
				o.recordMove(key, state.origins)
			}
		case o.isReassigned(tenant, key.tuple) || before.GetNetwork() != after.GetNetwork() || before.GetPortSecurityDisabled() != after.GetPortSecurityDisabled() || before.GetTenant() != after.GetTenant() ||
			before.GetDisabled() != after.GetDisabled() ||
			(previous.routers[tenant] == nil) != (next.routers[tenant] == nil) ||
			!slices.Equal(previous.listInterfaces(key.portID), next.listInterfaces(key.portID)):
			// The state may be gone by the time that such a change is undone.
			state.origins |= untracked
			o.connections[key] = state
		}
	}
}

func (o *oracle) recordMove(key connectionKey, state origins) {
	if o.movedConnections == nil {
		o.movedConnections = map[connectionKey][]movedConnection{}
	}
	o.movedConnections[key] = append(o.movedConnections[key], movedConnection{origins: state})
}

// permitTransfer adds the states that the port's new hypervisor may have installed since the last call for key.
// It installs no UDP that its rules deny, and no entry of other owners, which has another key.
func (o *oracle) permitTransfer(key connectionKey) {
	state := o.connections[key]
	for _, moved := range o.movedConnections[key] {
		for origin, connection := range map[origins]tuple{openedForward: key.tuple, openedBackward: key.reverse()} {
			if key.protocol == "tcp" || slices.ContainsFunc(o.worlds, func(w world) bool { return w.isAdmitted(key.portID, connection) }) {
				state.origins |= moved.origins & origin
			}
		}
	}
	o.connections[key] = state
	o.movedConnections[key] = slices.DeleteFunc(o.movedConnections[key], func(moved movedConnection) bool {
		return !moved.deadline.IsZero() && time.Now().After(moved.deadline)
	})
}

// isAdmitted reports whether the port's rules admit connection, at each end that is one of its IPs, or else in one of its pairs.
func (w world) isAdmitted(portID string, connection tuple) bool {
	port := w.ports[portID]
	isInPair := func(address netip.Addr) bool {
		return slices.ContainsFunc(port.GetAllowedAddressPairs(), func(pair *holdfastv1.AddressPair) bool { return netip.MustParsePrefix(pair.Cidr).Contains(address) })
	}
	isClient, isServer := slices.Contains(port.GetIps(), connection.client.Addr().String()), slices.Contains(port.GetIps(), connection.server.Addr().String())
	if !isClient && !isServer {
		isClient, isServer = isInPair(connection.client.Addr()), isInPair(connection.server.Addr())
		// Between two such addresses, the agent may take either for the peer's if a port has it.
		hasOwner := func(address netip.AddrPort) bool { return w.findOwner(w.getTenant(port), address.Addr()) != nil }
		if isClient && isServer && (hasOwner(connection.server) && len(w.findAdmittingRules(portID, "egress", connection)) > 0 ||
			hasOwner(connection.client) && len(w.findAdmittingRules(portID, "ingress", connection)) > 0) {
			return true
		}
	}
	return port.GetPortSecurityDisabled() ||
		(!isClient || len(w.findAdmittingRules(portID, "egress", connection)) > 0) && (isClient && !isServer || len(w.findAdmittingRules(portID, "ingress", connection)) > 0)
}

func (o *oracle) endChange() {
	for key, moves := range o.movedConnections {
		for index := range moves {
			if moves[index].deadline.IsZero() {
				moves[index].deadline = time.Now().Add(maxTransferDuration)
			}
		}
		o.permitTransfer(key)
	}
	o.worlds = o.worlds[len(o.worlds)-1:]
}

// isReassigned reports whether the current change gives an address of connection another owner.
func (o *oracle) isReassigned(tenant string, connection tuple) bool {
	return o.worlds[0].findOwners(tenant, connection) != o.worlds[len(o.worlds)-1].findOwners(tenant, connection)
}

// findOwners returns the IDs and tenants of the ports that have the client's and the server's address.
func (w world) findOwners(tenant string, connection tuple) [2]string {
	client, server := w.findOwner(tenant, connection.client.Addr()), w.findOwner(tenant, connection.server.Addr())
	return [2]string{client.GetId() + cmp.Or(client.GetTenant(), tenant), server.GetId() + cmp.Or(server.GetTenant(), tenant)}
}

// permitStateLoss records that the ports of one hypervisor may have lost their connections.
func (o *oracle) permitStateLoss(hostIndex int) {
	for key, state := range o.connections {
		if o.worlds[0].ports[key.portID].GetHypervisor() == (vif{hostIndex: hostIndex}).getHypervisor() {
			state.origins |= untracked
			o.connections[key] = state
		}
	}
}

// isDisrupted reports whether the current change alters the path of p or ends its connection's state.
func (o *oracle) isDisrupted(p packet, paths []path) bool {
	return len(paths) > 1 || o.isReassigned(paths[0].sender.tenant, p.tuple)
}

// predict must be called once for each packet that is sent.
func (o *oracle) predict(v vif, p packet) (result prediction) {
	if p.kind == kindARP {
		if reply := o.worlds[0].findARPReply(v, p); reply != nil {
			return prediction{deliveries: []delivery{{v, string(reply)}}, isRequired: true}
		}
		return prediction{}
	}
	if p.kind == kindDiscover {
		result = o.worlds[0].predictOffer(v, p)
		result.isRequired = result.isRequired && !o.mayExceedMeter(o.worlds[0].getTenant(o.worlds[0].findBoundPort(v)))
		return result
	}
	paths := listPaths(o.worlds, v, p)
	if o.isDisrupted(p, paths) {
		// The packet may take any of its paths, and leave any state at their ports.
		for _, candidate := range paths {
			for _, port := range []endpoint{candidate.sender, candidate.receiver} {
				for _, w := range o.worlds {
					key, _ := w.newConnectionKey(port, p.tuple)
					o.connections[key] = connectionState{origins: untracked | openedForward | openedBackward, isHalfOpen: true}
				}
			}
			result.deliveries = append(result.deliveries, candidate.listDeliveries()...)
		}
		return result
	}
	only := paths[0]
	if only.sender == (endpoint{}) {
		return prediction{}
	}
	isFragmented := o.isUserspace && p.getFrameCount() > 1
	hostIndexes := slices.Compact([]int{only.sender.hostIndex, only.receiver.hostIndex})
	mayOverflow := isFragmented && slices.ContainsFunc(hostIndexes, func(hostIndex int) bool {
		return o.queuedFragmentCounts[hostIndex]+maxWindowFrameCount > maxQueuedFragmentCount
	})
	outcome := o.passPort(only.sender, true, p, verdict{mayPass: true, mayDrop: mayOverflow})
	if isFragmented && outcome.mayPass {
		defer func() {
			if !result.isRequired {
				for _, hostIndex := range hostIndexes {
					o.queuedFragmentCounts[hostIndex] += p.getFrameCount()
				}
			}
		}()
	}
	if answer := o.worlds[0].findRouterAnswer(o.worlds[0].ports[only.sender.portID].GetNetwork(), p); answer != nil && outcome.mayPass {
		return prediction{deliveries: []delivery{{v, string(answer)}}, isRequired: outcome.mustPass() && !o.mayExceedMeter(only.sender.tenant)}
	}
	// A switch does not return a frame to its sender unless it has routed it.
	if only.receiver == (endpoint{}) || only.receiver == only.sender && only.delivered.ttl == p.ttl {
		return prediction{}
	}
	if slices.Contains(o.heldHosts, only.sender.hostIndex) != slices.Contains(o.heldHosts, only.receiver.hostIndex) {
		outcome.mayDrop = true
	}
	// The first packet to the uplink waits for the agent.
	if only.receiver.index == uplinkIndex && o.mayExceedMeter(only.sender.tenant) {
		outcome.mayDrop = true
	}
	outcome = o.passPort(only.receiver, false, only.delivered, o.passGateway(p, only, outcome))
	if !outcome.mayPass {
		return prediction{}
	}
	needsState := len(o.worlds[0].findAdmittingRules(only.sender.portID, "egress", p.tuple)) == 0 ||
		len(o.worlds[0].findAdmittingRules(only.receiver.portID, "ingress", p.tuple)) == 0
	return prediction{only.listDeliveries(), outcome.mustPass(), needsState}
}

func (p path) listDeliveries() (deliveries []delivery) {
	if p.receiver == (endpoint{}) {
		return nil
	}
	for _, frame := range p.delivered.encodeFrames() {
		deliveries = append(deliveries, delivery{p.receiver.vif, string(frame)})
	}
	return deliveries
}

// newConnectionKey also returns the state of a connection that the client of connection has opened.
func (w world) newConnectionKey(port endpoint, connection tuple) (connectionKey, origins) {
	origin := openedForward
	if connection.client.Compare(connection.server) > 0 {
		connection, origin = connection.reverse(), openedBackward
	}
	return connectionKey{port.portID, connection, w.findOwners(port.tenant, connection)}, origin
}

// passPort applies one port's security groups to p, which reaches them according to arrival, and updates the port's state.
func (o *oracle) passPort(port endpoint, isSending bool, p packet, arrival verdict) verdict {
	if !arrival.mayPass || port.isUnfiltered {
		return arrival
	}
	key, openedBySource := o.worlds[0].newConnectionKey(port, p.tuple)
	if len(o.movedConnections[key]) > 0 {
		o.permitTransfer(key)
	}
	state := o.connections[key]
	if time.Since(state.lastSeen) > maxCertainIdleTime {
		state.origins |= untracked
	}
	if o.isUserspace && p.protocol == "sctp" {
		// Open vSwitch 3.1 takes all SCTP packets between two addresses for one connection.
		state.origins = untracked | openedForward | openedBackward
	}
	result, next := verdict{mayDrop: arrival.mayDrop}, origins(0)
	if arrival.mayDrop {
		next = state.origins
	}
	for _, origin := range []origins{untracked, openedForward, openedBackward} {
		if state.origins&origin == 0 {
			continue
		}
		// The rules that apply are those for the direction in which the connection was opened.
		connection, isOriginal := p.tuple, origin == untracked || origin == openedBySource
		if !isOriginal {
			connection = p.reverse()
		}
		outcome := o.applyRules(port.portID, isSending == isOriginal, connection, p)
		if origin == untracked && (p.kind == kindAccept || p.kind == kindError) {
			outcome = verdict{mayDrop: true}
		}
		// An ICMPv6 error toward the side that accepted needs only an entry, also one of former owners.
		if p.isIPv6 && p.kind == kindError && isOriginal {
			outcome = verdict{mayPass: origin != untracked || o.mayHaveEntry(key), mayDrop: origin == untracked}
		}
		isHalfOpen := origin != untracked && state.isHalfOpen || o.abandonedHandshakes[connectionKey{portID: key.portID, tuple: key.tuple}]
		if isHalfOpen && p.protocol == "tcp" && p.kind == kindData {
			outcome.mayDrop, next = true, next|untracked
		}
		if outcome.mayDrop || origin != untracked {
			next |= origin
		}
		if outcome.mayPass && origin == untracked && p.kind != kindError {
			next |= openedBySource
		}
		result = verdict{result.mayPass || outcome.mayPass, result.mayDrop || outcome.mayDrop}
	}
	if result.mustPass() && p.kind != kindError {
		state.lastSeen, state.isHalfOpen = time.Now(), false
	}
	state.origins, state.isHalfOpen = next, state.isHalfOpen || p.kind == kindOpen
	o.connections[key] = state
	return result
}

func (o *oracle) applyRules(portID string, isEgress bool, connection tuple, p packet) (result verdict) {
	direction := map[bool]string{true: "egress", false: "ingress"}[isEgress]
	for _, w := range o.worlds {
		rules := w.findAdmittingRules(portID, direction, connection)
		result.mayPass = result.mayPass || len(rules) > 0
		if o.isUserspace && (p.getFrameCount() > 1 || p.protocol == "sctp") {
			// Open vSwitch 3.1 gives SCTP and later fragments no port.
			rules = slices.DeleteFunc(rules, func(rule *holdfastv1.SecurityRule) bool {
				return rule.PortMax != 0 || p.getFrameCount() > maxReleasedFragmentCount
			})
		}
		if p.kind == kindError && connection == p.tuple && !o.isUserspace {
			// With the kernel datapath, Open vSwitch has no original tuple for an ICMP error from the connection's client.
			rules = slices.DeleteFunc(rules, func(rule *holdfastv1.SecurityRule) bool {
				return rule.Protocol != "any" || rule.RemoteGroup != "" || rule.RemoteCidr != ""
			})
		}
		result.mayDrop = result.mayDrop || len(rules) == 0
	}
	return result
}
