package vswitch

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// MetadataClient is what the metadata proxy says of the guest that sends from IP, or if that is 0 from a link-local IPv6 address.
type MetadataClient struct {
	entry.MetadataIdentity
	IP entry.IP
}

// MetadataClients is indexed by entry.MetadataSource.ProxiedIP.
type MetadataClients map[entry.IP]MetadataClient

// NewMetadataClients takes a view's entries of entry.KindMetadataSource and entry.KindMetadataIdentity. It returns nil if there are none.
func NewMetadataClients(sources, identityParts []entry.Entry) MetadataClients {
	if len(sources) == 0 {
		return nil
	}
	clients, identities := make(MetadataClients, len(sources)), entry.DecodeMetadataIdentities(identityParts)
	for _, encoded := range sources {
		source := encoded.MetadataSource()
		clients[source.ProxiedIP] = MetadataClient{identities[entry.GetProxiedSlot(source.ProxiedIP)], source.IP}
	}
	return clients
}
