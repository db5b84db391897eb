package schema

import (
	"fmt"
	"hash/fnv"
	"slices"
)

const (
	// maxAncestorCount bounds Membership.AncestorDigests to 4 KiB. The rejoin of a voter adds three, and that of a non-voter one.
	maxAncestorCount = 512
	maxRemovedCount  = 16
	// maxFoundingIndex is above the index of a new cluster's first membership, which is its feature version.
	maxFoundingIndex = 8
)

// ComputeDigest identifies the membership. It omits the addresses, which founders may have spelled differently.
func (m *Membership) ComputeDigest() uint64 {
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%d %d", m.GetIndex(), len(m.GetMembers()))
	for _, member := range m.ListPeers() {
		fmt.Fprintf(hash, " %q %d %d %t", member.Name, member.Id, member.JoiningId, member.Voter)
	}
	return hash.Sum64()
}

// SetOrigin makes m the first membership of an incarnation. The origin omits the index, which depends on the founder's feature version.
func (m *Membership) SetOrigin() { m.Origin = m.ComputeOrigin() }

// ComputeOrigin returns the origin that m would have as a first membership.
func (m *Membership) ComputeOrigin() uint64 {
	return (&Membership{Members: m.GetMembers()}).ComputeDigest()
}

// MayBeFounding reports whether m has the index and the member IDs that a new cluster starts with.
func (m *Membership) MayBeFounding() bool {
	for i, member := range m.GetMembers() {
		if member.Id != uint64(i+1) || member.JoiningId != 0 {
			return false
		}
	}
	return m != nil && m.Index <= maxFoundingIndex && !m.IsJoint()
}

// SetParent records that m directly follows parent.
func (m *Membership) SetParent(parent *Membership) {
	kept := parent.AncestorDigests[max(0, len(parent.AncestorDigests)+1-maxAncestorCount):]
	m.AncestorDigests, m.Origin = append(slices.Clip(kept), parent.ComputeDigest()), parent.Origin
	m.Removed = slices.DeleteFunc(slices.Clone(parent.Removed), func(member *Member) bool { return m.FindMember(member.Name) != nil })
	for _, member := range parent.Members {
		if m.FindMember(member.Name) == nil {
			m.Removed = append(m.Removed, &Member{Name: member.Name, Voter: member.Voter || member.Promote})
		}
	}
	m.Removed = m.Removed[max(0, len(m.Removed)-maxRemovedCount):]
}

// FindRemoved returns the name and the voter flag of a recently removed member or an outgoing voter, or nil.
func (m *Membership) FindRemoved(name string) *Member {
	if m.FindMember(name) != nil {
		return nil
	}
	return (&Membership{Members: slices.Concat(m.GetOutgoing(), m.GetRemoved())}).FindMember(name)
}

// ListsAllAncestors reports whether no digest has been dropped from AncestorDigests for its length.
func (m *Membership) ListsAllAncestors() bool { return len(m.GetAncestorDigests()) < maxAncestorCount }

// DescendsFrom reports whether m is ancestor, or is known to have been derived from it.
func (m *Membership) DescendsFrom(ancestor *Membership) bool {
	if m == nil || ancestor == nil {
		return false
	}
	digest := ancestor.ComputeDigest()
	return m.ComputeDigest() == digest || slices.Contains(m.AncestorDigests, digest)
}

// HasOtherOrigin reports whether m is known to belong to an incarnation that was founded with other members than that of origin.
func (m *Membership) HasOtherOrigin(origin uint64) bool {
	return m.GetOrigin() != 0 && origin != 0 && m.Origin != origin
}
