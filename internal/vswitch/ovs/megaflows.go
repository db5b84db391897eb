package ovs

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

// Before 3.0.5, 3.1.3 and 3.2.1, the userspace datapath finds the megaflow to modify by
// a packet lookup. If two megaflows overlap, it can modify one twice, and the other
// then keeps its old actions for as long as it has traffic. See journal/megaflow-bug.md.

const (
	// megaflowPollInterval adds to the second for which ovs-vswitchd may delay a counter.
	megaflowPollInterval = 100 * time.Millisecond
	// versionPollInterval applies to a datapath without the defect. Only a restart of ovs-vswitchd changes that.
	versionPollInterval = 2 * time.Second
)

// hasMegaflowDefect takes the output of `ovs-appctl version`.
func hasMegaflowDefect(versionOutput string) (bool, error) {
	version := make([]int, 3)
	if _, err := fmt.Sscanf(versionOutput, "ovs-vswitchd (Open vSwitch) %d.%d.%d", &version[0], &version[1], &version[2]); err != nil {
		return false, fmt.Errorf("parse the version %q: %w", versionOutput, err)
	}
	for _, fixed := range [][]int{{3, 0, 5}, {3, 1, 3}, {3, 2, 1}} {
		if slices.Compare(version[:2], fixed[:2]) <= 0 {
			return slices.Compare(version, fixed) < 0, nil
		}
	}
	return false, nil
}

// megaflowGuard empties the cache of a defective datapath after any megaflow was modified.
type megaflowGuard struct {
	runDirectory, bridge string
	// modificationCount is the counter's text at the last flush. A new agent
	// cannot know whether its predecessor made that flush, so it flushes once.
	modificationCount string
}

func (g *megaflowGuard) isDatapathDefective() (bool, error) {
	bridges, err := runControlCommand(g.runDirectory, "dpif/dump-dps")
	if err != nil || slices.Contains(strings.Fields(bridges), "system@"+g.bridge) {
		return false, err
	}
	version, err := runControlCommand(g.runDirectory, "version")
	if err != nil {
		return false, err
	}
	return hasMegaflowDefect(version)
}

func (g *megaflowGuard) flushAfterModification() error {
	// The userspace datapath adds megaflows without dpif_flow_put, so this counts modifications.
	count, err := runControlCommand(g.runDirectory, "coverage/read-counter", "dpif_flow_put")
	if err != nil || count == g.modificationCount {
		return err
	}
	// This command stops the revalidators and then deletes all megaflows.
	// revalidator/purge would race with them, and skip a megaflow that one has locked.
	if _, err := runControlCommand(g.runDirectory, "upcall/enable-megaflows"); err != nil {
		return err
	}
	g.modificationCount = count
	return nil
}

// guardMegaflows runs until ctx ends. It follows the datapath and not the agent's
// writes, so a change that alters no active traffic, like a failover, costs nothing.
func (s *Switch) guardMegaflows(ctx context.Context) {
	guard := megaflowGuard{runDirectory: s.config.RunDirectory, bridge: s.config.Bridge}
	isDefective, lastMessage := false, ""
	for {
		var err error
		if !isDefective {
			isDefective, err = guard.isDatapathDefective()
		}
		s.hasDefectiveDatapath.Store(isDefective)
		if isDefective && s.isOwned.Load() {
			err = guard.flushAfterModification()
		}
		if err != nil && err.Error() != lastMessage {
			s.logger.Warn("cannot check the datapath for stale megaflows", "error", err)
		}
		interval := megaflowPollInterval
		lastMessage = ""
		if err != nil {
			isDefective, guard.modificationCount, lastMessage = false, "", err.Error()
		} else if !isDefective {
			interval = versionPollInterval
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}
