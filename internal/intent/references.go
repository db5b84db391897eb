package intent

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// Targets has the hypervisors, networks and security groups. They change far
// less often than the ports and rules that refer to them.
type Targets struct {
	tables [KindSecurityGroup + 1]pagetree.Tree
}

// GetTargets returns an immutable copy of the current targets in constant time.
// Unlike Snapshot, it does not make later writes of ports and rules copy pages.
func (s *State) GetTargets() *Targets {
	if !s.targets.isCurrent(&s.current) {
		s.targets = new(Targets)
		for kind := range s.targets.tables {
			s.current.tables[kind].Freeze()
			s.targets.tables[kind] = s.current.tables[kind]
		}
	}
	return s.targets
}

// isCurrent reports whether t, which may be nil, equals the targets of state.
func (t *Targets) isCurrent(state *Snapshot) bool {
	for kind := KindHypervisor; kind <= KindSecurityGroup; kind++ {
		if t == nil || !state.tables[kind].IsUnchangedSince(&t.tables[kind]) {
			return false
		}
	}
	return true
}

// reference is the name of a target in a put.
type reference struct {
	resourceName
	// target is nil if it does not exist, or if an optional reference is empty.
	target Resource
}

// The positions in operation.references. A router has one reference for each interface.
const (
	portNetworkPosition    = 0
	portHypervisorPosition = 1
	portFirstGroupPosition = 2

	ruleGroupPosition       = 0
	ruleRemoteGroupPosition = 1
)

// listReferences sets o.references, for which it appends to buffer.
func (o *operation) listReferences(buffer []reference) []reference {
	start := len(buffer)
	add := func(kind Kind, id string) { buffer = append(buffer, reference{resourceName: resourceName{kind, id}}) }
	if port := o.source.GetPort(); port != nil {
		add(KindNetwork, port.Network)
		add(KindHypervisor, port.Hypervisor)
		for _, group := range port.SecurityGroups {
			add(KindSecurityGroup, group)
		}
	} else if rule := o.source.GetSecurityRule(); rule != nil {
		add(KindSecurityGroup, rule.SecurityGroup)
		add(KindSecurityGroup, rule.RemoteGroup)
	} else {
		for _, attachment := range o.source.GetRouter().GetInterfaces() {
			add(KindNetwork, attachment.GetNetwork())
		}
	}
	o.references = buffer[start:]
	return buffer
}

// copyTargetValues sets the fields of o.New that are copies from its targets. A missing target gives zeros.
func (o *operation) copyTargetValues() {
	switch resource := o.New.(type) {
	case *Port:
		resource.Network, resource.NetworkTag = 0, 0
		if network, found := o.references[portNetworkPosition].target.(*Network); found {
			resource.Network, resource.NetworkTag = network.Number, network.Tag
		}
		resource.Hypervisor, resource.TunnelIP = 0, 0
		if hypervisor, found := o.references[portHypervisorPosition].target.(*Hypervisor); found {
			resource.Hypervisor, resource.TunnelIP = hypervisor.Number, hypervisor.TunnelIP
		}
		groups := o.references[portFirstGroupPosition:]
		resource.Groups = resource.Groups[:0]
		for i := range groups {
			if group := groups[i].getGroup(); !slices.Contains(resource.Groups, group) {
				resource.Groups = append(resource.Groups, group)
			}
		}
	case *SecurityRule:
		resource.Group = o.references[ruleGroupPosition].getNumber()
		resource.RemoteGroup = o.references[ruleRemoteGroupPosition].getGroup()
	case *Router:
		for i := range resource.Interfaces {
			resource.Interfaces[i].Network = o.references[i].getNumber()
		}
	}
}

func (r *reference) getNumber() uint32 {
	if r.target == nil {
		return 0
	}
	return r.target.GetMetadata().Number
}

func (r *reference) getGroup() GroupReference {
	if group, found := r.target.(*SecurityGroup); found {
		return GroupReference{group.Number, group.Index}
	}
	return GroupReference{}
}

// Resolver looks up the targets of references. The zero value is ready, and it keeps its buffers.
type Resolver struct {
	// tables is indexed by kind.
	tables []pagetree.Tree
	// cache has the first reference to each target of a transaction with several operations.
	cache map[resourceName]*reference

	batch      pagetree.Batch
	operations []*operation
	// lookups has the reference of each lookup in batch. repeats has pairs of a reference and the first one with its name.
	lookups []*reference
	repeats [][2]*reference
}

// Resolve looks up the references of commands in targets. It is optional, and
// targets may be outdated: it affects only the speed of ApplyPrepared.
func (r *Resolver) Resolve(commands []Prepared, targets *Targets) {
	r.begin(targets.tables[:])
	for i := range commands {
		if prepared := &commands[i]; !prepared.writesTargets && prepared.parser.err == nil {
			prepared.targets = targets
			r.addOperations(prepared.operations)
		}
	}
	r.flush()
}

// begin selects the tables of later lookups. Their targets must not change until the last flush.
func (r *Resolver) begin(tables []pagetree.Tree) {
	r.tables = tables
	// Clearing a map takes time in proportion to its greatest size.
	if r.cache == nil || len(r.cache) > maxReusedSize {
		r.cache = map[resourceName]*reference{}
	}
	clear(r.cache)
}

func (r *Resolver) addOperations(operations []operation) {
	for i := range operations {
		r.addOperation(&operations[i], len(operations) > 1)
	}
}

// addOperation resolves the references of current, at the latest in the next flush.
func (r *Resolver) addOperation(current *operation, useCache bool) {
	for i := range current.references {
		added := &current.references[i]
		if added.id == "" {
			continue
		}
		if useCache {
			if first := r.cache[added.resourceName]; first != nil {
				r.repeats = append(r.repeats, [2]*reference{added, first})
				continue
			}
			r.cache[added.resourceName] = added
		}
		r.batch.Add(&r.tables[added.kind], []byte(added.id), pagetree.Read)
		r.lookups = append(r.lookups, added)
	}
	if r.operations = append(r.operations, current); len(r.operations) == prefetchWindow {
		r.flush()
	}
}

func (r *Resolver) flush() {
	r.batch.Descend()
	for i, pending := range r.lookups {
		pending.target = decodeLookup(&r.batch, i, pending.resourceName)
	}
	for _, pair := range r.repeats {
		pair[0].target = pair[1].target
	}
	for _, current := range r.operations {
		current.copyTargetValues()
	}
	r.batch.Reset()
	r.operations, r.lookups, r.repeats = truncate(r.operations), truncate(r.lookups), truncate(r.repeats)
}

// decodeLookup returns the resource that the lookup at index found, or nil.
func decodeLookup(batch *pagetree.Batch, index int, name resourceName) Resource {
	stored, found := batch.Get(index)
	if !found {
		return nil
	}
	return decodeResource(name.kind, name.id, stored)
}

// truncate empties buffer and releases what its elements refer to.
func truncate[T any](buffer []T) []T {
	clear(buffer)
	return buffer[:0]
}
