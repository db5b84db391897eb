package convergence

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
)

var scheduleCount = flag.Uint64("schedules", 15, "number of seeds of TestLastingFaultsBreakNoPromise")

const (
	// A schedule has phaseCount pairs of faults. Each pair lasts until the next begins, and outlasts deliveryBound.
	phaseCount, phaseDuration = 4, 8 * time.Second
	// One healthy controller can serve all of these agents at steadyInterval.
	scheduleAgentCount = agentsPerMaster
	// A connected majority of healthy voters commits within commitBound, once the faults have lasted for detectionDuration.
	commitBound, detectionDuration = time.Second, 6 * time.Second
)

// phase draws faults that leave a majority of the voters able to commit, and one healthy controller that every agent reaches.
type phase struct {
	*world
	random *rand.Rand
	// targets has every controller except that one, in a random order.
	targets []*controllerNode
	// impaired has the controllers with a fault of their own. At most a minority of the voters is among severelyImpaired.
	impaired, severelyImpaired map[*controllerNode]bool
	// cutEnds is empty, or has the two ends of the cut link.
	cutEnds       []*controllerNode
	undoFunctions []func()
}

func (w *world) newPhase(random *rand.Rand) *phase {
	return &phase{
		world: w, random: random, targets: w.drawControllers(random, len(w.controllers)-1),
		impaired: map[*controllerNode]bool{}, severelyImpaired: map[*controllerNode]bool{},
	}
}

// lastingFaults each last until phase.end.
var lastingFaults = []func(*phase){
	(*phase).starveControllers, (*phase).starveControllers, (*phase).starveControllers, (*phase).slowDisk, (*phase).cutLink, (*phase).degradeLink, (*phase).degradeAgentPaths,
}

func (p *phase) end() {
	for _, undo := range p.undoFunctions {
		undo()
	}
}

func (p *phase) addFilter(filter simnet.Filter) {
	p.undoFunctions = append(p.undoFunctions, p.network.AddFilter(filter))
}

func (p *phase) countVoters(controllers map[*controllerNode]bool) (voterCount int) {
	for c := range controllers {
		if c.isVoter {
			voterCount++
		}
	}
	return voterCount
}

// drawTarget prefers the leader. It returns nil if a majority of the voters needs the drawn one.
func (p *phase) drawTarget() *controllerNode {
	target := choose(p.random, p.targets...)
	if p.random.IntN(2) == 0 && slices.Contains(p.targets, p.getLeader()) {
		target = p.getLeader()
	}
	if target.isVoter && !p.severelyImpaired[target] && p.countVoters(p.severelyImpaired) == (p.voterCount-1)/2 {
		return nil
	}
	p.impaired[target], p.severelyImpaired[target] = true, true
	return target
}

// starveControllers leaves each enough CPU time for the log, but only for a few agents.
func (p *phase) starveControllers() {
	for _, c := range p.targets[:choose(p.random, 1, len(p.targets)/2, len(p.targets)-1, len(p.targets))] {
		slowdown := choose(p.random, 12.0, 25, 40)
		p.logf("%s is %v times slower", c.name, slowdown)
		c.cpu.setSlowdown(slowdown)
		p.impaired[c], p.undoFunctions = true, append(p.undoFunctions, func() { c.cpu.setSlowdown(1) })
	}
}

func (p *phase) slowDisk() {
	if c := p.drawTarget(); c != nil {
		duration := choose(p.random, 100*time.Millisecond, 700*time.Millisecond)
		p.logf("a sync of %s takes %v", c.name, duration)
		c.syncDuration.Store(int64(duration))
		p.undoFunctions = append(p.undoFunctions, func() { c.syncDuration.Store(0) })
	}
}

// cutLink separates two of the targets. Each still reaches all others.
func (p *phase) cutLink() {
	if p.cutEnds != nil {
		return
	}
	first, second := p.targets[0], p.targets[1]
	if leader := p.getLeader(); leader != second && slices.Contains(p.targets, leader) {
		first = leader
	}
	p.logf("the link between %s and %s is cut", first.name, second.name)
	p.cutEnds = []*controllerNode{first, second}
	p.addFilter(func(source, destination *simnet.Host, _ int) bool {
		return source == first.host && destination == second.host || source == second.host && destination == first.host
	})
}

