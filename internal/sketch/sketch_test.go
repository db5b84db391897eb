package sketch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

func TestTablesOfTheEstimatedSizeDecodeTheExactDifference(t *testing.T) {
	const trialCount, commonCount = 300, 200
	for _, differenceCount := range []int{1, 2, 5, 10, 30, 100, 1000} {
		decodedCount := 0
		for seed := range entry.Seed(trialCount) {
			// Consecutive keys with equal values are the usual input, and the hardest for the hash.
			fingerprints := make([]uint64, commonCount+differenceCount)
			for index := range fingerprints {
				fingerprints[index] = seed.Fingerprint(entry.Member{IP: entry.IP(index) << (seed % 8)}.Encode())
			}
			split := int(seed) % (differenceCount + 1)
			held, current := fingerprints[split:], slices.Concat(fingerprints[:split], fingerprints[differenceCount:])
			estimate := NewEstimator(held).EstimateDifference(NewEstimator(current))
			if difference, isDecoded := NewTable(held, GetCellCount(estimate)).DecodeDifference(current); isDecoded {
				require.Equal(t, slices.Sorted(slices.Values(fingerprints[:differenceCount])), slices.Sorted(slices.Values(difference)), "seed %d", seed)
				decodedCount++
			}
		}
		t.Logf("difference %d: %d of %d tables decoded", differenceCount, decodedCount, trialCount)
		require.Greater(t, decodedCount, trialCount*9/10, "difference %d", differenceCount)
	}
}

func TestArbitraryCellsDoNotDecode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for cellCount := range 200 {
		table := make(Table, cellCount)
		for index := range table {
			table[index] = random.Uint64()
		}
		_, isDecoded := table.DecodeDifference([]uint64{1, 2, 3})
		require.False(t, isDecoded, "%d cells", cellCount)
	}
	// An element that only one of its cells has would be peeled back and forth for ever.
	table := make(Table, GetCellCount(1))
	element, indexes := table.locateElement(7)
	table[indexes[0]] = element
	_, isDecoded := table.DecodeDifference(nil)
	require.False(t, isDecoded)
}

// Agents and controllers of different releases must compute the same values.
func TestWireFormatIsFixed(t *testing.T) {
	fingerprints := []uint64{entry.Seed(1).Fingerprint(entry.Entry{Key: 2, Value: 3})}
	const cell = 0x2aa37ef48c9f2fb0
	require.Equal(t, Table{cell, 0, cell, 0, 0, cell, 0, cell}, NewTable(fingerprints, 8))
	require.Equal(t, Estimator{24: 0xff}, NewEstimator(fingerprints))
}
