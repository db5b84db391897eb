package ovs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// connectionLimitKey, in an interface's external_ids, takes its port out of the sharing.
	connectionLimitKey = "holdfast-connection-limit"
	// usagePollInterval is for the table's total count, which is cheap to read.
	usagePollInterval = 100 * time.Millisecond
	// limitInterval is the time between two passes while that count is steady.
	limitInterval = time.Second
	// limitReportDuration keeps the report steady for a port that fills each entry that expires.
	limitReportDuration = 5 * time.Second
)

// limiterFindings is the result of one pass of the connectionLimiter.
type limiterFindings struct {
	problems     []vswitch.Problem
	limitedSlots []uint16
}

// limitedPort is a local port with the settings of its interface.
type limitedPort struct {
	vswitch.LocalPort
	// id is empty if the port has no interface.
	id string
	// fixedLimit applies if isFixed. 0 is unlimited.
	fixedLimit int
	isFixed    bool
}

// connectionLimiter keeps any tenant from filling the conntrack table, by the rules of package conntrack.
type connectionLimiter struct {
	owner *Switch
	// The state after the last pass.
	datapath datapath
	ports    []vswitch.LocalPort
	usage    conntrack.Usage
	nextPass time.Time
	// allowances has the zones whose present limit follows the usage.
	allowances map[uint16]conntrack.Allowance
	// limitTimes says when each port was last at its limit, with its present settings.
	limitTimes map[limitedPort]time.Time
}

// limitConnections runs until ctx ends. It then lifts the limits that follow the
// usage, which would go on dropping connections with no agent to adjust or report them.
func (s *Switch) limitConnections(ctx context.Context) {
	limiter := connectionLimiter{owner: s, limitTimes: map[limitedPort]time.Time{}}
	for wait.Sleep(ctx, usagePollInterval) == nil {
		if bridge := s.database.Load().getBridge(); bridge != nil && s.isOwned.Load() && s.liveLink.Load() != nil {
			limiter.poll(bridge)
		}
	}
	ports, _ := limiter.describePorts(s.database.Load().getBridge(), limiter.ports)
	if err := limiter.liftLimits(ports); err != nil {
		s.logger.Warn("cannot lift the ports' connection limits", "error", err)
	}
}

// poll makes a pass if one is due, and publishes its findings.
func (l *connectionLimiter) poll(bridge *bridgeRow) {
	requirements := l.owner.getRequirements()
	start, ports := time.Now(), slices.Concat(requirements.Ports, requirements.Gateways)
	l.datapath = datapath{l.owner.config.RunDirectory, bridge.getDatapathType()}
	usage, err := l.datapath.readConntrackUsage()
	freeCount, lastFreeCount := usage.GetFreeCount(), l.usage.GetFreeCount()
	// A pass is early once an eighth of the room is gone or has returned. In a full table, that would be always.
	isSteady := max(freeCount-lastFreeCount, lastFreeCount-freeCount) <= max(lastFreeCount, usage.Capacity/32)/8
	if (err != nil || isSteady) && start.Before(l.nextPass) && slices.Equal(ports, l.ports) {
		return
	}
	described, problems := l.describePorts(bridge, ports)
	if err == nil {
		l.usage = usage
		err = l.runPass(described)
	}
	// A pass that lists a large table takes at most a fifth of a core.
	l.ports, l.nextPass = ports, start.Add(max(limitInterval, 5*time.Since(start)))
	if errors.Is(err, control.ErrNoAnswer) {
		l.nextPass = time.Time{} // maintainHost reports it.
		return
	}
	findings := l.collectFindings(described, start, err)
	findings.problems = append(findings.problems, problems...)
	l.owner.updateHealth(func() { l.owner.limiterFindings = findings })
}

func (l *connectionLimiter) describePorts(bridge *bridgeRow, ports []vswitch.LocalPort) (described []limitedPort, problems []vswitch.Problem) {
	var interfaces []attachedInterface
	if bridge != nil {
		interfaces = l.owner.database.Load().listInterfaces(bridge)
	}
	groups := groupByPort(interfaces)
	for _, port := range ports {
		current := limitedPort{LocalPort: port}
		if group := groups[port.Name]; group != nil {
			text, found := group[0].ExternalIDs[connectionLimitKey]
			limit, err := strconv.ParseUint(text, 10, 31)
			current.id, current.fixedLimit, current.isFixed = group[0].getPortID(), int(limit), err == nil
			if found && err != nil {
				problems = append(problems, vswitch.Problem{Scope: vswitch.ScopeSetup, Port: current.id,
					Message: fmt.Sprintf("external_ids:%s of interface %s is %q, expected 0 to %d", connectionLimitKey, group[0].Name, text, 1<<31-1)})
			}
		}
		described = append(described, current)
	}
	return described, problems
}