// drawPacketFault returns the description of a fault of a path, and whether it drops a packet.
func (p *phase) drawPacketFault(bytesPerSecond int) (string, func(size int) bool) {
	switch random := rand.New(rand.NewPCG(p.random.Uint64(), 0)); random.IntN(4) {
	case 0:
		return "drops all packets", func(int) bool { return true }
	case 1:
		return "drops large packets", func(size int) bool { return size > 1400 }
	case 2:
		return "drops a third of the packets", func(int) bool { return random.IntN(3) == 0 }
	}
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), 3000)
	return fmt.Sprintf("carries %d bytes/s", bytesPerSecond), func(size int) bool { return !limiter.AllowN(time.Now(), size) }
}

func (p *phase) degradeLink() {
	if c := p.drawTarget(); c != nil {
		description, isDropped := p.drawPacketFault(100_000)
		p.logf("the link of %s %s", c.name, description)
		p.addFilter(func(source, destination *simnet.Host, size int) bool {
			return (source == c.host || destination == c.host) && isDropped(size)
		})
	}
}

// degradeAgentPaths affects the paths from their masters to a few agents.
func (p *phase) degradeAgentPaths() {
	for _, index := range p.random.Perm(len(p.hypervisors))[:4] {
		h := p.hypervisors[index]
		description, isDropped := p.drawPacketFault(1000)
		if rank := slices.IndexFunc(p.targets, func(c *controllerNode) bool { return c.name == h.getAgentStatus().Master }); rank >= 0 {
			master := p.targets[rank]
			p.logf("the path from %s to %s %s", master.name, h.name, description)
			p.addFilter(func(source, destination *simnet.Host, size int) bool {
				return source == master.host && destination == h.host && isDropped(size)
			})
		}
	}
}

// hasHealthyMajority reports whether a majority of the voters has no fault, and no cut link between two of them.
func (p *phase) hasHealthyMajority() bool {
	lostCount := p.countVoters(p.impaired)
	if p.cutEnds != nil && !slices.ContainsFunc(p.cutEnds, func(c *controllerNode) bool { return p.impaired[c] || !c.isVoter }) {
		lostCount++
	}
	return lostCount <= (p.voterCount-1)/2
}

// findLateSwitch returns the switch that has lacked an acknowledged change for the longest time, and that time.
func (w *world) findLateSwitch() (late *hypervisor, delay time.Duration) {
	w.load.mutex.Lock()
	defer w.load.mutex.Unlock()
	for switchIndex, h := range w.hypervisors {
		version := h.table.GetState().Fence.Version
		for index, c := range w.load.changes {
			if age := time.Since(c.startedAt) - c.latency; c.version > version && index%w.networkCount%2 == switchIndex%2 && age > delay {
				late, delay = h, age
			}
		}
	}
	return late, delay
}

// TestLastingFaultsBreakNoPromise asserts nothing about verdicts, moves or elections.
func TestLastingFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runInVirtualTime(t, func(directory string) {
				s := []shape{{voterCount: 3}, {voterCount: 5}, {voterCount: 3, nonVoterCount: 4}}[seed%3]
				s.hasCPUCosts = true
				w := newWorld(t, s, intentSize{hypervisorCount: scheduleAgentCount, networkCount: 2, portsPerNetwork: scheduleAgentCount}, directory)
				defer w.network.Close()
				w.startWithCPUCosts()
				for index := range uint64(phaseCount) {
					w.newPhase(rand.New(rand.NewPCG(seed, index))).run()
				}
				for _, h := range w.hypervisors {
					assert.Zero(t, h.table.GetState().IdenticalWrites, h.name)
				}
			})
		})
	}
}

func (p *phase) run() {
	defer p.end()
	for _, inject := range []func(*phase){choose(p.random, lastingFaults...), choose(p.random, lastingFaults...)} {
		inject(p)
	}
	var maxDelay time.Duration
	for start := time.Now(); time.Since(start) < phaseDuration; time.Sleep(sampleInterval) {
		late, delay := p.findLateSwitch()
		if maxDelay = max(maxDelay, delay); delay > deliveryBound {
			require.Failf(p.t, "an acknowledged change is late", "%s has lacked it for %v: %+v", late.name, delay, late.getAgentStatus())
		}
		if p.hasHealthyMajority() && time.Since(start) > detectionDuration+commitBound {
			require.Less(p.t, p.load.getMaxLatency(start.Add(detectionDuration)), commitBound, "a healthy majority commits late")
		}
	}
	electionCount, leader := p.elections.getLatest()
	p.logf("longest delay %v, %d moves, %d elections, leader %s", maxDelay.Round(time.Millisecond), p.countMoves(), electionCount, leader)
}
