package ovs

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// This file deletes foreign flows. OpenFlow 1.4 cannot express every match that Open vSwitch
// accepts, such as vlan_tci=0, so the match of a dump may select no flow, or another one.

// cookieGroup is the flows of one table with one cookie.
type cookieGroup struct {
	table  uint8
	cookie uint64
}

func getCookieGroup(f openflow.Flow) cookieGroup { return cookieGroup{f.Table, f.Cookie} }

func hasOwnCookie(f openflow.Flow) bool { return f.Cookie&^(shardCount-1) == cookiePrefix }

// listDeleteRequests replaces the deletes that need no match by one request for each cookieGroup.
func (c *tableChange) listDeleteRequests() (requests []openflow.Flow) {
	isRequested := map[cookieGroup]bool{}
	for _, deleted := range c.deletes {
		switch group := getCookieGroup(deleted); {
		case hasOwnCookie(deleted) && !c.deletesByCookie:
			requests = append(requests, deleted)
		case !isRequested[group]:
			isRequested[group] = true
			requests = append(requests, openflow.Flow{Table: group.table, Cookie: group.cookie, SelectsByCookie: true})
		}
	}
	return requests
}

// deleteResidualFlows follows the write of a whole table, whose digest is link.installed. It deletes the flows
// that have survived it, and fails if they remain. The caller holds mutex.
func (s *Switch) deleteResidualFlows(fence vswitch.Fence, desired []flow.Flow) error {
	flowCount, err := s.link.CountFlows()
	if err != nil || flowCount == uint64(len(desired)) {
		return err
	}
	written := s.link.installed
	current, err := s.readTable()
	if err != nil {
		return err
	}
	residualFlows := listResidualFlows(written, current)
	if len(residualFlows) == 0 {
		return nil
	}
	// A leftover may have the agent's cookie. The agent's flows with that cookie are then added again, in the same bundle.
	change, isDeleted := tableChange{deletes: residualFlows, deletesByCookie: true}, map[cookieGroup]bool{}
	for _, leftover := range residualFlows {
		isDeleted[getCookieGroup(leftover)] = true
	}
	for _, put := range desired {
		if encoded := encodeFlow(put); isDeleted[getCookieGroup(encoded)] {
			change.puts = append(change.puts, encoded)
			change.identicalWrites++
		}
	}
	if err := s.countRejection(s.writeChange(fence, vswitch.Fenced, &change)); err != nil {
		return err
	}
	current, err = s.readTable()
	for _, remaining := range listResidualFlows(written, current) {
		if slices.ContainsFunc(residualFlows, func(leftover openflow.Flow) bool { return leftover.ComputeID() == remaining.ComputeID() }) {
			return fmt.Errorf("flow %q is in the table again after its deletion", remaining)
		}
	}
	return err
}

// listResidualFlows returns the flows of current that written lacks, or that the dump shows twice.
func listResidualFlows(written tableDigest, current []openflow.Flow) (residualFlows []openflow.Flow) {
	isSeen := make(map[openflow.FlowID]bool, len(current))
	for _, existing := range current {
		id := existing.ComputeID()
		if content, found := written[id]; found && content == hashContent(existing) && !isSeen[id] {
			isSeen[id] = true
		} else {
			residualFlows = append(residualFlows, existing)
		}
	}
	return residualFlows
}
