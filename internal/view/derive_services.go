package view

import (
	"cmp"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// This file derives the entries of feature version 3.

const (
	// defaultMTU leaves 50 of 1,500 bytes to the Geneve encapsulation.
	defaultMTU          = 1450
	defaultLeaseSeconds = 12 * 60 * 60
)

func (c *derivation) hasServices() bool { return c.featureVersion >= intent.FeatureVersion3 }

func (c *derivation) addNetwork(network *intent.Network) {
	attachment := entry.NewPartitionID(entry.PartitionAttachment, network.Number)
	c.addDependency(attachment, entry.NewPartitionID(entry.PartitionNetwork, network.Number))
	if network.HasServices() {
		c.addDependency(attachment, entry.NewPartitionID(entry.PartitionServices, network.Number))
		c.addServiceEntries(network)
	}
}

func (c *derivation) addServiceEntries(network *intent.Network) {
	partition := entry.NewPartitionID(entry.PartitionServices, network.Number)
	for _, cidr := range network.CIDRs {
		c.addEntry(partition, entry.GuestRoute{Destination: cidr}.Encode())
	}
	if dhcp := network.DHCP; dhcp != nil {
		c.addEntry(partition, entry.DHCPServer{LeaseSeconds: cmp.Or(dhcp.LeaseSeconds, defaultLeaseSeconds), MTU: cmp.Or(dhcp.MTU, defaultMTU)}.Encode())
		for index, server := range dhcp.DNSServers {
			c.addEntry(partition, entry.DNSServer{Index: uint8(index), IP: server}.Encode())
		}
		for _, route := range dhcp.ListRoutes() {
			c.addEntry(partition, route.Encode())
		}
	}
}
