package ovs

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"reflect"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

var _ vswitch.Host = (*Switch)(nil)

// observation is what one maintenance pass found. It is immutable, and only routes depends on the requirements.
type observation struct {
	problems     []vswitch.Problem
	interfaces   []attachedInterface
	blockedPorts []uint32
	// addressDefects has a key for each address of the host. The value says why it
	// cannot be a tunnel_ip, or is empty. A nil map means that they are unknown.
	addressDefects   map[entry.IP]string
	setupChanges     []string
	physicalNetworks []entry.NameHash
	// reachableNetworks are those of physicalNetworks whose bridge is usable.
	reachableNetworks []entry.NameHash
	// disconnectedNetworks are those of reachableNetworks for which isDisconnected holds.
	disconnectedNetworks []entry.NameHash
	// canTrace means that the switch answers and has its Geneve port. Otherwise routes is empty.
	canTrace     bool
	datapathType string
	routes       routeFindings
	// metadataDevice is that of the proxy's link, or "".
	metadataDevice string
}

// auxiliaryTask names work that accompanies a write, and whose failure is a problem but does not fail the write.
type auxiliaryTask string

const (
	taskStateFile   auxiliaryTask = "save the switch's epoch and version"
	taskZoneFile    auxiliaryTask = "save the owners of the conntrack zones"
	taskLearnedFile auxiliaryTask = "save the learned flows"
	taskMeters      auxiliaryTask = "limit the ports' bandwidth and their requests to the agent"
)

// reportAuxiliaryTask takes the result of each attempt.
func (s *Switch) reportAuxiliaryTask(attempted auxiliaryTask, err error) {
	message := ""
	if err != nil {
		message = err.Error()
	}
	s.healthMutex.Lock()
	isChanged := s.auxiliaryErrors[attempted] != message
	s.healthMutex.Unlock()
	if isChanged {
		s.updateHealth(func() { s.auxiliaryErrors[attempted] = message })
	}
}

func newProblem(scope vswitch.Scope, format string, arguments ...any) vswitch.Problem {
	return vswitch.Problem{Scope: scope, Message: fmt.Sprintf(format, arguments...)}
}

func (o *observation) addProblem(scope vswitch.Scope, format string, arguments ...any) {
	o.problems = append(o.problems, newProblem(scope, format, arguments...))
}

func (o *observation) setAddresses(addresses map[entry.IP][]addressDevice, database *database, datapathType string) {
	var bridgeDevices []string
	for _, row := range database.listAllInterfaces() {
		if row.bridge.getDatapathType() == datapathType && !row.isKernelDevice() {
			bridgeDevices = append(bridgeDevices, row.Name)
		}
	}
	o.addressDefects = make(map[entry.IP]string, len(addresses))
	for address, devices := range addresses {
		// One usable device suffices.
		for _, device := range devices {
			o.addressDefects[address] = device.explainDefect(datapathType, bridgeDevices)
			if o.addressDefects[address] == "" {
				break
			}
		}
	}
}

// explainDefect returns why the address cannot be a tunnel_ip on this device, or "".
func (d addressDevice) explainDefect(datapathType string, bridgeDevices []string) string {
	switch {
	case datapathType != userspaceDatapath:
		// The kernel uses an address on any device, even one that is down. The check of the routes covers the outgoing one.
	case d.Flags&net.FlagRunning == 0:
		return fmt.Sprintf("is on device %s, which is down", d.Name)
	case !slices.Contains(bridgeDevices, d.Name):
		return fmt.Sprintf("is on device %s, but the netdev datapath needs it on one of its bridges", d.Name)
	case d.label != d.Name:
		// Open vSwitch finds a device's addresses by the name that getifaddrs(3) gives them, which is the label.
		return fmt.Sprintf("has the label %s, which hides it from the netdev datapath; add it to %s without a label", d.label, d.Name)
	}
	return ""
}

// listTunnelProblems returns why the host cannot use the tunnel IP of requirements, or else reach its peers from it.
func (o *observation) listTunnelProblems(requirements vswitch.Requirements) (problems []vswitch.Problem, unreachablePeers []entry.IP) {
	if o.addressDefects != nil && requirements.TunnelIP != 0 {
		defect, found := o.addressDefects[requirements.TunnelIP]
		if !found {
			defect = "is not an address of this host"
		}
		if defect != "" {
			return []vswitch.Problem{newProblem(vswitch.ScopeTunnel, "tunnel_ip %s %s", requirements.TunnelIP, defect)}, nil
		}
	}
	if o.routes.source != requirements.TunnelIP {
		return nil, nil // The pass for the new address is about to start.
	}
	return o.routes.problems, o.routes.unreachablePeers
}

