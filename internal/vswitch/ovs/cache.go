package ovs

import (
	"context"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/megaflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

var _ vswitch.Cache = (*Switch)(nil)

// measureRevalidation keeps revalidationCost and the setting of the evictionGuard current until ctx ends.
func (s *Switch) measureRevalidation(ctx context.Context) {
	estimator, guard := megaflow.NewCostEstimator(), evictionGuard{}
	for {
		// Without an answer, the last estimate stays. followSwitch reports a daemon that is down.
		if output, err := control.RunCommand(s.config.RunDirectory, "upcall/show"); err == nil {
			status := megaflow.ParseStatus(output)
			cost := estimator.AddPoll(status, s.GetState().Writes)
			s.revalidationCost.Store(int64(cost))
			if database := s.database.Load(); s.isOwned.Load() && !database.isClosed.Load() && database.getRoot() != nil {
				changes := guard.planSetting(time.Now(), database.getRoot(), status.GetDuration(cost))
				_ = s.applyChanges(database, changes) // followDatabase reports an outage, and the next poll repeats it.
			}
		}
		if wait.Sleep(ctx, megaflow.CostPollInterval) != nil {
			return
		}
	}
}

// GetRevalidationCost implements vswitch.Cache.
func (s *Switch) GetRevalidationCost() time.Duration { return time.Duration(s.revalidationCost.Load()) }

// IsProviderNetwork implements vswitch.Cache.
func (s *Switch) IsProviderNetwork(network uint32) bool {
	_, found := s.getRequirements().Providers[network]
	return found
}

// usesCookie reports whether the flows with one cookie are fewer than those with the match fields of counter. Rules are few.
func usesCookie(counter vswitch.Counter) bool {
	return counter.IsExact && !counter.Rule.Table.HasRules()
}

// CountPackets implements vswitch.Cache.
func (s *Switch) CountPackets(counters []vswitch.Counter) ([]uint64, error) {
	filters := make([]openflow.Flow, len(counters))
	for index, counter := range counters {
		if filters[index] = openflow.EncodeRule(counter.Rule); usesCookie(counter) {
			filters[index].Cookie = getCookie(filters[index])
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.link == nil {
		return nil, errDisconnected
	}
	return s.link.CountPackets(filters)
}

// GetCountCost implements vswitch.Cache. A third of a large table is neighbors.
func (s *Switch) GetCountCost(counter vswitch.Counter) time.Duration {
	const requestCost, flowCost = 20 * time.Microsecond, 40 * time.Nanosecond
	switch tableCost := flowCost * time.Duration(s.GetState().FlowCount); {
	case counter.Rule.Table.HasRules():
		return requestCost
	case usesCookie(counter):
		return requestCost + 2*tableCost/shardCount // These flows are scattered in memory.
	default:
		return requestCost + tableCost/3
	}
}

// guardMegaflows runs until ctx ends. It follows the datapath and not the agent's
// writes, so a change that alters no active traffic, like a failover, costs nothing.
func (s *Switch) guardMegaflows(ctx context.Context) {
	guard := megaflow.NewGuard(s.config.RunDirectory, s.config.Bridge)
	isDefective, lastMessage := false, ""
	for {
		var err error
		if !isDefective {
			isDefective, err = guard.IsDatapathDefective()
		}
		s.hasDefectiveDatapath.Store(isDefective)
		if isDefective && s.isOwned.Load() {
			err = guard.FlushAfterModification()
		}
		if err != nil && err.Error() != lastMessage {
			s.logger.Warn("cannot check the datapath for stale megaflows", "error", err)
		}
		interval := megaflow.GuardPollInterval
		lastMessage = ""
		if err != nil {
			isDefective, guard, lastMessage = false, megaflow.NewGuard(s.config.RunDirectory, s.config.Bridge), err.Error()
		} else if !isDefective {
			interval = megaflow.VersionPollInterval
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}
