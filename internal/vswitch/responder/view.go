package responder

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// localView is the content of the view's entry.PartitionLocalPorts.
type localView struct {
	host  entry.Host
	ports map[uint16]*localPort
}

type localPort struct {
	slot    uint16
	network uint32
	mac     entry.MAC
	// ips starts with the port's first IP.
	ips []entry.IP
}

func (r *Responder) readLocalView() *localView {
	local := &localView{ports: map[uint16]*localPort{}}
	getPort := func(slot uint16) *localPort {
		if local.ports[slot] == nil {
			local.ports[slot] = &localPort{slot: slot}
		}
		return local.ports[slot]
	}
	r.readView(func(id entry.PartitionID) bool { return id.Kind() == entry.PartitionLocalPorts }, func(record entry.Record) {
		switch record.Kind() {
		case entry.KindHost:
			local.host = record.Host()
		case entry.KindPortMAC:
			address := record.PortMAC()
			port := getPort(address.Slot)
			port.network, port.mac = address.Network, address.MAC
		case entry.KindPortIP:
			address := record.PortIP()
			if port := getPort(address.Slot); address.IsSecondary {
				port.ips = append(port.ips, address.IP)
			} else {
				port.ips = slices.Insert(port.ips, 0, address.IP)
			}
		}
	})
	return local
}

func (r *Responder) readPartition(kind entry.PartitionKind, number uint32, visit func(entry.Record)) {
	selected := entry.NewPartitionID(kind, number)
	r.readView(func(id entry.PartitionID) bool { return id == selected }, visit)
}
