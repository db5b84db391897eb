package ovs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/hostfilter"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// The database announces its changes. The other settings are polled.
const (
	// maintenanceInterval is for the host filter and the addresses.
	maintenanceInterval = time.Second
	// datapathInterval is for the checks that occupy the main thread of ovs-vswitchd.
	datapathInterval = 5 * time.Second
)

// maintenance is the state of maintainHost between its passes.
type maintenance struct {
	mutex  sync.Mutex
	filter hostfilter.Filter
	// The last examination of the datapath: its time, its inputs and its findings.
	datapathTime time.Time
	link         *link
	requirements vswitch.Requirements
	datapath     observation
}

func (s *Switch) maintainContinuously(ctx context.Context) {
	for wait.SleepUntilSignal(ctx, maintenanceInterval, s.maintenanceSignal) {
		s.maintainHost(false)
	}
}

// maintainHost examines everything besides flows that forwarding depends on,
// repairs it if the agent owns the bridge, and publishes the remaining problems.
// Unless isComplete is set, it reuses recent findings about the datapath.
func (s *Switch) maintainHost(isComplete bool) *observation {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	observed, database, link := &observation{metadataDevice: s.metadata.getDevice()}, s.database.Load(), s.liveLink.Load()
	defer s.updateHealth(func() { s.observation = observed })
	bridge := database.getBridge()
	if bridge == nil {
		observed.addProblem(vswitch.ScopeSwitch, "bridge %s does not exist", s.config.Bridge)
		return observed
	}
	isOwned := s.isOwned.Load()
	observed.datapathType = bridge.getDatapathType()
	s.examineMappings(database, bridge, observed)
	// reportDatabase names such an outage. An OpenFlow request would block until its timeout.
	hasOutage := database.explainOutage(bridge) != ""
	if link == nil && (isOwned || planProtocol(bridge) == nil) {
		if !hasOutage || checkVersion(s.config.RunDirectory) != nil {
			observed.addProblem(vswitch.ScopeSwitch, "not connected to ovs-vswitchd")
		}
		observed.interfaces = database.listInterfaces(bridge)
		if hasOutage {
			s.readKernelLinkStates(observed)
		}
		return observed
	}
	if isOwned && !hasOutage {
		if err := errors.Join(s.repairSettings(database, bridge), s.applyChanges(database, planMappings(database, bridge, s.config.BridgeMappings)),
			s.markInterfaces(database, bridge)); err != nil {
			observed.addProblem(vswitch.ScopeSetup, "%v", err)
		}
	}
	if link != nil && !hasOutage {
		if err := s.maintainMetadataPort(database, bridge, isOwned); err != nil {
			observed.addProblem(vswitch.ScopeSetup, "%v", err)
		}
		observed.metadataDevice = s.metadata.getDevice()
	}
	s.examineSettings(database, bridge, isOwned, observed)
	if hasOutage {
		s.readKernelLinkStates(observed)
	}
	if link != nil && !hasOutage {
		link.examineUpcallThreads(datapath{s.config.RunDirectory, observed.datapathType}, database, observed)
	}
	// A pinned bridge has been adopted before. After a reboot its guests must not reach the host while no controller answers.
	s.maintainNetworkStack(database, bridge, isOwned || s.GetState().Fence.IsPinned(), observed)
	if isOwned {
		findings := s.maintenance.datapath
		if !hasOutage {
			findings = s.maintainDatapath(link, bridge, isComplete)
		}
		if !hasOutage && database.isPaused.Load() && findings.canTrace {
			s.correctLinkStates(link, observed)
		}
		observed.problems, observed.blockedPorts = append(observed.problems, findings.problems...), findings.blockedPorts
		tunnel, found := findTunnel(observed.interfaces)
		if !found {
			observed.addProblem(vswitch.ScopeTunnel, "Geneve port %s is missing", tunnelName)
		} else if defect := tunnel.explainDefect(observed.blockedPorts); defect != "" {
			observed.addProblem(vswitch.ScopeTunnel, "%s", defect)
		} else {
			observed.canTrace, observed.routes = findings.canTrace, findings.routes
		}
	}
	return observed
}

// examineSettings records the state of the database after any repair.
func (s *Switch) examineSettings(database *database, bridge *bridgeRow, isOwned bool, observed *observation) {
	if repaired := database.getBridge(); repaired != nil {
		bridge = repaired
	}
	observed.interfaces = database.listInterfaces(bridge)
	observed.problems = append(observed.problems, listForeignSettingProblems(database, bridge, s.getRequirements().Peers)...)
	flushing := planFlushingSettings(bridge)
	for _, change := range slices.Concat(planProtocol(bridge), flushing, planSettings(bridge, observed.interfaces), planMappings(database, bridge, s.config.BridgeMappings), planMarks(observed.interfaces, nil)) {
		observed.setupChanges = append(observed.setupChanges, change.description)
	}
	for _, change := range flushing {
		if isOwned {
			observed.addProblem(vswitch.ScopeSetup, "a restart of ovs-vswitchd could connect all ports; when a short loss is acceptable, %s", change.description)
		}
	}
}

