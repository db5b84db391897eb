package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// subnetPrefixLength separates a prefix from the interface ID.
const subnetPrefixLength = 64

var linkLocalSubnet = entry.IPv6Prefix{IP: entry.LinkLocalRange.IP, Length: subnetPrefixLength}

// replacePrefix sets the high 64 bits of an IPv6 address.
func replacePrefix(address Field, prefix uint64) []Action {
	return []Action{
		SetField{RegisterNeighborIP, prefix >> 32}, MoveBits{RegisterNeighborIP, address, 96, 32},
		SetField{RegisterNeighborIP, uint64(uint32(prefix))}, MoveBits{RegisterNeighborIP, address, 64, 32},
	}
}

func getServiceIPv6(serviceIP uint64) entry.IPv6 { return entry.GetMetadataIPv6(entry.IP(serviceIP)) }

func matchIPv6MetadataRequest(slot, serviceIP uint64) []Match {
	return matchIPv6Prefix(FieldDestinationIPv6, getServiceIPv6(serviceIP).AsPrefix(),
		matchExact(FieldProtocol, ProtocolTCP), matchExact(RegisterSlot, slot), matchExact(FieldTCPDestination, MetadataTCPPort))
}

// ipv6MetadataFeature is metadataFeature for IPv6. It keeps the guest's interface ID, so it serves any link-local address.
var ipv6MetadataFeature = feature{
	templates: map[shape]template{
		shapeIPv6MetadataRequest: func(slot, serviceIP, proxiedIP uint64) Rule {
			return newIPv6Rule(TablePortSecurity, priorityMetadata, matchIPv6Prefix(FieldSourceIPv6, linkLocalSubnet, matchIPv6MetadataRequest(slot, serviceIP)...), slices.Concat(
				[]Action{Meter{meterBaseMetadata + uint32(slot)}}, replacePrefix(FieldSourceIPv6, entry.GetProxiedIPv6(entry.IP(proxiedIP), 0).High), []Action{
					SetWideField{FieldDestinationIPv6, Bits(entry.GetProxiedIPv6(entry.MetadataProxyIP, 1))},
					SetField{FieldEthDestination, uint64(entry.MetadataProxyMAC)}, Output{PortMetadata},
				})...)
		},
		shapeIPv6MetadataDrop: func(slot, serviceIP, _ uint64) Rule {
			return newIPv6Rule(TablePortSecurity, priorityMetadata-1, matchIPv6MetadataRequest(slot, serviceIP))
		},
		shapeIPv6MetadataSolicitation: func(slot, serviceIP, _ uint64) Rule {
			return newIPv6Rule(TablePortSecurity, priorityMetadata,
				matchIPv6Prefix(FieldNeighborTarget, getServiceIPv6(serviceIP).AsPrefix(), matchDiscovery(ICMPv6NeighborSolicitation, matchExact(RegisterSlot, slot))...),
				newRequest(RequestIPv6Solicitation)...)
		},
		shapeIPv6MetadataReply: func(_, proxiedIP, serviceIP uint64) Rule {
			proxied := entry.IPv6Prefix{IP: entry.GetProxiedIPv6(entry.IP(proxiedIP), 0), Length: subnetPrefixLength}
			return newIPv6Rule(TableClassify, priorityNormal, matchIPv6Prefix(FieldDestinationIPv6, proxied, matchExact(FieldInPort, PortMetadata)),
				append(replacePrefix(FieldDestinationIPv6, linkLocalSubnet.IP.High), SetWideField{FieldSourceIPv6, Bits(getServiceIPv6(serviceIP))},
					SetField{RegisterSlot, uint64(entry.GetProxiedSlot(entry.IP(proxiedIP)))}, Resubmit{TableMetadataReply})...)
		},
	},
}

func compileIPv6MetadataSource(source entry.MetadataSource) flowList {
	slot, serviceIP, proxiedIP := uint64(entry.GetProxiedSlot(source.ProxiedIP)), uint64(source.ServiceIP), uint64(source.ProxiedIP)
	return flowList{
		newFlow(shapeIPv6MetadataRequest, slot, serviceIP, proxiedIP), newFlow(shapeIPv6MetadataDrop, slot, serviceIP, 0),
		newFlow(shapeIPv6MetadataSolicitation, slot, serviceIP, 0), newFlow(shapeIPv6MetadataReply, 0, proxiedIP, serviceIP),
	}
}
