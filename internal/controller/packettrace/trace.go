// Package packettrace answers SwitchService.Trace. It compiles the tables that
// an intent calls for, follows a packet through them with package trace, and
// names the resources behind each step. It performs no I/O.
package packettrace

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/trace"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// ViewFunc is view.Compute. It fails with a *connect.Error if the caller has no memory for the view's table.
type ViewFunc func(snapshot *intent.Snapshot, hypervisor string) ([]entry.Record, error)

// Result is the answer that follows from the intent alone.
type Result struct {
	*holdfastv1.TraceResponse
	// ProviderNetwork is the number of the network in which the packet leaves for a physical network, or 0.
	ProviderNetwork uint32
	// Gateway is nil unless the packet leaves through that of its source's router.
	Gateway *intent.Gateway
}

// TracePacket follows the first packet of the connection that request
// describes. Its error is a *connect.Error.
func TracePacket(snapshot *intent.Snapshot, request *holdfastv1.TraceRequest, computeView ViewFunc) (*Result, error) {
	source, found := snapshot.FindResource(intent.KindPort, request.SourcePort).(*intent.Port)
	if !found {
		return nil, newError(connect.CodeNotFound, "source_port: port %q does not exist", request.SourcePort)
	}
	packet, err := buildPacket(snapshot, source, request)
	if err != nil {
		return nil, err
	}
	response := &Result{TraceResponse: &holdfastv1.TraceResponse{Verdict: "dropped", Version: snapshot.GetVersion()}}
	packet.DestinationMAC, response.Reason = resolveFirstHop(snapshot, source, packet.Tuple)
	if response.Reason != "" {
		if response.Reason == virtualIPReason {
			response.Verdict = "unknown"
		}
		return response, nil
	}
	var hops []*hop
	addHop := func(hypervisor string) (*trace.Switch, error) {
		records, err := computeView(snapshot, hypervisor)
		if err != nil {
			return nil, err
		}
		hops = append(hops, newHop(snapshot, hypervisor, slices.Values(records)))
		return hops[len(hops)-1].table, nil
	}
	first, err := addHop(snapshot.GetID(intent.KindHypervisor, source.Hypervisor))
	if err != nil {
		return nil, err
	}
	path, err := trace.FollowPacket(first, uint32(source.Slot), packet, func(tunnelIP entry.IP) (*trace.Switch, error) {
		hypervisor := snapshot.GetHypervisorIDByTunnelIP(tunnelIP)
		if hypervisor == "" {
			return nil, fmt.Errorf("no hypervisor has the tunnel IP %s", tunnelIP)
		}
		return addHop(hypervisor)
	})
	if failure, isViewError := errors.AsType[*connect.Error](err); isViewError {
		return nil, failure
	} else if err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	if sent := path.GetLast(); sent.Verdict == trace.External {
		response.ProviderNetwork = sent.Network
		if hypervisor := findPhysicalReceiver(snapshot, sent); hypervisor != "" {
			receiver, err := addHop(hypervisor)
			if err != nil {
				return nil, err
			}
			path = append(path, receiver.Receive(sent.Port, sent.Packet))
		}
	}
	for position, result := range path {
		response.Hops = append(response.Hops, hops[position].explainResult(result))
		if slices.ContainsFunc(result.Steps, func(step trace.Step) bool { return step.Table == flow.TableGatewayOutbound }) {
			response.Gateway = findGateway(snapshot, source.Network).Gateway
		}
	}
	last, lastHop := path.GetLast(), hops[len(path)-1]
	switch last.Verdict {
	case trace.Answered:
		response.Verdict, response.Reason = "answered", fmt.Sprintf("The router answers on %s.", lastHop.hypervisor.ID)
	case trace.External:
		response.Verdict, response.Reason = "external", fmt.Sprintf("The packet leaves %s for the physical network.", lastHop.hypervisor.ID)
	case trace.Requested:
		response.Verdict, response.Reason = "answered", fmt.Sprintf("The agent of %s %s.", lastHop.hypervisor.ID, last.Request)
		isOutbound := slices.ContainsFunc(last.Steps, func(step trace.Step) bool { return step.Table == flow.TableOutbound })
		if isOutbound && last.Request != flow.RequestIPv6Router && !lastHop.hasVirtualNextHop() {
			response.ProviderNetwork = lastHop.nextHopNetwork
			sourceIP, _ := last.Packet.GetAddresses()
			origin := fmt.Sprint("floating IP ", sourceIP)
			if response.Gateway != nil {
				origin = describeGateway(findGateway(snapshot, source.Network), sourceIP)
			}
			response.Verdict, response.Reason = "external", fmt.Sprintf("The packet leaves %s for the physical network, from %s.", lastHop.hypervisor.ID, origin)
		} else if last.Request == flow.RequestResolve || last.Request == flow.RequestIPv6Resolve {
			response.Verdict, response.Reason = "unknown", virtualIPReason
		}
	case trace.Proxied:
		identity := source.GetMetadataIdentity()
		response.Verdict, response.Reason = "answered", fmt.Sprintf("The agent of %s passes the request to the metadata API, for instance %s of tenant %s.",
			lastHop.hypervisor.ID, identity.InstanceID, identity.Tenant)
	case trace.Delivered:
		response.Verdict, response.DeliveredPort = "delivered", snapshot.GetPortIDBySlot(lastHop.hypervisor.Number, uint16(last.Port))
		response.Reason = fmt.Sprintf("Port %s on %s receives the packet.", response.DeliveredPort, lastHop.hypervisor.ID)
		if port, found := snapshot.FindResource(intent.KindPort, response.DeliveredPort).(*intent.Port); found && port.Target.Hypervisor != 0 {
			response.Reason = fmt.Sprintf("Port %s receives the packet. It migrates, so its guest is on %s or on %s.", port.ID,
				snapshot.GetID(intent.KindHypervisor, port.Hypervisor), snapshot.GetID(intent.KindHypervisor, port.Target.Hypervisor))
		}
	default:
		response.Reason = lastHop.explainDrop(last)
	}
	if packet.IsIPv6() {
		return response, nil
	}
	// The switches have no flow that says so: to them the address is unknown.
	reason := explainInactiveFloatingIP(snapshot, source, packet.DestinationIP)
	if reason != "" && (response.Verdict == "external" || last.Table == flow.TableResolved && response.Verdict == "dropped") {
		response.Verdict, response.Reason = "dropped", reason
		if reason == virtualFloatingIPReason {
			response.Verdict = "unknown"
		}
	}
	if response.Verdict == "external" {
		nextHop := lastHop.nextHop
		if response.ProviderNetwork == source.Network {
			network := snapshot.FindResource(intent.KindNetwork, snapshot.GetID(intent.KindNetwork, source.Network)).(*intent.Network)
			nextHop, _ = chooseNextHop(snapshot, network, getFirstIP(source), packet.DestinationIP)
		}
		if reason := explainForeignNextHop(snapshot, response.ProviderNetwork, last.Packet.SourceIP, nextHop); reason != "" {
			response.Verdict, response.Reason = "unknown", reason
		}
	}
	return response, nil
}

