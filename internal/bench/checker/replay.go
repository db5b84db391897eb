package checker

import (
	"cmp"
	"slices"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// resourceEvent is a resource's entry into or exit from a tenant. A replaced
// resource exits and enters in one step.
type resourceEvent struct {
	resource       intent.Resource
	step           step
	removed        bool
	featureVersion uint32
}

// getSign returns 1 for an entry and -1 for an exit.
func (e resourceEvent) getSign() int {
	if e.removed {
		return -1
	}
	return 1
}

// replay is the outcome of applying the client's history to a private state machine.
type replay struct {
	// tenants holds each tenant's events, in ascending order of step.
	tenants          map[uint32][]resourceEvent
	hypervisorEvents []resourceEvent
	// hypervisorIDs maps numbers, which a run never uses twice, to IDs.
	hypervisorIDs map[uint32]string
	final         *intent.Snapshot
}

// replayTransactions also recompiles the samples of each step but the last, as it passes that step.
func (c *checker) replayTransactions() *replay {
	result := &replay{tenants: map[uint32][]resourceEvent{}, hypervisorIDs: map[uint32]string{}}
	phase := c.startPhase("replay the transactions", len(c.transactions))
	state := intent.NewStateAt(cmp.Or(c.run.InitialFeatureVersion, intent.SupportedFeatureVersion))
	for current := step(1); int(current) <= len(c.transactions); current++ {
		// A snapshot that outlived this step would make the later ones copy each page that they write.
		if samples := c.samplesByStep[current-1]; samples != nil {
			recompileTables(state.ShareSnapshot(), samples, &progress{})
			state.ReleaseSnapshot()
		}
		call := c.getCall(current)
		command := intent.NewTransactionCommand(&holdfastv1.ApplyRequest{Operations: call.Operations})
		if call.FeatureVersion != 0 {
			command = intent.NewRaiseCommand(call.FeatureVersion)
		}
		outcome := state.Apply(call.Version, time.Time{}, command)
		if err := outcome.Result.GetError(); err != nil {
			c.violations.addf(KindNotLinearizable, "the transaction acknowledged at version %d is invalid after its predecessors: %v", call.Version, err)
		}
		c.recordWatchedTransaction(state.Peek(), outcome.Changes)
		// All exits precede all entries, because a resource may take over what another leaves.
		for _, change := range outcome.Changes {
			result.addEvent(resourceEvent{change.Old, current, true, change.OldFeatureVersion})
		}
		for _, change := range outcome.Changes {
			result.addEvent(resourceEvent{change.New, current, false, change.NewFeatureVersion})
		}
		phase.doneCount.Add(1)
	}
	result.mergeSharingTenants()
	result.final = state.Snapshot()
	return result
}

func (r *replay) addEvent(event resourceEvent) {
	switch resource := event.resource.(type) {
	case nil, *intent.FloatingIP: // Its port has a copy, which checkForwarding compares with the client's resources.
	case *intent.Hypervisor:
		r.hypervisorIDs[resource.Number] = resource.ID
		r.hypervisorEvents = append(r.hypervisorEvents, event)
	default:
		tenant := resource.GetMetadata().Tenant
		r.tenants[tenant] = append(r.tenants[tenant], event)
	}
}

func crossesTenants(event resourceEvent) bool {
	switch resource := event.resource.(type) {
	case *intent.Network:
		return resource.Provider != nil || resource.IsShared
	case *intent.Router:
		return resource.Gateway != nil || resource.NetworkTenants != nil
	case *intent.SecurityGroup:
		return resource.Index > entry.MaxGroupIndex
	case *intent.SecurityRule:
		return resource.RemoteGroup.IsShared()
	case *intent.Port:
		return len(resource.Translations) > 0 || resource.NetworkTenant != 0 || slices.ContainsFunc(resource.Groups, intent.GroupReference.IsShared)
	}
	return false
}

// mergeSharingTenants moves the events of all tenants that may share a partition to tenant 0.
func (r *replay) mergeSharingTenants() {
	var merged []resourceEvent
	for tenant, events := range r.tenants {
		if slices.ContainsFunc(events, crossesTenants) {
			merged = append(merged, events...)
			delete(r.tenants, tenant)
		}
	}
	slices.SortStableFunc(merged, func(a, b resourceEvent) int { return cmp.Or(cmp.Compare(a.step, b.step), a.getSign()-b.getSign()) })
	r.tenants[0] = merged
}

type resourceKey struct {
	kind intent.Kind
	id   string
}

func getResourceKey(resource *holdfastv1.Resource) resourceKey {
	switch kind := resource.GetKind().(type) {
	case *holdfastv1.Resource_Hypervisor:
		return resourceKey{intent.KindHypervisor, kind.Hypervisor.GetId()}
	case *holdfastv1.Resource_Network:
		return resourceKey{intent.KindNetwork, kind.Network.GetId()}
	case *holdfastv1.Resource_SecurityGroup:
		return resourceKey{intent.KindSecurityGroup, kind.SecurityGroup.GetId()}
	case *holdfastv1.Resource_Router:
		return resourceKey{intent.KindRouter, kind.Router.GetId()}
	case *holdfastv1.Resource_SecurityRule:
		return resourceKey{intent.KindSecurityRule, kind.SecurityRule.GetId()}
	case *holdfastv1.Resource_FloatingIp:
		return resourceKey{intent.KindFloatingIP, kind.FloatingIp.GetId()}
	}
	return resourceKey{intent.KindPort, resource.GetPort().GetId()}
}

// checkFinalIntent compares the cluster's final List, versions included, with the replay.
func (c *checker) checkFinalIntent(expected *intent.Snapshot) {
	if len(c.run.Resources) == 0 {
		c.violations.addf(KindMissingEvidence, "the run has no final List of resources")
		return
	}
	listed := make(map[resourceKey]bool, len(c.run.Resources))
	for _, actual := range c.run.Resources {
		if actual.GetSecurityRule().GetSecurityGroup() == history.ProbeGroup {
			continue // checkRegisters covers it.
		}
		key := getResourceKey(actual)
		listed[key] = true
		switch resource, found := expected.Get(key.kind, key.id); {
		case found && actual.EqualVT(resource):
		case found && actual.GetVersion() <= resource.GetVersion():
			c.violations.addf(KindLostChange, "the final intent has {%v}, expected {%v}", actual, resource)
		case c.isAcknowledgedVersion(actual.GetVersion()):
			c.violations.addf(KindLostChange, "the final intent has {%v}, although a later deletion was acknowledged", actual)
		default:
			c.violations.addf(KindUnexpectedChange, "the final intent has {%v}, which no acknowledged call wrote", actual)
		}
	}
	for _, kind := range intent.ListKinds() {
		for resource := range expected.ScanResources(kind) {
			if metadata := resource.GetMetadata(); !listed[resourceKey{kind, metadata.ID}] {
				c.violations.addf(KindLostChange, "the final intent lacks %s %q, acknowledged at version %d", kind, metadata.ID, metadata.Version)
			}
		}
	}
}

func (c *checker) isAcknowledgedVersion(version uint64) bool {
	found := c.findStep(version)
	return found > 0 && c.versions[found] == version
}
