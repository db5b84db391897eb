package checker

import (
	"slices"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func putPort(id, network, host, hypervisor string, groups ...string) *holdfastv1.Operation {
	subnet := map[string]string{"front": "10.0.0.", "back": "10.0.1.", "other": "10.0.0."}[network]
	return intenttest.Put(&holdfastv1.Port{
		Id: id, Network: network, Mac: "02:00:00:00:00:" + host, Ips: []string{subnet + host}, Hypervisor: hypervisor, SecurityGroups: groups,
	})
}

// newTwoTenantSimulation has a routed tenant on hv-0 and hv-1, another with the
// same addresses on hv-1 and hv-2, and all switches current.
func newTwoTenantSimulation(t *testing.T) *simulation {
	s := newSimulation(t, "hv-0", "hv-1", "hv-2")
	put := intenttest.Put
	s.apply(true,
		put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.1"}),
		put(&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: "192.0.2.2"}),
		put(&holdfastv1.Hypervisor{Id: "hv-2", TunnelIp: "192.0.2.3"}),
		put(&holdfastv1.Network{Id: "front", Tenant: "acme", Cidrs: []string{"10.0.0.0/24"}}),
		put(&holdfastv1.Network{Id: "back", Tenant: "acme", Cidrs: []string{"10.0.1.0/24"}}),
		put(&holdfastv1.Network{Id: "other", Tenant: "globex", Cidrs: []string{"10.0.0.0/24"}}),
		put(&holdfastv1.Router{Id: "router", Tenant: "acme", Interfaces: []*holdfastv1.RouterInterface{
			{Network: "front", Ip: "10.0.0.1", Mac: "02:01:00:00:00:01"}, {Network: "back", Ip: "10.0.1.1", Mac: "02:01:00:00:00:02"},
		}}),
		put(&holdfastv1.SecurityGroup{Id: "web", Tenant: "acme"}),
		put(&holdfastv1.SecurityRule{Id: "in", SecurityGroup: "web", Direction: "ingress", Protocol: "tcp", PortMin: 80, PortMax: 90, RemoteGroup: "web"}),
		put(&holdfastv1.SecurityRule{Id: "out", SecurityGroup: "web", Direction: "egress"}),
		putPort("a", "front", "10", "hv-0", "web"), putPort("b", "back", "11", "hv-1", "web"),
		putPort("x", "other", "10", "hv-1"), putPort("y", "other", "11", "hv-2"),
	)
	s.synchronizeAll()
	return s
}

// addPort makes a change that affects hv-0 and hv-1.
func (s *simulation) addPort() { s.apply(false, putPort("c", "front", "12", "hv-0", "web")) }

func (s *simulation) getLastBatch(hypervisor string) *history.Batch {
	batches := s.switches[hypervisor].batches
	return &batches[len(batches)-1]
}

func TestDeliveryEndsAtTheLastAffectedSwitch(t *testing.T) {
	s := newTwoTenantSimulation(t)
	s.addPort()
	s.synchronizeAll()
	expected := Delivery{FanOut: 2, Arrived: s.getLastBatch("hv-1").Time}
	s.acquire("hv-2")
	result := Check(s.buildRun(), Options{})
	assertViolations(t, result)
	if result.Deliveries[1] != expected || result.RedundantWrites != 0 {
		t.Errorf("got delivery %+v and %d redundant writes, expected %+v and 0", result.Deliveries[1], result.RedundantWrites, expected)
	}
	if sweep := (Sweep{"hv-2", s.now, s.state.GetVersion()}); !slices.Equal(result.Sweeps, []Sweep{sweep}) {
		t.Errorf("sweeps are %+v, expected %+v", result.Sweeps, sweep)
	}
}

func TestFlushCountsEveryRedundantWrite(t *testing.T) {
	s := newTwoTenantSimulation(t)
	flowCount := s.switches["hv-0"].table.GetState().FlowCount
	s.installTable("hv-0", nil)
	s.acquire("hv-0")
	result := Check(s.buildRun(), Options{})
	assertViolations(t, result, KindRedundantWrite, KindWrongTable)
	if result.RedundantWrites != 2*flowCount {
		t.Errorf("got %d redundant writes, expected %d", result.RedundantWrites, 2*flowCount)
	}
}

