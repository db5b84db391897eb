package openflow

import (
	"bytes"
	"math"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// holderCookie marks the flows of flow.NewHolderRule, which are learned flows too.
const holderCookie = flow.HolderCookie

func (f Flow) isHolder() bool {
	return f.Cookie == holderCookie && flow.Table(f.Table) == flow.TableGatewayHolder
}

// ListHolders returns the operands of those flows, by router. It deletes the flows that another program has altered.
func (c *Connection) ListHolders() (map[uint32]entry.IP, error) {
	flows, err := c.DumpFlows(holderCookie, math.MaxUint64)
	holders := make(map[uint32]entry.IP, len(flows))
	var altered []Flow
	for _, current := range flows {
		rule, isExact := current.decodeRule()
		router, holder, isValid := flow.ParseHolderRule(rule)
		if !isExact && isValid { // The switch may have written it, with flow.LearnHolder.
			isExact = EncodeRule(rule).ComputeID() == current.ComputeID() && bytes.Equal(current.Instructions, flow.AppendLearnedHolderInstructions(nil, uint32(holder)))
		}
		if isExact && isValid {
			holders[router] = holder
		} else if current.isHolder() {
			altered = append(altered, current)
		}
	}
	if err == nil && len(altered) > 0 {
		err = c.writeBundle(altered, nil)
	}
	return holders, err
}

// WriteHolders atomically writes the flow of each router, or deletes it for a holder of 0.
func (c *Connection) WriteHolders(holders map[uint32]entry.IP) error {
	var deletes, puts []Flow
	for router, holder := range holders {
		encoded := EncodeRule(flow.NewHolderRule(router, holder))
		if encoded.Cookie = holderCookie; holder == 0 {
			deletes = append(deletes, encoded)
		} else {
			puts = append(puts, encoded)
		}
	}
	return c.writeBundle(deletes, puts)
}

func (c *Connection) writeBundle(deletes, puts []Flow) error {
	if err := c.StageBundle(deletes, puts); err != nil {
		return err
	}
	return c.CommitBundle()
}
