package entry

// Interner lets a table of 64-bit keys and values hold wide entries too. It gives each wide key, and each wide
// value, a number that has a meaning only here. Other entries pass unchanged. The zero value is empty.
//
// A number lasts until the first Sweep at which it has no reference.
type Interner struct {
	// state is nil until the first wide entry, so that an Interner adds only one word to its owner.
	state *internerState
}

type internerState struct {
	numbers map[[3]uint64]uint32
	items   []internedItem
	// candidates has the numbers that have had no reference since the last Sweep, some of them repeatedly.
	candidates, freeNumbers []uint32
}

type internedItem struct {
	words [3]uint64
	// referenceCount is -1 while the number is free.
	referenceCount int
}

// kindMask keeps the kind in a stored wide key, above its number.
const kindMask = 0xffff << escapedKindShift

func hasWideValue(key uint64) bool { return Kind(key>>escapedKindShift) >= firstWideValueKind }

// Intern returns the stored form of e.
func (i *Interner) Intern(e Entry) (key, value uint64) {
	if !e.IsWide() {
		return e.Key, e.Value
	}
	return i.internWide(e)
}

// InternKey returns the stored form of the key of e.
func (i *Interner) InternKey(e Entry) uint64 {
	if !e.IsWide() {
		return e.Key
	}
	return i.internWideKey(e)
}

func (i *Interner) internWideKey(e Entry) uint64 {
	words := e.getWords()
	return e.Key&kindMask | i.internWords([3]uint64(words[:wideKeyWordCount]))
}

func (i *Interner) internWide(e Entry) (key, value uint64) {
	value = e.Value
	if words := e.getWords(); hasWideValue(e.Key) {
		value = i.internWords([3]uint64(words[wideKeyWordCount:]))
	}
	return i.internWideKey(e), value
}

func (i *Interner) internWords(words [3]uint64) uint64 {
	if i.state == nil {
		i.state = &internerState{numbers: map[[3]uint64]uint32{}}
	}
	s := i.state
	number, found := s.numbers[words]
	if found {
		return uint64(number)
	}
	if last := len(s.freeNumbers) - 1; last >= 0 {
		number, s.freeNumbers = s.freeNumbers[last], s.freeNumbers[:last]
	} else {
		number, s.items = uint32(len(s.items)), append(s.items, internedItem{})
	}
	s.items[number], s.numbers[words], s.candidates = internedItem{words: words}, number, append(s.candidates, number)
	return uint64(number)
}

// Resolve is the inverse of Intern.
func (i *Interner) Resolve(key, value uint64) Entry {
	if key < minWideKey {
		return Entry{Key: key, Value: value}
	}
	return i.resolveWide(key, value)
}

func (i *Interner) resolveWide(key, value uint64) Entry {
	words := i.resolveWords(key, value)
	return words.newEntry()
}

func (i *Interner) resolveWords(key, value uint64) wideWords {
	words := wideWords{wideKeyWordCount: value}
	copy(words[:], i.state.items[uint32(key)].words[:])
	if hasWideValue(key) {
		copy(words[wideKeyWordCount:], i.state.items[value].words[:])
	}
	return words
}

// Retain adds a reference to a result of Intern.
func (i *Interner) Retain(key, value uint64) {
	if key >= minWideKey {
		i.addReferences(key, value, 1)
	}
}

// Release undoes Retain.
func (i *Interner) Release(key, value uint64) {
	if key >= minWideKey {
		i.addReferences(key, value, -1)
	}
}

// CountReferences retains the entries of added, and releases those of removed.
func (i *Interner) CountReferences(removed, added []Record) {
	if i.state == nil {
		return
	}
	for _, record := range added {
		i.Retain(i.Intern(record.Entry))
	}
	for _, record := range removed {
		i.Release(i.Intern(record.Entry))
	}
}

func (i *Interner) addReferences(key, value uint64, difference int) {
	i.state.addReference(uint32(key), difference)
	if hasWideValue(key) {
		i.state.addReference(uint32(value), difference)
	}
}

func (s *internerState) addReference(number uint32, difference int) {
	s.items[number].referenceCount += difference
	if s.items[number].referenceCount == 0 {
		s.candidates = append(s.candidates, number)
	}
}

// Sweep frees the numbers that have no reference.
func (i *Interner) Sweep() {
	if i.state != nil {
		i.sweepCandidates()
	}
}

func (i *Interner) sweepCandidates() {
	s := i.state
	for _, number := range s.candidates {
		if item := &s.items[number]; item.referenceCount == 0 {
			delete(s.numbers, item.words)
			item.referenceCount, s.freeNumbers = -1, append(s.freeNumbers, number)
		}
	}
	s.candidates = nil
	if len(s.numbers) == 0 {
		i.state = nil
	}
}

// Len returns the number of wide keys and values.
func (i *Interner) Len() int {
	if i.state == nil {
		return 0
	}
	return len(i.state.numbers)
}
