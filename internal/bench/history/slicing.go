package history

import (
	"encoding/binary"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// openViews has the IDs of a switch's pending views.
type openViews []uint32

// addBatch returns the Slicing and the PortWriteCount of batch.
func (v *openViews) addBatch(batch *vswitch.Batch) (slicing vswitch.Slicing, portWriteCount uint64) {
	*v = slices.DeleteFunc(*v, func(id uint32) bool { return slices.Contains(batch.Slicing.Closed, id) })
	for _, opened := range batch.Slicing.Opened {
		*v = append(*v, opened.ID)
	}
	if batch.Slicing.SliceOf != 0 {
		for index := range batch.Puts {
			if _, isContext := batch.Puts[index].Key.GetZone(); isContext {
				portWriteCount++
			}
		}
	}
	return batch.Slicing, portWriteCount
}

// GetCompleteVersion returns the switch's version, or the one before it while a view is pending.
func (r *Recorder) GetCompleteVersion() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.previous.Fence.Version - uint64(min(1, len(r.views)))
}

func (v *openViews) closeAll() (slicing vswitch.Slicing) {
	slicing.Closed, *v = *v, nil
	return slicing
}

func appendSlicing(encoded []byte, batch *Batch) []byte {
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(batch.SliceOf)), batch.PortWriteCount)
	// Each list ends with 0, which is no ID.
	for _, id := range batch.Closed {
		encoded = binary.AppendUvarint(encoded, uint64(id))
	}
	encoded = append(encoded, 0)
	for _, opened := range batch.Opened {
		encoded = binary.AppendUvarint(encoded, uint64(opened.ID))
		for _, id := range opened.Partitions {
			encoded = binary.AppendUvarint(encoded, uint64(id))
		}
		encoded = append(encoded, 0)
	}
	return append(encoded, 0)
}

// readSlicing is the inverse of appendSlicing. readUvarint returns 0 at the end of the log.
func readSlicing(batch *Batch, readUvarint func() uint64) {
	batch.SliceOf, batch.PortWriteCount = uint32(readUvarint()), readUvarint()
	for id := readUvarint(); id != 0; id = readUvarint() {
		batch.Closed = append(batch.Closed, uint32(id))
	}
	for id := readUvarint(); id != 0; id = readUvarint() {
		opened := vswitch.PendingView{ID: uint32(id)}
		for partition := readUvarint(); partition != 0; partition = readUvarint() {
			opened.Partitions = append(opened.Partitions, entry.PartitionID(partition))
		}
		batch.Opened = append(batch.Opened, opened)
	}
}
