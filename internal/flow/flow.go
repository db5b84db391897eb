// Package flow defines flows in a compact form, in a typed OpenFlow form and as text.
package flow

// Key identifies a flow's table, priority and match. It is never zero.
type Key [2]uint64

// Flow is the compact, pointer-free form of a flow. Value holds the operands of its actions.
type Flow struct {
	Key   Key
	Value uint64
}
