package entry

import (
	"cmp"
	"encoding/binary"
	"unique"
)

// wideOperands extends the key and the value of a wide entry. value is zero before firstWideValueKind.
type wideOperands struct{ key, value IPv6 }

// minWideKey is below the Key of every wide entry, and above all others.
const minWideKey = uint64(kindEscape)<<extendedKindShift | uint64(firstWideKind)<<escapedKindShift

// IsWide reports whether the entry has more than Key and Value. Key alone then does not identify it.
func (e Entry) IsWide() bool { return e.wide != unique.Handle[wideOperands]{} }

func (e Entry) widen(operands wideOperands) Entry {
	e.wide = unique.Make(operands)
	return e
}

// CompareKey orders entries by their whole keys.
func (e Entry) CompareKey(other Entry) int {
	if e.Key != other.Key || e.wide == other.wide {
		return cmp.Compare(e.Key, other.Key)
	}
	return e.compareWideKey(other)
}

func (e Entry) compareWideKey(other Entry) int {
	a, b := e.wide.Value().key, other.wide.Value().key
	return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low))
}

// HasEqualKey reports whether one entry would replace the other.
func (e Entry) HasEqualKey(other Entry) bool {
	return e.Key == other.Key && (e.wide == other.wide || e.compareWideKey(other) == 0)
}

// HashAddress is equal for any two entries of a network, of rules or of a remote group that can produce flows with equal keys.
func (e Entry) HashAddress() uint32 {
	address := uint64(uint32(e.Key))
	// The key of a rule's flow has the index of the remote group, and not its number.
	switch kind, remoteIndex := e.Kind(), uint64(uint16(e.Value)); {
	case kind == KindRule && remoteIndex != 0:
		address = remoteIndex<<32 | e.Key>>ruleKeyShift
	case kind == KindRule:
		address = e.Key
	case kind == KindIPv6Rule && remoteIndex != 0:
		address |= remoteIndex << 32
	case e.IsWide():
		address = e.wide.Value().key.High ^ e.wide.Value().key.Low
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint32((address ^ address>>32) * goldenRatio >> 32)
}

// wideWords is a wide entry: three words of its key, and three of its value.
type wideWords [6]uint64

const (
	wideKeyWordCount = 3
	wideEncodedSize  = len(wideWords{}) * keySize
)

func (e Entry) getWords() wideWords {
	operands := e.wide.Value()
	return wideWords{e.Key, operands.key.High, operands.key.Low, e.Value, operands.value.High, operands.value.Low}
}

func (w *wideWords) newEntry() Entry {
	return Entry{Key: w[0], Value: w[3]}.widen(wideOperands{IPv6{w[1], w[2]}, IPv6{w[4], w[5]}})
}

func (e Entry) appendWords(buffer []byte) []byte {
	for _, word := range e.getWords() {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}
