package flow

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// feature declares, in one file, all that a switch does for one function of feature version 3 or later.
type feature struct {
	// staticRules are in every table whose entry.Host has HasServices.
	staticRules []Rule
	// isGuard makes them need HasVersion4Flows as well.
	isGuard bool
	// option, unless 0, selects staticRules instead, and enables obsoletes and successors. options.go applies it.
	option entry.PipelineOptions
	// obsoletes, unless nil, selects static flows to remove.
	obsoletes func(Rule) bool
	// successors replaces each flow of a shape by one flow of each listed shape, with the same operands.
	// A flow of another shape needs another match or priority. To add to a flow, list its own shape too.
	successors map[shape][]shape
	// unusedValueBits has, for a successor, the bits of the value that its template ignores. A change of those must not write it again.
	unusedValueBits map[shape]uint64
	// scopeOnly lists the successors whose templates ignore the operands and the value.
	scopeOnly     []shape
	templates     map[shape]template
	wideTemplates map[shape]wideTemplate
	entries       map[entry.Kind]entryDeclaration
}

// template expands the operands of a flow of one shape. Its table, priority and match must not depend on value.
type template func(scope, operands, value uint64) Rule

// wideTemplate is template for a wide shape. address is part of the key, and wideValue is not.
type wideTemplate func(scope, operands uint64, address Bits, value uint64, wideValue Bits) Rule

type entryDeclaration struct {
	// compile is nil if the flows depend on the bindings too. An entry that only the agent reads needs no declaration.
	compile  func(record entry.Record) flowList
	describe func(record entry.Record, names Names) string
}

// flowList ends at its first zero key. A slice would make the caller's buffer escape to the heap.
type flowList [13]Flow

// Names formats the resources behind numbers, such as "network web".
type Names struct {
	Network func(number uint32) string
	Router  func(number uint32) string
	Port    func(slot uint16) string
}

// features is append-only, because an index is part of the keys of static flows.
var features = []*feature{
	&agentFeature, &dhcpFeature, &routerICMPFeature, &addressPairFeature, &providerFeature, &floatingIPFeature, &migrationFeature,
	&foreignPortFeature, &guestMACFeature, &fragmentFeature, &pathMTUFeature, &pairClaimFeature, &ruleContextFeature,
	&outsideSourceFeature, &floatingOwnerFeature, &arpLimitFeature, &dhcpRenewalFeature, &outsideDestinationFeature,
	&packedFlagsFeature, &ipv6Feature, &subnetFeature, &mtuFeature, &unroutableFeature,
	&ownAnnouncementFeature,
	&priorityTagFeature, &dhcpServerIPFeature,
	&interfaceMarkFeature,
	&commitCopyFeature, &shortPathFeature, &cacheKeyFeature,
	&unfilteredTrackingFeature,
	&gatewayFeature, &localGatewayFeature, &virtualFloatingIPFeature,
	&peerOwnerFeature,
	&publicAddressFeature,
	&metadataFeature, &portLimitFeature, &sharingFeature,
	&gatewaySourceFeature, &detachedCIDRFeature, &ipv6MetadataFeature,
	&linkLocalAliasFeature,
	&ipv6PeerFeature, &unparsedFeature, &senderMeterFeature, &controlReserveFeature, &tenantMeterFeature, &portMissFeature,
	&ipv6PeerOwnerFeature, &unnamedSenderFeature, &translatedReplyFeature,
}

// The templates are indexed by shape, and entryDeclarations by entry.Kind.
var templates, wideTemplates, entryDeclarations = func() (templates [256]template, wideTemplates [256]wideTemplate, declarations [256]entryDeclaration) {
	for _, declared := range features {
		for kind, expand := range declared.templates {
			templates[kind] = expand
		}
		for kind, expand := range declared.wideTemplates {
			wideTemplates[kind] = expand
		}
		for kind, declaration := range declared.entries {
			declarations[kind] = declaration
		}
	}
	return templates, wideTemplates, declarations
}()

func appendFeatureStatic(flows []Flow, hasVersion4Flows bool) []Flow {
	for featureIndex, declared := range features {
		if declared.option != 0 || declared.isGuard && !hasVersion4Flows {
			continue
		}
		for index := range declared.staticRules {
			flows = append(flows, newFlow(shapeFeatureStatic, uint64(featureIndex), uint64(index), 0))
		}
	}
	return flows
}

// AppendDeclared appends the flows of a record whose kind a feature declares. Any other record has none.
func AppendDeclared(flows []Flow, record entry.Record) []Flow {
	if compile := entryDeclarations[record.Kind()].compile; compile != nil {
		for _, compiled := range compile(record) {
			if compiled.Key == (Key{}) {
				break
			}
			flows = append(flows, compiled)
		}
	}
	return flows
}

// DescribeDeclared explains a record for which AppendDeclared has flows. It returns "" for any other.
func DescribeDeclared(record entry.Record, names Names) string {
	if describe := entryDeclarations[record.Kind()].describe; describe != nil {
		return describe(record, names)
	}
	return ""
}
