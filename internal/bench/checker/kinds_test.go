package checker

import (
	"testing"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// The model is written by hand, so that it stays independent of the descriptors. Each kind must
// occur in the histories of TestFanOutMatchesRecompilation, and must have an effect on the model.
func TestEveryKindHasAGeneratorAndAModel(t *testing.T) {
	generator, state := intenttest.NewGenerator(1), intent.NewState()
	samples := map[intent.Kind]intent.Resource{}
	for range 400 {
		for _, change := range intenttest.Apply(state, generator.GenerateValidRequest()).Changes {
			// A network without services has no entry of its own.
			if network, isNetwork := change.New.(*intent.Network); change.New != nil && (!isNetwork || network.HasServices()) {
				samples[change.New.GetKind()] = change.New
			}
		}
	}
	for _, kind := range intent.ListKinds() {
		if samples[kind] == nil {
			t.Errorf("intenttest.Generator creates no %s", kind)
			continue
		}
		// addHostSubscriptions models hypervisors, and the flows of a floating IP belong to its port.
		expectsPartition := kind != intent.KindHypervisor && kind != intent.KindFloatingIP
		model := &tenantModel{
			partitions: map[entry.PartitionID]*partition{}, routers: map[uint32]*intent.Router{}, references: map[[2]*partition]int{},
			hypervisors: map[uint32]*hypervisorView{},
		}
		model.applyEvent(resourceEvent{resource: samples[kind]})
		if hasPartition := len(model.touched) > 0; hasPartition != expectsPartition {
			t.Errorf("tenantModel.applyEvent changes a partition for a %s: %t, expected %t", kind, hasPartition, expectsPartition)
		}
	}
}
