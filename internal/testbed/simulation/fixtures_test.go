package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// portCount gives hv-0 a full snapshot of about 11 KB.
const portCount = 1000

func putPort(index int, hypervisor string) *holdfastv1.Operation {
	// An odd factor scatters the MACs and keeps them distinct. Consecutive ones would pack into a few bytes.
	mac := entry.MAC(2<<40 | uint64(index)*0x9e3779b97f%(1<<40))
	return intenttest.Put(&holdfastv1.Port{
		Id: fmt.Sprintf("port-%d", index), Network: "net", Hypervisor: hypervisor,
		Mac: mac.String(),
		Ips: []string{fmt.Sprintf("10.%d.%d.%d", 1+index>>16, byte(index>>8), byte(index))},
	})
}

func putPorts(first, count int, hypervisor string) (operations []*holdfastv1.Operation) {
	for index := range count {
		operations = append(operations, putPort(first+index, hypervisor))
	}
	return operations
}

func deletePort(index int) *holdfastv1.Operation {
	return intenttest.Delete(intent.KindPort, fmt.Sprintf("port-%d", index))
}

// createNetwork puts port-0 on hv-0, port-1 on hv-1 and the others on hv-2.
func (w *world) createNetwork() {
	operations := []*holdfastv1.Operation{intenttest.Put(&holdfastv1.Network{Id: "net", Tenant: "acme", Cidrs: []string{"10.0.0.0/8"}})}
	for index := range 4 {
		operations = append(operations, intenttest.Put(&holdfastv1.Hypervisor{Id: fmt.Sprintf("hv-%d", index), TunnelIp: fmt.Sprintf("192.0.2.%d", index+1)}))
	}
	w.apply(slices.Concat(operations, putPorts(0, 1, "hv-0"), putPorts(1, 1, "hv-1"), putPorts(2, portCount-2, "hv-2"))...)
}

// runScenario runs test with five controllers, once hv-0 has its table and its standby.
func runScenario(t *testing.T, configure func(*agent.Config), test func(*world, *hypervisor)) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.createNetwork()
		h := w.addHypervisor("hv-0")
		if configure != nil {
			configure(&h.config)
		}
		h.startAgent()
		w.waitForDelivery(time.Second)
		time.Sleep(2 * time.Second)
		test(w, h)
	})
}

func useFullSnapshots(config *agent.Config) { config.Tuning.SnapshotEncoding = agent.SnapshotFull }

func useRuntimeDirectory(t *testing.T) func(*agent.Config) {
	return func(config *agent.Config) { config.RuntimeDirectory = t.TempDir() }
}

// expectWrites fails the test unless h's switch receives exactly the expected writes during action.
func (h *hypervisor) expectWrites(expected vswitch.Difference, action func()) {
	h.world.t.Helper()
	before := h.GetState().Writes
	action()
	after := h.GetState().Writes
	if actual := (vswitch.Difference{Adds: after.Adds - before.Adds, Modifies: after.Modifies - before.Modifies, Deletes: after.Deletes - before.Deletes}); actual != expected {
		h.world.t.Fatalf("%s received the writes %+v, expected %+v", h.name, actual, expected)
	}
}

func (h *hypervisor) expectMaster(expected *controller) {
	h.world.t.Helper()
	if master := h.agent.GetStatus().Master; master != expected.name {
		h.world.t.Fatalf("the master of %s is %q, expected %s", h.name, master, expected.name)
	}
}

func (h *hypervisor) query(kind protocol.Query_Kind) *protocol.Reply {
	h.world.t.Helper()
	return h.sendQuery(&protocol.Query{Kind: kind})
}

func (h *hypervisor) sendQuery(query *protocol.Query) *protocol.Reply {
	h.world.t.Helper()
	reply, err := h.getMaster().getSessionServer().Query(h.world.ctx, h.name, query)
	if err != nil || reply.Error != "" {
		h.world.t.Fatalf("query %s: reply %v, error %v", query.Kind, reply, err)
	}
	return reply
}

// interruptSnapshot calls interrupt when half of a full snapshot has passed from c to h.
func (h *hypervisor) interruptSnapshot(c *controller, interrupt func()) (wasInterrupted func() bool) {
	r, done := h.routes[c.name], false
	r.configure(func(r *route) {
		r.onDownstream = func(total int) {
			if total > 8000 {
				r.configure(func(r *route) { r.onDownstream, done = nil, true })
				interrupt()
			}
		}
	})
	return func() (result bool) {
		r.configure(func(*route) { result = done })
		return result
	}
}

func (w *world) killAll() {
	for _, c := range w.controllers {
		c.kill()
	}
	time.Sleep(10 * time.Millisecond)
}

func (w *world) startAll(log *replicatedLog) {
	w.log = log
	for _, c := range w.controllers {
		c.start(log)
	}
}
