package agent

import (
	"cmp"
	"iter"
	"math/big"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// A Probe repeats the health twice a second, so its size is bounded.
const (
	maxReportedProblems = 16
	maxReportedPeers    = 64
	maxProblemLength    = 300
	maxAlarmLength      = 4096
	// The ports of further unmapped networks are reported as unusable.
	maxReportedNetworks = 8192
)

func collectRequirements(records iter.Seq[entry.Record]) (requirements vswitch.Requirements) {
	attachments, isUnfiltered := map[uint16]entry.PortNetwork{}, map[uint16]bool{}
	hasMetadata := map[uint16]bool{}
	var metadataSources, identityParts []entry.Entry
	// Only a view of feature version 1 lacks the registered peers, and so needs those of its ports.
	portLocations := map[entry.IP]bool{}
	for record := range records {
		switch record.Kind() {
		case entry.KindTunnelPeers:
			requirements.Peers = append(requirements.Peers, record.TunnelPeers().Prefix)
		case entry.KindMACLocation:
			if len(requirements.Peers) == 0 {
				portLocations[record.MACLocation().TunnelIP] = true
			}
		case entry.KindHost:
			requirements.TunnelIP = record.Host().TunnelIP
		case entry.KindPipelineOptions:
			requirements.HasCacheKeys = record.PipelineOptions()&entry.OptionCacheKeys != 0
		case entry.KindProvider:
			if requirements.Providers == nil {
				requirements.Providers = map[uint32]entry.Provider{}
			}
			requirements.Providers[record.Partition.Number()] = record.Provider()
		case entry.KindGatewayZone:
			zone := record.GatewayZone()
			requirements.Gateways = append(requirements.Gateways, vswitch.LocalPort{Slot: zone.Slot, Tenant: zone.Tenant, Generation: zone.Generation})
		case entry.KindPortNetwork:
			attachments[record.PortNetwork().Slot] = record.PortNetwork()
		case entry.KindPortSecurity:
			isUnfiltered[record.PortSecurity().Slot] = record.PortSecurity().IsDisabled
		case entry.KindPortMetadata:
			hasMetadata[record.PortMetadata().Slot] = true
		case entry.KindMetadataSource:
			metadataSources = append(metadataSources, record.Entry)
		case entry.KindMetadataIdentity:
			identityParts = append(identityParts, record.Entry)
		case entry.KindPortName:
			requirements.Ports = append(requirements.Ports, vswitch.LocalPort{Slot: record.PortName().Slot, Name: record.PortName().Name})
		}
	}
	if len(requirements.Peers) == 0 {
		for address := range portLocations {
			requirements.Peers = append(requirements.Peers, entry.Prefix{IP: address, Length: 32})
		}
	}
	slices.SortFunc(requirements.Peers, func(a, b entry.Prefix) int { return cmp.Compare(a.IP, b.IP) })
	for index, port := range requirements.Ports {
		requirements.Ports[index].Tenant, requirements.Ports[index].IsUnfiltered = attachments[port.Slot].Tenant, isUnfiltered[port.Slot]
		requirements.Ports[index].Network, requirements.Ports[index].HasMetadata = attachments[port.Slot].Network, hasMetadata[port.Slot]
	}
	requirements.MetadataClients = vswitch.NewMetadataClients(metadataSources, identityParts)
	for _, ports := range [...][]vswitch.LocalPort{requirements.Ports, requirements.Gateways} {
		slices.SortFunc(ports, func(a, b vswitch.LocalPort) int { return cmp.Compare(a.Slot, b.Slot) })
	}
	return requirements
}

func hasRequirements(partition entry.PartitionID) bool {
	kind := partition.Kind()
	return kind == entry.PartitionLocalPorts || kind == entry.PartitionTunnelPeers || kind == entry.PartitionServices
}

func affectsRequirements(record entry.Record) bool { return hasRequirements(record.Partition) }

// readView is a vswitch.ViewReader.
func (t *table) readView(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for record := range t.input.Select(isSelected) {
		visit(record)
	}
}

// getHealth returns nil for a simulated switch.
func (t *table) getHealth() *vswitch.Health {
	if t.host == nil {
		return nil
	}
	return t.host.GetHealth()
}

// inspectHost completes the reply to KIND_VERIFY. The caller does not hold mutex, so deltas continue meanwhile.
func (t *table) inspectHost(reply *protocol.Reply) {
	if t.host == nil {
		return
	}
	t.mutex.Lock()
	requirements := collectRequirements(t.getFollower().All())
	t.mutex.Unlock()
	inspection := t.host.Inspect(requirements)
	reply.Health = convertHealth(&inspection.Health)
	if reply.HoldReason != "" {
		reply.SetupChanges, reply.UnknownInterfaces = inspection.SetupChanges, inspection.UnknownInterfaces
	}
}

func encodeSlots(slots []uint16) []byte {
	var bits big.Int
	for _, slot := range slots {
		bits.SetBit(&bits, int(slot), 1)
	}
	return bits.Bytes()
}

// convertHealth returns nil if there is nothing to report.
func convertHealth(health *vswitch.Health) *protocol.Health {
	if health == nil || len(health.Problems)+len(health.UnusableSlots)+len(health.UnsettledGateways) == 0 {
		return nil
	}
	networks, unusableSlots := health.UnmappedNetworks[:min(len(health.UnmappedNetworks), maxReportedNetworks)], slices.Clip(health.UnusableSlots)
	for _, port := range health.UnmappedPorts {
		if port.Network > networks[len(networks)-1] {
			unusableSlots = append(unusableSlots, port.Slot)
		}
	}
	converted := &protocol.Health{
		UnusableSlots: encodeSlots(unusableSlots), LimitedSlots: encodeSlots(health.LimitedSlots), UnsettledGateways: encodeSlots(health.UnsettledGateways),
		UnreachablePeerCount: uint32(len(health.UnreachablePeers)), UnmappedNetworks: networks,
	}
	for _, peer := range health.UnreachablePeers[:min(len(health.UnreachablePeers), maxReportedPeers)] {
		converted.UnreachablePeers = append(converted.UnreachablePeers, uint32(peer))
	}
	for _, problem := range health.Problems[:min(len(health.Problems), maxReportedProblems)] {
		converted.Problems = append(converted.Problems, &protocol.Problem{
			Scope: protocol.Problem_Scope(problem.Scope), Port: truncateText(problem.Port, maxProblemLength), Message: truncateText(problem.Message, maxProblemLength),
		})
	}
	return converted
}

func truncateText(text string, maxLength int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxLength)], "")
}

func listProblemMessages(health *vswitch.Health) (messages []string) {
	for _, problem := range convertHealth(health).GetProblems() {
		messages = append(messages, problem.Message)
	}
	return messages
}
