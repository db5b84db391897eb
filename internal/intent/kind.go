package intent

import (
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Kind is the type of a resource.
type Kind uint8

// The resource kinds. The values are part of checkpoints and payload hashes, and give the order of List.
const (
	KindHypervisor    Kind = 1
	KindNetwork       Kind = 2
	KindSecurityGroup Kind = 3
	KindRouter        Kind = 4
	KindSecurityRule  Kind = 5
	KindPort          Kind = 6
	KindFloatingIP    Kind = 7

	kindLimit Kind = 8
)

// kinds is set by init, because the functions of the descriptors refer to it.
var kinds kindRegistry

func init() {
	// A transaction puts the kinds in this order, so each follows those that it refers to.
	kinds = newKindRegistry(&hypervisorKind, &networkKind, &securityGroupKind, &routerKind, &securityRuleKind, &portKind, &floatingIPKind)
}

// descriptor and the methods of Resource are what the transaction engine knows of a kind.
type descriptor struct {
	kind Kind
	// name is that of the kind's field in holdfastv1.Resource.
	name string
	// featureVersion is the first that has the kind.
	featureVersion uint32
	// table maps an ID to the stored form. numberTable, unless it is 0, allocates Metadata.Number.
	table, numberTable tableID
	// scopedNumberTable, unless it is 0, has an allocation cursor for each resource of the kind.
	scopedNumberTable tableID
	tenancy           tenancy
	// references has the indexes that find the resources of this kind from their targets.
	// With tenancyInherited, the first is that of the target which selects the tenant.
	references []referenceIndex
	// links has the references to kinds that are no targets.
	links []*link
	// hasVersionedEntries says that the derived entries depend on the feature version.
	hasVersionedEntries bool

	newResource func() Resource
	// readHeader returns isOfKind false for a put of another kind. It validates nothing.
	readHeader func(put *holdfastv1.Resource) (header putHeader, isOfKind bool)
	// parse performs the checks that need no state, except those of the ID, the labels and a stated tenant.
	parse func(p *parser, put *holdfastv1.Resource) Resource

	// The remaining functions may be nil.

	// appendReferences lists the targets that put names. With tenancyInherited, the first one selects the tenant.
	appendReferences func(buffer []reference, put *holdfastv1.Resource) []reference
	// scanFilterTargets yields the kind and number of each target whose Filter matches resource.
	scanFilterTargets func(resource Resource, yield func(Kind, uint32) bool)
	// findRetainedKeys compares two forms of one resource, whose references are resolved.
	findRetainedKeys func(old, replacement Resource) retainedKeys
	// predictKeys adds the keys that addToIndexes probably writes and listIndexKeys omits, for prefetching.
	predictKeys func(keys *keyList, current *operation)
	// countLocalWork returns the work for the entries that only one hypervisor holds.
	countLocalWork func(resource Resource) int
	// initialize completes a created resource once its Version is final.
	initialize func(s *Snapshot, created Resource)
	// hooks run for the last operation on each resource of the kind, be it a put or a delete.
	hooks hooks
}

type hooks [phaseCount]func(*transaction, *operation) *Error

// tenancy says where the resources of a kind get their tenant from.
type tenancy uint8

const (
	tenancyNone tenancy = iota
	tenancyStated
	tenancyInherited
)

// putHeader has the fields of a put that are needed without parsing it.
type putHeader struct {
	id string
	// tenant is required with tenancyStated. A port may have one too.
	tenant string
	// owner is the ID of the first target with tenancyInherited.
	owner string
}

// referenceIndex is a table whose keys start with the Number of a target.
type referenceIndex struct {
	target Kind
	table  tableID
	// getReferrerID returns "" for an item that is no reference of the declaring kind.
	getReferrerID func(key, value []byte) string
}

func getIDFromKey(key, _ []byte) string { return string(key[scopeLength:]) }

// phase is a point in a transaction at which a kind can run a hook.
type phase uint8

const (
	// phaseBeforePuts precedes the first put of the kind.
	phaseBeforePuts phase = iota
	// phaseAfterTargets follows the puts of all targets. It runs only for target kinds.
	phaseAfterTargets
	// phaseEndState follows all puts.
	phaseEndState

	phaseCount
)

// kindRegistry has the descriptors, and what follows from their references. Its lists are in execution order.
type kindRegistry struct {
	byKind [kindLimit]*descriptor
	// targets has the kinds that another kind refers to, and referrers has the rest.
	all, targets, referrers []*descriptor
	isTarget                [kindLimit]bool
	// numberTables has the number tables whose only scope is 0.
	numberTables   []tableID
	resourceTables tableSet
	names          []string
	// referenceTables is indexed by the kind of the target and then by that of the referrer.
	referenceTables [kindLimit][kindLimit][]tableID
	// incomingLinks is indexed by the kind that the links name.
	incomingLinks  [kindLimit][]incomingLink
	indexesByTable [tableLimit]referenceIndex
}

func newKindRegistry(descriptors ...*descriptor) kindRegistry {
	registry := kindRegistry{all: descriptors, numberTables: []tableID{tableTenantNumbers}}
	registry.byKind[0] = &descriptor{} // Kind 0 has no name, and its table 0 is empty.
	for _, declared := range descriptors {
		registry.byKind[declared.kind], registry.names = declared, append(registry.names, declared.name)
		registry.resourceTables |= 1 << declared.table
		if declared.numberTable != 0 {
			registry.numberTables = append(registry.numberTables, declared.numberTable)
		}
		for _, outgoing := range declared.links {
			registry.incomingLinks[outgoing.target] = append(registry.incomingLinks[outgoing.target], incomingLink{outgoing, declared.kind})
		}
		for _, index := range declared.references {
			registry.isTarget[index.target], registry.indexesByTable[index.table] = true, index
			tables := &registry.referenceTables[index.target][declared.kind]
			*tables = append(*tables, index.table)
		}
	}
	for _, declared := range descriptors {
		if registry.isTarget[declared.kind] {
			registry.targets = append(registry.targets, declared)
		} else {
			registry.referrers = append(registry.referrers, declared)
		}
	}
	return registry
}

func (k Kind) getDescriptor() *descriptor { return kinds.byKind[k] }
func (k Kind) getTable() tableID          { return kinds.byKind[k].table }
func (k Kind) hasTenant() bool            { return kinds.byKind[k].tenancy != tenancyNone }

func newResource(kind Kind) Resource { return kind.getDescriptor().newResource() }

// String returns the name that the API uses.
func (k Kind) String() string { return k.getDescriptor().name }

// ListKinds returns all kinds. Each follows those that it refers to.
func ListKinds() (listed []Kind) {
	for _, declared := range kinds.all {
		listed = append(listed, declared.kind)
	}
	return listed
}

// ParseKind returns the kind called name. Its error is an *Error.
func ParseKind(name string) (Kind, error) {
	for _, declared := range kinds.all {
		if strings.EqualFold(name, declared.name) {
			return declared.kind, nil
		}
	}
	return 0, newError(Code_INVALID_ARGUMENT, "kind", name, "must be one of %s", strings.Join(kinds.names, ", "))
}

// IdentifyPut returns the kind and the ID of put, or zeros if it has no resource.
func IdentifyPut(put *holdfastv1.Resource) (kind Kind, id string) {
	declared, header := readPutHeader(put)
	return declared.kind, header.id
}

// readPutHeader returns the descriptor of kind 0 if put has no resource.
func readPutHeader(put *holdfastv1.Resource) (*descriptor, putHeader) {
	// The last kinds are the most frequent.
	for _, declared := range slices.Backward(kinds.all) {
		if header, isOfKind := declared.readHeader(put); isOfKind {
			return declared, header
		}
	}
	return kinds.byKind[0], putHeader{}
}

// getStatedTenant returns "" for a put without a tenant.
func getStatedTenant(put *holdfastv1.Resource) string {
	_, header := readPutHeader(put)
	return header.tenant
}

// statesTenant reports whether form, which may be nil, holds a reference to its tenant's number.
func statesTenant(form Resource) bool {
	if port, isPort := form.(*Port); isPort {
		return port.NetworkTenant != 0
	}
	return form != nil && form.GetKind().getDescriptor().tenancy == tenancyStated
}