// resolveFirstHop returns the destination MAC that the guest would use, or why it cannot send the packet.
func resolveFirstHop(snapshot *intent.Snapshot, source *intent.Port, tuple trace.Tuple) (mac entry.MAC, dropReason string) {
	destination := tuple.DestinationIP
	if source.Hypervisor == 0 {
		return 0, fmt.Sprintf("Port %s is not bound to a hypervisor.", source.ID)
	}
	if source.IsDisabled {
		return 0, fmt.Sprintf("Port %s is disabled.", source.ID)
	}
	if tuple.IsIPv6() {
		return resolveIPv6FirstHop(snapshot, source, tuple.SourceIPv6, tuple.DestinationIPv6)
	}
	if source.MetadataIP != 0 && destination == source.MetadataIP {
		return entry.MetadataServiceMAC, ""
	}
	network := snapshot.FindResource(intent.KindNetwork, snapshot.GetID(intent.KindNetwork, source.Network)).(*intent.Network)
	nextHop, found := chooseNextHop(snapshot, network, getFirstIP(source), destination)
	if !found && network.Provider != nil {
		return externalMAC, ""
	}
	if !found && len(source.Translations) > 0 {
		return 0, fmt.Sprintf("%s is outside network %s, which has no router. Floating IP %s needs one, as the guest's gateway.", destination, network.ID, source.Translations[0].IP)
	}
	if !found {
		return 0, fmt.Sprintf("%s is outside network %s, which has no router.", destination, network.ID)
	}
	if isVirtualIP(snapshot, network, nextHop) {
		return 0, virtualIPReason
	}
	mac, found = findNeighborMAC(snapshot, network.Number, nextHop)
	if !found && network.Provider != nil {
		return externalMAC, ""
	} else if !found {
		return 0, fmt.Sprintf("ARP for %s gets no answer: no port or router interface of network %s has that IP.", nextHop, network.ID)
	}
	return mac, ""
}

