package intent

import (
	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

const (
	// maxReusedSize is the number of elements above which a transaction's buffers are not reused.
	maxReusedSize = 64
	// maxPreparedTargets bounds a list that is searched linearly.
	maxPreparedTargets = 16
)

// Targets is an immutable copy of the hypervisors, networks and security
// groups. They change far less often than the ports and rules that refer to them.
type Targets struct {
	tables [KindSecurityGroup + 1]pagetree.Tree
}

// GetTargets returns the current targets in constant time. Unlike Snapshot, it
// does not make later writes of ports and rules copy pages.
func (s *State) GetTargets() *Targets {
	targets := new(Targets)
	for kind := KindHypervisor; kind <= KindSecurityGroup; kind++ {
		s.current.tables[kind].Freeze()
		targets.tables[kind] = s.current.tables[kind]
	}
	return targets
}

// Prepared is a command together with the work on it that needs no current
// state, and that another goroutine can therefore do ahead of ApplyPrepared.
type Prepared struct {
	command    *Command
	parser     parser
	operations []operation
	identity   requestIdentity
	// resolved holds lookups in targets. Each is used only if its table has not changed since.
	targets  *Targets
	resolved []resolvedTarget
}

type resolvedTarget struct {
	resourceName
	resource Resource // nil if it does not exist.
}

// Reset releases the command. It keeps the buffers unless they are large.
func (p *Prepared) Reset() {
	if cap(p.operations) > maxReusedSize {
		*p = Prepared{}
	}
	clear(p.operations)
	clear(p.resolved)
	p.command, p.targets, p.operations, p.resolved, p.parser.err = nil, nil, p.operations[:0], p.resolved[:0], nil
	p.identity = requestIdentity{}
	p.parser.canonical.reset()
}

// Prepare replaces p's command, which is nil for an empty entry. targets may
// be nil or outdated: it affects only the speed of ApplyPrepared.
func (p *Prepared) Prepare(command *Command, targets *Targets) {
	p.Reset()
	p.command, p.targets = command, targets
	transaction, isTransaction := command.GetKind().(*Command_Transaction)
	if !isTransaction {
		return
	}
	p.operations = p.parser.parseRequest(transaction.Transaction, p.operations)
	p.identity = newRequestIdentity(transaction.Transaction.GetRequestId(), transaction.Transaction.GetIssuedAt(), p.parser.canonical.buffer)
	if targets == nil || p.parser.err != nil {
		return
	}
	for i := range p.operations {
		if port := p.operations[i].source.GetPort(); port != nil {
			p.resolveTarget(KindNetwork, port.Network)
			p.resolveTarget(KindHypervisor, port.Hypervisor)
			for _, group := range port.SecurityGroups {
				p.resolveTarget(KindSecurityGroup, group)
			}
		} else if rule := p.operations[i].source.GetSecurityRule(); rule != nil {
			p.resolveTarget(KindSecurityGroup, rule.SecurityGroup)
		} else {
			for _, attachment := range p.operations[i].source.GetRouter().GetInterfaces() {
				p.resolveTarget(KindNetwork, attachment.GetNetwork())
			}
		}
	}
}

// GetCommand returns the command of the last Prepare.
func (p *Prepared) GetCommand() *Command { return p.command }

func (p *Prepared) resolveTarget(kind Kind, id string) {
	if len(p.resolved) < maxPreparedTargets {
		p.resolved = append(p.resolved, resolvedTarget{resourceName{kind, id}, findResource(&p.targets.tables[kind], kind, id)})
	}
}

// findResolved returns what state.FindResource would, if Prepare has looked that up.
func (p *Prepared) findResolved(state *Snapshot, name resourceName) (resource Resource, isResolved bool) {
	for i := range p.resolved {
		if p.resolved[i].resourceName == name {
			return p.resolved[i].resource, state.tables[name.kind].IsUnchangedSince(&p.targets.tables[name.kind])
		}
	}
	return nil, false
}
