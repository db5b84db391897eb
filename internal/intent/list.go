package intent

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Page sizes of List.
const (
	DefaultPageSize = 1000
	MaxPageSize     = 10000
	// MaxPageBytes keeps a page below gRPC's default limit of 4 MiB. A page has at least one resource.
	MaxPageBytes = 3 << 20
)

// Filter selects the resources that match all of its nonzero fields.
type Filter struct {
	Kind     Kind
	ID       string
	IDPrefix string
	// Tenant matches every resource of that tenant.
	Tenant string
	// Network matches that network, its ports, its floating IPs, and the routers with an interface or a gateway there.
	Network string
	// Hypervisor matches that hypervisor, its ports, and the routers whose gateways list it.
	Hypervisor string
	// SecurityGroup matches that group, its ports and its rules.
	SecurityGroup string
	// Labels matches a resource that has each of these keys with that value.
	Labels map[string]string
}

// List returns one page of the resources that match filter, ordered by kind
// and then by ID. pageToken is "" or an earlier nextPageToken, which may come
// from another snapshot; nextPageToken is "" on the last page. A pageSize of 0
// means DefaultPageSize, and one above MaxPageSize is reduced. The error is an *Error.
func (s *Snapshot) List(filter Filter, pageToken string, pageSize int) (page []*holdfastv1.Resource, nextPageToken string, err error) {
	first, err := ParsePageToken(pageToken)
	if err != nil {
		return nil, "", err
	}
	pageSize = NormalizePageSize(pageSize)
	pageBytes := 0
	for resource := range s.scanMatchesFrom(filter, first, pageSize) {
		exported := s.Export(resource)
		pageBytes += exported.SizeVT()
		if len(page) == pageSize || len(page) > 0 && pageBytes > MaxPageBytes {
			return page, Position{resource.GetKind(), resource.GetMetadata().ID}.GetPageToken(), nil
		}
		page = append(page, exported)
	}
	return page, "", nil
}

// ScanMatches iterates over the resources that match filter, in the order of List.
func (s *Snapshot) ScanMatches(filter Filter) iter.Seq[Resource] {
	return s.scanMatchesFrom(filter, Position{Kind: KindHypervisor}, MaxPageSize)
}

// scanMatchesFrom is fastest for a caller that stops after about pageSize resources.
func (s *Snapshot) scanMatchesFrom(filter Filter, first Position, pageSize int) iter.Seq[Resource] {
	return func(yield func(Resource) bool) {
		selection, satisfiable := s.resolveFilter(filter)
		for kind, firstID := first.Kind, first.ID; satisfiable && kind < kindLimit; kind, firstID = kind+1, "" {
			if filter.Kind != 0 && filter.Kind != kind {
				continue
			}
			for resource := range s.scanCandidates(selection, kind, max(firstID, filter.IDPrefix, filter.ID), pageSize) {
				id := resource.GetMetadata().ID
				if !strings.HasPrefix(id, filter.IDPrefix) || filter.ID != "" && id != filter.ID {
					break
				}
				if selection.matches(resource) && resource.GetMetadata().Labels.containsAll(filter.Labels) && !yield(resource) {
					return
				}
			}
		}
	}
}

// NormalizePageSize applies the default and the limit of List.
func NormalizePageSize(pageSize int) int {
	if pageSize <= 0 {
		return DefaultPageSize
	}
	return min(pageSize, MaxPageSize)
}

// Position is a key in the order of List.
type Position struct {
	Kind Kind
	ID   string
}

// Compare orders positions as List does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Kind, other.Kind), strings.Compare(p.ID, other.ID))
}

// GetPageToken returns the token of the page that starts at p.
func (p Position) GetPageToken() string { return p.Kind.String() + "/" + p.ID }

// ParsePageToken returns the first position of a page. The error is an *Error.
func ParsePageToken(pageToken string) (Position, error) {
	if pageToken == "" {
		return Position{Kind: KindHypervisor}, nil
	}
	kindName, id, _ := strings.Cut(pageToken, "/")
	kind, err := ParseKind(kindName)
	if err != nil || id == "" {
		return Position{}, newError(Code_INVALID_ARGUMENT, "page_token", pageToken, "is not a token from an earlier page")
	}
	return Position{kind, id}, nil
}

// selection is a Filter whose names are resolved.
type selection struct {
	tenant uint32
	// targets has the hypervisor, network and security group, as far as the filter names them.
	targets []Resource
}

func (s *Snapshot) resolveFilter(filter Filter) (resolved selection, satisfiable bool) {
	if filter.Tenant != "" {
		resolved.tenant, _ = s.getTenant(filter.Tenant)
		if resolved.tenant == 0 {
			return resolved, false
		}
	}
	for _, name := range []resourceName{
		{KindHypervisor, filter.Hypervisor}, {KindNetwork, filter.Network}, {KindSecurityGroup, filter.SecurityGroup},
	} {
		if name.id == "" {
			continue
		}
		target := s.FindResource(name.kind, name.id)
		if target == nil {
			return resolved, false
		}
		resolved.targets = append(resolved.targets, target)
	}
	return resolved, true
}

// scanCandidates iterates in ID order, from firstID, over a superset of the selected resources of kind.
func (s *Snapshot) scanCandidates(selected selection, kind Kind, firstID string, pageSize int) iter.Seq[Resource] {
	if len(selected.targets) == 0 {
		return s.scanResourcesFrom(kind, firstID)
	}
	target := selected.targets[0]
	// With R of N resources selected, a page takes R steps through the unordered index, and
	// pageSize*N/R through the table. The index is the faster one up to this R.
	maxIndexedCount := int(math.Sqrt(float64(pageSize * s.CountResources(kind))))
	var ids []string
	for id := range s.ScanReferrers(target.GetKind(), target.GetMetadata().Number, kind) {
		ids = append(ids, id)
		if len(ids) > maxIndexedCount {
			return s.scanResourcesFrom(kind, firstID)
		}
	}
	if target.GetKind() == kind {
		ids = append(ids, target.GetMetadata().ID)
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return id < firstID })
	slices.Sort(ids)
	return func(yield func(Resource) bool) {
		for _, id := range slices.Compact(ids) {
			if resource := s.FindResource(kind, id); resource != nil && !yield(resource) {
				return
			}
		}
	}
}

func (s selection) matches(resource Resource) bool {
	for _, target := range s.targets {
		if !belongsTo(resource, target.GetKind(), target.GetMetadata().Number) {
			return false
		}
	}
	return s.tenant == 0 || s.tenant == resource.GetMetadata().Tenant
}

// belongsTo reports whether resource is the target, or one of its ports, rules or routers.
func belongsTo(resource Resource, targetKind Kind, targetNumber uint32) bool {
	for kind, number := range scanFilterTargets(resource) {
		if kind == targetKind && number == targetNumber {
			return true
		}
	}
	return false
}

// scanFilterTargets iterates over the hypervisors, networks and security groups whose filter matches resource.
func scanFilterTargets(resource Resource) iter.Seq2[Kind, uint32] {
	return func(yield func(Kind, uint32) bool) {
		if scan := resource.GetKind().getDescriptor().scanFilterTargets; scan != nil {
			scan(resource, yield)
		} else {
			yield(resource.GetKind(), resource.GetMetadata().Number)
		}
	}
}