func (l *connectionLimiter) collectFindings(ports []limitedPort, passStart time.Time, err error) (findings limiterFindings) {
	if err != nil {
		findings.problems = append(findings.problems, newProblem(vswitch.ScopeSetup, "cannot limit the ports' connections: %v", err))
	}
	if capacity := l.usage.Capacity; capacity > 0 && l.usage.Count >= capacity-capacity/20 {
		findings.problems = append(findings.problems, newProblem(vswitch.ScopeSetup, "the conntrack table is at least 95%% full; at its capacity of %d, new connections are dropped", capacity))
	}
	maps.DeleteFunc(l.limitTimes, func(_ limitedPort, limitTime time.Time) bool { return passStart.Sub(limitTime) > limitReportDuration })
	for _, port := range ports {
		if _, found := l.limitTimes[port]; !found || port.id == "" || port.IsUnfiltered {
			continue
		}
		cause := fmt.Sprintf("its tenant has used its share of the conntrack table of %d entries", l.usage.Capacity)
		if port.isFixed {
			cause = fmt.Sprintf("external_ids:%s is %d", connectionLimitKey, port.fixedLimit)
		}
		findings.limitedSlots = append(findings.limitedSlots, port.Slot)
		findings.problems = append(findings.problems, vswitch.Problem{Scope: vswitch.ScopePort, Port: port.id,
			Message: "at its connection limit, so new connections are dropped: " + cause})
	}
	return findings
}

// liftLimits leaves the fixed limits.
func (l *connectionLimiter) liftLimits(ports []limitedPort) error {
	limits := map[uint16]int{}
	var fixedSlots []uint16
	for _, port := range ports {
		if port.isFixed {
			fixedSlots = append(fixedSlots, port.Slot)
		} else {
			limits[port.Slot] = l.datapath.getUnlimited()
		}
	}
	return l.owner.setZoneLimits(l.datapath, limits, fixedSlots)
}

func listSlots(ports []limitedPort) (slots []uint16) {
	for _, port := range ports {
		slots = append(slots, port.Slot)
	}
	return slots
}

// runPass makes room if the table needs it, and writes the limits that differ.
func (l *connectionLimiter) runPass(ports []limitedPort) error {
	slots := listSlots(ports)
	current, err := l.datapath.readZoneLimits(slots)
	if err != nil {
		return err
	}
	var allowances map[uint16]conntrack.Allowance
	if l.datapath.kind == kernelDatapath {
		allowances, err = l.shareKernelTable(ports, current)
	} else {
		allowances, err = l.shareUserspaceTable(ports, current)
	}
	if err != nil {
		return err
	}
	changed := map[uint16]int{}
	for _, port := range l.ports {
		if _, found := current[port.Slot]; !found { // The slot's next port must not inherit anything.
			changed[port.Slot] = l.datapath.getUnlimited()
		}
	}
	var fullPorts []limitedPort
	for _, port := range ports {
		zone, limit := current[port.Slot], l.datapath.getUnlimited()
		allowance, isShared := allowances[port.Slot]
		if isShared {
			limit = zone.adjustLimit(allowance.Count)
		} else if port.isFixed {
			limit = cmp.Or(port.fixedLimit, limit)
		}
		if limit != zone.limit {
			changed[port.Slot] = limit
		}
		_, wasShared := l.allowances[port.Slot]
		if isShared && allowance.Count == 0 || zone.isFull() && (isShared && wasShared || limit == zone.limit) {
			fullPorts = append(fullPorts, port)
		}
	}
	if err := l.owner.setZoneLimits(l.datapath, changed, slots); err != nil {
		return err
	}
	l.allowances = allowances
	for _, port := range fullPorts {
		l.limitTimes[port] = time.Now()
	}
	return nil
}

// setZones records the counts of the ports that take part in the sharing. Those without port security count as tenant 0.
func (l *connectionLimiter) setZones(ports []limitedPort, getCount func(slot uint16) int) {
	l.usage.Zones = nil
	for _, port := range ports {
		if port.IsUnfiltered {
			port.Tenant = 0
		}
		if !port.isFixed {
			l.usage.Zones = append(l.usage.Zones, conntrack.Zone{Number: port.Slot, Tenant: port.Tenant, Count: getCount(port.Slot)})
		}
	}
}

