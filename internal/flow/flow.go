// Package flow defines flows in a compact form, in a typed OpenFlow form and as text.
//
// Every flow is an instance of one of a few shapes. The compact form, Flow,
// stores only the shape and its operands; Expand produces the OpenFlow form,
// Rule. docs/internals/pipeline.md describes the tables that the shapes make up.
package flow

import (
	"cmp"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Key identifies a flow's table, priority and match. It is never zero.
type Key [2]uint64

// Compare defines a total order of keys, which is unrelated to lookup order.
func (k Key) Compare(other Key) int {
	if k[0] != other[0] {
		return cmp.Compare(k[0], other[0])
	}
	return cmp.Compare(k[1], other[1])
}

// Flow is the compact, pointer-free form of a flow. Value holds the operands of
// its actions, and is never all ones.
type Flow struct {
	Key   Key
	Value uint64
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
	for _, current := range flows {
		digest.Add(current)
	}
	return digest
}

// Add includes f in the set.
func (d *Digest) Add(f Flow) { *d += hashFlow(f) }

// Remove excludes f, which must be in the set.
func (d *Digest) Remove(f Flow) { *d -= hashFlow(f) }

func hashFlow(f Flow) Digest {
	return Digest(entry.MixBits(entry.MixBits(entry.MixBits(f.Key[0])^f.Key[1]) ^ f.Value))
}
