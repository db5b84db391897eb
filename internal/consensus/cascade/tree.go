// Package cascade distributes the log to non-voters through a tree, so that no member
// sends more than FanOut copies of it, however many non-voters there are.
//
// The leader plans the tree (tree.go) from the members' read requests, and assigns each
// non-voter its upstream. The non-voter subscribes to it and watches it (downstream.go).
// A Window paces the old entries for a member that is behind (window.go).
//
// An upstream sends only committed entries. They are a prefix of the leader's log, so Raft sees
// only messages that the leader could have sent, and a wrong tree costs only time. Heartbeats
// and read confirmations still come from the leader, so an upstream cannot make a stale replica
// appear current. The package performs no I/O. See journal/cascading-replication.md.
package cascade

import (
	"cmp"
	"slices"
)

const (
	// FanOut is the number of copies of the log that a member sends, as the leader of five voters does.
	FanOut = 4
	// LeaderFanOut is the number of non-voters that the leader serves when other upstreams fail.
	LeaderFanOut = 2
	// catchUpWeight counts a member that is behind for more than one copy; see Window.
	catchUpWeight = 2
)

// Member is what the leader knows about a live follower or non-voter.
type Member struct {
	Name string
	// Upstream is the current one, which Plan replaces. It is empty if there is none.
	Upstream string
	// AvoidedUpstreams have recently failed this member.
	AvoidedUpstreams []string
	// TimeoutCount is the number of upstreams in a row that were late, or 0 if none was recently.
	TimeoutCount int
	CommitIndex  uint64
	IsVoter      bool
	// No healthy member depends on one that is behind or suspected.
	IsBehind, IsSuspected bool
}

// node is a Member during one Plan.
type node struct {
	*Member
	isAttached   bool
	freeCapacity int
}

func (n *node) isHealthy() bool { return !n.IsBehind && !n.IsSuspected }

func (n *node) getWeight() int {
	if n.IsBehind {
		return catchUpWeight
	}
	return 1
}

func (n *node) canAttachTo(parent *node) bool {
	return parent.isAttached && parent.freeCapacity >= n.getWeight() && !slices.Contains(n.AvoidedUpstreams, parent.Name)
}

func (n *node) attachTo(parent *node) {
	n.Upstream, n.isAttached = parent.Name, true
	parent.freeCapacity -= n.getWeight()
}

// findParent returns the least loaded of candidates that can take n, or nil.
func (n *node) findParent(candidates []*node) (parent *node) {
	for _, candidate := range candidates {
		if (parent == nil || candidate.freeCapacity > parent.freeCapacity) && n.canAttachTo(candidate) {
			parent = candidate
		}
	}
	return parent
}

func selectNodes(nodes []*node, predicate func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !predicate(n) })
}

// Plan sets the Upstream of every non-voter in members. The result has no cycle and the least
// depth, and moves few members. It depends on nothing else, so a new leader continues the tree of the last.
func Plan(leaderName string, members []Member) {
	leader := &node{Member: &Member{Name: leaderName}, isAttached: true, freeCapacity: LeaderFanOut}
	nodes, nodesByName := make([]*node, len(members)), map[string]*node{leaderName: leader}
	for i := range members {
		nodes[i] = &node{Member: &members[i], isAttached: members[i].IsVoter, freeCapacity: FanOut}
		nodesByName[members[i].Name] = nodes[i]
	}
	attachInTurns(leader, nodes)
	attachLevels(selectNodes(nodes, func(n *node) bool { return n.IsVoter && n.isHealthy() }),
		selectNodes(nodes, func(n *node) bool { return !n.isAttached && n.isHealthy() && n.TimeoutCount == 0 }))
	// What made one upstream late may affect every follower, so the rest form a tree under the leader.
	attachLevels([]*node{leader}, selectNodes(nodes, func(n *node) bool { return !n.isAttached && n.isHealthy() }))
	attachRemainder(leader, nodes, nodesByName)
}

// attachInTurns gives the leader's capacity to the members that no other upstream has served: they may reach
// only the leader, or reject the others' entries. The shortest log goes first, so each gets its turn.
func attachInTurns(leader *node, nodes []*node) {
	waiting := selectNodes(nodes, func(n *node) bool {
		isUnserved := n.TimeoutCount >= FanOut || (n.IsBehind && n.Upstream == "" && len(n.AvoidedUpstreams) > 0)
		return !n.IsVoter && isUnserved && !slices.Contains(n.AvoidedUpstreams, leader.Name)
	})
	if len(waiting) == 0 {
		return
	}
	slices.SortStableFunc(waiting, func(a, b *node) int { return cmp.Compare(a.CommitIndex, b.CommitIndex) })
	// A turn lasts until its member has caught up, because a move would repeat a checkpoint transfer.
	catchingUp := selectNodes(nodes, func(n *node) bool { return !n.IsVoter && n.IsBehind && n.Upstream == leader.Name })
	for _, n := range slices.Concat(catchingUp, waiting) {
		if !n.isAttached && n.canAttachTo(leader) {
			n.attachTo(leader)
		}
	}
}

// attachLevels builds a tree breadth-first under parents, and spreads each level evenly.
func attachLevels(parents, pending []*node) {
	for len(parents) > 0 && len(pending) > 0 {
		evenShare := (len(pending) + len(parents) - 1) / len(parents)
		for _, parent := range parents {
			keptCount := 0
			for _, n := range pending {
				if n.Upstream == parent.Name && keptCount < evenShare && n.canAttachTo(parent) {
					n.attachTo(parent)
					keptCount++
				}
			}
		}
		for _, n := range pending {
			if n.isAttached {
				continue
			}
			if parent := n.findParent(parents); parent != nil {
				n.attachTo(parent)
			}
		}
		parents = selectNodes(pending, func(n *node) bool { return n.isAttached })
		pending = selectNodes(pending, func(n *node) bool { return !n.isAttached })
	}
}

// attachRemainder gives the spare capacity to the members that are behind or suspected, the longest log first.
// When that runs out they serve each other, so none has to wait for another to finish.
func attachRemainder(leader *node, nodes []*node, nodesByName map[string]*node) {
	pending := selectNodes(nodes, func(n *node) bool { return !n.isAttached })
	slices.SortStableFunc(pending, func(a, b *node) int { return cmp.Compare(b.CommitIndex, a.CommitIndex) })
	for len(pending) > 0 {
		// A move would repeat a checkpoint transfer.
		index := slices.IndexFunc(pending, func(n *node) bool {
			parent := nodesByName[n.Upstream]
			return parent != nil && (parent != leader || n.IsBehind) && n.canAttachTo(parent)
		})
		n := pending[max(index, 0)]
		pending = slices.Delete(pending, max(index, 0), max(index, 0)+1)
		parent := nodesByName[n.Upstream]
		if index < 0 {
			parent = chooseSpareParent(n, leader, nodes)
		}
		n.Upstream = ""
		if parent != nil {
			n.attachTo(parent)
		}
	}
}

// chooseSpareParent returns nil if no member can serve n.
func chooseSpareParent(n, leader *node, nodes []*node) *node {
	ahead := selectNodes(nodes, func(other *node) bool { return other.CommitIndex >= n.CommitIndex })
	member, fallback := cmp.Or(n.findParent(selectNodes(nodes, (*node).isHealthy)), n.findParent(ahead)), n.findParent([]*node{leader})
	if !n.IsBehind && n.TimeoutCount > 0 {
		return cmp.Or(fallback, n.findParent(selectNodes(nodes, func(other *node) bool { return other.TimeoutCount > 0 && !other.IsBehind })), member)
	}
	return cmp.Or(member, fallback)
}
