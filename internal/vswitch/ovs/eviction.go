package ovs

import (
	"time"

	"github.com/ovn-org/libovsdb/ovsdb"
)

// After a round that has taken half of other_config:max-revalidator, a revalidation evicts every megaflow with fewer than 5 packets per second.
// Their packets then overflow the upcall queues. The agent therefore raises that setting while revalidations are slow, unless the
// operator has set it. It is not raised for a smaller cache, because the limit on the cache's size grows by only 1,000 in a round.

const (
	maxRevalidatorKey = "max-revalidator"
	// raisedMaxRevalidator is odd, which tells it from an operator's value.
	raisedMaxRevalidator = "4001"
	// The setting is raised once a revalidation takes slowRevalidation. It
	// is removed when all of the last restoreDelay have taken less than half of that.
	slowRevalidation, restoreDelay = 200 * time.Millisecond, 5 * time.Minute
)

// evictionGuard decides on other_config:max-revalidator.
type evictionGuard struct{ lastSlowTime time.Time }

// planSetting takes the expected duration of a revalidation.
func (g *evictionGuard) planSetting(now time.Time, root *rootRow, duration time.Duration) []settingChange {
	if duration >= slowRevalidation/2 || g.lastSlowTime.IsZero() {
		g.lastSlowTime = now
	}
	pair := ovsdb.OvsMap{GoMap: map[any]any{maxRevalidatorKey: raisedMaxRevalidator}}
	switch current, isSet := root.OtherConfig[maxRevalidatorKey]; {
	case !isSet && duration >= slowRevalidation:
		return []settingChange{newChange("set other_config:max-revalidator="+raisedMaxRevalidator+", so that a revalidation does not evict the large cache",
			newMutation("Open_vSwitch", root.UUID, "other_config", ovsdb.MutateOperationInsert, pair))}
	case current == raisedMaxRevalidator && now.Sub(g.lastSlowTime) >= restoreDelay:
		return []settingChange{newChange("remove other_config:max-revalidator", newMutation("Open_vSwitch", root.UUID, "other_config", ovsdb.MutateOperationDelete, pair))}
	}
	return nil
}
