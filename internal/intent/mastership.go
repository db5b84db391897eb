package intent

import (
	"iter"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

// Mastership is the last granted Acquire of a hypervisor.
type Mastership struct {
	Controller string
	// Epoch is the index of that Acquire, or 0 if there has been none.
	Epoch uint64
	Nonce uint64
}

// Acquisition is the result of one Acquire.
type Acquisition struct {
	// Hypervisor, Controller and Nonce are those of the Acquire.
	Hypervisor string
	Controller string
	Nonce      uint64
	Granted    bool
	// Epoch is the hypervisor's epoch after the Acquire.
	Epoch uint64
}

// GetMastership returns the mastership of hypervisor, or the zero value if it has had none.
func (s *Snapshot) GetMastership(hypervisor string) Mastership {
	stored, _ := s.tables[tableMasterships].Get([]byte(hypervisor))
	d := decoder{remaining: stored}
	return Mastership{Epoch: d.readVarint(), Nonce: d.readVarint(), Controller: string(d.readBytes())}
}

// MayHaveHadAgent reports whether hypervisor has had a master, or was registered in the backup that this incarnation started from.
func (s *Snapshot) MayHaveHadAgent(hypervisor string) bool {
	_, found := s.tables[tableMasterships].Get([]byte(hypervisor))
	return found
}

// AssumeEarlierAgents gives each hypervisor that an earlier incarnation has registered a zero Mastership, unless it has one. Call it on the state
// of a backup, which has no masterships although its switches keep running, and on that of an earlier release, which did not call it.
func (s *State) AssumeEarlierAgents() {
	var zero encoder
	zero.writeVarint(0)
	zero.writeVarint(0)
	zero.writeString("")
	for resource := range s.current.ScanResources(KindHypervisor) {
		if hypervisor := resource.GetMetadata().ID; !s.current.MayHaveHadAgent(hypervisor) && s.current.precedesIncarnation(resource) {
			s.current.tables[tableMasterships].Put([]byte(hypervisor), zero.buffer)
		}
	}
}

// ScanMasteredHypervisors iterates over the hypervisors that MayHaveHadAgent reports, registered or not.
func (s *Snapshot) ScanMasteredHypervisors() iter.Seq[string] {
	return func(yield func(string) bool) {
		for hypervisor := range s.tables[tableMasterships].Ascend(nil) {
			if !yield(string(hypervisor)) {
				return
			}
		}
	}
}

func (s *State) applyAcquires(batch *AcquireBatch) Outcome {
	index := s.current.version
	acquisitions := make([]Acquisition, 0, len(batch.GetAcquires()))
	var e encoder
	for _, acquire := range batch.GetAcquires() {
		result := Acquisition{Hypervisor: acquire.GetHypervisor(), Controller: acquire.GetController(), Nonce: acquire.GetNonce()}
		current := s.current.GetMastership(result.Hypervisor)
		if current.Epoch != 0 && current.Nonce == result.Nonce && current.Controller == result.Controller {
			continue // The proposer repeated an Acquire that was granted.
		}
		storable := len(result.Hypervisor) <= pagetree.MaxKeyLength && len(result.Controller) <= MaxNameLength
		result.Epoch = current.Epoch
		// A second grant in one entry would give two sessions the same epoch.
		if storable && acquire.GetExpectedEpoch() == current.Epoch && current.Epoch != index {
			result.Granted, result.Epoch = true, index
			e.reset().writeVarint(index)
			e.writeVarint(result.Nonce)
			e.writeString(result.Controller)
			s.current.tables[tableMasterships].Put([]byte(result.Hypervisor), e.buffer)
		}
		acquisitions = append(acquisitions, result)
	}
	return Outcome{Result: s.newResult(nil), Acquisitions: acquisitions}
}
