package differential

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// vif names a VM interface: a TAP device on the bridge of one hypervisor.
type vif struct{ hostIndex, index int }

func (v vif) getHypervisor() string { return "hv-" + strconv.Itoa(v.hostIndex) }
func (v vif) getDevice() string     { return fmt.Sprint("tap", v.index) }
func (v vif) String() string        { return v.getHypervisor() + "/" + v.getDevice() }

// world is what the operator controls: the intent, by ID, and the interfaces' iface-id.
type world struct {
	networks    map[string]*holdfastv1.Network
	groups      map[string]*holdfastv1.SecurityGroup
	rules       map[string]*holdfastv1.SecurityRule
	routers     map[string]*holdfastv1.Router
	ports       map[string]*holdfastv1.Port
	floatingIPs map[string]*holdfastv1.FloatingIP
	bindings    map[vif]string
	// hasVersion4Flows selects the behavior of feature version 4 instead of 3.
	hasVersion4Flows bool
	// isIPv6 is described in ipv6_test.go.
	isIPv6 bool
	// holders has the ID of the port that holds virtualAddress, by tenant. Its guests decide that, not the operator.
	holders map[string]string
}

func (w world) clone() world {
	bindings := map[vif]string{}
	maps.Copy(bindings, w.bindings)
	return world{cloneResources(w.networks), cloneResources(w.groups), cloneResources(w.rules), cloneResources(w.routers), cloneResources(w.ports),
		cloneResources(w.floatingIPs), bindings, w.hasVersion4Flows, w.isIPv6, maps.Clone(w.holders)}
}

func cloneResources[Resource proto.Message](resources map[string]Resource) map[string]Resource {
	clones := map[string]Resource{}
	for id, resource := range resources {
		clones[id] = proto.CloneOf(resource)
	}
	return clones
}

// listOperations returns the transaction that turns the intent of previous into that of w.
func (w world) listOperations(previous world) []*holdfastv1.Operation {
	w, previous = w.mapIntent(), previous.mapIntent()
	return slices.Concat(diffResources(intent.KindNetwork, previous.networks, w.networks),
		diffResources(intent.KindSecurityGroup, previous.groups, w.groups), diffResources(intent.KindSecurityRule, previous.rules, w.rules),
		diffResources(intent.KindRouter, previous.routers, w.routers), diffResources(intent.KindPort, previous.ports, w.ports),
		diffResources(intent.KindFloatingIP, previous.floatingIPs, w.floatingIPs))
}

func diffResources[Resource proto.Message](kind intent.Kind, previous, next map[string]Resource) (operations []*holdfastv1.Operation) {
	for _, id := range slices.Sorted(maps.Keys(previous)) {
		if _, exists := next[id]; !exists {
			operations = append(operations, intenttest.Delete(kind, id))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(next)) {
		if !proto.Equal(previous[id], next[id]) {
			operations = append(operations, intenttest.Put(next[id]))
		}
	}
	return operations
}

// describeChange lists what differs from previous, one operation or binding on each line.
func (w world) describeChange(previous world) (text string) {
	for _, operation := range w.listOperations(previous) {
		text += fmt.Sprint("\n", operation)
	}
	for _, v := range listAllInterfaces() {
		if w.bindings[v] != previous.bindings[v] {
			text += fmt.Sprintf("\n%s: iface-id %q", v, w.bindings[v])
		}
	}
	return text
}

func listByID[Resource any](resources map[string]Resource) (sorted []Resource) {
	for _, id := range slices.Sorted(maps.Keys(resources)) {
		sorted = append(sorted, resources[id])
	}
	return sorted
}

// getTenant returns the tenant of the network of port, which has its addresses. It returns "" for a nil port.
func (w world) getTenant(port *holdfastv1.Port) string {
	return w.networks[port.GetNetwork()].GetTenant()
}

// findOwner returns the port of tenant that has address, or nil. A tenant's networks do not overlap.
func (w world) findOwner(tenant string, address netip.Addr) *holdfastv1.Port {
	text := address.String()
	for _, port := range w.ports {
		if slices.Contains(port.Ips, text) && w.getTenant(port) == tenant {
			return port
		}
	}
	return nil
}

// findBoundPort returns the port that forwards through v, or nil.
func (w world) findBoundPort(v vif) *holdfastv1.Port {
	if port := w.ports[w.bindings[v]]; port.GetHypervisor() == v.getHypervisor() && !port.Disabled {
		return port
	}
	return nil
}

// listInterfaces returns the interfaces whose iface-id is portID, on any hypervisor. "" selects the unused ones.
func (w world) listInterfaces(portID string) []vif {
	return slices.DeleteFunc(listAllInterfaces(), func(v vif) bool { return w.bindings[v] != portID })
}

func listAllInterfaces() (interfaces []vif) {
	for hostIndex := range hostCount {
		for index := range interfaceCount {
			interfaces = append(interfaces, vif{hostIndex, index})
		}
	}
	return interfaces
}

// findGateway returns the router of network and its interface there, or nil.
func (w world) findGateway(network string) (*holdfastv1.Router, *holdfastv1.RouterInterface) {
	for _, router := range w.routers {
		for _, gateway := range router.Interfaces {
			if gateway.Network == network {
				return router, gateway
			}
		}
	}
	return nil, nil
}

func (w world) containsAddress(network string, address netip.Addr) bool {
	return slices.ContainsFunc(w.networks[network].GetCidrs(), func(cidr string) bool { return netip.MustParsePrefix(cidr).Contains(address) })
}
