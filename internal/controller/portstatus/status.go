// Package portstatus derives the status of ports from the intent and from the switchstate.Table. Its Tables
// serve the watchers, and nothing runs unless a caller asks. See journal/watch.md.
package portstatus

import (
	"cmp"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/switchstate"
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

// ReasonDisabled is that of a disabled port, once its switch has the change.
const ReasonDisabled = "the port is disabled"

// ReasonUnmapped explains protocol.Health.UnmappedNetworks.
const ReasonUnmapped = "the physical_network of the provider network has no usable bridge in the agent's --bridge-mappings"

// Binding is what the status of a port needs of the intent.
type Binding struct {
	ID, Hypervisor string
	Version        uint64
	// SlotVersion is that of intent.Port.
	SlotVersion uint64
	Slot        uint16
	// NeedsTunnel is false in a cluster of one hypervisor.
	NeedsTunnel bool
	Network     uint32
	// Target is the port's migration target, or "".
	Target     string
	TargetSlot uint16
	IsDisabled bool
}

// outcome is a state and its reason.
type outcome struct{ state, reason string }

// outcomes has those of a port on its hypervisor and on its migration target.
type outcomes struct{ own, target outcome }

// demoteActive replaces each StateActive by StatePending, except where confirmed has it too.
func (o *outcomes) demoteActive(confirmed outcomes) {
	if o.own.state == StateActive && confirmed.own.state != StateActive {
		o.own = outcome{StatePending, ReasonPending}
	}
	if o.target.state == StateActive && confirmed.target.state != StateActive {
		o.target = outcome{StatePending, ReasonPending}
	}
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
		// A migration target gets its interface only after the wait for the switches.
		if binding := FindBinding(snapshot, snapshot.GetPortIDBySlot(host.GetMetadata().Number, uint16(slot))); binding.Hypervisor == hypervisor {
			binding.Target = ""
			bindings = append(bindings, binding)
		}
	}
	return bindings
}

func newBinding(snapshot *intent.Snapshot, port *intent.Port) Binding {
	return Binding{
		ID: port.ID, Hypervisor: snapshot.GetID(intent.KindHypervisor, port.Hypervisor), Version: port.Version, Slot: port.Slot,
		SlotVersion: port.SlotVersion, IsDisabled: port.IsDisabled,
		NeedsTunnel: snapshot.CountResources(intent.KindHypervisor) > 1, Network: port.Network,
		Target: snapshot.GetID(intent.KindHypervisor, port.Target.Hypervisor), TargetSlot: port.Target.Slot,
	}
}

// GetSwitchVersion returns the version from which a report describes the port in its current slots.
func (b *Binding) GetSwitchVersion() uint64 { return max(b.Version, b.SlotVersion) }

// ListHypervisors returns those whose reports the status depends on. The first is "" for an unbound port.
func (b *Binding) ListHypervisors() []string {
	if b.Target == "" {
		return []string{b.Hypervisor}
	}
	return []string{b.Hypervisor, b.Target}
}

// Reports has the reports of hypervisors.
type Reports map[string]switchstate.Switch

// GetStatus returns the status of the port. With isSuperseded (see Source.FindSuperseded) it is active nowhere.
func (b *Binding) GetStatus(reports Reports, isSuperseded bool) *holdfastv1.PortStatus {
	computed := b.computeOutcomes(reports)
	if isSuperseded {
		computed.demoteActive(outcomes{})
	}
	return b.exportStatus(computed)
}

func (b *Binding) exportStatus(computed outcomes) *holdfastv1.PortStatus {
	return &holdfastv1.PortStatus{
		Id: b.ID, State: computed.own.state, Reason: computed.own.reason, Hypervisor: b.Hypervisor, PortVersion: b.Version,
		TargetState: computed.target.state, TargetReason: computed.target.reason, MigrationTarget: b.Target,
	}
}

func (b *Binding) computeOutcomes(reports Reports) (computed outcomes) {
	computed.own.state, computed.own.reason = b.computeState(b.Hypervisor, b.Slot, reports[b.Hypervisor])
	if b.Target != "" {
		computed.target.state, computed.target.reason = b.computeState(b.Target, b.TargetSlot, reports[b.Target])
	}
	return computed
}

func (b *Binding) computeState(hypervisor string, slot uint16, report switchstate.Switch) (state, reason string) {
	condition := report.Condition
	switch blocking := FindBlockingProblem(condition.GetHealth(), b.NeedsTunnel); {
	case b.Version == 0:
		return StateRemoved, ""
	case hypervisor == "":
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
	case report.Version < b.GetSwitchVersion(), HasSlot(condition.Health.GetInactiveSlots(), slot):
		return StatePending, ReasonPending
	case b.IsDisabled:
		return StateDown, ReasonDisabled
	case HasSlot(condition.Health.GetUnusableSlots(), slot):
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
