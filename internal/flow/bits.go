package flow

// Bits is the value or the mask of a field, of up to 128 bits.
type Bits struct{ High, Low uint64 }

// getLowMask returns the Bits whose lowest count bits are set.
func getLowMask(count int) Bits { return Bits{^uint64(0), ^uint64(0)}.shiftRight(128 - count) }

// And returns b & other.
func (b Bits) And(other Bits) Bits { return Bits{b.High & other.High, b.Low & other.Low} }

func (b Bits) or(other Bits) Bits { return Bits{b.High | other.High, b.Low | other.Low} }

func (b Bits) andNot(other Bits) Bits { return Bits{b.High &^ other.High, b.Low &^ other.Low} }

func (b Bits) shiftLeft(count int) Bits {
	if count >= 64 {
		return Bits{High: b.Low << (count - 64)}
	}
	return Bits{b.High<<count | b.Low>>(64-count), b.Low << count}
}

func (b Bits) shiftRight(count int) Bits {
	if count >= 64 {
		return Bits{Low: b.High >> (count - 64)}
	}
	return Bits{b.High >> count, b.Low>>count | b.High<<(64-count)}
}
