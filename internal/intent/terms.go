package intent

import (
	"hash/maphash"
	"slices"
)

// Terms are the hashes of the conditions that a Filter has, or that a resource meets. They let
// a filter be tested without decoding the resource, and without the state that it was part of.
// Their seed is random, so no caller can construct a collision, and they must not leave the process.
type Terms []uint64

var termSeed = maphash.MakeSeed()

// A term's class is the Kind that a filter names, or one of these.
const (
	termKind = kindLimit + iota
	termID
	termTenant
	termLabel
)

func (t Terms) add(class Kind, key, value string) Terms {
	type term struct {
		class      Kind
		key, value string
	}
	return append(t, maphash.Comparable(termSeed, term{class, key, value}))
}

// Matches reports whether a resource with resourceTerms meets every condition of t. A resource has
// at least one term, so nothing matches the empty resourceTerms of a resource that does not exist.
func (t Terms) Matches(resourceTerms Terms) bool {
	return len(resourceTerms) > 0 && !slices.ContainsFunc(t, func(term uint64) bool { return !slices.Contains(resourceTerms, term) })
}

// GetTerms returns the conditions of f, except IDPrefix.
func (f Filter) GetTerms() (terms Terms) {
	for class, value := range map[Kind]string{
		termKind: f.Kind.String(), termID: f.ID, termTenant: f.Tenant,
		KindHypervisor: f.Hypervisor, KindNetwork: f.Network, KindSecurityGroup: f.SecurityGroup,
	} {
		if value != "" {
			terms = terms.add(class, "", value)
		}
	}
	for key, value := range f.Labels {
		terms = terms.add(termLabel, key, value)
	}
	return terms
}

// AppendTerms appends the conditions that a resource of s meets.
func (s *Snapshot) AppendTerms(terms Terms, resource Resource) Terms {
	metadata := resource.GetMetadata()
	terms = terms.add(termKind, "", resource.GetKind().String()).add(termID, "", metadata.ID).add(termTenant, "", s.GetTenantName(metadata.Tenant))
	for kind, number := range scanFilterTargets(resource) {
		terms = terms.add(kind, "", s.GetID(kind, number))
	}
	for key, value := range metadata.Labels.scanPairs {
		terms = terms.add(termLabel, string(key), string(value))
	}
	return terms
}