func (l *connectionLimiter) logEviction(ports []limitedPort, slot uint16, count int) {
	index := slices.IndexFunc(ports, func(port limitedPort) bool { return port.Slot == slot })
	l.owner.logger.Warn("deleted connections of a port whose tenant is above its share of the conntrack table", "port", ports[index].id, "zone", slot, "count", count)
}

// flushZone wraps control.ErrNoAnswer if the connection to ovs-vswitchd has ended.
func (s *Switch) flushZone(zone uint16) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	link := s.liveLink.Load()
	if link == nil {
		return fmt.Errorf("%w to the flush of conntrack zone %d", control.ErrNoAnswer, zone)
	}
	return link.FlushZones([]uint16{zone})
}

// shareUserspaceTable returns an allowance for every shared port: a limit costs
// nothing in this datapath, which counts a zone's entries only while it has one.
func (l *connectionLimiter) shareUserspaceTable(ports []limitedPort, current map[uint16]zoneLimit) (map[uint16]conntrack.Allowance, error) {
	l.setZones(ports, func(slot uint16) int { return current[slot].count })
	// This datapath lists entries only as one text, so it can only lose a whole zone. That is the last resort.
	const minReserveFraction = 0.5
	excess := l.usage.ComputeExcess(minReserveFraction)
	if len(excess) == 0 {
		return l.usage.ComputeAllowances(), nil
	}
	slot := slices.MaxFunc(slices.Collect(maps.Keys(excess)), func(a, b uint16) int { return cmp.Compare(excess[a], excess[b]) })
	if err := l.owner.flushZone(slot); err != nil {
		return nil, err
	}
	zone := current[slot]
	l.logEviction(ports, slot, zone.count)
	l.usage.Count, current[slot] = l.usage.Count-zone.count, zoneLimit{limit: zone.limit}
	l.setZones(ports, func(slot uint16) int { return current[slot].count })
	return l.usage.ComputeAllowances(), nil
}

// shareKernelTable returns an allowance only for the ports of large tenants. In
// a zone with a limit, the kernel looks up the zone's other connections before
// it adds one. Its count for that limit lacks older and closed connections and
// includes some that are gone, so the entries are listed instead.
func (l *connectionLimiter) shareKernelTable(ports []limitedPort, current map[uint16]zoneLimit) (map[uint16]conntrack.Allowance, error) {
	hasFullPort := slices.ContainsFunc(ports, func(port limitedPort) bool { return port.fixedLimit > 0 && current[port.Slot].isFull() })
	if l.usage.Capacity == 0 || l.usage.Count <= l.usage.GetFreeCount() && !hasFullPort { // A capacity of 0 is unlimited.
		return nil, nil
	}
	err := control.RunInNamespace(l.datapath.runDirectory, func() error {
		entries, err := conntrack.ListEntries(listSlots(ports))
		if err != nil {
			return err
		}
		if err := l.evictKernelEntries(ports, entries); err != nil {
			return err
		}
		for slot, zone := range current {
			current[slot] = zoneLimit{zone.limit, min(zone.count, len(entries[slot]))}
		}
		return nil
	})
	allowances := l.usage.ComputeAllowances()
	maps.DeleteFunc(allowances, func(_ uint16, allowance conntrack.Allowance) bool { return !allowance.IsLarge })
	return allowances, err
}

// evictKernelEntries makes room, and leaves the remaining open connections in entries and in l.usage.
func (l *connectionLimiter) evictKernelEntries(ports []limitedPort, entries map[uint16][]conntrack.Entry) error {
	deleteEntries := func(evicted []conntrack.Entry) (err error) {
		if err = conntrack.DeleteEntries(evicted); err == nil {
			l.usage, err = readKernelUsage()
		}
		l.setZones(ports, func(slot uint16) int { return len(entries[slot]) })
		return err
	}
	var evicted []conntrack.Entry
	for slot, list := range entries {
		closedCount, _ := slices.BinarySearchFunc(list, conntrack.Unassured, func(current conntrack.Entry, state conntrack.State) int { return cmp.Compare(current.State, state) })
		// A closed connection keeps its entry for two minutes, which must not limit or displace an open one.
		if l.usage.GetFreeCount() < l.usage.Capacity/4 {
			evicted = append(evicted, list[:closedCount]...)
		}
		entries[slot] = list[closedCount:]
	}
	if err := deleteEntries(evicted); err != nil {
		return err
	}
	// A tenant that merely stays at its limit loses nothing.
	const minReserveFraction = 0.75
	evicted = nil
	for slot, count := range l.usage.ComputeExcess(minReserveFraction) {
		evicted, entries[slot] = append(evicted, entries[slot][:count]...), entries[slot][count:]
		l.logEviction(ports, slot, count)
	}
	return deleteEntries(evicted)
}
