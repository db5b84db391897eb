package entry

import (
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// partitionModel has the entries of the partitions that blocks have accounted for.
type partitionModel map[PartitionID]map[uint64]uint64

// applyBlocks starts every partition with the keys 1 to 50, and returns the number of keys in chunks.
func applyBlocks(chunks []Chunk) (model partitionModel, keyCount int) {
	model = partitionModel{}
	for block := range DecodeBlocks(chunks) {
		if model[block.Partition] == nil {
			model[block.Partition] = map[uint64]uint64{}
			for key := range uint64(50) {
				model[block.Partition][key+1] = key
			}
		}
		entries := model[block.Partition]
		if block.Operation == OperationReplace {
			clear(entries)
			continue
		}
		keyCount += block.Count
		for index := range block.Count {
			if block.Operation == OperationPut {
				entries[block.GetEntry(index).Key] = block.GetEntry(index).Value
			} else {
				delete(entries, block.GetKey(index))
			}
		}
	}
	return model, keyCount
}

// generateChunks returns random blocks, whose keys and values vary in random bits, and the number of distinct keys.
func generateChunks(random *rand.Rand) (chunks []Chunk, distinctCount int) {
	masks := []uint64{0, 63, 0xffff, 1<<48 - 1, 0xf000_0000_0000_00ff, 1<<64 - 1, random.Uint64()}
	keyMask, valueMask := masks[random.IntN(len(masks))], masks[random.IntN(len(masks))]
	var encoder Encoder
	distinct := map[Record]bool{}
	for range random.IntN(30) {
		partition := PartitionID(1 + random.IntN(5))
		var entries []Entry
		var keys []uint64
		for range random.IntN(1 << random.IntN(12)) {
			key := random.Uint64() & keyMask
			entries, keys = append(entries, Entry{Key: key, Value: ^(random.Uint64() & valueMask)}), append(keys, key)
			distinct[Record{partition, Entry{Key: key}}] = true
		}
		switch random.IntN(8) {
		case 0:
			encoder.Keep(partition)
		case 1:
			encoder.Replace(partition, entries)
		case 2, 3:
			encoder.Delete(partition, keys)
		default:
			encoder.Put(partition, entries)
		}
	}
	return encoder.Finish(), len(distinct)
}

func TestCompactKeepsTheEffectAndNeverGrows(t *testing.T) {
	for seed := range uint64(200) {
		chunks, distinctCount := generateChunks(rand.New(rand.NewPCG(seed, 0)))
		expected, _ := applyBlocks(chunks)
		compacted := Compact(chunks, nil)
		actual, keyCount := applyBlocks(compacted)
		require.True(t, maps.EqualFunc(expected, actual, maps.Equal), "seed %d", seed)
		require.LessOrEqual(t, keyCount, distinctCount, "seed %d", seed)
		require.LessOrEqual(t, GetSize(compacted), GetSize(chunks), "seed %d", seed)
	}
}

func TestPackedEntriesTakeOnlyTheBitsThatVary(t *testing.T) {
	const entryCount = 10_000
	random := rand.New(rand.NewPCG(1, 1))
	for name, test := range map[string]struct {
		newEntry     func(index int) Entry
		maxEntrySize float64
	}{
		"members": {func(index int) Entry { return Member{IP: IP(0x0a000000 + index), Tenant: 7, GroupIndex: 3}.Encode() }, 0.1},
		"neighbors with random MACs": {func(index int) Entry {
			return Neighbor{IP: IP(0x0a000000 + 2*index), MAC: 0xfa163e<<24 | MAC(random.IntN(1<<24))}.Encode()
		}, 3.3},
	} {
		entries := make([]Entry, entryCount)
		for position, index := range random.Perm(entryCount) {
			entries[position] = test.newEntry(index)
		}
		var encoder Encoder
		encoder.Replace(1, entries)
		require.Less(t, float64(GetSize(Compact(encoder.Finish(), nil)))/entryCount, test.maxEntrySize, name)
	}
}

func TestTruncatedPackedBlocksAreMalformed(t *testing.T) {
	var entries []Entry
	for index := range uint64(300) {
		entries = append(entries, Entry{Key: 1 + index*index, Value: index * 7})
	}
	var encoder Encoder
	encoder.Put(1, entries)
	chunk := Compact(encoder.Finish(), nil)[0]
	require.EqualValues(t, OperationPackedPut, chunk[0]&(1<<operationBits-1))
	for length := range chunk {
		_, _, err := new(Decoder).DecodeBlock(chunk[:length])
		require.ErrorIs(t, err, ErrMalformed, "length %d", length)
	}
}

// requireBlocksOrError decodes chunk up to its first error.
func requireBlocksOrError(t *testing.T, chunk Chunk) {
	var decoder Decoder
	for len(chunk) > 0 {
		block, remaining, err := decoder.DecodeBlock(chunk)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		itemSize := block.Operation.getItemSize()
		if block.IsWide {
			itemSize = wideEncodedSize
		}
		require.Len(t, block.payload, block.Count*itemSize)
		require.Equal(t, len(chunk)-len(remaining), block.Size)
		chunk = remaining
	}
}

// encodeExample returns one block of each packed operation.
func encodeExample() Chunk {
	var encoder Encoder
	encoder.DeleteFingerprints(1, []uint64{1 << 40, 77})
	encoder.Delete(1, []uint64{1, 2, 3, 9})
	encoder.Put(1, []Entry{{Key: 1<<60 | 1, Value: 0x0100}, {Key: 1<<60 | 2, Value: 0x0201}, {Key: 1<<60 | 5, Value: 0x0300}, {Key: 2 << 60, Value: 1 << 63}})
	return Compact(encoder.Finish(), nil)[0]
}

func TestCorruptPackedBlocksDecodeOrFail(t *testing.T) {
	random, example := rand.New(rand.NewPCG(1, 1)), encodeExample()
	for range 20_000 {
		chunk := slices.Clone(example)
		for range 1 + random.IntN(4) {
			chunk[random.IntN(len(chunk))] = byte(random.Uint32())
		}
		requireBlocksOrError(t, chunk)
	}
}

// Agents and controllers of different releases must agree on these bytes.
func TestPackedFormatIsFixed(t *testing.T) {
	require.Equal(t, "0f02024db2ffffffff1fffffffff0f0e04040105240d04038180808080808080100202800281062d01fbffffffffffffff0f008086808080808080800100", hex.EncodeToString(encodeExample()))
}

func FuzzDecodeBlock(f *testing.F) {
	f.Add(encodeExample())
	f.Add(encodeWideExample())
	f.Fuzz(requireBlocksOrError)
}
