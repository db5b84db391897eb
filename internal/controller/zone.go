package controller

import (
	"context"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	zoneCheckInterval = 100 * time.Millisecond
	// zoneCommitTimeout bounds one attempt, and is also the delay after a failed one.
	zoneCommitTimeout = 2 * time.Second
)

// publishZone commits Config.Zone as soon as this controller is a current member at feature version 5.
// It does so once, so that two processes of one name cannot alternate. It returns then, or when ctx ends.
func (c *controller) publishZone(ctx context.Context) {
	for delay := time.Duration(0); c.config.Zone != "" && wait.Sleep(ctx, delay) == nil; {
		delay = zoneCheckInterval
		if _, currentFor := c.getReplicaLag(); currentFor == 0 {
			continue
		}
		settings := c.machine.GetSettings()
		if _, isMember := peers.FindMember(c.node.GetStatus().Members, c.config.Name); !isMember || settings.FeatureVersion < intent.FeatureVersion5 {
			continue
		}
		if settings.GetController(c.config.Name).Zone == c.config.Zone {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, zoneCommitTimeout)
		_, err := c.commitSettings(attempt, &intent.SettingsChange{Controllers: []*intent.ControllerChange{{Name: c.config.Name, Zone: &c.config.Zone}}})
		cancel()
		if err == nil {
			c.logger.Info("published the zone", "zone", c.config.Zone)
			return
		}
		if delay = zoneCommitTimeout; ctx.Err() == nil {
			c.logger.Warn("cannot publish the zone; retrying", "zone", c.config.Zone, "error", err)
		}
	}
}
