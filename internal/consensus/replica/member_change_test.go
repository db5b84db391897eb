package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// memberChange is a change of voters in a running simulation, whose last node starts empty.
type memberChange struct {
	*schedule
	// removed is nil for a promotion.
	removed *simulatedNode
}

func startMemberChange(voterCount int, kind string, removesLeader bool) *memberChange {
	c := &memberChange{schedule: &schedule{simulation: newSimulation(1, voterCount, 0)}}
	c.addEmptyNodes(voterCount + 1)
	for _, n := range c.nodes {
		n.seeds = n.seeds[:voterCount]
	}
	c.startAll()
	c.runFor(200 * time.Millisecond)
	leader, added := c.findLeader(), c.nodes[voterCount]
	c.removed = leader
	if !removesLeader {
		c.removed = c.nodes[(slices.Index(c.nodes, leader)+1)%voterCount]
	}
	change := &schema.Change{Action: &schema.Change_Remove{Remove: c.removed.name}}
	if kind != "remove" {
		member := &schema.Member{Name: added.name, PeerAddress: added.getPeerAddress(), Promote: true}
		change.Action = &schema.Change_Add{Add: member}
		if member.Replaces = c.removed.name; kind == "promote" {
			member.Replaces, c.removed = "", nil
		}
	}
	c.propose(leader, change)
	return c
}

// describeStep differs whenever a node has written, synced, committed or applied something.
func (c *memberChange) describeStep() (step string) {
	for _, n := range c.nodes {
		step += fmt.Sprint(n.disk.state.Sequence, n.replica.state.Sequence, n.replica.committedIndex, n.replica.membership.GetIndex(), ";")
	}
	return step
}

// runSteps returns false if the change has fewer than stepCount steps.
func (c *memberChange) runSteps(stepCount int) bool {
	for range stepCount {
		previous := c.describeStep()
		if !c.runUntil(500*time.Millisecond, func() bool { return c.describeStep() != previous }) {
			return false
		}
	}
	return true
}

// checkProgress fails unless a running node acknowledges a write, and the joint membership ends.
func (c *memberChange) checkProgress() error {
	var outcome *request
	for deadline := c.now + 2*recoveryTimeout; c.now < deadline; c.runFor(50 * time.Millisecond) {
		if outcome != nil && outcome.isFinished && outcome.err == nil {
			return nil
		}
		if leader := c.findLeader(); leader != nil && !leader.replica.membership.IsJoint() {
			outcome = c.propose(leader, nil)
		}
	}
	c.startAll()
	return fmt.Errorf("no write was acknowledged:%s", c.describeNodes())
}

// confirmsRemoval is the condition of consensus.Node.WaitUntilRemoved, with the disks as a power cut would leave them.
func (c *memberChange) confirmsRemoval() (confirming []*simulatedNode, isConfirmed bool) {
	var voterCount int
	for _, n := range c.nodes {
		report := n.replica.BuildReport()
		if n.disk.membership == report.Membership && report.Membership.FindMember(n.name).GetVoter() && ConfirmsRemoval(report, c.removed.name, 0) {
			confirming, voterCount = append(confirming, n), len(report.Membership.GetVoters())
		}
	}
	return confirming, len(confirming) >= schema.GetMajoritySize(voterCount)
}

func forEachMemberChange(t *testing.T, run func(t *testing.T, start func() *memberChange)) {
	for voterCount := 1; voterCount <= 5; voterCount++ {
		for _, kind := range []string{"remove", "replace", "promote"} {
			for _, removesLeader := range []bool{true, false} {
				if (voterCount == 1 && (kind == "remove" || !removesLeader)) || (kind == "promote" && !removesLeader) || (voterCount > 2 && isRaceDetectorEnabled()) {
					continue
				}
				t.Run(fmt.Sprintf("%s_%d_voters_leader_%t", kind, voterCount, removesLeader), func(t *testing.T) {
					t.Parallel()
					run(t, func() *memberChange { return startMemberChange(voterCount, kind, removesLeader) })
				})
			}
		}
	}
}

func TestCrashAtEachStepOfAMemberChange(t *testing.T) {
	forEachMemberChange(t, func(t *testing.T, start func() *memberChange) {
		for stepCount := 0; start().runSteps(stepCount); stepCount++ {
			nodeCount := len(start().nodes)
			// The last two faults are a crash and a power cut of all nodes.
			for fault := range nodeCount + 2 {
				c := start()
				c.runSteps(stepCount)
				for index, n := range c.nodes {
					switch fault {
					case nodeCount + 1:
						n.powerOff()
					case nodeCount, index:
						n.crash(stepCount%2 == 0)
					}
				}
				c.runFor(10 * time.Millisecond)
				c.startAll()
				require.NoError(t, catchPanic(c.checkProgress), "fault %d after %d steps", fault, stepCount)
			}
		}
	})
}

