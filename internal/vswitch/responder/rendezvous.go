package responder

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file locates a port whose former contacts have all lost its network, or that had none. Each port has
// rendezvous hypervisors, which every view selects alike. Its new agent reports the location there, and its former agent asks there.

const (
	rendezvousCount = 3
	// A report is sent reportCount times at doubling intervals, because the userspace datapath drops the first packet to a host.
	reportCount = 3
	// reportLifetime exceeds the time for which a former hypervisor asks.
	reportLifetime = 2 * time.Minute
)

// arrival is a port that has become resident without a migration.
type arrival struct {
	sentCount  int
	nextReport time.Time
}

// locationReport is from the hypervisor that has location.
type locationReport struct {
	location entry.IP
	expiry   time.Time
}

// readPeers returns the tunnel IPs of all hypervisors, sorted.
func (r *Relocation) readPeers() (peers []entry.Prefix) {
	r.responder.cache.reader(func(id entry.PartitionID) bool { return id == entry.TunnelPeersPartition }, func(record entry.Record) {
		if record.Kind() == entry.KindTunnelPeers {
			peers = append(peers, record.TunnelPeers().Prefix)
		}
	})
	slices.SortFunc(peers, func(a, b entry.Prefix) int { return a.IP.Addr().Compare(b.IP.Addr()) })
	return peers
}

// selectRendezvous spreads its result over peers, so that it is rarely in one rack.
func selectRendezvous(peers []entry.Prefix, identity portIdentity) (hosts []entry.IP) {
	getSize := func(prefix entry.Prefix) uint64 { return 1 << (32 - prefix.Length) }
	var hostCount uint64
	for _, prefix := range peers {
		hostCount += getSize(prefix)
	}
	for index := range min(rendezvousCount, hostCount) {
		offset := (uint64(identity.Owner) + index*hostCount/min(rendezvousCount, hostCount)) % hostCount
		for _, prefix := range peers {
			if offset < getSize(prefix) {
				hosts = append(hosts, prefix.IP+entry.IP(offset))
				break
			}
			offset -= getSize(prefix)
		}
	}
	return hosts
}

// reportArrivals sends up to maxSentBatchCount reports that are due, and forgets the expired ones of other hypervisors.
func (r *Relocation) reportArrivals(now time.Time) (err error) {
	maps.DeleteFunc(r.reports, func(_ portIdentity, report locationReport) bool { return now.After(report.expiry) })
	sentCount := 0
	for identity, arrived := range r.arrivals {
		if _, isReceiver := r.receivers[identity]; !isReceiver || arrived.sentCount == reportCount {
			delete(r.arrivals, identity)
		} else if !now.Before(arrived.nextReport) && sentCount < maxSentBatchCount {
			err = errors.Join(err, r.sendMessage(selectRendezvous(r.peers, identity), relocationMessage{portIdentity: identity, location: r.local.host.TunnelIP}))
			r.arrivals[identity] = arrival{arrived.sentCount + 1, now.Add(RelocationInterval << arrived.sentCount)}
			sentCount++
		}
	}
	return err
}
