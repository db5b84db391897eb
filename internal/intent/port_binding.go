package intent

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// migrationEntryCount is the number of entries that a migration adds to the network's partition.
const migrationEntryCount = 2

// Binding is a port's presence on one hypervisor.
type Binding struct {
	Hypervisor uint32
	TunnelIP   entry.IP
	Slot       uint16
}

func (b *Binding) visitFields(v fieldVisitor) {
	visitVarint(v, &b.Hypervisor)
	v.visitIP(&b.TunnelIP)
	visitVarint(v, &b.Slot)
}

func (b *Binding) copyHypervisor(source *reference) {
	b.Hypervisor, b.TunnelIP = 0, 0
	if hypervisor, found := source.target.(*Hypervisor); found {
		b.Hypervisor, b.TunnelIP = hypervisor.Number, hypervisor.TunnelIP
	}
}

// ScanBindings iterates over the port's hypervisor and its migration target, as far as it has them.
func (p *Port) ScanBindings(yield func(*Binding) bool) {
	if p.Hypervisor != 0 && yield(&p.Binding) && p.Target.Hypervisor != 0 {
		yield(&p.Target)
	}
}

// GetSlot returns 0 unless the port is on the hypervisor with that number.
func (p *Port) GetSlot(hypervisor uint32) uint16 {
	for binding := range p.ScanBindings {
		if binding.Hypervisor == hypervisor {
			return binding.Slot
		}
	}
	return 0
}

func (p *Port) countMigrations() int { return int(min(1, p.Target.Hypervisor)) }

func (p *Port) hasEqualHypervisors(other *Port) bool {
	return p.Hypervisor == other.Hypervisor && p.Target.Hypervisor == other.Target.Hypervisor
}

func (p *parser) checkMigrationTarget(source *holdfastv1.Port) {
	if source.MigrationTarget == "" {
		return
	}
	path := field{name: "migration_target"}
	p.beginExtension(path.name, source.MigrationTarget)
	p.checkName(path, source.MigrationTarget)
	if source.Hypervisor == "" || source.Hypervisor == source.MigrationTarget {
		p.rejectValue(path, source.MigrationTarget, "needs a port that is bound to another hypervisor")
	}
}

// bindPort checks the hypervisors of port, of which target may be nil, and allocates the slots that are not set.
func (t *transaction) bindPort(port *Port, network *Network, hypervisor, target *reference) *Error {
	if err := t.allocateSlot(port.ID, &port.Binding, "hypervisor", hypervisor); err != nil || target == nil {
		return err
	}
	port.MigratesInProvider = network.Provider != nil
	return t.allocateSlot(port.ID, &port.Target, "migration_target", target)
}

func (t *transaction) allocateSlot(portID string, binding *Binding, fieldName string, hypervisor *reference) *Error {
	if hypervisor.id == "" {
		return nil
	}
	if _, err := checkReference[*Hypervisor](t, field{name: fieldName}, hypervisor, 0); err != nil || binding.Slot != 0 {
		return err
	}
	binding.Slot = uint16(t.allocateNumber(tableSlots, binding.Hypervisor, MaxPortsPerHypervisor, portID))
	if binding.Slot == 0 {
		return newLimitError(fieldName, hypervisor.id, MaxPortsPerHypervisor, "ports per hypervisor")
	}
	return nil
}

// retainSlots reserves the slots of a port on the hypervisors where it stays, before any slot
// is allocated. A target that becomes the port's hypervisor thus keeps its connections.
func (t *transaction) retainSlots(current *operation) *Error {
	old, _ := current.Old.(*Port)
	port, _ := current.New.(*Port)
	if old == nil || port == nil {
		return nil
	}
	for binding := range port.ScanBindings {
		binding.Slot = old.GetSlot(binding.Hypervisor)
		if binding.Slot != 0 && !current.retained.slot {
			t.putName(tableSlots, newPairKey(binding.Hypervisor, uint32(binding.Slot)), old.ID)
		}
	}
	return nil
}

// renewSlots replaces the retained slots of a port that changes its tenant, because a flush leaves the fragments that a zone has queued.
// A port on a full hypervisor keeps its slot. So does a refreshed one below FeatureVersion5, which has no SlotVersion.
func (t *transaction) renewSlots(port *Port, current *operation) {
	if current.Old == nil || current.Old.GetMetadata().Tenant == port.Tenant || t.GetFeatureVersion() < FeatureVersion4 ||
		current.isRefresh && t.GetFeatureVersion() < FeatureVersion5 {
		return
	}
	for binding := range port.ScanBindings {
		if binding.Slot == 0 {
			continue
		}
		if slot := t.allocateNumber(tableSlots, binding.Hypervisor, MaxPortsPerHypervisor, port.ID); slot != 0 {
			t.deleteKey(tableSlots, newPairKey(binding.Hypervisor, uint32(binding.Slot)))
			binding.Slot = uint16(slot)
			if current.isRefresh {
				port.SlotVersion = t.version
			}
		}
	}
}

// mayRenewSlot reports whether c changes the tenant of a port that stays on its hypervisor.
func (c Change) mayRenewSlot() bool {
	old, _ := c.Old.(*Port)
	port, _ := c.New.(*Port)
	return getHypervisor(old) != 0 && getHypervisor(old) == getHypervisor(port) && old.Tenant != port.Tenant
}

// hasMigration reports whether a form of c has a migration target.
func (c Change) hasMigration() bool {
	old, _ := c.Old.(*Port)
	port, _ := c.New.(*Port)
	return old != nil && old.Target.Hypervisor != 0 || port != nil && port.Target.Hypervisor != 0
}