func TestSwitchViolations(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		simulate func(s *simulation)
		expected []Kind
	}{
		"a value changes and changes back during a gap": {func(s *simulation) {
			s.addPort()
			s.apply(false, intenttest.Delete(intent.KindPort, "c"))
			s.synchronizeAll()
		}, nil},
		"an identical write": {func(s *simulation) { s.getLastBatch("hv-0").IdenticalWrites = 1 }, []Kind{KindRedundantWrite}},
		"a missing flow": {func(s *simulation) {
			s.addPort()
			s.installTable("hv-0", compileTable(view.NewComputer(s.state.Snapshot()), "hv-0")[1:])
			s.synchronizeAll()
		}, []Kind{KindWrongTable, KindRedundantWrite}},
		"a change that never arrives": {func(s *simulation) {
			s.addPort()
			s.synchronize("hv-0")
		}, []Kind{KindUndeliveredChange}},
		"a late change": {func(s *simulation) {
			s.addPort()
			s.now = s.now.Add(deliveryBound)
			s.synchronizeAll()
		}, []Kind{KindLateChange}},
		"a falling version": {func(s *simulation) {
			s.acquire("hv-1")
			s.synchronize("hv-0")
			s.synchronize("hv-0")
			s.getLastBatch("hv-0").Version--
		}, []Kind{KindFenceRegression}},
		"a snapshot older than its epoch": {func(s *simulation) {
			s.acquire("hv-0")
			s.getLastBatch("hv-0").Version--
		}, []Kind{KindStaleSnapshot}},
		"an old master's delta beyond the next epoch": {func(s *simulation) {
			oldEpoch := s.switches["hv-0"].epoch
			s.acquire("hv-0")
			s.getLastBatch("hv-0").Epoch = oldEpoch
			s.synchronize("hv-0")
		}, []Kind{KindSupersededEpoch}},
		"an old master's heartbeat after the next epoch was committed": {func(s *simulation) {
			stale := *s.getLastBatch("hv-2")
			s.state.Apply(s.state.GetVersion()+1, time.Time{}, nil)
			target := s.switches["hv-2"]
			target.epoch = s.state.GetVersion()
			s.addPort()
			target.batches = append(target.batches, history.Batch{Time: s.advanceClock(), Epoch: stale.Epoch, Version: stale.Version, Digest: stale.Digest})
			s.synchronizeAll()
		}, []Kind{KindSupersededEpoch}},
		"a write that bypasses the log": {func(s *simulation) { s.getLastBatch("hv-0").Writes.Adds-- }, []Kind{KindMissingEvidence}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTwoTenantSimulation(t)
			test.simulate(s)
			assertViolations(t, Check(s.buildRun(), Options{}), test.expected...)
		})
	}
}

func TestOnlyAnOutageOfTheAgentExemptsLateness(t *testing.T) {
	s := newTwoTenantSimulation(t)
	s.addPort()
	s.synchronize("hv-0")
	start := s.now
	s.now = s.now.Add(12 * time.Second)
	s.synchronizeAll()
	newOutage := func(from, until time.Duration, hypervisors ...string) history.Outage {
		return history.Outage{Start: start.Add(from * time.Second), End: start.Add(until * time.Second), Hypervisors: hypervisors}
	}
	for name, test := range map[string]struct {
		outages  []history.Outage
		expected []Kind
	}{
		"its own":                    {[]history.Outage{newOutage(1, 8, "hv-1")}, nil},
		"two of all agents":          {[]history.Outage{newOutage(7, 8), newOutage(-1, 3)}, nil},
		"another agent's":            {[]history.Outage{newOutage(1, 8, "hv-0")}, []Kind{KindLateChange}},
		"ended over 5 s earlier":     {[]history.Outage{newOutage(1, 6)}, []Kind{KindLateChange}},
		"started after the deadline": {[]history.Outage{newOutage(6, 12)}, []Kind{KindLateChange}},
	} {
		t.Run(name, func(t *testing.T) {
			run := s.buildRun()
			run.Outages = test.outages
			assertViolations(t, Check(run, Options{}), test.expected...)
		})
	}
}

