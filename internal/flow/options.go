package flow

import (
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Revision converts the flows that this package constructs into those of a table with some entry.PipelineOptions.
// It is immutable. The nil Revision has no options, and changes nothing.
type Revision struct {
	// isAffected is indexed by shape, and spares most flows any further work.
	isAffected [256]bool
	successors map[shape][]shape
	// unusedValueBits and isScopeOnly are indexed by shape.
	unusedValueBits [256]uint64
	isScopeOnly     [256]bool
	// static has the converted form of each static flow, or the zero Flow if that is obsolete.
	static map[Key]Flow
}

// revisions maps entry.PipelineOptions to their *Revision.
var revisions sync.Map

// GetRevision returns the Revision for options.
func GetRevision(options entry.PipelineOptions) *Revision {
	if options == 0 {
		return nil
	}
	revision, found := revisions.Load(options)
	if !found {
		revision, _ = revisions.LoadOrStore(options, newRevision(selectFeatures(options)))
	}
	return revision.(*Revision)
}

func selectFeatures(options entry.PipelineOptions) []*feature {
	return slices.DeleteFunc(slices.Clone(features), func(declared *feature) bool { return declared.option&options == 0 })
}

// isObsolete reports whether one of selected removes the static flow rule. No feature removes its own.
func isObsolete(rule Rule, selected []*feature) bool {
	return slices.ContainsFunc(selected, func(declared *feature) bool {
		return declared.obsoletes != nil && declared.obsoletes(rule) && !slices.ContainsFunc(declared.staticRules, func(own Rule) bool {
			return own.Table == rule.Table && own.Priority == rule.Priority && slices.Equal(own.Matches, rule.Matches)
		})
	})
}

func newRevision(selected []*feature) *Revision {
	r := &Revision{successors: map[shape][]shape{}, static: map[Key]Flow{}}
	for _, kind := range flagShapes {
		r.isAffected[kind] = true
	}
	for _, declared := range selected {
		for kind, bits := range declared.unusedValueBits {
			r.unusedValueBits[kind] = bits
		}
		for _, kind := range declared.scopeOnly {
			r.isScopeOnly[kind] = true
		}
		for kind, successors := range declared.successors {
			if earlier, isTaken := r.successors[kind]; isTaken {
				// One occurrence of kind stands for the flow that the other feature adds to.
				successors = slices.Concat(earlier, successors)
				index := slices.Index(successors, kind)
				if index < 0 {
					panic("two features replace the flows of one shape")
				}
				successors = slices.Delete(successors, index, index+1)
			}
			r.successors[kind], r.isAffected[kind] = successors, true
		}
	}
	for _, current := range AppendHost(AppendCommonStatic(nil), entry.Host{HasServices: true, HasVersion4Flows: true}) {
		if !current.IsStatic() {
			continue
		}
		kind, converted := current.Key.getShape(), current.packFlags()
		if isObsolete(current.expandShape(kind), selected) {
			converted = Flow{}
		}
		r.static[current.Key], r.isAffected[kind] = converted, true
	}
	return r
}

// Convert replaces flows[start:] by their converted forms, in any order.
func (r *Revision) Convert(flows []Flow, start int) []Flow {
	if r == nil {
		return flows
	}
	// The loop runs backward, so a flow that moves to index or beyond is already converted.
	for index := len(flows) - 1; index >= start; index-- {
		if r.isAffected[flows[index].Key[0]>>shapeShift] {
			previous := flows[index]
			flows = r.appendConverted(flows, previous)
			flows[index], flows = flows[len(flows)-1], flows[:len(flows)-1]
		}
	}
	return flows
}

func (r *Revision) appendConverted(flows []Flow, previous Flow) []Flow {
	if converted, found := r.static[previous.Key]; found {
		if converted == (Flow{}) {
			return flows
		}
		return append(flows, converted)
	}
	successors, found := r.successors[previous.Key.getShape()]
	if !found {
		return append(flows, previous.packFlags())
	}
	for _, kind := range successors {
		successor := previous.withShape(kind)
		successor.Value &^= r.unusedValueBits[kind]
		if r.isScopeOnly[kind] {
			successor = Flow{Key: Key{successor.Key[0]}}
		}
		flows = append(flows, successor.packFlags())
	}
	return flows
}

// AppendOptionStatic appends the static flows that options add.
func AppendOptionStatic(flows []Flow, options entry.PipelineOptions) []Flow {
	selected := selectFeatures(options)
	for featureIndex, declared := range features {
		if declared.option&options == 0 {
			continue
		}
		for index, rule := range declared.staticRules {
			if !isObsolete(rule, selected) {
				flows = append(flows, newFlow(shapeOptionStatic, uint64(featureIndex), uint64(index), 0))
			}
		}
	}
	return flows
}
