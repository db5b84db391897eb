package intent

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// The names of the limits that an administrator can change.
const (
	QuotaResources          = "resources"
	QuotaEntries            = "entries"
	BudgetWork              = "transaction_work"
	BudgetViewChanges       = "transaction_view_changes"
	BudgetHypervisorEntries = "transaction_hypervisor_entries"
)

const (
	// MaxQuotaSettings keeps the settings within one block of a checkpoint.
	MaxQuotaSettings = 10000
	// maxQuota keeps the arithmetic on limits far from overflow.
	maxQuota = 1 << 40
	// largestTenantCount is the number of tenants that ListQuotas selects by their usage of each quota.
	largestTenantCount = 10
)

type quotaDefinition struct {
	name    string
	minimum int
	// version2Default applies up to FeatureVersion2.
	version2Default, defaultLimit int
	// getUsage is nil for a budget, which applies to transactions and has no tenant.
	getUsage func(usage Usage, featureVersion uint32) int
}

func (q *quotaDefinition) getDefault(featureVersion uint32) int {
	if featureVersion <= FeatureVersion2 {
		return q.version2Default
	}
	return q.defaultLimit
}

// switchWriteRate is the flows per second that an agent writes to Open vSwitch. An entry of Usage is at most one flow.
// One switch may get 4 s of writes, which keeps a change within its bound of 5 s. The mean switch may get 0.5 s.
const switchWriteRate = 80_000

// Replicas must agree on the defaults, so a change needs a new feature version.
// journal/transaction-budgets.md has the measurements behind them.
var (
	quotaResources = &quotaDefinition{QuotaResources, 0, 200_000, 200_000, func(usage Usage, _ uint32) int { return usage.Resources }}
	quotaEntries   = &quotaDefinition{QuotaEntries, 0, 1_000_000, 4 * switchWriteRate, Usage.getLimitedEntries}
	// The minimum admits the deletion of the largest resource.
	budgetWork              = &quotaDefinition{BudgetWork, 300_000, 750_000, 750_000, nil}
	budgetViewChanges       = &quotaDefinition{BudgetViewChanges, 1, 64_000_000, referenceHypervisorCount * switchWriteRate / 2, nil}
	budgetHypervisorEntries = &quotaDefinition{BudgetHypervisorEntries, 1, 1_000_000, 4 * switchWriteRate, nil}

	tenantQuotas = []*quotaDefinition{quotaResources, quotaEntries}
	allQuotas    = []*quotaDefinition{quotaResources, quotaEntries, budgetWork, budgetViewChanges, budgetHypervisorEntries}
)

func (s *Settings) findQuota(tenant, name string) (index int, found bool) {
	return slices.BinarySearchFunc(s.Quotas, tenant, func(quota *QuotaSetting, tenant string) int {
		return cmp.Or(strings.Compare(quota.Tenant, tenant), strings.Compare(quota.Name, name))
	})
}

// getLimit returns the limit of quota for tenant, or the cluster's if tenant is "".
func (s *Settings) getLimit(tenant string, quota *quotaDefinition) int {
	if index, found := s.findQuota(tenant, quota.name); found {
		return int(s.Quotas[index].GetLimit())
	}
	if tenant != "" {
		return s.getLimit("", quota)
	}
	return quota.getDefault(s.FeatureVersion)
}

// preserveQuotas follows a raise from the feature version of s to that of raised. A tenant
// with more than half of a default that the raise lowers keeps the previous one as its own quota.
func (s *Snapshot) preserveQuotas(raised *Settings) {
	for _, quota := range tenantQuotas {
		previous, limit := s.settings.getLimit("", quota), raised.getLimit("", quota)
		if limit >= previous {
			continue
		}
		for number, usage := range s.scanUsage() {
			if quota.getUsage(usage, raised.FeatureVersion) <= limit/2 {
				continue
			}
			tenant := s.GetTenantName(number)
			if _, found := raised.findQuota(tenant, quota.name); !found && len(raised.Quotas) < MaxQuotaSettings {
				raised.applyQuotaChange(&QuotaSetting{Tenant: tenant, Name: quota.name, Limit: new(uint64(previous))})
			}
		}
	}
}