func TestHistoryViolations(t *testing.T) {
	t.Parallel()
	appendCall := func(outcome history.Outcome) func(*history.Run) {
		return func(run *history.Run) { run.Calls = append(run.Calls, history.Call{Outcome: outcome}) }
	}
	for name, test := range map[string]struct {
		alter    func(run *history.Run)
		expected []Kind
	}{
		"a refused call":         {appendCall(history.Refused), nil},
		"a rejected call":        {appendCall(history.Rejected), []Kind{KindRejectedChange}},
		"an unresolved call":     {appendCall(history.Unknown), []Kind{KindMissingEvidence}},
		"no final List":          {func(run *history.Run) { run.Resources = nil }, []Kind{KindMissingEvidence}},
		"no switch log":          {func(run *history.Run) { run.Switches = run.Switches[1:] }, []Kind{KindMissingEvidence}},
		"no agents":              {func(run *history.Run) { run.Hypervisors, run.Switches = nil, nil }, []Kind{KindMissingEvidence}},
		"a skewed clock":         {func(run *history.Run) { run.Switches[0].ClockOffset = -time.Second }, []Kind{KindMissingEvidence}},
		"a lost resource":        {func(run *history.Run) { run.Resources = run.Resources[1:] }, []Kind{KindLostChange}},
		"a lost update":          {func(run *history.Run) { run.Resources[0].Version-- }, []Kind{KindLostChange}},
		"a write without a call": {func(run *history.Run) { run.Resources[0].Version += 100 }, []Kind{KindUnexpectedChange}},
		"a refused call that appears": {func(run *history.Run) { run.Calls[1].Outcome = history.Refused },
			[]Kind{KindUnexpectedChange, KindWrongTable, KindRedundantWrite}},
		"versions against real time": {func(run *history.Run) {
			run.Calls[1].Sent, run.Calls[1].Returned = run.Calls[0].Sent-2, run.Calls[0].Sent-1
		},
			[]Kind{KindNotLinearizable}},
		"an acknowledgement without a majority": {func(run *history.Run) {
			run.MajorityLosses = []history.MajorityLoss{{Start: run.Calls[1].Sent, End: run.Calls[1].Returned}}
		}, []Kind{KindNoMajority}},
		"an acknowledgement that was in flight when the majority was lost": {func(run *history.Run) {
			run.MajorityLosses = []history.MajorityLoss{{Start: run.Calls[1].Sent + 1, End: run.Calls[1].Returned}}
		}, nil},
		"no probe without a majority": {func(run *history.Run) {
			run.MajorityLosses = []history.MajorityLoss{{End: history.Time(10 * time.Second), RefusalExpected: true}}
		}, []Kind{KindMissingEvidence}},
		"no refusal without a majority": {func(run *history.Run) {
			sent := history.Time(2 * time.Second)
			run.MajorityLosses = []history.MajorityLoss{{End: history.Time(10 * time.Second), RefusalExpected: true}}
			run.Registers = []history.RegisterCall{{Register: "r", Write: true, Value: "v", Sent: sent, Returned: sent + 1}}
		}, []Kind{KindNotRefused}},
		"a grant that the switch ignored": {func(run *history.Run) { run.Grants = []history.Grant{{Hypervisor: "hv-0", Epoch: 3}} },
			[]Kind{KindSupersededEpoch}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTwoTenantSimulation(t)
			s.addPort()
			s.synchronizeAll()
			run := s.buildRun()
			test.alter(run)
			assertViolations(t, Check(run, Options{}), test.expected...)
		})
	}
}

// The tables come from the true intent and reachability from an altered one,
// which is how a fault in the mapping from intent to flows would appear.
func TestForwardingViolations(t *testing.T) {
	for name, operation := range map[string]*holdfastv1.Operation{
		"a port range that is too wide": intenttest.Put(&holdfastv1.SecurityRule{
			Id: "in", SecurityGroup: "web", Direction: "ingress", Protocol: "tcp", PortMin: 80, PortMax: 89, RemoteGroup: "web",
		}),
		"an admitted packet that is dropped": intenttest.Put(&holdfastv1.SecurityRule{Id: "all", SecurityGroup: "web", Direction: "ingress"}),
		"an ARP answer from another tenant":  putPort("y", "back", "12", "hv-2"),
		"a packet into another tenant":       intenttest.Put(&holdfastv1.Network{Id: "back", Tenant: "globex", Cidrs: []string{"10.0.1.0/24"}}),
	} {
		t.Run(name, func(t *testing.T) {
			s := newTwoTenantSimulation(t)
			c := &checker{run: s.buildRun()}
			c.run.Calls[0].Operations = append(c.run.Calls[0].Operations, operation)
			c.orderCalls()
			c.checkForwarding(s.state.Snapshot())
			assertViolations(t, &Result{Violations: c.violations.examples, ViolationCounts: c.violations.counts}, KindWrongForwarding)
		})
	}
}
