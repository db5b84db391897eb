package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	// PortMetadata is the OpenFlow port of the metadata proxy.
	PortMetadata = PortTunnel - 1
	// MetadataTCPPort is that of the service, and of the proxy.
	MetadataTCPPort = 80
	// priorityMetadata is above those with which TablePortSecurity admits a packet, and below its drop of tagged frames.
	priorityMetadata = priorityNormal + 50
)

func matchMetadataRequest(slot, serviceIP uint64) []Match {
	return []Match{
		matchIPv4, matchExact(FieldProtocol, ProtocolTCP), matchExact(RegisterSlot, slot), matchExact(FieldDestinationIP, serviceIP), matchExact(FieldTCPDestination, MetadataTCPPort),
	}
}

// metadataFeature translates both addresses between a port and the proxy, without state. The packets pass
// no router, conntrack or rule, and no other packet gets a further lookup. See journal/metadata.md.
var metadataFeature = feature{
	templates: map[shape]template{
		shapeMetadataRequest: func(source, serviceIP, proxiedIP uint64) Rule {
			slot, ip := unpackWords(source)
			return Rule{TablePortSecurity, priorityMetadata, append(matchMetadataRequest(slot, serviceIP), matchExact(FieldSourceIP, ip)), []Action{
				Meter{meterBaseMetadata + uint32(slot)}, SetField{FieldSourceIP, proxiedIP}, SetField{FieldDestinationIP, uint64(entry.MetadataProxyIP)},
				SetField{FieldEthDestination, uint64(entry.MetadataProxyMAC)}, Output{PortMetadata},
			}}
		},
		// A request from a pair's address must not reach another machine, which the guest would trust.
		shapeMetadataDrop: func(slot, serviceIP, _ uint64) Rule {
			return Rule{TablePortSecurity, priorityMetadata - 1, matchMetadataRequest(slot, serviceIP), nil}
		},
		shapeMetadataARP: func(slot, serviceIP, _ uint64) Rule {
			return Rule{TablePortSecurity, priorityMetadata, []Match{matchARP, matchExact(RegisterSlot, slot), matchExact(FieldARPTargetIP, serviceIP), matchARPRequest}, slices.Concat(
				[]Action{SetField{FieldEthDestination, uint64(entry.MetadataServiceMAC)}, SetField{RegisterNeighborIP, serviceIP}}, makeARPReply, []Action{Output{PortIngress}})}
		},
		shapeMetadataReply: func(_, proxiedIP, addresses uint64) Rule {
			serviceIP, ip := unpackWords(addresses)
			return Rule{TableClassify, priorityNormal, []Match{matchIPv4, matchExact(FieldInPort, PortMetadata), matchExact(FieldDestinationIP, proxiedIP)}, []Action{
				SetField{FieldSourceIP, serviceIP}, SetField{FieldDestinationIP, ip},
				SetField{RegisterSlot, uint64(entry.GetProxiedSlot(entry.IP(proxiedIP)))}, Resubmit{TableMetadataReply},
			}}
		},
		shapeMetadataDelivery: func(slot, _, mac uint64) Rule {
			return Rule{TableMetadataReply, priorityNormal, []Match{matchExact(RegisterSlot, slot)},
				[]Action{SetField{FieldEthSource, uint64(entry.MetadataServiceMAC)}, SetField{FieldEthDestination, mac}, Resubmit{TableOutput}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindPortMetadata: {
			func(record entry.Record) flowList {
				port := record.PortMetadata()
				slot, serviceIP := uint64(port.Slot), uint64(port.ServiceIP)
				return flowList{newFlow(shapeMetadataDrop, slot, serviceIP, 0), newFlow(shapeMetadataARP, slot, serviceIP, 0), newFlow(shapeMetadataDelivery, slot, 0, uint64(port.MAC))}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: reaches the metadata service at %s, from its own IPs only", names.Port(record.PortMetadata().Slot), record.PortMetadata().ServiceIP)
			},
		},
		entry.KindMetadataSource: {
			func(record entry.Record) flowList {
				source := record.MetadataSource()
				if source.IP == 0 {
					return compileIPv6MetadataSource(source)
				}
				return flowList{
					newFlow(shapeMetadataRequest, packWords(uint32(entry.GetProxiedSlot(source.ProxiedIP)), uint32(source.IP)), uint64(source.ServiceIP), uint64(source.ProxiedIP)),
					newFlow(shapeMetadataReply, 0, uint64(source.ProxiedIP), packWords(uint32(source.ServiceIP), uint32(source.IP))),
				}
			},
			func(record entry.Record, names Names) string {
				source := record.MetadataSource()
				if source.IP == 0 {
					return fmt.Sprintf("%s: reaches the metadata service at %s, from link-local addresses only", names.Port(entry.GetProxiedSlot(source.ProxiedIP)), entry.GetMetadataIPv6(source.ServiceIP))
				}
				return fmt.Sprintf("%s: %s is %s to the metadata proxy", names.Port(entry.GetProxiedSlot(source.ProxiedIP)), source.IP, source.ProxiedIP)
			},
		},
	},
}
