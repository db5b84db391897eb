package packettrace

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/trace"
)

const (
	// externalMAC stands for a machine on a physical network.
	externalMAC             entry.MAC = 0x0e45 << 32
	virtualFloatingIPReason           = "The floating IP stands for a virtual IP. It leads to the port that has announced that last, which the intent does not say."
	virtualIPReason                   = "The next hop is a virtual IP. It belongs to the port that has announced it last, which the intent does not say; trace to that port."
)

// isVirtualIP reports whether the agents learn who has ip in network.
func isVirtualIP(snapshot *intent.Snapshot, network *intent.Network, ip entry.IP) bool {
	kind, id := snapshot.GetIPOwner(network.Number, ip)
	if owner, isPort := snapshot.FindResource(kind, id).(*intent.Port); id != "" && (!isPort || owner.Hypervisor != 0) {
		return false
	}
	return slices.ContainsFunc(snapshot.ListExtendedPorts(network.Number), func(port *intent.Port) bool {
		return slices.ContainsFunc(port.ListVirtualPrefixes(), func(prefix entry.Prefix) bool {
			return prefix.Contains(ip) && (prefix.Length == 32 || id == "" && network.Provider == nil)
		})
	})
}

// ListVirtualIPHolders returns the bound ports that may hold the private address of floating, if an unbound port reserves that as a virtual IP.
func ListVirtualIPHolders(snapshot *intent.Snapshot, floating *intent.FloatingIP) []*intent.Port {
	port, found := snapshot.FindResource(intent.KindPort, floating.Port).(*intent.Port)
	if !found || port.Hypervisor != 0 {
		return nil
	}
	address := entry.Prefix{IP: cmp.Or(floating.PortIP, port.IPs[0]), Length: 32}
	return slices.DeleteFunc(snapshot.ListExtendedPorts(port.Network), func(holder *intent.Port) bool {
		return holder.Hypervisor == 0 || !slices.Contains(holder.ListVirtualPrefixes(), address)
	})
}

// explainForeignNextHop returns why the intent does not say whether a physical machine at nextHop answers source, or "".
func explainForeignNextHop(snapshot *intent.Snapshot, providerNetwork uint32, source, nextHop entry.IP) string {
	network := snapshot.FindResource(intent.KindNetwork, snapshot.GetID(intent.KindNetwork, providerNetwork)).(*intent.Network)
	for _, cidr := range network.CIDRs {
		if nextHop != 0 && cidr.Contains(source) && !cidr.Contains(nextHop) {
			return fmt.Sprintf("The packet is for the physical network, but its next hop %s is outside %s, the CIDR of its source %s. "+
				"It arrives only if that machine serves this CIDR too.", nextHop, cidr, source)
		}
	}
	return ""
}

// explainInactiveFloatingIP returns why destination carries no traffic, or virtualFloatingIPReason, if it is a floating IP in a provider network of source. Otherwise it returns "".
func explainInactiveFloatingIP(snapshot *intent.Snapshot, source *intent.Port, destination entry.IP) string {
	networks := []uint32{source.Network}
	for _, translation := range source.Translations {
		networks = append(networks, translation.Network)
	}
	if router := findGateway(snapshot, source.Network); router != nil {
		networks = append(networks, router.Gateway.Network)
	}
	for _, network := range networks {
		floating, isFloating := snapshot.FindResource(snapshot.GetIPOwner(network, destination)).(*intent.FloatingIP)
		if !isFloating {
			continue
		}
		switch port, hasPort := snapshot.FindResource(intent.KindPort, floating.Port).(*intent.Port); {
		case !hasPort:
			return fmt.Sprintf("Floating IP %s has no port.", floating.ID)
		case port.Hypervisor == 0 && len(ListVirtualIPHolders(snapshot, floating)) == 0:
			return fmt.Sprintf("Port %s of floating IP %s is not bound to a hypervisor.", port.ID, floating.ID)
		case snapshot.GetRouterIDByNetwork(port.Network) == "":
			return fmt.Sprintf("Floating IP %s needs a router on network %s of its port %s.", floating.ID, snapshot.GetID(intent.KindNetwork, port.Network), port.ID)
		case port.Hypervisor == 0 && snapshot.GetFeatureVersion() < intent.FeatureVersion5:
			return fmt.Sprintf("Floating IP %s needs feature version 5 to follow the virtual IP of port %s.", floating.ID, port.ID)
		case port.Hypervisor == 0:
			return virtualFloatingIPReason
		}
	}
	return ""
}

// findPhysicalReceiver returns the other hypervisor, if any, to which the physical network switches the packet that was sent.
func findPhysicalReceiver(snapshot *intent.Snapshot, sent trace.Result) string {
	return findHypervisorOfMAC(snapshot, sent.Network, sent.Packet.DestinationMAC)
}

// findFixedHolder returns the MAC of the bound port or floating IP that has ip in network, or 0. No address pair takes such an IP.
func findFixedHolder(snapshot *intent.Snapshot, network uint32, ip entry.IP) entry.MAC {
	if mac, found := findNeighborMAC(snapshot, network, ip); found && findHypervisorOfMAC(snapshot, network, mac) != "" {
		return mac
	}
	return 0
}

func findHypervisorOfMAC(snapshot *intent.Snapshot, network uint32, mac entry.MAC) string {
	receiver := snapshot.FindResource(snapshot.GetMACOwner(network, mac))
	if floating, isFloating := receiver.(*intent.FloatingIP); isFloating {
		receiver = snapshot.FindResource(intent.KindPort, floating.Port)
	}
	if router, isRouter := receiver.(*intent.Router); isRouter && router.Gateway != nil && router.Gateway.Network == network {
		return snapshot.GetID(intent.KindHypervisor, router.Gateway.Candidates[0].Hypervisor)
	}
	if port, isPort := receiver.(*intent.Port); isPort {
		return snapshot.GetID(intent.KindHypervisor, port.Hypervisor)
	}
	return ""
}
