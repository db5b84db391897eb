package ovs

import (
	"errors"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// ListFlows implements vswitch.Switch.
func (s *Switch) ListFlows() ([]string, error) {
	flows, _, err := s.ListFlowsWithVersion()
	return flows, err
}

// ListFlowsWithVersion implements vswitch.Switch.
func (s *Switch) ListFlowsWithVersion() ([]string, uint64, error) {
	read := s.readBetweenWrites
	if s.GetState().FlowCount < vswitch.MinBackgroundCount {
		read = s.readAtOnce
	}
	flows, version, err := read()
	if errors.Is(err, errReadBackEnded) { // The whole table was written meanwhile.
		flows, version, err = read()
	}
	if err != nil {
		return nil, 0, err
	}
	lines := make([]string, len(flows))
	for index, installed := range flows {
		lines[index] = installed.String()
	}
	slices.Sort(lines)
	return lines, version, nil
}

func (s *Switch) readAtOnce() ([]openflow.Flow, uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	flows, err := s.readTable()
	return flows, s.GetState().Fence.Version, err
}

// readBetweenWrites dumps one shard at a time, and then applies the bundles that were committed meanwhile to the result.
func (s *Switch) readBetweenWrites() (flows []openflow.Flow, version uint64, err error) {
	s.mutex.Lock()
	running := &readBack{target: s, link: s.link, isWritten: map[openflow.FlowID]bool{}, puts: map[openflow.FlowID]openflow.Flow{}}
	if running.link == nil {
		s.mutex.Unlock()
		return nil, 0, errDisconnected
	}
	s.link.readBacks = append(s.link.readBacks, running)
	s.mutex.Unlock()
	defer running.Close()
	for shard := range uint64(shardCount) {
		dumped, err := running.dumpShard(shard)
		if err != nil {
			return nil, 0, err
		}
		part, _ := selectTableFlows(dumped, map[openflow.FlowID]uint8{})
		flows = append(flows, part...)
	}
	s.mutex.Lock()
	isRunning, isWritten, puts, version := running.isRunning(), maps.Clone(running.isWritten), slices.Collect(maps.Values(running.puts)), s.GetState().Fence.Version
	s.mutex.Unlock()
	if !isRunning {
		return nil, 0, errReadBackEnded
	}
	return append(slices.DeleteFunc(flows, func(dumped openflow.Flow) bool { return isWritten[dumped.ComputeID()] }), puts...), version, nil
}
