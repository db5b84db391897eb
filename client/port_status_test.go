package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func TestFirstBatchOfAStreamYieldsOnlyChanges(t *testing.T) {
	newStatus := func(id, state string) *holdfastv1.PortStatus { return &holdfastv1.PortStatus{Id: id, State: state} }
	for isResumed, expected := range map[bool]map[string]string{
		true:  {"plugged": "active", "deleted": "removed", "new": "pending"},
		false: {"plugged": "removed", "unchanged": "removed", "deleted": "removed", "new": "pending"},
	} {
		known := portStatuses{}
		known.applyBatch([]*holdfastv1.PortStatus{newStatus("unchanged", "active"), newStatus("plugged", "down"), newStatus("still-down", "down"), newStatus("deleted", "active")})
		batch := []*holdfastv1.PortStatus{newStatus("still-down", "down"), newStatus("deleted", "removed"), newStatus("never-seen", "removed"), newStatus("new", "pending")}
		changed := map[string]string{}
		for _, status := range known.applyBatch(append(batch, known.inferOmitted(batch, isResumed)...)) {
			changed[status.Id] = status.State
		}
		require.Equal(t, expected, changed)
	}
}
