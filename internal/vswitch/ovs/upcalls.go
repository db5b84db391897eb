package ovs

import (
	"regexp"
	"strconv"
)

// Open vSwitch 3.1.0 counts 0 CPUs in the first 10 s after a boot. On a host with up to two, it
// then gives the kernel no socket for upcalls, and forwards nothing until it restarts. It still answers every request.

var lookupPattern = regexp.MustCompile(`lookups: hit:0 missed:(\d+) lost:(\d+)`)

// upcallCheck belongs to one link, because the kernel's counters outlive ovs-vswitchd.
type upcallCheck struct {
	// firstLostCount may stem from before ovs-vswitchd was ready.
	firstLostCount *uint64
	// hasForwarded ends the checks.
	hasForwarded bool
}

// isEveryUpcallLost reports whether the datapath has never passed a packet on, and has lost one since the first call.
func (c *upcallCheck) isEveryUpcallLost(target datapath) (bool, error) {
	if target.kind != kernelDatapath || c.hasForwarded {
		return false, nil
	}
	output, err := target.runCommand("show")
	if err != nil {
		return false, err
	}
	match := lookupPattern.FindStringSubmatch(output)
	if match == nil {
		c.hasForwarded = true
		return false, nil
	}
	lostCount, err := strconv.ParseUint(match[2], 10, 64)
	if c.firstLostCount == nil {
		c.firstLostCount = &lostCount
	}
	return match[1] == match[2] && lostCount > *c.firstLostCount, err
}