// hop is one switch on the path.
type hop struct {
	snapshot   *intent.Snapshot
	hypervisor *intent.Metadata
	table      *trace.Switch
	explainer  *trace.Explainer
	// resources collects what the current step refers to, each in the form kind/id.
	resources []string
	// nextHop is the last address whose MAC the switch has asked for. nextHopNetwork is 0 if there was none.
	nextHop        entry.IP
	nextHopNetwork uint32
	// ipv6NextHop replaces nextHop for an IPv6 packet.
	ipv6NextHop entry.IPv6
}

func newHop(snapshot *intent.Snapshot, hypervisor string, records iter.Seq[entry.Record]) *hop {
	h := &hop{snapshot: snapshot, hypervisor: snapshot.FindResource(intent.KindHypervisor, hypervisor).GetMetadata()}
	compiler := pipeline.New()
	h.table = trace.NewSwitch(compiler.Compile(records))
	h.table.ResolveIPv6Neighbor = func(network uint32, ip entry.IPv6) entry.MAC {
		h.ipv6NextHop, h.nextHopNetwork = ip, network
		if mac := findIPv6MAC(snapshot, network, ip); mac != 0 && findHypervisorOfMAC(snapshot, network, mac) != "" {
			return mac
		}
		return 0
	}
	h.table.SetLearnedRules(listHeldGateways(records))
	h.table.ResolveNeighbor = func(network uint32, ip entry.IP) entry.MAC {
		h.nextHop, h.nextHopNetwork = ip, network
		return findFixedHolder(snapshot, network, ip)
	}
	h.explainer = trace.NewExplainer(compiler, records, h.lookUpName)
	return h
}

func (h *hop) hasVirtualNextHop() bool {
	network, found := h.snapshot.FindResource(intent.KindNetwork, h.snapshot.GetID(intent.KindNetwork, h.nextHopNetwork)).(*intent.Network)
	if found && !h.ipv6NextHop.IsZero() {
		return isVirtualIPv6(h.snapshot, network, h.ipv6NextHop)
	}
	return found && isVirtualIP(h.snapshot, network, h.nextHop)
}

// lookUpName is a trace.NameFunc that also records the resource.
func (h *hop) lookUpName(kindName string, number uint32) (id string) {
	kind, _ := intent.ParseKind(kindName) // A NameFunc gets only valid kinds.
	if kind == intent.KindPort {
		id = h.snapshot.GetPortIDBySlot(h.hypervisor.Number, uint16(number))
	} else {
		id = h.snapshot.GetID(kind, number)
	}
	h.addResource(kind, id)
	return id
}

