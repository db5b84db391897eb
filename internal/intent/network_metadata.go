package intent

import (
	"cmp"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// MetadataService is a network's instance metadata.
type MetadataService struct {
	HasMetadata bool
	// MetadataAddress is 0 if it was not set.
	MetadataAddress entry.IP
}

// GetMetadataIP returns the address at which the network's guests reach the service, or 0 if they have none.
func (s *MetadataService) GetMetadataIP() entry.IP {
	if !s.HasMetadata {
		return 0
	}
	return cmp.Or(s.MetadataAddress, entry.DefaultMetadataIP)
}

func (s *MetadataService) visitMetadataFields(v fieldVisitor) {
	v.visitBool(&s.HasMetadata)
	v.visitIP(&s.MetadataAddress)
}

// parseMetadataService needs the CIDRs of network.
func (p *parser) parseMetadataService(source *holdfastv1.Network, network *Network) {
	path, value := field{name: "metadata"}, any(true)
	if network.HasMetadata = source.Metadata; network.HasMetadata {
		p.beginExtensionOf(FeatureVersion5, path.name, value)
	}
	if source.MetadataAddress != "" {
		path, value = field{name: "metadata_address"}, source.MetadataAddress
		p.beginExtensionOf(FeatureVersion5, path.name, value)
		network.MetadataAddress = p.parseIP(path, source.MetadataAddress)
		p.err = cmp.Or(p.err, checkUsableIP(path, network.MetadataAddress))
		if !network.HasMetadata {
			p.rejectValue(path, value, "needs metadata")
		} else if network.MetadataAddress == entry.FallbackServerIP {
			p.rejectValue(path, value, "is the address of the DHCP server")
		}
	}
	if cidr, found := network.findCIDR(network.GetMetadataIP()); found && network.HasMetadata {
		p.rejectValue(path, value, "the service's address %s must be outside the network's cidr %s", network.GetMetadataIP(), cidr)
	}
}

func (s *MetadataService) exportMetadataService(exported *holdfastv1.Network) {
	exported.Metadata = s.HasMetadata
	if s.MetadataAddress != 0 {
		exported.MetadataAddress = s.MetadataAddress.String()
	}
}
