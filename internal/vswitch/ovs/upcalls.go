package ovs

import (
	"regexp"
	"strconv"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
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
	// hasThreads ends examineUpcallThreads, because ovs-vswitchd withholds its threads only from its start.
	hasThreads bool
}

// isEveryUpcallLost reports whether the datapath has never passed a packet on, has lost one since the first call, and
// loses that of sendProbe too. Otherwise a single loss would count on an idle host until a guest sends again.
func (c *upcallCheck) isEveryUpcallLost(showDatapath func() (string, error), sendProbe func() error) (bool, error) {
	lostCount, err := c.readLostCount(showDatapath)
	if err != nil {
		return false, err
	}
	if c.firstLostCount == nil {
		c.firstLostCount = &lostCount
	}
	if lostCount <= *c.firstLostCount {
		return false, nil
	}
	if err := sendProbe(); err != nil {
		return false, err
	}
	laterCount, err := c.readLostCount(showDatapath)
	return laterCount > lostCount, err
}

// readLostCount returns 0 if the datapath has passed any packet on.
func (c *upcallCheck) readLostCount(showDatapath func() (string, error)) (uint64, error) {
	if c.hasForwarded {
		return 0, nil
	}
	output, err := showDatapath()
	if err != nil {
		return 0, err
	}
	match := lookupPattern.FindStringSubmatch(output)
	// The two counters do not change at once, so only a hit ends the checks.
	if c.hasForwarded = match == nil; c.hasForwarded || match[1] != match[2] {
		return 0, nil
	}
	return strconv.ParseUint(match[2], 10, 64)
}

// checkUpcalls is isEveryUpcallLost for target.
func (l *link) checkUpcalls(target datapath) (isEveryUpcallLost bool, err error) {
	if target.kind != kernelDatapath {
		return false, nil
	}
	return l.upcalls.isEveryUpcallLost(func() (string, error) { return target.runCommand("show") }, func() error {
		// The recirculation after conntrack is a lookup in the kernel. No port has zone 0, and the empty IPv4 packet ends in a table without flows.
		const unusedTable = 253
		frame := make([]byte, 60)
		copy(frame[12:], []byte{0x08, 0x00, 0x45, 0, 0, 20})
		return l.SendPacket(flow.PortAgent, []flow.Action{flow.Track{Zone: flow.RegisterSlot, Table: unusedTable}}, frame)
	})
}

// examineUpcallThreads reports a datapath for which ovs-vswitchd runs no threads, so that it handles no packet without a cached flow.
func (l *link) examineUpcallThreads(target datapath, database *database, observed *observation) {
	if l.upcalls.hasThreads {
		return
	}
	output, err := control.RunCommand(target.runDirectory, "upcall/show")
	if err != nil {
		observed.addProblem(vswitch.ScopeSwitch, "ovs-vswitchd does not answer: %v", err)
		return
	}
	// The section of a datapath is indented or empty lines, and ends with one line for each revalidator thread.
	l.upcalls.hasThreads = regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(target.getName()) + `:\n(( .*)?\n)* +\d+: \(keys`).MatchString(output)
	if l.upcalls.hasThreads {
		return
	}
	remedy := "restart it"
	if value, found := database.getRoot().OtherConfig["flow-restore-wait"]; found {
		remedy = "it has started with other_config:flow-restore-wait=" + value
	}
	observed.addProblem(vswitch.ScopeSwitch, "ovs-vswitchd runs no upcall thread, so it sets up no new connection; %s", remedy)
}
