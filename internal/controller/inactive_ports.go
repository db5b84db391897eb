package controller

import (
	"slices"
	"sync"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/portstatus"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// isPending reports whether the switch of hypervisor is still getting the view of a port that the wait concerns, or electing the holder of such a gateway.
func (w waitHealth) isPending(hypervisor string) bool {
	slots, gateways := w.switches[hypervisor].GetInactiveSlots(), w.switches[hypervisor].GetUnsettledGateways()
	return len(slots) > 0 && w.isAwaited(hypervisor, slots) || len(gateways) > 0 && w.isGatewayAwaited(hypervisor, gateways)
}

// newUnsettledGatewayTest returns waitHealth.isGatewayAwaited for request, which concerns the routers that it names or that its version has put.
func (c *controller) newUnsettledGatewayTest(request *holdfastv1.WaitForVersionRequest) func(hypervisor string, unsettledSlots []byte) bool {
	listNamed := sync.OnceValue(func() map[string]bool {
		isNamed := map[string]bool{}
		for _, reference := range request.Resources {
			if kind, _ := intent.ParseKind(reference.Kind); kind == intent.KindRouter { // findHolders has reported the error.
				isNamed[reference.Id] = true
			}
		}
		return isNamed
	})
	return func(hypervisor string, unsettledSlots []byte) bool {
		if len(request.Resources) > 0 && len(listNamed()) == 0 {
			return false
		}
		snapshot, release := c.machine.ShareSnapshot()
		defer release()
		host := snapshot.FindResource(intent.KindHypervisor, hypervisor)
		return host != nil && slices.ContainsFunc(snapshot.ListLocalGateways(host.GetMetadata().Number), func(router *intent.Router) bool {
			return (listNamed()[router.ID] || router.Version == request.Version) && portstatus.HasSlot(unsettledSlots, router.Gateway.GetSlot(host.GetMetadata().Number))
		})
	}
}

// newInactivePortTest returns waitHealth.isAwaited for request. A wait with resources concerns
// only the ports and gateways of their tenants, so another tenant's large view does not delay it.
func (c *controller) newInactivePortTest(request *holdfastv1.WaitForVersionRequest) func(hypervisor string, inactiveSlots []byte) bool {
	if len(request.Resources) == 0 || request.AllHypervisors {
		return func(string, []byte) bool { return true }
	}
	var once sync.Once
	var tenants map[uint32]bool
	return func(hypervisor string, inactiveSlots []byte) (isAwaited bool) {
		c.machine.Inspect(func(replica *intent.Snapshot) {
			once.Do(func() { tenants = findTenants(replica, request.Resources) })
			host := replica.FindResource(intent.KindHypervisor, hypervisor)
			isAwaited = host != nil && slices.ContainsFunc(replica.ListLocalGateways(host.GetMetadata().Number), func(router *intent.Router) bool {
				return tenants[router.Tenant] && portstatus.HasSlot(inactiveSlots, router.Gateway.GetSlot(host.GetMetadata().Number))
			})
			for slot := 1; host != nil && !isAwaited && slot < min(8*len(inactiveSlots), 1<<16); slot++ {
				if portstatus.HasSlot(inactiveSlots, uint16(slot)) {
					port, exists := replica.FindResource(intent.KindPort, replica.GetPortIDBySlot(host.GetMetadata().Number, uint16(slot))).(*intent.Port)
					isAwaited = exists && tenants[port.Tenant]
				}
			}
		})
		return isAwaited
	}
}

// findTenants returns those of the existing resources among references. That of a floating IP is its port's.
func findTenants(replica *intent.Snapshot, references []*holdfastv1.ResourceReference) map[uint32]bool {
	tenants := map[uint32]bool{}
	for _, reference := range references {
		kind, _ := intent.ParseKind(reference.Kind) // findHolders has reported the error.
		resource := replica.FindResource(kind, reference.Id)
		if floating, isFloating := resource.(*intent.FloatingIP); isFloating {
			resource = replica.FindResource(intent.KindPort, floating.Port)
		}
		if resource != nil {
			tenants[resource.GetMetadata().Tenant] = true
		}
	}
	return tenants
}
