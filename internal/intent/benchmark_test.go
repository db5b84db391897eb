package intent_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"
)

var scale = flag.Int("scale", 1, "multiplies the benchmarks' 220,000 ports, 60,000 networks, 47,000 groups and request rate of 2,000/s")

// largeState has the resource counts of the nalora profile and a full retention period of requests.
type largeState struct {
	*intent.State
	random    *rand.Rand
	logTime   time.Time
	portCount int
	update    view.Update
}

// newPort returns a port on a random hypervisor. A third of all ports are in a few large networks.
func (s *largeState) newPort(number int) *holdfastv1.Port {
	network := number * 7919 % (60000 * *scale)
	if number%3 == 0 {
		network = number / 3 % (30 * *scale)
	}
	return &holdfastv1.Port{
		Id: fmt.Sprint("port-", number), Network: fmt.Sprint("net-", network), Mac: formatMAC(number), Ips: []string{formatIP(number + 1)},
		Hypervisor: fmt.Sprint("hv-", s.random.IntN(4000**scale)), SecurityGroups: []string{fmt.Sprint("group-", network%(47000**scale))},
	}
}

func newLargeState(b *testing.B) *largeState {
	s := &largeState{State: intent.NewState(), random: rand.New(rand.NewPCG(1, 0)), logTime: time.Unix(1.8e9, 0), portCount: 220000 * *scale}
	var operations []*holdfastv1.Operation
	put := func(resource any) { operations = append(operations, intenttest.Put(resource)) }
	for i := range 4000 * *scale {
		put(&holdfastv1.Hypervisor{Id: fmt.Sprint("hv-", i), TunnelIp: formatIP(i)})
	}
	for i := range 60000 * *scale {
		put(&holdfastv1.Network{Id: fmt.Sprint("net-", i), Tenant: fmt.Sprint("tenant-", i%(47000**scale)), Cidrs: []string{"10.0.0.0/8"}})
	}
	for i := range 47000 * *scale {
		group := fmt.Sprint("group-", i)
		put(&holdfastv1.SecurityGroup{Id: group, Tenant: fmt.Sprint("tenant-", i)})
		put(&holdfastv1.SecurityRule{Id: group + "-self", SecurityGroup: group, Direction: "ingress", RemoteGroup: group})
		for port := uint32(1); port <= 3; port++ {
			put(&holdfastv1.SecurityRule{Id: fmt.Sprint(group, "-", port), SecurityGroup: group, Direction: "egress", Protocol: "tcp", PortMin: port, PortMax: port})
		}
	}
	for i := range s.portCount {
		put(s.newPort(i))
	}
	applyInBatches(b, s.State, operations)
	for range 2000 * *scale * 200 {
		s.applyCommand(b, s.newCommand(intenttest.Delete(intent.KindPort, "missing")))
	}
	return s
}

func (s *largeState) newCommand(operations ...*holdfastv1.Operation) *intent.Command {
	return intent.NewTransactionCommand(&holdfastv1.ApplyRequest{
		RequestId: fmt.Sprint(s.random.Uint64()), IssuedAt: timestamppb.New(s.logTime), Operations: operations,
	})
}

func (s *largeState) applyCommand(b *testing.B, command *intent.Command) {
	s.logTime = s.logTime.Add(time.Second / time.Duration(2000**scale))
	outcome := s.Apply(s.GetVersion()+1, s.logTime, command)
	if outcome.Result.Error != nil {
		b.Fatal(outcome.Result.Error)
	}
	view.DeriveUpdate(outcome.Changes, &s.update)
}

// measureCommands times Apply and DeriveUpdate, but not generate.
func (s *largeState) measureCommands(b *testing.B, batchSize int, takeSnapshots bool, generate func() *intent.Command) {
	var commands []*intent.Command
	for b.Loop() {
		if len(commands) == 0 {
			b.StopTimer()
			for range batchSize {
				commands = append(commands, generate())
			}
			b.StartTimer()
		}
		s.applyCommand(b, commands[0])
		commands = commands[1:]
		if takeSnapshots {
			s.Snapshot()
		}
	}
}

func BenchmarkLargeState(b *testing.B) {
	s := newLargeState(b)
	migratePort := func() *intent.Command { return s.newCommand(intenttest.Put(s.newPort(s.random.IntN(s.portCount)))) }
	b.Run("MigratePort", func(b *testing.B) { s.measureCommands(b, 1000, false, migratePort) })

	// Each command alternately creates or deletes portCount ports.
	newToggle := func(portCount int) func() *intent.Command {
		var deletes []*holdfastv1.Operation
		return func() *intent.Command {
			operations := deletes
			deletes = nil
			if operations == nil {
				first := s.portCount + s.random.IntN(s.portCount)
				for i := range portCount {
					port := s.newPort(first + i)
					operations, deletes = append(operations, intenttest.Put(port)), append(deletes, intenttest.Delete(intent.KindPort, port.Id))
				}
			}
			return s.newCommand(operations...)
		}
	}
	b.Run("CreateOrDeletePort", func(b *testing.B) { s.measureCommands(b, 1000, false, newToggle(1)) })
	b.Run("CreateOrDelete10000Ports", func(b *testing.B) { s.measureCommands(b, 2, false, newToggle(10000)) })
	b.Run("Migrate10000PortsOfOneNetwork", func(b *testing.B) {
		s.measureCommands(b, 1, false, func() *intent.Command {
			operations := make([]*holdfastv1.Operation, 10000)
			for i := range operations {
				port := s.newPort(2*s.portCount + i)
				port.Network, port.SecurityGroups = "net-0", []string{"group-0"}
				operations[i] = intenttest.Put(port)
			}
			return s.newCommand(operations...)
		})
	})
	// This one comes last because a snapshot makes later writes copy pages.
	b.Run("MigratePortAndSnapshot", func(b *testing.B) { s.measureCommands(b, 1000, true, migratePort) })

	b.Run("CollectGarbage", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		b.ReportMetric(float64(statistics.HeapAlloc)/(1<<20), "heap-MiB")
		b.ReportMetric(float64(statistics.HeapObjects), "objects")
		b.ReportMetric(float64(s.Snapshot().CountRequests()), "requests")
	})
	snapshot := s.Snapshot()
	b.Run("WriteCheckpoint", func(b *testing.B) {
		for b.Loop() {
			byteCount, err := snapshot.WriteTo(io.Discard)
			require.NoError(b, err)
			b.ReportMetric(float64(byteCount)/(1<<20), "MiB")
		}
	})
	b.Run("ReadCheckpoint", func(b *testing.B) {
		checkpoint := writeCheckpoint(b, snapshot)
		for b.Loop() {
			_, err := intent.ReadCheckpoint(bytes.NewReader(checkpoint))
			require.NoError(b, err)
		}
	})
	b.Run("DeriveState", func(b *testing.B) {
		for b.Loop() {
			view.NewStore(1, snapshot.GetVersion(), view.DeriveState(snapshot))
		}
	})
	b.Run("ComputeView", func(b *testing.B) {
		recordCount := 0
		for b.Loop() {
			recordCount += len(view.Compute(snapshot, fmt.Sprint("hv-", s.random.IntN(4000))))
		}
		b.ReportMetric(float64(recordCount)/float64(b.N), "records/op")
	})
	b.Run("ListAllPorts", func(b *testing.B) {
		for b.Loop() {
			listAll(b, snapshot, intent.Filter{Kind: intent.KindPort}, intent.MaxPageSize)
		}
	})
}
