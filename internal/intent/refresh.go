package intent

import (
	"bytes"
	"slices"
	"strings"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// refreshReferrers validates and rewrites the resources that the request does
// not name but that depend on a value which current changes.
func (t *transaction) refreshReferrers(current *operation) *Error {
	if current.Old == nil || current.New == nil {
		return nil
	}
	network, isNetwork := current.New.(*Network)
	if isNetwork && !slices.Equal(network.CIDRs, current.Old.(*Network).CIDRs) {
		cidrs := strings.Join(current.source.GetNetwork().Cidrs, ", ")
		if ip, found := t.findUncoveredIP(network); found {
			kind, id := t.GetIPOwner(network.Number, ip)
			return newConflict("cidrs", cidrs, "must contain %s, which %s %q uses", ip, kind, id)
		}
		if err := t.refreshKinds(network, KindRouter, KindRouter, "cidrs", cidrs); err != nil {
			return err
		}
	}
	if tenant := current.New.GetMetadata().Tenant; tenant != current.Old.GetMetadata().Tenant {
		return t.refreshKinds(current.New, KindRouter, KindPort, "tenant", t.GetTenantName(tenant))
	}
	if hypervisor, isHypervisor := current.New.(*Hypervisor); isHypervisor && hypervisor.TunnelIP != current.Old.(*Hypervisor).TunnelIP {
		return t.refreshKinds(hypervisor, KindPort, KindPort, "tunnel_ip", hypervisor.TunnelIP.String())
	}
	return nil
}

// findUncoveredIP returns an assigned IP outside the CIDRs of network. It reads at most one IP per CIDR.
func (t *transaction) findUncoveredIP(network *Network) (ip entry.IP, found bool) {
	for {
		found = false
		for key := range t.tables[tableIPs].Ascend(newPairKey(network.Number, uint32(ip))) {
			if found = bytes.HasPrefix(key, newScopeKey(network.Number)); found {
				ip = entry.IP(decodeSecondNumber(key))
			}
			break
		}
		cidr, covered := network.findCIDR(ip)
		if !found || !covered {
			return ip, found
		}
		if ip = getLastIP(cidr) + 1; ip == 0 {
			return 0, false
		}
	}
}

// refreshKinds resolves the referrers of target again. An error is reported for changedField and value of target.
func (t *transaction) refreshKinds(target Resource, firstKind, lastKind Kind, changedField, value string) *Error {
	for kind := firstKind; kind <= lastKind; kind++ {
		for _, id := range slices.Collect(t.scanReferrers(target.GetKind(), target.GetMetadata().Number, kind)) {
			if err := t.chargeWork(1); err != nil {
				return err
			}
			// Named resources are not in the indexes yet, so a match is one that was already refreshed.
			if _, refreshed := t.lastIndexes[resourceName{kind, id}]; refreshed {
				continue
			}
			t.lastIndexes[resourceName{kind, id}] = -1
			switch err := t.refreshResource(kind, id); {
			case err == nil:
			case err.Field == BudgetWork:
				return err
			default:
				return newError(err.Code, changedField, value, "conflicts with %s %q: %v", kind, id, err)
			}
		}
	}
	return nil
}

// refreshResource keeps the resource's version, because its API form does not change.
func (t *transaction) refreshResource(kind Kind, id string) *Error {
	refresh := &operation{resourceName: resourceName{kind, id}, Change: Change{Old: t.FindResource(kind, id), New: t.FindResource(kind, id)}}
	if refresh.Old == nil {
		return newConflict("id", id, "is in an index but does not exist")
	}
	if err := t.chargeWork(2 * countWork(refresh.Old)); err != nil {
		return err
	}
	refresh.source, refresh.retained.slot = refresh.Old.export(t.Snapshot), true
	refresh.listReferences(nil)
	t.resolver.addOperation(refresh, true)
	t.resolver.flush()
	t.removeFromIndexes(refresh)
	return t.storeChange(refresh)
}