// maintainNetworkStack reads the host's addresses and, if mayFilter is set, writes the hostfilter.Filter.
func (s *Switch) maintainNetworkStack(database *database, bridge *bridgeRow, mayFilter bool, observed *observation) {
	datapathType := bridge.getDatapathType()
	if datapathType != kernelDatapath && datapathType != userspaceDatapath {
		return // The dummy datapath has no kernel devices.
	}
	filter := &s.maintenance.filter
	content := hostfilter.Content{SkipsTunnelTracking: datapathType == kernelDatapath}
	change, consequence := fmt.Sprint("stop tracking the connections of UDP port ", vswitch.TunnelUDPPort), "tunnel packets fill the conntrack table"
	if datapathType == userspaceDatapath {
		change, consequence = "close the host's network stack to the bridge's interfaces", "guests can reach the host's network stack"
		content.Devices = listKernelDevices(observed.interfaces)
	}
	if !mayFilter {
		observed.setupChanges = append(observed.setupChanges, change)
	}
	err := control.RunInNamespace(s.config.RunDirectory, func() error {
		addresses, err := listAddresses()
		content.LinuxBridges = filter.GetContent().LinuxBridges // They stay closed after an error.
		if err == nil {
			observed.setAddresses(addresses, database, datapathType)
			var linuxBridges []string
			if linuxBridges, err = examineDevices(observed.interfaces, addresses); err == nil {
				content.LinuxBridges = linuxBridges
			}
		}
		if mayFilter {
			isRepair, err := filter.SetContent(content)
			if err != nil {
				observed.addProblem(vswitch.ScopeSetup, "%s: write nftables table %s: %v", consequence, filter.TableName, err)
			} else if isRepair {
				s.logger.Info("changed a setting", "change", "restore nftables table "+filter.TableName+", which another program had changed")
			}
		} else if len(content.LinuxBridges) > 0 {
			observed.setupChanges = append(observed.setupChanges, "close the host's network stack to the Linux bridges "+strings.Join(content.LinuxBridges, ", "))
		}
		return err
	})
	if err != nil {
		observed.addProblem(vswitch.ScopeSetup, "cannot examine the host's network stack: %v", err)
	}
}

// maintainDatapath sets the fragment handling, and traces the tunnels.
func (s *Switch) maintainDatapath(link *link, bridge *bridgeRow, isComplete bool) observation {
	m, requirements := &s.maintenance, s.getRequirements()
	// A problem of the routes is checked again in each pass, because it fails `apply --wait`.
	if !isComplete && link == m.link && isSameUnderlay(requirements, m.requirements) && len(m.datapath.routes.problems) == 0 && time.Since(m.datapathTime) < datapathInterval {
		return m.datapath
	}
	m.link, m.requirements, m.datapath = link, requirements, s.examineDatapath(link, datapath{s.config.RunDirectory, bridge.getDatapathType()}, requirements)
	m.datapathTime = time.Now()
	return m.datapath
}

func (s *Switch) examineDatapath(link *link, target datapath, requirements vswitch.Requirements) (findings observation) {
	// An OpenFlow request to a stalled ovs-vswitchd would take much longer to fail.
	if err := checkVersion(s.config.RunDirectory); err != nil {
		findings.addProblem(vswitch.ScopeSwitch, "ovs-vswitchd does not answer: %v", err)
		return findings
	}
	findings.canTrace, findings.routes = true, s.traceTunnels(target.kind, requirements)
	if isLost, err := link.checkUpcalls(target); err != nil {
		findings.addProblem(vswitch.ScopeSetup, "cannot read the datapath's counters: %v", err)
	} else if isLost {
		findings.addProblem(vswitch.ScopeSwitch, "the kernel datapath loses every upcall, so nothing is forwarded; restart ovs-vswitchd")
	}
	if err := target.enableReassembly(); err != nil {
		findings.addProblem(vswitch.ScopeSetup, "cannot enable the reassembly of fragments: %v", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isChanged, err := link.ResetFragmentMode()
	if isChanged {
		s.logger.Info("changed a setting", "change", "set the fragment mode to normal")
	}
	if err == nil {
		findings.blockedPorts, err = link.ListBlockedPorts()
	}
	if err == nil {
		err = s.repairMeters(link)
	}
	if err != nil {
		findings.addProblem(vswitch.ScopeSwitch, "cannot read the bridge's OpenFlow settings: %v", err)
	}
	return findings
}
