package responder

import (
	"errors"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// maxAnnouncementInterval, in ticks, is below the usual aging time of a physical switch's MAC table.
const maxAnnouncementInterval = 64

func getFloatingNeighbor(floating entry.FloatingIP) Neighbor {
	return Neighbor{floating.Network, floating.IP, entry.GetFloatingMAC(floating.IP)}
}

// isAnnouncementDue doubles the interval, so that the loss of an early announcement costs little.
func isAnnouncementDue(age int) bool { return age&(age-1) == 0 || age%maxAnnouncementInterval == 0 }

// AnnounceNewAddresses tells the physical networks of the floating IPs and ports that have arrived since the last call or tick.
func (r *Responder) AnnounceNewAddresses() error {
	return r.announceExternally(func(int) bool { return false })
}

func (r *Responder) announceExternally(isDue func(age int) bool) (err error) {
	local := r.readLocalView()
	var addresses []Neighbor
	for _, floating := range local.floatingIPs {
		addresses = append(addresses, getFloatingNeighbor(floating))
	}
	for _, port := range local.ports {
		// Only the guest knows where a migrating port is.
		if !local.isProvider[port.network] || slices.ContainsFunc(local.migrations, func(migration entry.PortMigration) bool { return migration.Slot == port.slot }) {
			continue
		}
		for _, ip := range port.ips {
			addresses = append(addresses, Neighbor{port.network, ip, port.mac})
		}
	}
	ages := make(map[Neighbor]int, len(addresses))
	for _, address := range addresses {
		age, isKnown := r.externalAges[address]
		ages[address] = age
		if !isKnown || isDue(age) {
			err = errors.Join(err, r.sendToProvider(address.Network, encodeARPRequest(address, address.IP)))
		}
	}
	r.externalAges = ages
	return err
}

// learnFromProvider updates only the addresses that a floating IP has needed. It passes announcements on to the network's local ports.
func (r *Responder) learnFromProvider(packet *Packet) (err error) {
	sender, target := decodeARP(packet.getNetwork(), packet.Frame)
	key := getKey(sender)
	isNeeded := r.learned[key.Network][key] != nil || r.queries[key] != nil
	if !isUnicast(sender.IP) || !isNeeded && target != sender.IP {
		return nil
	}
	if holder := r.readNetworkView(sender.Network, sender.IP).getFixedHolder(sender.IP); holder != 0 {
		return nil
	}
	if isNeeded {
		_, err = r.learnHolder(sender)
	}
	if target == sender.IP {
		err = errors.Join(err, r.AnnounceNeighbors([]Neighbor{sender}))
	}
	return err
}
