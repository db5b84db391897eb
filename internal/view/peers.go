package view

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// prefixSet is a set of IPs as its maximal prefixes. Every switch has a flow for
// each prefix of the tunnel IPs, and consecutive addresses need few of them.
type prefixSet map[entry.Prefix]struct{}

// getPrefix returns the prefix of length that contains ip.
func getPrefix(ip entry.IP, length uint8) entry.Prefix {
	return entry.Prefix{IP: ip &^ (1<<(32-length) - 1), Length: length}
}

// getSibling returns the other half of the parent of prefix.
func getSibling(prefix entry.Prefix) entry.Prefix {
	return entry.Prefix{IP: prefix.IP ^ 1<<(32-prefix.Length), Length: prefix.Length}
}

// addIP adds an absent ip, and counts each added prefix as 1 and each removed one as -1 in changes.
func (s prefixSet) addIP(ip entry.IP, changes map[entry.Prefix]int) {
	prefix := getPrefix(ip, 32)
	for ; prefix.Length > 0; prefix = getPrefix(ip, prefix.Length-1) {
		sibling := getSibling(prefix)
		if _, found := s[sibling]; !found {
			break
		}
		delete(s, sibling)
		changes[sibling]--
	}
	s[prefix] = struct{}{}
	changes[prefix]++
}

// removeIP is the inverse of addIP, for a present ip.
func (s prefixSet) removeIP(ip entry.IP, changes map[entry.Prefix]int) {
	prefix := getPrefix(ip, 32)
	for ; prefix.Length > 0; prefix = getPrefix(ip, prefix.Length-1) {
		if _, found := s[prefix]; found {
			break
		}
		s[getSibling(prefix)] = struct{}{}
		changes[getSibling(prefix)]++
	}
	delete(s, prefix)
	changes[prefix]--
}

// applyTunnelPeers brings entry.TunnelPeersPartition in line with the roots of update.
// Its entries depend on several hypervisors each, so no single resource can derive them.
func (s *Store) applyTunnelPeers(update *Update) {
	if len(update.AddedRoots)+len(update.RemovedRoots) == 0 {
		return
	}
	changes := map[entry.Prefix]int{}
	for _, removed := range update.RemovedRoots {
		if removed.IsTunnelPeer {
			s.tunnelPeers.removeIP(removed.TunnelIP, changes)
		}
	}
	for _, added := range update.AddedRoots {
		if added.IsTunnelPeer {
			s.tunnelPeers.addIP(added.TunnelIP, changes)
		}
	}
	change := entryChange{id: entry.TunnelPeersPartition}
	for prefix, count := range changes {
		record := entry.Record{Partition: change.id, Entry: entry.TunnelPeers{Prefix: prefix}.Encode()}
		if count > 0 {
			change.added = append(change.added, record)
		} else if count < 0 {
			change.removed = append(change.removed, record)
		}
	}
	if len(change.added)+len(change.removed) == 0 {
		return
	}
	sortRecords(change.added)
	sortRecords(change.removed)
	change.partition = s.partitions.insert(change.id)
	s.applyEntryChange(&change)
}

// coverIPs returns the maximal prefixes of the distinct addresses in ips, which it sorts.
func coverIPs(ips []entry.IP) (prefixes []entry.Prefix) {
	slices.Sort(ips)
	for _, ip := range ips {
		prefix := getPrefix(ip, 32)
		for len(prefixes) > 0 && prefixes[len(prefixes)-1] == getSibling(prefix) {
			prefix, prefixes = getPrefix(ip, prefix.Length-1), prefixes[:len(prefixes)-1]
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes
}
