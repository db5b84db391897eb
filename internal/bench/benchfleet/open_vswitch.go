package benchfleet

import (
	"context"
	"errors"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs"
)

// mirroredSwitch commits each write to Open vSwitch, and only then to the recorded
// switch. The checker therefore covers it, with the time of the real commit.
// The bridge has no interfaces: its flows name the ports of the recorded switch.
type mirroredSwitch struct {
	vswitch.Switch
	bridge *ovs.Switch
}

// mirrorToOpenVSwitch starts a private instance on the dummy datapath.
func mirrorToOpenVSwitch(ctx context.Context, recorded vswitch.Switch) (mirrored vswitch.Switch, stop func(), err error) {
	instance, err := ovstest.StartHost(nil)
	if err != nil {
		return nil, nil, err
	}
	bridge, err := ovs.Open(ctx, ovs.Config{
		Bridge: ovstest.Bridge, DatapathType: instance.GetDatapathType(), RunDirectory: instance.Directory, RuntimeDirectory: instance.Directory,
	})
	if err != nil {
		instance.Close()
		return nil, nil, err
	}
	return mirroredSwitch{recorded, bridge}, func() { _ = bridge.Close(); instance.Close() }, nil
}

func narrowPorts(flows []flow.Flow) []flow.Flow {
	narrowed := make([]flow.Flow, len(flows))
	for index, current := range flows {
		narrowed[index] = flow.NarrowSimulatedPort(current)
	}
	return narrowed
}

func (s mirroredSwitch) Apply(batch *vswitch.Batch) error {
	narrowed := &vswitch.Batch{Fence: batch.Fence, Puts: narrowPorts(batch.Puts)}
	for _, key := range batch.Deletes {
		narrowed.Deletes = append(narrowed.Deletes, flow.NarrowSimulatedPort(flow.Flow{Key: key}).Key)
	}
	if err := s.bridge.Apply(narrowed); err != nil {
		return err
	}
	return s.Switch.Apply(batch)
}

func (s mirroredSwitch) Synchronize(fence vswitch.Fence, desired []flow.Flow, mode vswitch.SynchronizeMode) (vswitch.Difference, error) {
	written, err := s.bridge.Synchronize(fence, narrowPorts(desired), mode)
	if err != nil {
		return written, err
	}
	recorded, err := s.Switch.Synchronize(fence, desired, mode)
	if err == nil && recorded != written {
		err = errors.New("the bridge and the recorded switch needed different writes")
	}
	return written, err
}
