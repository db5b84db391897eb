package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// oldDiskSchedule restores any number of disks, to any earlier time, in a cluster
// that grows and shrinks. It keeps one intact copy of every committed entry.
type oldDiskSchedule struct {
	schedule
	// copies has every saved state of each disk.
	copies map[*simulatedNode][]simulatedDisk
}

// newOldDiskSchedule returns five nodes with each other as seeds, of which 1, 2, 3 or 5 are members.
func newOldDiskSchedule(seed uint64, rule wrongRule) *oldDiskSchedule {
	s := &oldDiskSchedule{copies: map[*simulatedNode][]simulatedDisk{}}
	s.simulation = newSimulation(seed, []int{1, 2, 3, 5}[seed%4], 0)
	s.rule, s.hasStaleReceipts = rule, rule == outvoteOneOldDisk
	s.syncDuration = []time.Duration{500, 5000}[s.random.IntN(2)] * time.Microsecond
	s.addEmptyNodes(5)
	return s
}

// addEmptyNodes adds nodes up to nodeCount, and makes every node a seed of every other.
func (s *simulation) addEmptyNodes(nodeCount int) {
	for i := len(s.nodes); i < nodeCount; i++ {
		s.nodes = append(s.nodes, &simulatedNode{simulation: s, name: fmt.Sprintf("node-%02d", i), disk: simulatedDisk{state: &schema.DiskState{}}})
	}
	for _, n := range s.nodes {
		for _, seed := range s.nodes {
			n.seeds = append(n.seeds, seed.getPeerAddress())
		}
	}
	s.runDiscovery()
}

func (n *simulatedNode) getPeerAddress() string { return n.name + ":1" }

// runDiscovery lets each searching replica ask its seeds periodically, as its host does.
func (s *simulation) runDiscovery() {
	for _, n := range s.nodes {
		for _, seed := range s.nodes {
			if n.replica == nil || !n.replica.IsSearching() || seed.replica == nil || s.getLink(n, seed).isBlocked || !slices.Contains(n.seeds, seed.getPeerAddress()) {
				continue
			}
			clusterID, membership := seed.replica.state.ClusterId, seed.replica.newestMembership
			s.transmit(seed, n, func() { n.replica.ReportDiscovery(seed.getPeerAddress(), clusterID, membership) })
		}
	}
	s.schedule(200*time.Millisecond, s.runDiscovery)
}

func (s *simulation) addVoter(through, added *simulatedNode) {
	member := &schema.Member{Name: added.name, PeerAddress: added.getPeerAddress(), Promote: true}
	s.propose(through, &schema.Change{Action: &schema.Change_Add{Add: member}})
}

func (s *simulation) removeMember(through, removed *simulatedNode) error {
	return s.waitForOutcome(s.propose(through, &schema.Change{Action: &schema.Change_Remove{Remove: removed.name}}))
}

// listVoters returns the voters of the leader's membership, or nil unless all its members are healthy.
func (s *simulation) listVoters() (voters []*simulatedNode) {
	leader := s.findLeader()
	if leader == nil {
		return nil
	}
	for _, member := range leader.replica.membership.Members {
		n := s.findNode(member.Name)
		if !member.Voter || !n.isHealthy() || n.replica.membership.Index != leader.replica.membership.Index {
			return nil
		}
		voters = append(voters, n)
	}
	return voters
}

func (s *simulation) waitForVoters(count int) bool {
	return s.runUntil(10*time.Second, func() bool { return len(s.listVoters()) == count })
}

// powerOff crashes the node and discards its runtime record.
func (n *simulatedNode) powerOff() {
	n.crash(false)
	n.record = nil
}

func (s *oldDiskSchedule) saveDisks() {
	for _, n := range s.nodes {
		s.copies[n] = append(s.copies[n], n.disk)
	}
}

// changeMembership adds or removes a voter, and saves the disks at a random point of the change.
func (s *oldDiskSchedule) changeMembership(voters []*simulatedNode) bool {
	n, expectedCount := s.nodes[s.random.IntN(len(s.nodes))], len(voters)+1
	switch leader := s.findLeader(); {
	case !slices.Contains(voters, n):
		s.addVoter(leader, n)
	case n != leader && s.random.IntN(2) == 0:
		// Just after an election, too few of the remaining voters may have answered. The repeat must succeed.
		if errors.Is(s.removeMember(leader, n), ErrInvalidChange) {
			s.runFor(time.Second)
			if s.removeMember(leader, n) != nil {
				return false
			}
		}
		s.saveDisks()
		expectedCount = len(voters) - 1
	default:
		return true
	}
	s.runFor(s.drawDuration(100 * time.Millisecond))
	s.saveDisks()
	return s.waitForVoters(expectedCount)
}

