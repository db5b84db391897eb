package convergence

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// fault returns when it has ended, which is after about duration. Faults may overlap.
type fault struct {
	name   string
	inject func(w *world, random *rand.Rand, duration time.Duration)
}

var faults = []fault{
	{"agent_partition", func(w *world, _ *rand.Rand, duration time.Duration) {
		w.dropPackets(duration, isCrossing(getHosts(w.hypervisors)))
	}},
	{"agents_hear_nothing", func(w *world, _ *rand.Rand, duration time.Duration) {
		agents := getHosts(w.hypervisors)
		w.dropPackets(duration, func(_, destination *simnet.Host, _ int) bool { return agents[destination] })
	}},
	{"agents_reach_one_controller", func(w *world, random *rand.Rand, duration time.Duration) {
		isCut, reachable := isCrossing(getHosts(w.hypervisors)), getHosts(w.drawControllers(random, 1))
		w.dropPackets(duration, func(source, destination *simnet.Host, size int) bool {
			return isCut(source, destination, size) && !reachable[source] && !reachable[destination]
		})
	}},
	{"large_packets_to_agents_dropped", func(w *world, _ *rand.Rand, duration time.Duration) {
		agents := getHosts(w.hypervisors)
		w.dropPackets(duration, func(_, destination *simnet.Host, size int) bool { return agents[destination] && size > 1400 })
	}},
	{"leader_sends_nothing", func(w *world, _ *rand.Rand, duration time.Duration) {
		leader := w.getLeader()
		w.dropPackets(duration, func(source, _ *simnet.Host, _ int) bool { return source == leader.host })
	}},
	{"site_loss", func(w *world, _ *rand.Rand, duration time.Duration) {
		w.dropPackets(duration, isCrossing(getHosts(w.listLeaderSite())))
	}},
	{"controller_partition", func(w *world, _ *rand.Rand, duration time.Duration) {
		controllers := getHosts(w.controllers)
		w.dropPackets(duration, func(source, destination *simnet.Host, _ int) bool {
			return controllers[source] && controllers[destination]
		})
	}},
	{"packet_loss", func(w *world, random *rand.Rand, duration time.Duration) {
		w.dropPackets(duration, func(_, _ *simnet.Host, _ int) bool { return random.IntN(10) == 0 })
	}},
	{"link_rate_drop", func(w *world, _ *rand.Rand, duration time.Duration) {
		w.setLinks(w.linkRate / 4)
		time.Sleep(duration)
		w.setLinks(w.linkRate)
	}},
	{"link_stalls", func(w *world, random *rand.Rand, duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; {
			stall := time.Duration(random.Int64N(int64(2 * time.Second)))
			w.drawControllers(random, 1)[0].host.Stall(stall)
			time.Sleep(stall)
		}
	}},
	{"agent_restart", func(w *world, _ *rand.Rand, duration time.Duration) {
		forEach(w.hypervisors, func(h *hypervisor) { h.restart(h.kill, duration, h.start) })
	}},
	{"hypervisor_reboot", func(w *world, _ *rand.Rand, duration time.Duration) {
		forEach(w.hypervisors, func(h *hypervisor) {
			h.restart(h.kill, duration, func() {
				h.removeDirectories("runtime")
				h.table = memory.New()
				h.start()
			})
		})
	}},
	// The controllers return without the history from which they would patch the agents' views.
	{"controller_restart_during_partition", func(w *world, _ *rand.Rand, duration time.Duration) {
		defer w.network.AddFilter(isCrossing(getHosts(w.hypervisors)))()
		time.Sleep(duration * 3 / 4)
		forEach(w.controllers, func(c *controllerNode) { c.restart(c.kill, duration/8, c.start) })
	}},
	{"rolling_restart", func(w *world, _ *rand.Rand, duration time.Duration) {
		for _, c := range w.controllers {
			c.restart(c.stop, 0, c.start)
			time.Sleep(duration / time.Duration(len(w.controllers)))
		}
	}},
	{"wiped_disk", func(w *world, _ *rand.Rand, duration time.Duration) {
		c := w.getLeader()
		c.restart(c.kill, duration, func() {
			c.removeDirectories("data", "runtime")
			c.start()
		})
	}},
	{"flapping_agent_partition", func(w *world, random *rand.Rand, duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; {
			time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
			w.dropPackets(time.Duration(random.Int64N(int64(5*time.Second))), isCrossing(getHosts(w.hypervisors)))
		}
	}},
	// The client's backlog arrives as one burst.
	{"client_partition", func(w *world, _ *rand.Rand, duration time.Duration) {
		w.dropPackets(duration, isCrossing(map[*simnet.Host]bool{w.load.host: true}))
	}},
	{"leader_crash_loop", func(w *world, _ *rand.Rand, duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; {
			time.Sleep(2 * time.Second)
			c := w.getLeader()
			c.restart(c.kill, time.Second, c.start)
		}
	}},
	{"wide_transactions", func(w *world, random *rand.Rand, duration time.Duration) {
		ctx, cancel := context.WithTimeout(w.t.Context(), duration)
		defer cancel()
		for generation := 2; ctx.Err() == nil; generation++ {
			w.load.commit(ctx, w.putPorts(random.IntN(w.networkCount), generation)...)
		}
	}},
}

// restart does nothing if another fault is restarting n.
func (n *node) restart(stop func(), outage time.Duration, start func()) {
	if n.isRestarting.Swap(true) {
		return
	}
	defer n.isRestarting.Store(false)
	end := time.Now().Add(outage)
	stop()
	time.Sleep(time.Until(end))
	start()
}

func (w *world) dropPackets(duration time.Duration, filter simnet.Filter) {
	defer w.network.AddFilter(filter)()
	time.Sleep(duration)
}

func (n *node) getHost() *simnet.Host { return n.host }

func getHosts[Node interface{ getHost() *simnet.Host }](nodes []Node) map[*simnet.Host]bool {
	hosts := map[*simnet.Host]bool{}
	for _, n := range nodes {
		hosts[n.getHost()] = true
	}
	return hosts
}

// isCrossing selects the packets between side and all other hosts.
func isCrossing(side map[*simnet.Host]bool) simnet.Filter {
	return func(source, destination *simnet.Host, _ int) bool { return side[source] != side[destination] }
}

func (w *world) drawControllers(random *rand.Rand, count int) (drawn []*controllerNode) {
	for _, index := range random.Perm(len(w.controllers))[:count] {
		drawn = append(drawn, w.controllers[index])
	}
	return drawn
}

func (w *world) getLeader() *controllerNode {
	_, name := w.elections.getLatest()
	return w.controllers[slices.IndexFunc(w.controllers, func(c *controllerNode) bool { return c.name == name })]
}

// listLeaderSite returns the leader, the further voters that a majority can spare, and half of the non-voters.
func (w *world) listLeaderSite() []*controllerNode {
	leader := w.getLeader()
	others := slices.DeleteFunc(slices.Clone(w.controllers), func(c *controllerNode) bool { return c == leader })
	return slices.Concat([]*controllerNode{leader}, others[:w.voterCount/2-1], others[len(others)-w.nonVoterCount/2:])
}
