package megaflow

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
)

// Before 3.0.5, 3.1.3 and 3.2.1, the userspace datapath finds the megaflow to modify by
// a packet lookup. If two megaflows overlap, it can modify one twice, and the other
// then keeps its old actions for as long as it has traffic. See journal/megaflow-bug.md.

const (
	// GuardPollInterval adds to the second for which ovs-vswitchd may delay a counter.
	GuardPollInterval = 100 * time.Millisecond
	// VersionPollInterval applies to a datapath without the defect. Only a restart of ovs-vswitchd changes that.
	VersionPollInterval = 2 * time.Second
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

// Guard empties the cache of a defective datapath after any megaflow was modified.
type Guard struct {
	runDirectory, bridge string
	// modificationCount is the counter's text at the last flush. A new agent
	// cannot know whether its predecessor made that flush, so it flushes once.
	modificationCount string
}

// NewGuard returns a Guard whose first FlushAfterModification empties the cache.
func NewGuard(runDirectory, bridge string) *Guard {
	return &Guard{runDirectory: runDirectory, bridge: bridge}
}

// IsDatapathDefective reports whether the bridge has a userspace datapath of an affected release.
func (g *Guard) IsDatapathDefective() (bool, error) {
	bridges, err := control.RunCommand(g.runDirectory, "dpif/dump-dps")
	if err != nil || slices.Contains(strings.Fields(bridges), "system@"+g.bridge) {
		return false, err
	}
	version, err := control.RunCommand(g.runDirectory, "version")
	if err != nil {
		return false, err
	}
	return hasMegaflowDefect(version)
}

// FlushAfterModification empties the cache if a megaflow was modified since its last call.
func (g *Guard) FlushAfterModification() error {
	// The userspace datapath adds megaflows without dpif_flow_put, so this counts modifications.
	count, err := control.RunCommand(g.runDirectory, "coverage/read-counter", "dpif_flow_put")
	if err != nil || count == g.modificationCount {
		return err
	}
	// This command stops the revalidators and then deletes all megaflows.
	// revalidator/purge would race with them, and skip a megaflow that one has locked.
	if _, err := control.RunCommand(g.runDirectory, "upcall/enable-megaflows"); err != nil {
		return err
	}
	g.modificationCount = count
	return nil
}