// restoreDisks commits entries that a minority lacks, stops everything, restores
// any disks except the best one, and starts that one last.
func (s *oldDiskSchedule) restoreDisks(voters []*simulatedNode) {
	for _, i := range s.random.Perm(len(voters))[:s.random.IntN((len(voters)+1)/2)] {
		voters[i].crash(true)
	}
	s.runFor(s.drawDuration(400 * time.Millisecond))
	var best *simulatedNode
	var bestEnd schema.Position
	for _, i := range s.random.Perm(len(voters)) {
		if r := voters[i].replica; r != nil && bestEnd.IsBefore(r.log.getEnd()) {
			best, bestEnd = voters[i], r.log.getEnd()
		}
	}
	restoreCount, copyIndex := 0, s.random.IntN(len(s.copies[best]))
	for _, n := range s.nodes {
		n.crash(false)
		if s.random.IntN(2) == 0 {
			n.record = nil
		}
		if n != best && s.random.IntN(2) == 0 {
			if s.random.IntN(4) == 0 {
				copyIndex = s.random.IntN(len(s.copies[n]))
			}
			n.disk, n.record = s.copies[n][copyIndex], nil
			restoreCount++
		}
	}
	s.mayNeedForce = restoreCount > 0
	for _, n := range s.nodes {
		if n != best && s.random.IntN(8) > 0 {
			s.simulation.schedule(s.drawDuration(300*time.Millisecond), n.start)
		}
	}
	s.runFor(discoveryPeriod + time.Second)
	s.startAll()
}

func (s *oldDiskSchedule) run() error {
	s.saveDisks()
	s.startAll()
	defer s.startLoad(40 * time.Millisecond)()
	isStable := func() bool { return s.listVoters() != nil }
	for range 6 {
		if !s.runUntil(5*time.Second, isStable) {
			break
		}
		s.mayNeedForce = false
		s.saveDisks()
		if s.random.IntN(3) == 0 {
			s.restoreDisks(s.listVoters())
		} else if !s.changeMembership(s.listVoters()) {
			return errors.New("a membership change did not finish:" + s.describeNodes())
		}
	}
	// Progress past every committed index shows that none of them was overwritten.
	targetIndex := s.highestIndex + 1
	if !s.runUntil(5*time.Second, func() bool { return isStable() && s.findLeader().appliedIndex >= targetIndex }) && !s.mayNeedForce {
		return errors.New("the cluster did not recover:" + s.describeNodes())
	}
	for _, n := range s.nodes {
		checkInvariant(!n.disk.state.IsDiverged, "%s took its log for a fork", n.name)
	}
	return nil
}

func TestOldDiskSchedules(t *testing.T) {
	runSchedules(t, 400, func(seed uint64) (*simulation, func() error) {
		s := newOldDiskSchedule(seed, correctRules)
		return s.simulation, s.run
	})
}

func TestOldDiskSchedulesCatchOutvoting(t *testing.T) {
	for _, founderCount := range []uint64{1, 5} {
		err := findFailure(400, func(seed uint64) error {
			return newOldDiskSchedule(4*seed+founderCount/5*3, outvoteOneOldDisk).run()
		}, func(err error) bool { return errors.As(err, &invariantViolation{}) })
		require.ErrorContains(t, err, "is lost")
		t.Log(err)
	}
}

// Two disks from the time without a voter must wait for it, because it may have been added again.
func TestOldDisksWaitForARemovedMemberThatIsStillASeed(t *testing.T) {
	s := newOldDiskSchedule(2, correctRules)
	s.startAll()
	defer s.startLoad(40 * time.Millisecond)()
	require.True(t, s.waitForVoters(3))
	s.runFor(time.Second)
	leader := s.findLeader()
	removed := slices.DeleteFunc(s.listVoters(), func(n *simulatedNode) bool { return n == leader })[0]
	require.NoError(t, s.removeMember(leader, removed))
	require.True(t, s.waitForVoters(2))
	s.runFor(time.Second)
	restored := s.listVoters()
	s.saveDisks()
	s.addVoter(leader, removed)
	require.True(t, s.waitForVoters(3))
	s.runFor(time.Second)

	removed.powerOff()
	for _, n := range restored {
		n.powerOff()
		n.disk = s.copies[n][0]
	}
	for _, n := range s.nodes {
		n.powerOff()
		if n != removed {
			n.start()
		}
	}
	s.runFor(3 * discoveryPeriod)
	require.Nil(t, s.findLeader())
	removed.start()
	s.runFor(3 * discoveryPeriod)
	require.False(t, removed.disk.state.IsDiverged)
}
