package intent

import "github.com/nalora-cloud/holdfast/internal/entry"

// The stated limits. Replicas must agree on them, so a change needs a new feature version.
const (
	MaxOperations          = 20000
	MaxNameLength          = 255 // The bytes in a resource ID or a tenant name.
	MaxRequestIDLength     = 1024
	MaxCIDRsPerNetwork     = 256
	MaxIPsPerPort          = 256
	MaxGroupsPerPort       = entry.MaxGroupsPerPort
	MaxInterfacesPerRouter = 4096
	MaxCIDRsPerRouter      = 16384
	MaxRoutesPerRouter     = 16384
	MaxPortsPerHypervisor  = entry.MaxSlot
	MaxGroupsPerTenant     = entry.MaxGroupIndex
	MaxAddressPairs        = 256
	MaxTrustedTenants      = 64
	MaxDNSServers          = 8
	MaxDHCPRoutes          = 24
	MaxDHCPRouteBytes      = 360 // They fit into a reply of 576 bytes with all other options.
	MaxGatewayHypervisors  = 16
	MaxLabels              = 64
	MaxLabelBytes          = 2048 // The bytes in all keys and values of one resource.
	// MaxNumber limits the hypervisors, networks, security groups, routers and tenants, each.
	MaxNumber = entry.MaxNetwork
)

// maxFormerGatewayHypervisors bounds Gateway.FormerTunnelIPs.
const maxFormerGatewayHypervisors = MaxGatewayHypervisors
