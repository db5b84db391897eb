package intent

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

var hypervisorKind = descriptor{
	kind: KindHypervisor, name: "hypervisor", featureVersion: FeatureVersion1,
	table: tableHypervisors, numberTable: tableHypervisorNumbers, scopedNumberTable: tableSlots,
	tenancy: tenancyNone, hasVersionedEntries: true,
	newResource: func() Resource { return &Hypervisor{} },
	readHeader: func(put *holdfastv1.Resource) (putHeader, bool) {
		source := put.GetHypervisor()
		return putHeader{id: source.GetId()}, source != nil
	},
	parse: func(p *parser, put *holdfastv1.Resource) Resource {
		return &Hypervisor{TunnelIP: p.parseIP(field{name: "tunnel_ip"}, put.GetHypervisor().TunnelIp)}
	},
	hooks: hooks{phaseAfterTargets: (*transaction).refreshHypervisorReferrers},
}

// Hypervisor is the resolved form of a hypervisor.
type Hypervisor struct {
	Metadata
	TunnelIP entry.IP
}

// GetKind returns KindHypervisor.
func (*Hypervisor) GetKind() Kind { return KindHypervisor }

func (h *Hypervisor) visitFields(v fieldVisitor)      { v.visitIP(&h.TunnelIP) }
func (*Hypervisor) copyTargetValues([]reference)      {}
func (*Hypervisor) countEntries() int                 { return 0 }
func (*Hypervisor) changesDependencies(Resource) bool { return false }

func (h *Hypervisor) export(*Snapshot) *holdfastv1.Resource {
	hypervisor := &holdfastv1.Hypervisor{Id: h.ID, TunnelIp: h.TunnelIP.String(), Labels: h.Labels.toMap()}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_Hypervisor{Hypervisor: hypervisor}}
}

func (h *Hypervisor) addToIndexes(t *transaction, current *operation) *Error {
	owner, found := t.putName(tableTunnels, newScopeKey(uint32(h.TunnelIP)), h.ID)
	if found {
		return newConflict("tunnel_ip", current.source.GetHypervisor().TunnelIp, "is already used by hypervisor %q", owner)
	}
	if old, _ := current.Old.(*Hypervisor); t.isEnforcing && (old == nil || old.TunnelIP != h.TunnelIP) {
		return t.markViolation(checkUsableIP(field{name: "tunnel_ip"}, h.TunnelIP))
	}
	return nil
}

func (h *Hypervisor) listIndexKeys(keys *keyList, _ Resource, _ retainedKeys) {
	keys.add(tableTunnels, newScopeKey(uint32(h.TunnelIP)))
}

func (t *transaction) refreshHypervisorReferrers(current *operation) *Error {
	old, _ := current.Old.(*Hypervisor)
	hypervisor, _ := current.New.(*Hypervisor)
	if old == nil || hypervisor == nil || hypervisor.TunnelIP == old.TunnelIP {
		return nil
	}
	if err := t.refreshReferrers(hypervisor, KindRouter, "tunnel_ip", hypervisor.TunnelIP.String()); err != nil {
		return err
	}
	return t.refreshReferrers(hypervisor, KindPort, "tunnel_ip", hypervisor.TunnelIP.String())
}
