package responder

import "github.com/nalora-cloud/holdfast/internal/flow"

// maxShardFlowCount bounds one listing of the learned flows, during which neither the switch nor the agent handles a guest's request.
const maxShardFlowCount = maxLearnedPerNetwork

// Shard has the networks whose numbers equal Value in the bits of Mask. The zero value has all.
type Shard struct{ Value, Mask uint32 }

// HasNetwork reports whether network belongs to s.
func (s Shard) HasNetwork(network uint32) bool { return network&s.Mask == s.Value }

// ListMatches returns the filter for the learned flows of s.
func (s Shard) ListMatches() []flow.Match {
	if s.Mask == 0 {
		return nil
	}
	return []flow.Match{{Field: flow.RegisterNetwork, Value: flow.Bits{Low: uint64(s.Value)}, Mask: flow.Bits{Low: uint64(s.Mask)}}}
}

// ListShards returns shards that together have every network once. flowCounts is indexed by
// network, and each shard has at most maxShardFlowCount of those flows, or only one such network.
func ListShards(flowCounts map[uint32]int) []Shard {
	return appendShards(nil, Shard{}, listKeys(flowCounts), flowCounts)
}

func appendShards(shards []Shard, whole Shard, networks []uint32, flowCounts map[uint32]int) []Shard {
	flowCount, nextBit := 0, whole.Mask+1
	var halves [2][]uint32
	for _, network := range networks {
		flowCount += flowCounts[network]
		half := min(1, network&nextBit)
		halves[half] = append(halves[half], network)
	}
	if flowCount <= maxShardFlowCount || len(networks) == 1 {
		return append(shards, whole)
	}
	shards = appendShards(shards, Shard{whole.Value, whole.Mask | nextBit}, halves[0], flowCounts)
	return appendShards(shards, Shard{whole.Value | nextBit, whole.Mask | nextBit}, halves[1], flowCounts)
}
