package arena

import (
	"math/rand/v2"
	"slices"
)

// NewParts returns partCount empty arenas whose tables have different locations, for Join.
// Goroutines that each fill one part share no lock and no cache line.
func NewParts[T Word](partCount int) []*Arena[T] {
	parts, seed := make([]*Arena[T], partCount), rand.Uint64()
	for index := range parts {
		parts[index] = &Arena[T]{
			pages: append(make([][]Slot[T], index), make([]Slot[T], firstPageLength)), hashTables: make([][]Slot[T], index),
			seed: seed, lastPage: index, stride: partCount,
		}
	}
	return parts
}

// Join consumes the result of NewParts, and returns one arena with the tables of all parts.
func Join[T Word](parts []*Arena[T]) *Arena[T] {
	last := slices.MaxFunc(parts, func(a, b *Arena[T]) int { return a.lastPage - b.lastPage })
	longest := slices.MaxFunc(parts, func(a, b *Arena[T]) int { return len(a.hashTables) - len(b.hashTables) })
	joined := &Arena[T]{pages: last.pages, hashTables: longest.hashTables, seed: last.seed, lastPage: last.lastPage, usedLength: last.usedLength, stride: 1}
	for index, part := range parts {
		for page := index; page < len(part.pages); page += len(parts) {
			joined.pages[page] = part.pages[page]
		}
		for location := index; location < len(part.hashTables); location += len(parts) {
			joined.hashTables[location] = part.hashTables[location]
		}
		for capacity, free := range part.freeLocations[:hashedCapacity] {
			joined.freeLocations[capacity] = append(joined.freeLocations[capacity], free...)
		}
	}
	for location, slots := range joined.hashTables {
		if slots == nil {
			joined.freeLocations[hashedCapacity] = append(joined.freeLocations[hashedCapacity], uint32(location))
		}
	}
	return joined
}
