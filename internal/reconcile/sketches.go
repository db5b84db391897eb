package reconcile

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/sketch"
)

// AnswerSketchRequest describes the partitions of request as FillHello listed
// them. It leaves out those that differ so much that their sketch would not pay.
func (in *Input) AnswerSketchRequest(request *protocol.SketchRequest) *protocol.Sketches {
	answer := &protocol.Sketches{}
	in.fingerprintSeed = entry.Seed(request.Seed)
	var fingerprints []uint64
	for _, requested := range request.Partitions {
		if len(requested.Estimator) != len(sketch.Estimator{}) {
			continue
		}
		staged := in.findStaged(entry.PartitionID(requested.Partition))
		if staged == nil {
			p, _ := in.partitions.Get(key{requested.Partition})
			staged = &stagedPartition{current: p.entries}
		}
		fingerprints = fingerprints[:0]
		for held := range staged.listEntries(&in.interner) {
			fingerprints = append(fingerprints, in.fingerprintSeed.Fingerprint(held))
		}
		differenceCount := sketch.NewEstimator(fingerprints).EstimateDifference(sketch.Estimator(requested.Estimator))
		if cellCount := sketch.GetCellCount(differenceCount); cellCount <= int(requested.MaxCellCount) {
			answer.Sketches = append(answer.Sketches, &protocol.Sketch{Partition: requested.Partition, Cells: sketch.NewTable(fingerprints, cellCount)})
		}
	}
	return answer
}