// After the confirmation, any majority of the remaining voters works without the removed one.
func TestStopOnceTheRemovalIsConfirmed(t *testing.T) {
	forEachMemberChange(t, func(t *testing.T, start func() *memberChange) {
		for offset := range len(start().nodes) {
			c := start()
			if c.removed == nil {
				return
			}
			var confirming []*simulatedNode
			require.True(t, c.runUntil(5*time.Second, func() (isConfirmed bool) {
				confirming, isConfirmed = c.confirmsRemoval()
				return isConfirmed
			}))
			voters := confirming[0].replica.membership.GetVoters()
			for _, n := range c.nodes {
				n.crash(false)
			}
			c.runFor(10 * time.Millisecond)
			for index := range schema.GetMajoritySize(len(voters)) {
				c.findNode(voters[(offset+index)%len(voters)].Name).start()
			}
			require.NoError(t, catchPanic(c.checkProgress), "majority from voter %d", offset)
		}
	})
}

// The follower has the end of the joint membership in its log, but only the removed leader knows that it is committed.
func TestVoterLearnsTheEndOfAJointMembershipFromAReport(t *testing.T) {
	c := startMemberChange(2, "remove", true)
	remaining := c.nodes[1-slices.Index(c.nodes, c.removed)]
	require.True(t, c.runUntil(time.Second, func() bool {
		return remaining.replica.membership.IsJoint() && len(remaining.replica.log.getMembershipsAfter(remaining.replica.membership.Index)) > 0
	}))
	c.getLink(c.removed, remaining).isBlocked = true
	c.runFor(100 * time.Millisecond)
	require.Nil(t, c.removed.replica.membership.FindPeer(c.removed.name))
	c.removed.powerOff() // Its disk is then unproven, so it does not vote.
	c.heal()
	c.removed.start()
	require.NoError(t, c.checkProgress())
}

func TestPowerCutWhileAFormerMemberIsAddedRecoversUnaided(t *testing.T) {
	s := newSimulation(1, 3, 1)
	voters, former := s.nodes[:3], s.nodes[3]
	s.startAll()
	requireResumed(t, s, former)
	former.crash(true)
	require.NoError(t, s.waitForOutcome(s.propose(voters[0], &schema.Change{Action: &schema.Change_Remove{Remove: former.name}})))
	requireResumed(t, s, voters[0])

	// Only the leader's log gets the entry.
	leader := s.findLeader()
	s.partition(leader)
	s.propose(leader, &schema.Change{Action: &schema.Change_Add{Add: &schema.Member{Name: former.name, PeerAddress: former.getPeerAddress()}}})
	require.True(t, s.runUntil(time.Second, func() bool { return len(leader.replica.BuildReport().PendingMemberships) > 0 }))
	for _, n := range s.nodes {
		n.powerOff()
	}
	s.partition()
	s.startAll()
	s.runFor(recoveryTimeout)
	for _, n := range voters {
		require.True(t, n.isHealthy() || n == leader, n.replica.GetStatus().Detail)
	}
	requireResumed(t, s, leader)
}

func TestFormerMemberThatShowsALaterWriteDoesNotCountAsAnswered(t *testing.T) {
	s := newSimulation(1, 3, 1)
	voter, former := s.nodes[0], s.nodes[3]
	s.startAll()
	requireResumed(t, s, former)
	formerReport := former.replica.BuildReport()
	former.crash(true)
	require.NoError(t, s.waitForOutcome(s.propose(voter, &schema.Change{Action: &schema.Change_Remove{Remove: former.name}})))
	requireResumed(t, s, voter)

	r := voter.replica
	end := r.log.getEnd()
	for name, change := range map[string]func(*schema.Report){
		"unchanged":    func(*schema.Report) {},
		"longer log":   func(report *schema.Report) { report.LastTerm, report.LastIndex = end.Term, end.Index+1 },
		"later term":   func(report *schema.Report) { report.LastTerm = end.Term + 1 },
		"later commit": func(report *schema.Report) { report.KnownCommitIndex = end.Index + 1 },
		"leader":       func(report *schema.Report) { report.HasLeader = true },
	} {
		report, from := formerReport.CloneVT(), r.getPeer(former.name)
		report.Nonce, report.HasLeader, from.report = r.nonce, false, nil
		change(report)
		r.recovery.receiveUnlisted(from, &schema.Control{Body: &schema.Control_Report{Report: report}})
		require.Equal(t, name == "unchanged", r.recovery.hasFreshReport(from), name)
		require.Empty(t, from.report.GetCountedIds(), name)
	}
}