// checkQuotas refuses only growth, so that a tenant that is above a quota can shrink.
func (t *transaction) checkQuotas() *Error {
	featureVersion := t.GetFeatureVersion()
	for i := range t.tenantChanges {
		change := &t.tenantChanges[i]
		for _, quota := range tenantQuotas {
			usage := quota.getUsage(change.after, featureVersion)
			// The tenant's name is a lookup, which most clusters do not need.
			if usage <= quota.getUsage(change.before, featureVersion) || len(t.settings.Quotas) == 0 && usage <= quota.getDefault(featureVersion) {
				continue
			}
			tenant := t.GetTenantName(change.tenant)
			if limit := t.settings.getLimit(tenant, quota); usage > limit {
				return t.markViolation(newError(Code_RESOURCE_EXHAUSTED, "tenant", tenant,
					"would have %d %s, which exceeds its quota of %d", usage, quota.name, limit))
			}
		}
	}
	return nil
}

func (p *parser) checkQuotaChange(change *QuotaSetting) {
	p.checkOptionalName(field{name: "tenant"}, change.Tenant)
	p.canonical.writeString(change.Name)
	p.canonical.writeBool(change.Limit != nil)
	p.canonical.writeVarint(change.GetLimit())
	quotas := allQuotas
	if change.Tenant != "" {
		quotas = tenantQuotas
	}
	var names []string
	for _, quota := range quotas {
		names = append(names, quota.name)
		if quota.name != change.Name {
			continue
		}
		if change.Limit != nil && (*change.Limit < uint64(quota.minimum) || *change.Limit > maxQuota) {
			p.rejectValue(field{name: "limit"}, *change.Limit, "must be from %d to %d for %s", quota.minimum, maxQuota, quota.name)
		}
		return
	}
	p.rejectValue(field{name: "name"}, change.Name, "must be one of %s", strings.Join(names, ", "))
}

// CheckQuotaChange performs the checks of change that need no state. Its error is an *Error.
func CheckQuotaChange(change *QuotaSetting) error {
	var p parser
	p.checkQuotaChange(change)
	if p.err != nil {
		return p.err
	}
	return nil
}

func (s *Settings) applyQuotaChange(change *QuotaSetting) {
	index, found := s.findQuota(change.Tenant, change.Name)
	if found {
		s.Quotas = slices.Delete(s.Quotas, index, index+1)
	}
	if change.Limit != nil {
		s.Quotas = slices.Insert(s.Quotas, index, change.CloneVT())
	}
}

// ListQuotas returns the quotas of tenant with their usage, or the cluster's defaults and budgets if tenant is "".
func (s *Snapshot) ListQuotas(tenant string) (listed []*holdfastv1.Quota) {
	for _, quota := range allQuotas {
		item := &holdfastv1.Quota{Tenant: tenant, Name: quota.name, Limit: uint64(s.settings.getLimit(tenant, quota))}
		_, item.Explicit = s.settings.findQuota(tenant, quota.name)
		if tenant != "" {
			if quota.getUsage == nil {
				continue
			}
			item.Usage = new(uint64(quota.getUsage(s.GetUsage(tenant), s.GetFeatureVersion())))
		}
		listed = append(listed, item)
	}
	return listed
}

// ListNotableTenants returns the sorted names of the tenants that have a quota
// of their own or are among the largest users of one.
func (s *Snapshot) ListNotableTenants() []string {
	names := map[string]bool{}
	for _, quota := range s.settings.Quotas {
		names[quota.Tenant] = true
	}
	delete(names, "")
	type user struct {
		tenant uint32
		usage  int
	}
	for _, quota := range tenantQuotas {
		// largest is in descending order.
		var largest []user
		for tenant, usage := range s.scanUsage() {
			added := user{tenant, quota.getUsage(usage, s.GetFeatureVersion())}
			index, _ := slices.BinarySearchFunc(largest, added, func(a, b user) int { return cmp.Or(b.usage-a.usage, -1) })
			largest = slices.Insert(largest, index, added)[:min(len(largest)+1, largestTenantCount)]
		}
		for _, user := range largest {
			names[s.GetTenantName(user.tenant)] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}
