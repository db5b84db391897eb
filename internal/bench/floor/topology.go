package floor

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

// ListAddresses returns where the probe's roles listen on separate machines: on UDP,
// at each voter's metrics address and at each fleet's address.
func ListAddresses(cluster *topology.Topology) (voters, receivers []string) {
	for _, controller := range cluster.Controllers {
		if controller.Voter {
			voters = append(voters, controller.MetricsAddress)
		}
	}
	for _, fleet := range cluster.Fleets {
		receivers = append(receivers, fleet.Address)
	}
	return voters, receivers
}

// NewConfig resolves the addresses of ListAddresses.
func NewConfig(cluster *topology.Topology) (config Config, err error) {
	voters, receivers := ListAddresses(cluster)
	config.ClusterID = cluster.ClusterID
	if config.Voters, err = resolveAddresses(voters); err == nil {
		config.Receivers, err = resolveAddresses(receivers)
	}
	return config, err
}

func resolveAddresses(addresses []string) (resolved []netip.AddrPort, err error) {
	for _, address := range addresses {
		found, err := net.ResolveUDPAddr("udp", address)
		if err != nil {
			return nil, fmt.Errorf("resolve the probe's address %s: %w", address, err)
		}
		resolved = append(resolved, netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), uint16(found.Port)))
	}
	return resolved, nil
}

// Listen opens the socket of a role that the others reach at address. An empty address gives any port on all interfaces.
func Listen(address string) (*net.UDPConn, error) {
	socket, err := net.ListenPacket("udp", topology.GetListenAddress(address))
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}
