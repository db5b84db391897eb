package checker

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
)

// newFixedFragment returns a fragment that contains flows at every step.
func newFixedFragment(flows []flow.Flow) *fragment {
	fixed := &fragment{}
	for _, contained := range flows {
		fixed.lifetimes = append(fixed.lifetimes, lifetime{contained, span{0, lastStep}})
	}
	return fixed
}

// addHostSubscriptions adds what belongs to no tenant. From feature version 2
// on, a registered hypervisor has its host flows instead of some static ones,
// and admits the tunnel IPs of all registered hypervisors.
func addHostSubscriptions(events []resourceEvent, subscriptions map[string][]subscription) {
	staticFragments := map[uint32][]*fragment{} // By feature version.
	peers, peerIndexes := &fragment{}, map[flow.Flow]int{}
	tunnelIPs := map[string]entry.IP{}
	for index, event := range events {
		switch hypervisor := event.resource.(*intent.Hypervisor); {
		case event.featureVersion < intent.FeatureVersion2:
		case event.removed:
			delete(tunnelIPs, hypervisor.ID)
			for position := range subscriptions[hypervisor.ID] {
				subscribed := &subscriptions[hypervisor.ID][position]
				subscribed.end = min(subscribed.end, event.step)
			}
		default:
			tunnelIPs[hypervisor.ID] = hypervisor.TunnelIP
			host := entry.Host{
				TunnelIP: hypervisor.TunnelIP, HasServices: event.featureVersion >= intent.FeatureVersion3, HasVersion4Flows: event.featureVersion >= intent.FeatureVersion4,
			}
			if staticFragments[event.featureVersion] == nil {
				staticFragments[event.featureVersion] = newStaticFragments(host, getOptions(event.featureVersion))
			}
			ownFlows := slices.DeleteFunc(compilers[event.featureVersion].AppendFlows(nil, entry.Record{Entry: host.Encode()}), flow.Flow.IsStatic)
			fragments := append([]*fragment{newFixedFragment(ownFlows), peers}, staticFragments[event.featureVersion]...)
			for _, subscribed := range fragments {
				subscriptions[hypervisor.ID] = resumeSubscription(subscriptions[hypervisor.ID], subscribed, event.step)
			}
		}
		if index+1 == len(events) || events[index+1].step != event.step {
			peers.replaceFlows(peerIndexes, appendPeerFlows(nil, slices.Sorted(maps.Values(tunnelIPs)), entry.Prefix{}), event.step)
		}
	}
}

// newStaticFragments returns what a table with host and options has beyond staticFlows, and what it lacks of them.
func newStaticFragments(host entry.Host, options entry.PipelineOptions) []*fragment {
	table := pipeline.New().Compile(slices.Values([]entry.Record{{Entry: host.Encode()}, {Entry: options.Encode()}}))
	lacking := newFixedFragment(slices.DeleteFunc(slices.Clone(staticFlows), func(f flow.Flow) bool { return slices.Contains(table, f) }))
	lacking.isSubtracted = true
	return []*fragment{lacking, newFixedFragment(slices.DeleteFunc(table, func(f flow.Flow) bool { return !f.IsStatic() || slices.Contains(staticFlows, f) }))}
}

// resumeSubscription extends a subscription to subscribed that ends now, or else starts one.
func resumeSubscription(subscriptions []subscription, subscribed *fragment, now step) []subscription {
	for index, existing := range subscriptions {
		if existing.fragment == subscribed && existing.end == now {
			subscriptions[index].end = lastStep
			return subscriptions
		}
	}
	return append(subscriptions, subscription{subscribed, span{now, lastStep}})
}

// replaceFlows makes flows the content of f from now on. indexes maps each present flow to its lifetime.
func (f *fragment) replaceFlows(indexes map[flow.Flow]int, flows []flow.Flow, now step) {
	obsolete := maps.Clone(indexes)
	for _, present := range flows {
		delete(obsolete, present)
		if _, found := indexes[present]; !found {
			indexes[present] = len(f.lifetimes)
			f.lifetimes = append(f.lifetimes, lifetime{present, span{now, lastStep}})
		}
	}
	for absent, index := range obsolete {
		f.lifetimes[index].end = now
		delete(indexes, absent)
	}
}

// appendPeerFlows covers the sorted ips, which lie in prefix, by halving prefix until it is full.
func appendPeerFlows(flows []flow.Flow, ips []entry.IP, prefix entry.Prefix) []flow.Flow {
	switch uint64(len(ips)) {
	case 0:
		return flows
	case 1 << (32 - prefix.Length):
		return append(flows, flow.NewTunnelPeers(entry.TunnelPeers{Prefix: prefix}))
	}
	middle := prefix.IP | 1<<(31-prefix.Length)
	lowerCount, _ := slices.BinarySearch(ips, middle)
	flows = appendPeerFlows(flows, ips[:lowerCount], entry.Prefix{IP: prefix.IP, Length: prefix.Length + 1})
	return appendPeerFlows(flows, ips[lowerCount:], entry.Prefix{IP: middle, Length: prefix.Length + 1})
}
