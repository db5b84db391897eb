package portstatus

import (
	"cmp"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// The values of PortStatus.state.
const (
	StateActive  = "active"
	StatePending = "pending"
	StateDown    = "down"
	StateUnknown = "unknown"
	StateUnbound = "unbound"
	StateRemoved = "removed"
)

// ReasonPending is the reason of StatePending.
const ReasonPending = "the switch has not confirmed the port's last change"

// ReasonUnmapped explains protocol.Health.UnmappedNetworks.
const ReasonUnmapped = "the physical_network of the provider network has no usable bridge in the agent's --bridge-mappings"

// Switch is an agent's last report. Condition is nil if there is none.
type Switch struct {
	Version   uint64
	Condition *peerapi.SwitchCondition
}

// Binding is what the status of a port needs of the intent.
type Binding struct {
	ID, Hypervisor string
	Version        uint64
	Slot           uint16
	// NeedsTunnel is false in a cluster of one hypervisor.
	NeedsTunnel bool
	Network     uint32
}

// FindBinding returns a Binding whose Version is 0 if there is no port called id.
func FindBinding(snapshot *intent.Snapshot, id string) Binding {
	if port, found := snapshot.FindResource(intent.KindPort, id).(*intent.Port); found {
		return newBinding(snapshot, port)
	}
	return Binding{ID: id}
}

// FindUnusableBindings returns the ports in the unusable slots of the health of hypervisor.
func FindUnusableBindings(snapshot *intent.Snapshot, hypervisor string, health *protocol.Health) (bindings []Binding) {
	host := snapshot.FindResource(intent.KindHypervisor, hypervisor)
	for slot := 1; host != nil && slot < min(8*len(health.UnusableSlots), 1<<16); slot++ {
		if !HasSlot(health.UnusableSlots, uint16(slot)) {
			continue
		}
		// The status of a migrating port is that on its own hypervisor, not on its target.
		if binding := FindBinding(snapshot, snapshot.GetPortIDBySlot(host.GetMetadata().Number, uint16(slot))); binding.Hypervisor == hypervisor {
			bindings = append(bindings, binding)
		}
	}
	return bindings
}

func newBinding(snapshot *intent.Snapshot, port *intent.Port) Binding {
	return Binding{port.ID, snapshot.GetID(intent.KindHypervisor, port.Hypervisor), port.Version, port.Slot, snapshot.CountResources(intent.KindHypervisor) > 1, port.Network}
}

// GetStatus returns the status of the port, given the report of its hypervisor.
func (b *Binding) GetStatus(report Switch) *holdfastv1.PortStatus {
	return b.exportStatus(b.computeState(report))
}

func (b *Binding) exportStatus(state, reason string) *holdfastv1.PortStatus {
	return &holdfastv1.PortStatus{Id: b.ID, State: state, Reason: reason, Hypervisor: b.Hypervisor, PortVersion: b.Version}
}

func (b *Binding) computeState(report Switch) (state, reason string) {
	condition := report.Condition
	switch blocking := FindBlockingProblem(condition.GetHealth(), b.NeedsTunnel); {
	case b.Version == 0:
		return StateRemoved, ""
	case b.Hypervisor == "":
		return StateUnbound, ""
	case condition == nil:
		return StateUnknown, "no agent is connected"
	case condition.IsDuplicate:
		return StateUnknown, "two agents use the identity of its hypervisor"
	case condition.HoldReason != "":
		return StateUnknown, "the agent holds another table: " + condition.HoldReason
	case blocking != nil:
		return StateDown, blocking.Message
	case condition.SwitchError != "":
		return StateUnknown, "the agent cannot write its table: " + condition.SwitchError
	case report.Version < b.Version:
		return StatePending, ReasonPending
	case HasSlot(condition.Health.GetUnusableSlots(), b.Slot):
		return StateDown, DescribeUnusablePort(condition.Health, b.ID)
	case slices.Contains(condition.Health.GetUnmappedNetworks(), b.Network):
		return StateDown, ReasonUnmapped
	}
	return StateActive, ""
}

// FindBlockingProblem returns a problem that stops the traffic of all ports, or nil.
func FindBlockingProblem(health *protocol.Health, needsTunnel bool) *protocol.Problem {
	for _, problem := range health.GetProblems() {
		if problem.Scope == protocol.Problem_SCOPE_SWITCH || needsTunnel && problem.Scope == protocol.Problem_SCOPE_TUNNEL {
			return problem
		}
	}
	return nil
}

// HasSlot tests a bit of protocol.Health.UnusableSlots or LimitedSlots.
func HasSlot(slots []byte, slot uint16) bool {
	index := len(slots) - 1 - int(slot/8)
	return index >= 0 && slots[index]>>(slot%8)&1 == 1
}

// DescribeProblems returns fallback if health has no such problem. Its list is bounded, so it may lack the one that a bit stands for.
func DescribeProblems(health *protocol.Health, scope protocol.Problem_Scope, port, fallback string) string {
	var messages []string
	for _, problem := range health.GetProblems() {
		if problem.Scope == scope && problem.Port == port {
			messages = append(messages, problem.Message)
		}
	}
	return cmp.Or(strings.Join(messages, "; "), fallback)
}

// DescribeUnusablePort explains a bit of protocol.Health.UnusableSlots.
func DescribeUnusablePort(health *protocol.Health, port string) string {
	return DescribeProblems(health, protocol.Problem_SCOPE_PORT, port, "no live interface has external_ids:iface-id="+port)
}