func (h *hop) addResource(kind intent.Kind, id string) {
	if name := kind.String() + "/" + id; id != "" && !slices.Contains(h.resources, name) {
		h.resources = append(h.resources, name)
	}
}

// addOwners records the resources that contribute record but whose numbers it does not contain.
func (h *hop) addOwners(record entry.Record) {
	switch number := record.Partition.Number(); record.Kind() {
	case entry.KindNeighbor:
		if address, isLocal := record.Neighbor().AsLocalAddress(); isLocal {
			number = address.Network
		}
		h.addResource(h.snapshot.GetIPOwner(number, record.Neighbor().IP))
	case entry.KindMACLocation:
		h.addResource(h.snapshot.GetMACOwner(number, record.MACLocation().MAC))
		h.addResource(intent.KindHypervisor, h.snapshot.GetHypervisorIDByTunnelIP(record.MACLocation().TunnelIP))
	case entry.KindIPv6Neighbor:
		if owner := findIPv6Owner(h.snapshot, number, record.IPv6Neighbor().IP); owner != nil {
			h.addResource(owner.GetKind(), owner.GetMetadata().ID)
		}
	case entry.KindRule, entry.KindIPv6Rule:
		var update view.Update
		for _, rule := range h.snapshot.ListRules(number) {
			update.Reset()
			view.DeriveUpdate([]intent.Change{{New: rule, NewFeatureVersion: h.snapshot.GetFeatureVersion()}}, &update)
			if slices.Contains(update.Added, record) {
				h.addResource(intent.KindSecurityRule, rule.ID)
			}
		}
	}
}

func (h *hop) explainResult(result trace.Result) *holdfastv1.TraceHop {
	explained := &holdfastv1.TraceHop{Hypervisor: h.hypervisor.ID}
	for _, step := range result.Steps {
		h.resources = nil
		var descriptions []string
		for _, cause := range h.explainer.ExplainStep(step) {
			descriptions = append(descriptions, cause.Description)
			h.addOwners(cause.Record)
		}
		explained.Steps = append(explained.Steps, &holdfastv1.TraceStep{
			Table: uint32(step.Table), Stage: step.Table.Name(), Flow: step.Flow.String(),
			Explanation: strings.Join(descriptions, "; "), Resources: h.resources,
		})
	}
	return explained
}

// explainDrop names, for a drop by security groups, the port and the direction in which a rule is missing.
func (h *hop) explainDrop(result trace.Result) string {
	reason := result.Table.DropReason()
	for _, step := range result.Steps[max(0, len(result.Steps)-1):] {
		for _, cause := range h.explainer.ExplainStep(step) {
			if cause.Record.Kind() == entry.KindPortDisabled || cause.Record.Kind() == entry.KindPortMetadata || cause.Record.Kind() == entry.KindMetadataSource {
				reason = cause.Description
			}
		}
	}
	if result.Table == flow.TableGroups {
		port, direction := "", "egress"
		for _, step := range result.Steps {
			if step.Table == flow.TableLocalSwitch {
				direction = "ingress"
			}
			for _, cause := range h.explainer.ExplainStep(step) {
				if cause.Record.Kind() == entry.KindPortNetwork {
					port = h.snapshot.GetPortIDBySlot(h.hypervisor.Number, cause.Record.PortNetwork().Slot)
				}
			}
		}
		resource, _ := h.snapshot.Get(intent.KindPort, port)
		groups := cmp.Or(strings.Join(resource.GetPort().GetSecurityGroups(), ", "), "none")
		reason = fmt.Sprintf("no %s rule of port %s admits the connection (its security groups: %s)", direction, port, groups)
	}
	return fmt.Sprintf("Dropped on %s in table %d (%s): %s.", h.hypervisor.ID, result.Table, result.Table.Name(), reason)
}
