package ovs

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
)

// This file reports an outage of ovsdb-server. Without its database lock, ovs-vswitchd skips its main loop
// (bridge_run): it answers no OpenFlow request, and the userspace datapath forwards nothing.

// collectLinkStates returns the known link states by the interface's UUID. d may be nil.
func (d *database) collectLinkStates() map[string]*string {
	states := map[string]*string{}
	if d == nil {
		return states
	}
	for _, row := range d.listAllInterfaces() {
		states[row.UUID] = row.LinkState
	}
	return states
}

// attachInterface completes row with its link state from before a restart of ovsdb-server, which forgets that column.
func (d *database) attachInterface(row *interfaceRow, port *portRow, bridge *bridgeRow) attachedInterface {
	attached := attachedInterface{interfaceRow: row, port: port, bridge: bridge}
	if row.lacksLinkState() && d.previousLinkStates[row.UUID] != nil {
		attached.setLinkState(*d.previousLinkStates[row.UUID])
		attached.isLinkStateOld = true
	}
	return attached
}

// explainOutage returns why ovs-vswitchd is without its database, or "".
func (d *database) explainOutage(bridge *bridgeRow) string {
	switch {
	case d.isClosed.Load():
		return "not connected to ovsdb-server"
	case slices.ContainsFunc(d.listInterfaces(bridge), func(row attachedInterface) bool {
		return row.Name == bridge.Name && (row.isLinkStateOld || row.lacksLinkState())
	}):
		return "ovs-vswitchd has not connected to ovsdb-server since that started"
	}
	return ""
}

// reportDatabase publishes the state of database. It does not wait for maintainHost, which an OpenFlow request may block.
func (s *Switch) reportDatabase(database *database, isAnswering bool) {
	bridge := database.getBridge()
	if bridge == nil {
		return
	}
	database.isPaused.Store(!isAnswering)
	var problems []vswitch.Problem
	switch outage := database.explainOutage(bridge); {
	case outage != "" && bridge.getDatapathType() == userspaceDatapath:
		problems = append(problems, newProblem(vswitch.ScopeSwitch, "%s, without which ovs-vswitchd forwards nothing", outage))
	case outage != "":
		problems = append(problems, newProblem(vswitch.ScopeSetup, "%s, without which ovs-vswitchd accepts no flow, interface or DHCP request", outage))
	case !isAnswering:
		problems = append(problems, newProblem(vswitch.ScopeSetup, "ovsdb-server does not answer, so new interfaces are not bound"))
	}
	s.updateHealth(func() { s.databaseProblems = problems })
}

// probeDatabase returns nil also for a paused ovsdb-server, whose lock ovs-vswitchd keeps.
func (s *Switch) probeDatabase(ctx context.Context, database *database) error {
	ctx, cancel := context.WithTimeout(ctx, control.Timeout)
	defer cancel()
	err := database.client.Echo(ctx)
	if err != nil && !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return err
	}
	s.reportDatabase(database, ctx.Err() == nil)
	return nil
}

// correctLinkStates marks the interfaces that have gone down while ovsdb-server is paused. ovs-vswitchd still answers then.
func (s *Switch) correctLinkStates(link *link, observed *observation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	numbers, err := link.ListPortsWithLink()
	if err != nil {
		observed.addProblem(vswitch.ScopeSwitch, "cannot read the link states: %v", err)
		return
	}
	for index, row := range observed.interfaces {
		if row.getPortID() != "" && !slices.Contains(numbers, row.getNumber()) {
			observed.interfaces[index].setLinkState("down")
		}
	}
}

// readKernelLinkStates takes the states of the ports' kernel devices from the kernel, because neither daemon answers in an outage.
func (s *Switch) readKernelLinkStates(observed *observation) {
	if observed.datapathType == dummyDatapath {
		return
	}
	states := map[string]string{}
	err := control.RunInNamespace(s.config.RunDirectory, func() error {
		devices, err := net.Interfaces()
		for _, device := range devices {
			if device.Flags&net.FlagRunning != 0 {
				states[device.Name] = "up"
			}
		}
		return err
	})
	if err != nil {
		observed.addProblem(vswitch.ScopeSetup, "cannot read the link states: %v", err)
		return
	}
	for _, row := range listGuestInterfaces(observed.interfaces) {
		if row.isKernelDevice() {
			row.setLinkState(cmp.Or(states[row.Name], "down"))
		}
	}
}
