// Package flow defines flows in a compact form, in a typed OpenFlow form and as text.
//
// Every flow is an instance of one of a few shapes. The compact form, Flow,
// stores only the shape and its operands; Expand produces the OpenFlow form,
// Rule. docs/internals/pipeline.md describes the tables that the shapes make up.
package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Key identifies a flow's table, priority and match. It is never zero. Its last two words are 0 unless it IsWide.
type Key [4]uint64

// Compare defines a total order of keys, which is unrelated to lookup order.
func (k Key) Compare(other Key) int { return slices.Compare(k[:], other[:]) }

// IsWide reports whether the flows with k have a shape with IPv6 operands.
func (k *Key) IsWide() bool {
	return shape(k[0]>>shapeShift)-firstWideShape < wideShapeLimit-firstWideShape
}

// Flow is the compact, pointer-free form of a flow. Value and WideValue hold the operands
// of its actions. Value is never all ones, and WideValue is zero unless Key IsWide.
type Flow struct {
	Key       Key
	Value     uint64
	WideValue Bits
}

// String returns the flow in ovs-ofctl syntax.
func (f Flow) String() string { return f.Expand().String() }

// FormatTable returns flows in ovs-ofctl syntax, sorted.
func FormatTable(flows []Flow) []string {
	lines := make([]string, len(flows))
	for index, current := range flows {
		lines[index] = current.String()
	}
	slices.Sort(lines)
	return lines
}

// Digest is an order-independent hash of a set of flows. The empty set has the
// zero Digest. It detects faults, but does not resist chosen collisions.
type Digest uint64

// ComputeDigest returns the Digest of flows.
func ComputeDigest(flows []Flow) Digest {
	var digest Digest
	for index := range flows {
		digest += flows[index].computeHash()
	}
	return digest
}

// Add includes f in the set.
func (d *Digest) Add(f Flow) { *d += f.computeHash() }

// Remove excludes f, which must be in the set.
func (d *Digest) Remove(f Flow) { *d -= f.computeHash() }

func (f *Flow) computeHash() Digest {
	hash := entry.MixBits(entry.MixBits(entry.MixBits(f.Key[0])^f.Key[1]) ^ f.Value)
	if f.Key.IsWide() {
		for _, word := range [...]uint64{f.Key[2], f.Key[3], f.WideValue.High, f.WideValue.Low} {
			hash = entry.MixBits(hash ^ word)
		}
	}
	return Digest(hash)
}
