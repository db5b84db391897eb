package history

import (
	"encoding/binary"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// openViews has a switch's pending views, oldest first.
type openViews []openView

type openView struct {
	id uint32
	// completeVersion is the switch's version before the batch that opened it.
	completeVersion uint64
}

// addBatch returns the Slicing and the PortWriteCount of batch, which follows previousVersion.
func (v *openViews) addBatch(batch *vswitch.Batch, previousVersion uint64) (slicing vswitch.Slicing, portWriteCount uint64) {
	*v = slices.DeleteFunc(*v, func(view openView) bool { return slices.Contains(batch.Slicing.Closed, view.id) })
	for _, opened := range batch.Slicing.Opened {
		*v = append(*v, openView{opened.ID, previousVersion})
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

// GetCompleteVersion returns the last version of which the switch has all flows.
func (r *Recorder) GetCompleteVersion() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.views) > 0 {
		return r.views[0].completeVersion
	}
	return r.previous.Fence.Version
}

func (v *openViews) closeAll() (slicing vswitch.Slicing) {
	for _, view := range *v {
		slicing.Closed = append(slicing.Closed, view.id)
	}
	*v = nil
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