// computeHealth returns the health of the observed host for requirements. The caller holds healthMutex.
func (s *Switch) computeHealth(o *observation, requirements vswitch.Requirements) vswitch.Health {
	tunnelProblems, unreachablePeers := o.listTunnelProblems(requirements)
	health := vswitch.Health{
		Problems:     slices.Concat(s.databaseProblems, o.problems, tunnelProblems, s.limiterFindings.problems, o.listProviderProblems(requirements)),
		LimitedSlots: s.limiterFindings.limitedSlots, UnreachablePeers: unreachablePeers, UnmappedNetworks: o.listUnmappedNetworks(requirements),
		DisconnectedNetworks: o.listDisconnectedNetworks(requirements), UnsettledGateways: s.gateways.listUnsettled(requirements),
	}
	for _, failed := range slices.Sorted(maps.Keys(s.auxiliaryErrors)) {
		if message := s.auxiliaryErrors[failed]; message != "" {
			health.Problems = append(health.Problems, newProblem(vswitch.ScopeSetup, "cannot %s: %s", failed, message))
		}
	}
	groups, metadataDefect := groupByPort(o.interfaces), s.explainMetadataDefect(o)
	// The first write attaches the proxy, so its absence must not prevent an adoption.
	if !s.GetState().Fence.IsPinned() && s.metadata.proxy != nil {
		metadataDefect = ""
	}
	for _, port := range requirements.Ports {
		group := groups[port.Name]
		if group != nil {
			health.Problems = append(health.Problems, listPortProblems(group, o.blockedPorts)...)
		}
		if _, isUnmapped := slices.BinarySearch(health.UnmappedNetworks, port.Network); isUnmapped {
			health.UnmappedPorts = append(health.UnmappedPorts, port)
		}
		lacksMetadata := group != nil && port.HasMetadata && metadataDefect != ""
		if lacksMetadata {
			health.Problems = append(health.Problems, vswitch.Problem{Scope: vswitch.ScopePort, Port: group[0].getPortID(), Message: metadataDefect})
		}
		if group == nil || lacksMetadata || group[0].explainDefect(o.blockedPorts) != "" || !group[0].isMarked() || s.installedBindings != nil && s.installedBindings[port.Name] != group[0].getNumber() {
			health.UnusableSlots = append(health.UnusableSlots, port.Slot)
		}
	}
	slices.SortStableFunc(health.Problems, func(a, b vswitch.Problem) int { return cmp.Compare(a.Scope, b.Scope) })
	return health
}

// updateHealth publishes the health after update has changed its inputs, and logs each problem's start and end.
func (s *Switch) updateHealth(update func()) {
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	update()
	previous, next := s.health.Load(), s.computeHealth(s.observation, s.requirements)
	if reflect.DeepEqual(*previous, next) {
		return
	}
	s.health.Store(&next)
	if !slices.Equal(previous.DisconnectedNetworks, next.DisconnectedNetworks) {
		wait.Signal(s.gateways.writeSignal)
	}
	for _, problem := range subtractProblems(next.Problems, previous.Problems) {
		s.getProblemLogger(problem).Warn("found a problem")
	}
	for _, problem := range subtractProblems(previous.Problems, next.Problems) {
		s.getProblemLogger(problem).Info("a problem has ended")
	}
}

func subtractProblems(problems, excluded []vswitch.Problem) []vswitch.Problem {
	isExcluded := make(map[vswitch.Problem]bool, len(excluded))
	for _, problem := range excluded {
		isExcluded[problem] = true
	}
	return slices.DeleteFunc(slices.Clone(problems), func(problem vswitch.Problem) bool { return isExcluded[problem] })
}

func (s *Switch) getProblemLogger(problem vswitch.Problem) *slog.Logger {
	if problem.Port == "" {
		return s.logger.With("problem", problem.Message)
	}
	return s.logger.With("port", problem.Port, "problem", problem.Message)
}

func (s *Switch) getRequirements() vswitch.Requirements {
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	return s.requirements
}

// SetRequirements implements vswitch.Host.
func (s *Switch) SetRequirements(requirements vswitch.Requirements) {
	s.setMetadataClients(requirements.MetadataClients)
	s.updateHealth(func() { s.requirements = requirements })
	wait.Signal(s.maintenanceSignal)
}

// SetInstalledBindings implements vswitch.Host.
func (s *Switch) SetInstalledBindings(bindings vswitch.Bindings) {
	s.saveBindings(bindings)
	s.updateHealth(func() { s.installedBindings = bindings })
	wait.Signal(s.maintenanceSignal)
}

// forgetInstalledBindings makes every port unusable until the table has been written again.
func (s *Switch) forgetInstalledBindings() {
	s.updateHealth(func() {
		if s.installedBindings != nil {
			s.installedBindings = vswitch.Bindings{}
		}
	})
}

// GetHealth implements vswitch.Host.
func (s *Switch) GetHealth() *vswitch.Health { return s.health.Load() }

// retraceTunnels returns observed with the routes for requirements, which need not be the switch's present ones.
func (s *Switch) retraceTunnels(observed observation, requirements vswitch.Requirements) *observation {
	if observed.canTrace && !isSameUnderlay(requirements, s.getRequirements()) {
		observed.routes = s.traceTunnels(observed.datapathType, requirements)
	}
	return &observed
}

func isSameUnderlay(a, b vswitch.Requirements) bool {
	return a.TunnelIP == b.TunnelIP && slices.Equal(a.Peers, b.Peers)
}

// Inspect implements vswitch.Host. It runs the next maintenance pass early, so it reports only what that cannot repair.
func (s *Switch) Inspect(requirements vswitch.Requirements) vswitch.Inspection {
	observed := s.retraceTunnels(*s.maintainHost(true), requirements)
	if !s.isOwned.Load() && !s.GetState().Fence.IsPinned() {
		observed.setupChanges = slices.Concat(observed.setupChanges, s.previewDatapath(observed.datapathType, requirements.Ports))
	}
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	return vswitch.Inspection{
		Health: s.computeHealth(observed, requirements), SetupChanges: observed.setupChanges,
		UnknownInterfaces: listUnknownInterfaces(observed.interfaces, requirements.Ports, s.config.BridgeMappings),
	}
}
