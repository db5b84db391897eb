package intent

import "math/bits"

// maxScannedSlots is the run of used slots after which a transaction builds the hypervisor's slotBitmap.
const maxScannedSlots = 64

// slotBitmap has the used slots of one hypervisor. A transaction that frees a slot
// after each allocation, or finds none, would otherwise scan all of them for each port.
type slotBitmap [MaxPortsPerHypervisor/64 + 1]uint64

func (b *slotBitmap) setUsed(slot uint32, isUsed bool) {
	if b[slot/64] &^= 1 << (slot % 64); isUsed {
		b[slot/64] |= 1 << (slot % 64)
	}
}

// findFree returns the first free slot from first on, which may exceed MaxPortsPerHypervisor.
func (b *slotBitmap) findFree(first uint32) uint32 {
	skipped := uint64(1)<<(first%64) - 1
	for word := int(first / 64); word < len(b); word, skipped = word+1, 0 {
		if free := ^(b[word] | skipped); free != 0 {
			return uint32(64*word + bits.TrailingZeros64(free))
		}
	}
	return MaxPortsPerHypervisor + 1
}

func (t *transaction) buildSlotBitmap(hypervisor uint32) *slotBitmap {
	bitmap := new(slotBitmap)
	for key := range t.tables[tableSlots].AscendPrefix(newScopeKey(hypervisor)) {
		bitmap.setUsed(decodeSecondNumber(key), true)
	}
	putInMap(&t.slotBitmaps, hypervisor, bitmap)
	return bitmap
}
