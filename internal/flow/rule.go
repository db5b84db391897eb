package flow

// Rule is a flow in OpenFlow's terms.
type Rule struct {
	Table    Table
	Priority uint16
	// Matches is in ascending order of Field, and has no alias.
	Matches []Match
	// Actions is one apply-actions instruction. An empty list drops the packet.
	Actions []Action
}

// Match requires that the bits of Field under Mask equal Value. Mask is never
// zero, and Value has no bit outside it.
type Match struct {
	Field       Field
	Value, Mask Bits
}

// IsExact reports whether Mask covers the whole field.
func (m Match) IsExact() bool { return m.Mask == m.Field.FullMask() }

func matchExact(field Field, value uint64) Match {
	return Match{field, Bits{Low: value}, field.FullMask()}
}

func matchMasked(field Field, value, mask uint64) Match {
	return Match{field, Bits{Low: value}, Bits{Low: mask}}
}

func matchState(set, unset uint64) Match { return matchMasked(FieldConntrackState, set, set|unset) }

// appendPrefix appends a match on the first length bits of field, unless length is 0.
func appendPrefix(matches []Match, field Field, value uint64, length uint8) []Match {
	return appendWidePrefix(matches, field, Bits{Low: value}, length)
}

// appendWidePrefix is appendPrefix for a field of any width.
func appendWidePrefix(matches []Match, field Field, value Bits, length uint8) []Match {
	if length == 0 {
		return matches
	}
	return append(matches, Match{field, value, field.FullMask().andNot(field.FullMask().shiftRight(int(length)))})
}

// normalizeMatches returns matches as Open vSwitch reports them: sorted, and with registers instead of their aliases.
func normalizeMatches(matches []Match) (normalized []Match) {
	var values, masks Values
	for _, match := range matches {
		values.Set(match.Field, values.Get(match.Field).or(match.Value))
		masks.Set(match.Field, masks.Get(match.Field).or(match.Mask))
	}
	for field, mask := range masks {
		if mask != (Bits{}) {
			normalized = append(normalized, Match{Field(field), values[field], mask})
		}
	}
	return normalized
}

func (r Rule) normalize() Rule {
	r.Matches = normalizeMatches(r.Matches)
	return r
}
